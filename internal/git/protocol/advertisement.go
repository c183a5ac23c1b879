package protocol

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// Ref is a ref as a client is told of it.
type Ref struct {
	Name string
	// ID is zero for an unborn HEAD.
	ID object.ID
	// Peeled is what an annotated tag leads to in the end, and otherwise zero.
	Peeled object.ID
	// Target is the name that a symbolic ref such as HEAD stands for.
	Target string
}

// WriteService writes the lines that open an advertisement over HTTP. Version 2 does without them.
func WriteService(w *Writer, service string) {
	w.Line("# service=", service)
	w.Flush()
}

// WriteCapabilities writes the advertisement of version 2, which lists no refs.
func WriteCapabilities(w *Writer, capabilities Capabilities) {
	w.Line("version 2")
	for _, capability := range capabilities {
		w.Line(capability)
	}
	w.Flush()
}

// Advertiser writes the advertisement of version 0 a ref at a time.
type Advertiser struct {
	w            *Writer
	capabilities Capabilities
	started      bool
	// format is the width of a zero id.
	format object.Format
}

// NewAdvertiser starts an advertisement. HEAD, if it is listed, must come first.
func NewAdvertiser(w *Writer, capabilities Capabilities) *Advertiser {
	return &Advertiser{w: w, capabilities: capabilities, format: capabilities.Format()}
}

// ResumeAdvertiser writes refs for the middle of an advertisement.
func ResumeAdvertiser(w *Writer) *Advertiser { return &Advertiser{w: w, started: true} }

// Ref lists a ref, unless it is unborn. For a push, leave Peeled zero.
func (a *Advertiser) Ref(ref Ref) {
	if ref.ID.IsZero() {
		return
	}
	a.line(ref.ID, ref.Name, ref.Target)
	if !ref.Peeled.IsZero() {
		a.line(ref.Peeled, ref.Name+"^{}", "")
	}
}

// Absent tells a pusher of a name that no ref has. Some clients take a zero id in the first line for the end of the
// list, so that line is then a Have of no object.
func (a *Advertiser) Absent(name string) {
	if !a.started {
		a.HaveNothing()
	}
	a.line(object.ID{}, name, "")
}

// HaveNothing is a Have of no object. Git 2.39 takes it for a first line even if its own format is not the first that
// is offered, whereas it then misreads the usual line of an empty repository.
func (a *Advertiser) HaveNothing() { a.Have(a.format.Fill("\x01")) }

// Have tells a pusher that it need not send what is reachable from id.
func (a *Advertiser) Have(id object.ID) { a.line(id, haveName, "") }

// NumberedHave repeats a Have as ".have.N", for a client that keeps one id for each name. Git ignores such a line.
func (a *Advertiser) NumberedHave(n int, id object.ID) { a.line(id, haveName+"."+strconv.Itoa(n), "") }

const haveName = ".have"

// IsHaveName reports whether a name is that of a Have or a NumberedHave. No ref's name begins with a dot.
func IsHaveName(name string) bool { return name == haveName || strings.HasPrefix(name, haveName+".") }

// KeepsOneIDPerName reports whether an HTTP User-Agent is that of a library which reads an advertisement into a map.
// Older releases of go-git call themselves git/1.0.
func KeepsOneIDPerName(userAgent string) bool {
	return userAgent == "git/1.0" || strings.Contains(userAgent, "go-git") || strings.Contains(userAgent, "dulwich")
}

// End ends the advertisement.
func (a *Advertiser) End() {
	if !a.started {
		a.line(object.ID{}, "capabilities^{}", "")
	}
	a.w.Flush()
}

func (a *Advertiser) line(id object.ID, name, target string) {
	a.w.open().idOf(max(a.format, id.Format()), id).text(" ", name)
	if !a.started {
		a.started = true
		a.w.text("\x00", strings.Join(a.capabilities, " "))
		// Told of two, Git before 2.40.1 loops until it has used all the client's memory.
		if target != "" && !a.capabilities.Has("symref") {
			a.w.text(" symref=", name, ":", target)
		}
	}
	a.w.closeLine()
}

// Advertisement is what a client learns from a server's first message.
type Advertisement struct {
	Version      int
	Capabilities Capabilities
	Refs         []Ref
	Haves        []object.ID
}

// ReadAdvertisement reads an advertisement of either version, with or without HTTP's opening lines.
func ReadAdvertisement(r *Reader) (*Advertisement, error) {
	a := new(Advertisement)
	opening := false
	visit := func(line []byte) error {
		if opening = bytes.HasPrefix(line, []byte("# service=")); opening {
			return nil
		}
		return a.addLine(line)
	}
	_, err := r.Section(visit)
	if err == nil && opening {
		_, err = r.Section(a.addLine)
	}
	if err != nil {
		return nil, unexpected(err)
	}
	if symref, ok := a.Capabilities.Value("symref"); ok && len(a.Refs) > 0 {
		if name, target, _ := strings.Cut(symref, ":"); name == a.Refs[0].Name {
			a.Refs[0].Target = target
		}
	}
	return a, nil
}

func (a *Advertisement) addLine(line []byte) error {
	if a.Version == 2 {
		a.Capabilities = append(a.Capabilities, string(line))
		return nil
	}
	if string(line) == "version 2" {
		a.Version = 2
		return nil
	}
	line, capabilities, found := bytes.Cut(line, []byte{0})
	if found {
		a.Capabilities = strings.Fields(string(capabilities))
	}
	digits, name := cutWord(line)
	id, err := parseID(digits)
	switch {
	case err != nil:
		return err
	case string(name) == "capabilities^{}":
	case string(name) == haveName:
		a.Haves = append(a.Haves, id)
	case IsHaveName(string(name)):
	case bytes.HasSuffix(name, []byte("^{}")) && len(a.Refs) > 0:
		a.Refs[len(a.Refs)-1].Peeled = id
	default:
		a.Refs = append(a.Refs, Ref{Name: string(name), ID: id})
	}
	return nil
}

func parseID(digits []byte) (object.ID, error) {
	id, err := object.ParseID(digits)
	if err != nil {
		return id, malformed("%v", err)
	}
	return id, nil
}

// appendID takes the id that begins some text. Like Git's server, it ignores what follows a space or a NUL.
func appendID(ids *[]object.ID, text []byte) error {
	if end := bytes.IndexAny(text, " \x00"); end >= 0 {
		text = text[:end]
	}
	id, err := parseID(text)
	if len(*ids) == 1 { // There is one, or else a round of the negotiation.
		*ids = slices.Grow(*ids, 15)
	}
	*ids = append(*ids, id)
	return err
}
