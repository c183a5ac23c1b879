package remote

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

const uploadPack = "git-upload-pack"

// MaxHaves is how many commits Git offers in its first round, which is nearly always enough.
const MaxHaves = 16

// Fetch is `git fetch origin Branch`, by a client that owns Haves.
type Fetch struct {
	Branch string // without refs/heads/
	// ID, if set, is fetched in place of a branch, as by `git fetch origin ID`.
	ID    object.ID
	Haves []object.ID
	// NoDestination says that the command names no local ref, as in NAME:LOCAL. Git then follows no tags, but still lists them.
	NoDestination bool
	// Shallows are where the history of the client ends.
	Shallows []object.ID
	// Clone lists every branch, as `git clone` does even for one.
	Clone  bool
	NoTags bool
	Depth  int    // ignored if the server cannot make shallow clones
	Filter string // such as blob:none
	// Scattered sends each request to another node, as a balancer that is not sticky would.
	Scattered bool
}

// Fetched is what a fetch brought.
type Fetched struct {
	Tip          object.ID // zero if there is no such branch
	Pack         []byte    // nil if the tip is among the haves
	ListingBytes int
}

func (s *Session) beginFetch() error {
	server, _, err := s.advertisement(uploadPack)
	if err == nil && server.Version != 2 {
		return errors.New("the server does not offer version 2 of Git's protocol")
	}
	return err
}

// supports reports whether the server has offered a feature of a command.
func (s *Session) supports(command, feature string) bool {
	features, _ := s.offered.Value(command)
	return slices.Contains(strings.Fields(features), feature)
}

func (s *Session) fetchCapabilities() protocol.Capabilities {
	return s.ifOffered("agent="+agent, "object-format=sha1")
}

func (s *Session) listRefs(prefixes ...string) ([]byte, error) {
	request := protocol.LsRefsRequest{Symrefs: true, Peel: true, Unborn: s.supports("ls-refs", "unborn"), Prefixes: prefixes}
	return s.request(uploadPack, encode(func(w *protocol.Writer) { request.Write(w, s.fetchCapabilities()) }))
}

// Fetch lists the branch over protocol version 2, and gets it unless it is up to date.
func (s *Session) Fetch(f Fetch) (got Fetched, err error) {
	s.scattered = f.Scattered
	if err := s.beginFetch(); err != nil {
		return got, err
	}
	got, err = s.list(f)
	nothingToFetch := got.Tip.IsZero() || slices.Contains(f.Haves, got.Tip)
	if err != nil || nothingToFetch {
		return got, err
	}
	err = s.download(f, []object.ID{got.Tip}, &got)
	return got, err
}

// ListAll begins a plain `git fetch` on a branch with an upstream. It also returns the listing's size.
func (s *Session) ListAll(upstream string) (refs []protocol.Ref, size int, err error) {
	if err := s.beginFetch(); err != nil {
		return nil, 0, err
	}
	reply, err := s.listRefs("refs/heads/", upstream, "refs/tags/", "HEAD")
	if err == nil {
		refs, err = protocol.ReadRefs(reader(reply))
	}
	return refs, len(reply), err
}

// FetchListed ends the command that ListAll began, for a clone that lacks some of the tips.
func (s *Session) FetchListed(wants, haves []object.ID) (pack []byte, _ error) {
	var got Fetched
	err := s.download(Fetch{Haves: haves}, wants, &got)
	return got.Pack, err
}

// download gets a pack. If the haves of the first round are not enough, it says that it has no more.
func (s *Session) download(f Fetch, wants []object.ID, got *Fetched) error {
	request := protocol.FetchRequest{
		Wants: wants, Haves: f.Haves, Done: len(f.Haves) == 0, Capabilities: s.fetchCapabilities(),
		ThinPack: true, OfsDelta: true, NoProgress: true, IncludeTag: !f.NoTags && !f.NoDestination,
	}
	if s.supports("fetch", "shallow") {
		request.Depth, request.Shallows = f.Depth, f.Shallows
	}
	if s.supports("fetch", "filter") {
		request.Filter = f.Filter
	}
	round := func() error {
		message := encode(request.Write)
		if f.Branch != "" && s.supports("fetch", "ref-in-want") {
			message = wantByName(message, wants[0], "refs/heads/"+f.Branch)
		}
		return s.negotiate(message, got)
	}
	err := round()
	negotiating := got.Pack == nil && !request.Done
	if err == nil && negotiating {
		request.Done = true
		err = round()
	}
	if err == nil && got.Pack == nil {
		err = errors.New("the server sent no pack")
	}
	return err
}

