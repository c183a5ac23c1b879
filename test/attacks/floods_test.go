package attacks

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/devcluster"
)

// Each request here is within every limit. The harm is in what many of them keep, while they wait for
// their clients or for permits.

func gzipped(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Write(data)
	w.Flush() // and no trailer, since the request never ends
	return out.Bytes()
}

// unfinished sends a gzipped request, all but its end.
func unfinished(s *site, service string, request []byte) func(context.Context, int) {
	body := gzipped(request[:len(request)-4])
	return func(ctx context.Context, i int) {
		never, end := io.Pipe()
		stopWatching := context.AfterFunc(ctx, func() { end.Close() })
		defer stopWatching()
		if answer, err := s.send(ctx, i, service, io.MultiReader(bytes.NewReader(body), never), "gzip"); err == nil {
			answer.Close()
		}
	}
}

func endlessWants(s *site, scale int) func(context.Context, int) {
	request := protocol.FetchRequest{Wants: slices.Repeat([]object.ID{s.first}, 80_000*scale)}
	return unfinished(s, "git-upload-pack", encode(request.Write))
}

func endlessUpdates(s *site, scale int) func(context.Context, int) {
	request := protocol.PushRequest{Updates: slices.Repeat([]protocol.Update{{Ref: own + "x", New: s.first}}, 19_000*scale)}
	return unfinished(s, "git-receive-pack", encode(request.Write))
}

// endlessPacks begin packs of millions of empty files, each of which takes a record in memory.
func endlessPacks(s *site, scale int) func(context.Context, int) {
	packOf := func(count int) []byte {
		var pack bytes.Buffer
		w := packfile.NewWriter(object.SHA1, &pack, uint32(count))
		w.Write(bytes.Repeat(packfile.AppendWhole(nil, object.TypeBlob, nil), count))
		w.Close()
		return pack.Bytes()
	}
	request := protocol.PushRequest{Updates: []protocol.Update{{Ref: own + "x", New: s.first}}}
	attack := unfinished(s, "git-receive-pack", append(encode(request.Write), packOf(15_000*scale)...))
	other, honest := s.as("--write"), packOf(200_000)
	return func(ctx context.Context, i int) {
		if i > 0 {
			attack(ctx, 0)
		} else if err := other.push(s.Context(), 0, honest, protocol.Update{Ref: own + rand.Text(), New: s.first}); err != nil {
			s.Errorf("beside unfinished packs, a push of many objects failed: %v", err)
		}
	}
}

// madeUpIDs names commits that do not exist, in every place where a fetch may.
func madeUpIDs(s *site, scale int) func(context.Context, int) {
	ids := make([]object.ID, 60_000*scale)
	for i := range ids {
		rand.Read(object.SHA1.Bytes(&ids[i]))
	}
	tip := []object.ID{s.first}
	bodies := [][]byte{
		encode((&protocol.FetchRequest{Wants: ids, Done: true}).Write),
		encode((&protocol.FetchRequest{Wants: ids[:1000], Done: true}).Write),
		encode((&protocol.FetchRequest{Wants: tip, Haves: ids, Done: true}).Write),
		encode((&protocol.FetchRequest{Wants: tip, Shallows: ids, Depth: protocol.InfiniteDepth, Done: true}).Write),
	}
	return func(ctx context.Context, i int) { s.ask(ctx, i, "git-upload-pack", bodies[i%len(bodies)]) }
}

// manyPrefixes asks for listings of as many folders and names as a request can hold.
func manyPrefixes(s *site, scale int) func(context.Context, int) {
	var bodies [][]byte
	for _, format := range []string{"refs/%d/", "refs/%d"} {
		request := protocol.LsRefsRequest{Prefixes: []string{"refs/heads/"}}
		for i := range 8000 * scale {
			request.Prefixes = append(request.Prefixes, fmt.Sprintf(format, i))
		}
		bodies = append(bodies, encode(func(w *protocol.Writer) { request.Write(w, nil) }))
	}
	return func(ctx context.Context, i int) { s.ask(ctx, i, "git-upload-pack", bodies[i%len(bodies)]) }
}

