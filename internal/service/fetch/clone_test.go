package fetch_test

import (
	"bytes"
	"compress/zlib"
	"crypto/sha1"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
)

type ids = map[object.ID]bool

var gitoxideAgent = protocol.Capabilities{"agent=git/oxide-0.77.0"}

// clone is a client that is stricter about packs than any version of Git.
type clone struct {
	*world
	owns, shallow ids
	// tips are the commits that it has fetched, latest first.
	tips   []object.ID
	filter string
	// thick says that it cannot take thin packs.
	thick bool
	// noOffsets says that it cannot take deltas that name their bases by offset.
	noOffsets bool
	// gitoxide says that it looks for a base that is named by id only among what it had before.
	gitoxide bool
}

func (w *world) newClone() *clone { return &clone{world: w, owns: ids{}, shallow: ids{}} }

// reply is an answer in version 2.
type reply struct {
	sections map[string][]string
	pack     []byte
}

func (w *world) ask(args *protocol.FetchRequest) (reply, error) {
	var out bytes.Buffer
	_, failure := w.fetcher.ServeV2(w.t.Context(), &out, w.request(args))
	r, err := readReply(&out)
	if (err == nil) != (failure == nil) {
		w.t.Fatalf("the server's error was %v, and the client's %v", failure, err)
	}
	return r, err
}

func readReply(from io.Reader) (r reply, err error) {
	r.sections = map[string][]string{}
	for in := protocol.NewReader(from); ; {
		_, header, err := in.Line()
		if err != nil {
			return r, err
		}
		name := string(header)
		if name == "packfile" {
			r.pack, err = io.ReadAll(protocol.NewSidebandReader(in, io.Discard))
			return r, err
		}
		end, err := in.Section(func(line []byte) error {
			r.sections[name] = append(r.sections[name], string(line))
			return nil
		})
		if err != nil || end == protocol.Flush {
			return r, err
		}
	}
}

// fetch asks for ids, checks that it then has all that they reach, and returns what was sent.
func (c *clone) fetch(args protocol.FetchRequest) []object.ID {
	c.t.Helper()
	args.Haves, args.Done, args.Filter, args.ThinPack = c.tips, true, c.filter, !c.thick
	args.OfsDelta = !c.noOffsets
	if c.gitoxide {
		args.Capabilities = gitoxideAgent
	}
	args.Shallows = slices.SortedFunc(maps.Keys(c.shallow), func(a, b object.ID) int { return a.Compare(b) })
	r, err := c.ask(&args)
	if err != nil {
		c.t.Fatalf("fetching %+v: %v", args, err)
	}
	for _, line := range r.sections["shallow-info"] {
		word, digits, _ := strings.Cut(line, " ")
		id := must(object.ParseID(digits))
		if word == "shallow" {
			c.shallow[id] = true
			continue
		}
		delete(c.shallow, id)
		if !c.owns[id] {
			c.t.Fatalf("told to unshallow %s, which the client lacks", id)
		}
	}
	sent := c.receive(r.pack, args.ThinPack)
	wants := args.Wants
	for _, id := range wants {
		if c.author.Object(id).Type == object.TypeCommit {
			c.tips = append([]object.ID{id}, c.tips...)
		}
	}
	if missing := c.missing(slices.Concat(wants, c.tips, sent)); len(missing) > 0 {
		c.t.Fatalf("after %+v the client lacks %s %s", args, c.author.Object(missing[0]).Type, missing[0])
	}
	return sent
}

func (c *clone) fetchRefs(refs ...string) []object.ID {
	c.t.Helper()
	return c.fetch(protocol.FetchRequest{Wants: c.listed(refs...)})
}