// FetchLazily gets objects by id, as Git does in a shallow, blobless clone that finds it lacks them.
func (s *Session) FetchLazily(ids []object.ID, shallow object.ID) (pack []byte, _ error) {
	if err := s.beginFetch(); err != nil {
		return nil, err
	}
	request := protocol.FetchRequest{
		Wants: ids, Shallows: []object.ID{shallow}, Filter: "blob:none", Done: true, Capabilities: s.fetchCapabilities(),
		ThinPack: true, OfsDelta: true, NoProgress: true,
	}
	var got Fetched
	err := s.negotiate(encode(request.Write), &got)
	return got.Pack, err
}

// Poll asks for what a plain `git fetch` does on a branch with an upstream, and counts the refs listed.
// It does not parse them, which would cost the generator more than they cost the server.
func (s *Session) Poll(upstream string) (refs int, err error) {
	if err := s.beginFetch(); err != nil {
		return 0, err
	}
	reply, err := s.listRefs("refs/heads/", upstream, "refs/tags/")
	isWhole := bytes.HasSuffix(reply, []byte("\n0000")) && bytes.Contains(reply, []byte(" "+upstream+"\n"))
	if err == nil && !isWhole {
		err = fmt.Errorf("the listing is cut short, or lacks %s: it ends %q", upstream, reply[max(0, len(reply)-200):])
	}
	return bytes.Count(reply, []byte("\n")), err
}

// list asks for every ref that the branch's name could mean, as Git does.
func (s *Session) list(f Fetch) (got Fetched, err error) {
	name := f.Branch
	prefixes := []string{
		name, "refs/" + name, "refs/tags/" + name, "refs/heads/" + name,
		"refs/remotes/" + name, "refs/remotes/" + name + "/HEAD",
	}
	if f.Clone {
		prefixes = []string{"HEAD", "refs/heads/"}
	}
	if !f.ID.IsZero() {
		prefixes, got.Tip = nil, f.ID
	}
	if !f.NoTags {
		prefixes = append(prefixes, "refs/tags/")
	}
	if len(prefixes) == 0 {
		return got, nil
	}
	reply, err := s.listRefs(prefixes...)
	if err != nil {
		return got, err
	}
	refs, err := protocol.ReadRefs(reader(reply))
	for _, ref := range refs {
		if ref.Name == "refs/heads/"+name {
			got.Tip = ref.ID
		}
	}
	got.ListingBytes = len(reply)
	return got, err
}

// wantByName makes a request name the ref in place of its tip, as Git does if a server offers that.
// Coppice no longer does, so package protocol has no word for it.
func wantByName(request []byte, tip object.ID, ref string) []byte {
	byID := encode(func(w *protocol.Writer) { w.IDLine("want", tip) })
	byName := encode(func(w *protocol.Writer) { w.Line("want-ref ", ref) })
	return bytes.Replace(request, byID, byName, 1)
}

// negotiate runs one round, which brings a pack if the server is ready.
func (s *Session) negotiate(request []byte, got *Fetched) error {
	reply, err := s.request(uploadPack, request)
	if err != nil {
		return err
	}
	r := reader(reply)
	for end := protocol.Delim; end == protocol.Delim; {
		_, title, err := r.Line()
		if err != nil {
			return err
		}
		visit := func([]byte) error { return nil }
		switch string(title) {
		case "packfile":
			pack := bytes.NewBuffer(reply[:0]) // It overwrites only what has been read.
			_, err := pack.ReadFrom(protocol.NewSidebandReader(r, io.Discard))
			got.Pack = pack.Bytes()
			return err
		case "wanted-refs": // the branch may have moved since it was listed
			visit = func(line []byte) (err error) {
				id, _, _ := bytes.Cut(line, []byte(" "))
				got.Tip, err = object.ParseID(id)
				return err
			}
		case "acknowledgments", "shallow-info":
		default:
			return fmt.Errorf("the server sent the unasked section %.40q", title)
		}
		if end, err = r.Section(visit); err != nil {
			return err
		}
	}
	return nil
}