// versions stores some versions of a large file, each a delta on the last, and returns their commits.
func versions(s *site, count, size int) (commits []object.ID) {
	text, old, parent := noise(size), object.ID{}, s.first
	for i := range count {
		tip := s.Commit(pushtest.Files{"large": fmt.Sprint(text, i)}, parent)
		s.mustPush(own+"large", old, tip, s.Pack(tip, parent))
		commits, old, parent = append(commits, tip), tip, tip
	}
	return commits
}

// stalledOnLargeFiles begin shallow clones of a file that must be rebuilt from deltas, and read none of it.
func stalledOnLargeFiles(s *site, scale int) func(context.Context, int) {
	commits := versions(s, 4, scale<<22)[1:]
	return func(ctx context.Context, i int) {
		clone := protocol.FetchRequest{Wants: []object.ID{commits[i/3%len(commits)]}, Depth: 1, Done: true}
		if answer, err := s.post(ctx, i, "git-upload-pack", encode(clone.Write)); err == nil {
			<-ctx.Done()
			answer.Close()
		}
	}
}

// wideMerges fetches a merge whose tree must be compared with the huge ones of its parents.
func wideMerges(s *site, scale int) func(context.Context, int) {
	names := make([]string, scale<<22/280)
	for i := range names {
		names[i] = fmt.Sprintf("%0250d", i)
	}
	var parents []object.ID
	file := s.Add(object.TypeBlob, []byte("x"))
	for i := range 3 {
		parents = append(parents, s.CommitTree(s.folder(object.ModeFile, file, names[i:]...), s.first))
		s.mustPush(fmt.Sprint(own, i), object.ID{}, parents[i], s.Pack(parents[i], s.first))
	}
	merge := s.CommitTree(s.folder(object.ModeFile, file, names[3:]...), parents...)
	s.mustPush(own+"merge", object.ID{}, merge, s.Pack(merge, parents...))
	bodies := [][]byte{
		encode((&protocol.FetchRequest{Wants: []object.ID{merge}, Haves: parents, Depth: 2, Done: true}).Write),
		encode((&protocol.FetchRequest{Wants: []object.ID{merge}, Depth: 1, Done: true}).Write),
	}
	return func(ctx context.Context, i int) { s.ask(ctx, i, "git-upload-pack", bodies[i%len(bodies)]) }
}

// storedLandings land a large commit that the repository has, so that each request is a few bytes.
func storedLandings(s *site, scale int) func(context.Context, int) {
	theirs := versions(s, 1, scale*30<<20/fullScale)[0]
	ours := s.Commit(pushtest.Files{"large": "a conflict"}, s.first)
	s.mustPush(own+"target", object.ID{}, ours, s.Pack(ours, s.first))
	empty := s.PackOf()
	return func(ctx context.Context, i int) {
		s.push(ctx, i, empty, protocol.Update{Ref: "refs/for/agents/target", New: theirs})
	}
}

// wideLandings land on branches of their own, so that their merges of huge trees run side by side.
func wideLandings(s *site, scale int) func(context.Context, int) {
	names := make([]string, scale<<21/280)
	for i := range names {
		names[i] = fmt.Sprintf("%0250d", i)
	}
	version := func(file string, parent object.ID) object.ID {
		return s.CommitTree(s.folder(object.ModeFile, s.Add(object.TypeBlob, []byte("x")), append(names, file)...), parent)
	}
	base := version("base", s.first)
	ours, theirs := version("ours", base), version("theirs", base)
	s.mustPush(own+"base", object.ID{}, base, s.Pack(base, s.first))
	s.mustPush(own+"ours", object.ID{}, ours, s.Pack(ours, base))
	empty, pack := s.PackOf(), s.Pack(theirs, base)
	return func(ctx context.Context, i int) {
		branch := "agents/" + rand.Text()
		s.push(ctx, i, empty, protocol.Update{Ref: "refs/heads/" + branch, New: ours})
		s.push(ctx, i, pack, protocol.Update{Ref: "refs/for/" + branch, New: theirs})
	}
}

