package protocol

import (
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

const (
	// maxFetchBytes allows a clone to want some three million refs by id, which takes 100 MiB to hold.
	maxFetchBytes = 160 << 20
	// maxExclusions bounds the names of --shallow-exclude, each of which takes several reads to resolve.
	maxExclusions = 256
	// maxURIProtocols is far more than there are.
	maxURIProtocols = 16

	// InfiniteDepth is the Depth of "git fetch --unshallow".
	InfiniteDepth = 1<<31 - 1
)

// FetchRequest is a request for objects, in either version.
type FetchRequest struct {
	Wants []object.ID
	// Haves are those of this round of the negotiation, and Done says that it is the last.
	Haves []object.ID
	Done  bool
	// WaitForDone forbids the server to send a pack before Done.
	WaitForDone bool

	// Shallows are the commits whose parents the client lacks.
	Shallows []object.ID
	// Depth, DeepenSince (Unix seconds) and DeepenNot (names as the user typed them) ask for a new
	// boundary. Each is zero if absent. DeepenRelative counts Depth from Shallows.
	Depth          int
	DeepenRelative bool
	DeepenSince    int64
	DeepenNot      []string
	// SinceEpoch says that DeepenSince was given, and is zero.
	SinceEpoch bool

	// Filter is such as "blob:none", and empty if absent.
	Filter string
	// URIProtocols are those by which the client would download packs.
	URIProtocols []string

	ThinPack, OfsDelta, IncludeTag, NoProgress bool

	// Capabilities hold the agent and, in version 0, the choice of sideband and of acknowledgments.
	Capabilities Capabilities
}

// Deepens reports whether the request asks for a new shallow boundary.
func (f *FetchRequest) Deepens() bool {
	return f.Depth > 0 || f.HasSince() || len(f.DeepenNot) > 0
}

// HasSince reports whether the request gives DeepenSince.
func (f *FetchRequest) HasSince() bool { return f.DeepenSince != 0 || f.SinceEpoch }

// Fetch reads the arguments of the command "fetch".
func (c *Command) Fetch() (*FetchRequest, error) {
	f := &FetchRequest{Capabilities: c.Capabilities}
	if err := c.readArguments(maxFetchBytes, f.addArgument); err != nil {
		return nil, err
	}
	return f, nil
}

func (f *FetchRequest) addArgument(line []byte) (err error) {
	switch key, value := cutWord(line); string(key) {
	case "want":
		return appendID(&f.Wants, value)
	case "have":
		return appendID(&f.Haves, value)
	case "shallow":
		return appendID(&f.Shallows, value)
	case "deepen":
		f.Depth, err = strconv.Atoi(string(value))
		inRange := f.Depth > 0 && f.Depth <= InfiniteDepth
		if err != nil || !inRange {
			return malformed("%.20q is not a depth", value)
		}
	case "deepen-since":
		if f.DeepenSince, err = strconv.ParseInt(string(value), 10, 64); err != nil {
			return malformed("%.20q is not a time", value)
		}
		f.SinceEpoch = f.DeepenSince == 0
	case "deepen-not":
		if len(f.DeepenNot) == maxExclusions {
			return malformed("the fetch excludes too many refs; give --shallow-exclude at most %d", maxExclusions)
		}
		if len(value) > MaxRefNameBytes {
			return malformed("--shallow-exclude takes the name of a ref, which has at most %d bytes", MaxRefNameBytes)
		}
		f.DeepenNot = append(f.DeepenNot, string(value))
	case "filter":
		f.Filter = string(value)
	case "packfile-uris":
		f.URIProtocols = strings.SplitN(string(value), ",", maxURIProtocols)
	default:
		if !f.setFlag(string(line)) {
			return malformed("fetch has no argument %.100q", line)
		}
	}
	return nil
}

type flag struct {
	name string
	set  *bool
}

func (f *FetchRequest) flags() [7]flag {
	return [...]flag{
		{"thin-pack", &f.ThinPack}, {"ofs-delta", &f.OfsDelta}, {"include-tag", &f.IncludeTag},
		{"no-progress", &f.NoProgress}, {"deepen-relative", &f.DeepenRelative},
		{"wait-for-done", &f.WaitForDone}, {"done", &f.Done},
	}
}

func (f *FetchRequest) setFlag(name string) (known bool) {
	for _, flag := range f.flags() {
		if flag.name == name {
			*flag.set = true
			return true
		}
	}
	return false
}

// Write writes the whole command of version 2 as a client does.
func (f *FetchRequest) Write(w *Writer) {
	writeCommand(w, "fetch", f.Capabilities)
	writeIDs(w, "want", f.Wants)
	writeIDs(w, "shallow", f.Shallows)
	if f.Depth > 0 {
		w.Line("deepen ", strconv.Itoa(f.Depth))
	}
	if f.HasSince() {
		w.Line("deepen-since ", strconv.FormatInt(f.DeepenSince, 10))
	}
	for _, name := range f.DeepenNot {
		w.Line("deepen-not ", name)
	}
	if f.Filter != "" {
		w.Line("filter ", f.Filter)
	}
	if len(f.URIProtocols) > 0 {
		w.Line("packfile-uris ", strings.Join(f.URIProtocols, ","))
	}
	writeIDs(w, "have", f.Haves)
	for _, flag := range f.flags() {
		writeFlag(w, flag.name, *flag.set)
	}
	w.Flush()
}

func writeIDs(w *Writer, key string, ids []object.ID) {
	for _, id := range ids {
		w.IDLine(key, id)
	}
}