// receive takes in a pack, if it upholds I6.
func (c *clone) receive(pack []byte, thin bool) (sent []object.ID) {
	c.t.Helper()
	body, trailer := pack[:len(pack)-sha1.Size], pack[len(pack)-sha1.Size:]
	if sum := sha1.Sum(body); !bytes.Equal(sum[:], trailer) {
		c.t.Fatal("the pack has the wrong checksum")
	}
	inPack, leanedOn, rest := ids{}, ids{}, body[12:]
	startingAt, isThin, lazy := map[int64]object.ID{}, false, false
	for range binary.BigEndian.Uint32(body[8:]) {
		start := int64(len(body) - len(rest))
		header, n, err := packfile.ParseHeader(object.SHA1, rest)
		if err != nil {
			c.t.Fatal(err)
		}
		stream := bytes.NewReader(rest[n:])
		data, t := must(io.ReadAll(must(zlib.NewReader(stream)))), header.Type
		rest = rest[len(rest)-stream.Len():]
		if header.Distance > 0 {
			header.Base = startingAt[start-header.Distance]
			if c.noOffsets {
				c.t.Fatal("a delta names its base by offset")
			}
		}
		if t == 0 {
			isThin = isThin || !inPack[header.Base]
			lazy = lazy || header.Distance == 0 && !c.owns[header.Base]
			leanedOn[header.Base] = true
			if !inPack[header.Base] && (!thin || !c.owns[header.Base]) {
				c.t.Fatalf("a delta leans on %s, which the client cannot use", header.Base)
			}
			base := c.author.Object(header.Base)
			data, t = must(packfile.ApplyDelta(base.Data, data)), base.Type
		}
		id := must(object.SHA1.Hash(t, data))
		if inPack[id] || leanedOn[id] || c.author.Object(id).Type != t {
			c.t.Fatalf("%s %s came twice, after a delta against it, or from nowhere", t, id)
		}
		inPack[id], sent = true, append(sent, id)
		startingAt[start] = id
	}
	if isThin && lazy && c.filter != "" {
		c.t.Fatal("a thin pack names a base that the partial clone lacks, so Git would fetch it lazily")
	}
	if fewEnough := len(sent) <= fetch.MaxNumberedEntries; c.gitoxide && lazy && fewEnough {
		c.t.Fatal("a delta names by id a base that gitoxide does not have yet")
	}
	if len(rest) > 0 {
		c.t.Fatalf("%d bytes follow the last entry", len(rest))
	}
	maps.Copy(c.owns, inPack)
	return sent
}

// reachable is the naive reference: all that some objects reach, down to the client's boundary.
func (c *clone) reachable(from []object.ID) (all []object.ID) {
	seen := ids{}
	for stack := slices.Clone(from); len(stack) > 0; {
		id := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if seen[id] {
			continue
		}
		seen[id], all = true, append(all, id)
		switch o := c.author.Object(id); o.Type {
		case object.TypeCommit:
			commit := must(object.ParseCommit(o.Data))
			stack = append(stack, commit.Tree)
			if !c.shallow[id] {
				stack = append(stack, commit.Parents...)
			}
		case object.TypeTag:
			stack = append(stack, must(object.ParseTag(o.Data)).Target)
		case object.TypeTree:
			_ = object.SHA1.Added(o.Data, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
				stack = append(stack, e.ID)
				return nil
			})
		case object.TypeBlob:
		}
	}
	return all
}

// missing returns what the client lacks and its filter does not excuse.
func (c *clone) missing(from []object.ID) []object.ID {
	return slices.DeleteFunc(c.reachable(from), func(id object.ID) bool { return c.owns[id] || c.excused(id) })
}

func (c *clone) excused(id object.ID) bool {
	switch o := c.author.Object(id); c.filter {
	case "":
		return false
	case "blob:none":
		return o.Type == object.TypeBlob
	case "tree:0":
		return o.Type == object.TypeBlob || o.Type == object.TypeTree
	default:
		return o.Type == object.TypeBlob && len(o.Data) >= sizeLimit
	}
}

// fill fetches by id, as a partial clone does, all that the client lacks of some objects.
func (c *clone) fill(from ...object.ID) {
	c.t.Helper()
	for {
		lacks := slices.DeleteFunc(c.reachable(from), func(id object.ID) bool { return c.owns[id] })
		if len(lacks) == 0 {
			return
		}
		lacks = lacks[:(len(lacks)+1)/2]
		args := protocol.FetchRequest{Wants: lacks, Filter: "blob:none", ThinPack: true, Done: true}
		if c.gitoxide {
			args.OfsDelta, args.Capabilities = true, gitoxideAgent
		}
		r, err := c.ask(&args)
		if err != nil {
			c.t.Fatal(err)
		}
		c.receive(r.pack, false)
		if i := slices.IndexFunc(lacks, func(id object.ID) bool { return !c.owns[id] }); i >= 0 {
			c.t.Fatalf("%s was wanted and not sent", lacks[i])
		}
	}
}