// hugeMessages pushes a commit whose message and whose .gitmodules compress a thousandfold.
func hugeMessages(s *site, scale int) func(context.Context, int) {
	padding := strings.Repeat("# a comment\n", scale<<22/12)
	plain := s.Object(s.Commit(pushtest.Files{".gitmodules": padding}, s.first))
	commit, _ := object.ParseCommit(plain.Data)
	tip := s.Add(object.TypeCommit, append(plain.Data, padding...), commit.Tree, s.first)
	return toNewRefs(s, tip, s.Pack(tip, s.first))
}

// tagChains creates many refs at the end of a long chain of tags, which each must follow.
func tagChains(s *site, scale int) func(context.Context, int) {
	s = s.as("--write", "--refs", "refs/tags/agents/*")
	tip := s.first
	for range 2000 * scale {
		tip = s.Tag("v", tip)
	}
	s.mustPush("refs/tags/agents/chain", object.ID{}, tip, s.Pack(tip, s.first))
	return createRefs(s, "refs/tags/agents/", 100, tip)
}

func createRefs(s *site, prefix string, count int, tip object.ID) func(context.Context, int) {
	empty := s.PackOf()
	return func(ctx context.Context, i int) {
		updates := make([]protocol.Update, count)
		for k := range updates {
			updates[k] = protocol.Update{Ref: prefix + rand.Text(), New: tip}
		}
		s.push(ctx, i, empty, updates...)
	}
}

// massPushes create as many refs as fit in a short request.
func massPushes(s *site, scale int) func(context.Context, int) {
	return createRefs(s, own, 450*scale, s.first)
}

// largeDeltas are each just too small to need a room. An honest push with one must not wait behind them all.
func largeDeltas(s *site, scale int) func(context.Context, int) {
	attack := toNewRefs(s, object.ID{1}, deltasOn(make([]byte, 3<<20), 10*scale))
	other := s.as("--write")
	honest := deltasOn(make([]byte, 2<<20), 1)
	return func(ctx context.Context, i int) {
		if i > 0 {
			attack(ctx, i)
			return
		}
		if err := other.push(s.Context(), 0, honest, protocol.Update{Ref: own + rand.Text(), New: s.first}); err != nil {
			s.Errorf("beside large deltas, a push with one failed: %v", err)
		}
	}
}

func deltasOn(base []byte, count int) []byte {
	id, _ := object.SHA1.Hash(object.TypeBlob, base)
	var pack bytes.Buffer
	w := packfile.NewWriter(object.SHA1, &pack, uint32(1+count))
	w.Write(packfile.AppendWhole(nil, object.TypeBlob, base))
	for i := range count {
		w.Write(packfile.AppendDelta(nil, id, packfile.Diff(base, fmt.Append(base, i))))
	}
	w.Close()
	return pack.Bytes()
}

// The log is paced by lines, so a client must not choose how long they are. Nor is a client's "ERR" line a failure of
// the server, whose lines are allowed five times as often as refusals.
func TestAReaderCannotFillTheLogWithLongLines(t *testing.T) {
	const requests, maxLineBytes = 200, 4 << 10
	c := devcluster.Start(t, "--nodes=1", "--replicas=1")
	s := newSite(t, c, "log").as("--read")
	for _, word := range []string{"BAD ", "ERR "} {
		line, before := append([]byte(word), bytes.Repeat([]byte{1}, 65000)...), len(c.Logs())
		for range requests {
			_, _ = s.ask(t.Context(), 0, "git-upload-pack", fmt.Appendf(nil, "%04x%s0000", 4+len(line), line))
		}
		if grown := len(c.Logs()) - before; grown > requests*maxLineBytes {
			t.Errorf("%d requests that began with %q put %d MiB in the log", requests, word, grown>>20)
		}
	}
}
