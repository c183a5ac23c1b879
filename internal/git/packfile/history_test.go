package packfile

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

// prose returns lines that compress about as well as source code.
func prose(random *rand.Rand, lines int) (text []byte) {
	for range lines {
		text = append(text, "\t\t\t"[random.IntN(3):]...)
		for range 2 + random.IntN(8) {
			word := rand.NewPCG(uint64(random.ExpFloat64()*random.ExpFloat64()*40), 0).Uint64()
			for range 2 + word%8 {
				text, word = append(text, "etaoinshrdlcumwfgypb(){}=._"[word%27]), word/27
			}
			text = append(text, ' ')
		}
		text = append(text, '\n')
	}
	return text
}

// edit replaces a short run of text.
func edit(random *rand.Rand, text []byte) []byte {
	at := random.IntN(len(text) + 1)
	return slices.Concat(text[:at], prose(random, 1+random.IntN(4)), text[min(len(text), at+random.IntN(99)):])
}

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

// history makes a repository in which each commit edits a few files of many.
func history(t testing.TB, commits int) *gittest.Repo {
	git, random := gittest.New(t), rand.New(rand.NewPCG(1, 1))
	files := make([][]byte, 60)
	var stream bytes.Buffer
	for c := range commits {
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> %d +0000\ndata 0\n", c)
		for i := range files {
			if c == 0 {
				files[i] = prose(random, 300)
			} else if random.IntN(20) == 0 {
				files[i] = edit(random, files[i])
			} else {
				continue
			}
			fmt.Fprintf(&stream, "M 644 inline dir%d/file%d\ndata %d\n%s\n", i%3, i, len(files[i]), files[i])
		}
	}
	git.Pipe(stream.Bytes(), "fast-import", "--quiet")
	git.Run("reset", "--quiet", "--hard")
	return git
}

func packObjects(git *gittest.Repo, revisions string, options ...string) []byte {
	args := []string{"pack-objects", "--quiet", "--revs", "--stdout", "--no-reuse-delta"}
	return git.Pipe([]byte(revisions), append(args, options...)...)
}

// A store is a repository's objects, and counts the requests for them.
type store struct {
	objects map[object.ID]storedObject
	reads   int
}

type storedObject struct {
	typ  object.Type
	data []byte
}

func storeOf(git *gittest.Repo) *store {
	s := &store{objects: make(map[object.ID]storedObject)}
	for rest := git.Pipe(nil, "cat-file", "--batch", "--batch-all-objects"); len(rest) > 0; {
		line, after, _ := bytes.Cut(rest, []byte("\n"))
		var name, kind string
		var size int
		_, _ = fmt.Sscan(string(line), &name, &kind, &size)
		id, _ := object.ParseID(name)
		typ, _ := object.ParseType(kind)
		s.objects[id], rest = storedObject{typ, after[:size]}, after[size+1:]
	}
	return s
}

func blobs(contents ...[]byte) *store {
	s := &store{objects: make(map[object.ID]storedObject)}
	for _, data := range contents {
		s.objects[blobID(data)] = storedObject{object.TypeBlob, data}
	}
	return s
}

func (s *store) base(_ context.Context, id object.ID) (object.Type, []byte, error) {
	s.reads++
	o, ok := s.objects[id]
	if !ok {
		return 0, nil, fmt.Errorf("%v: %w", id, ErrNoBase)
	}
	return o.typ, o.data, nil
}

func blobID(data []byte) object.ID {
	id, _ := object.SHA1.Hash(object.TypeBlob, data)
	return id
}

func packOf(entries ...[]byte) []byte {
	var pack bytes.Buffer
	w := NewWriter(object.SHA1, &pack, uint32(len(entries)))
	_, _ = w.Write(bytes.Join(entries, nil))
	_ = w.Close()
	return pack.Bytes()
}

func whole(data []byte) []byte { return AppendWhole(nil, object.TypeBlob, data) }

func deltaEntry(base, target []byte) []byte {
	return AppendDelta(nil, blobID(base), Diff(base, target))
}

func receive(t testing.TB, pack []byte, limits Limits, base BaseFunc) (*Received, error) {
	p, err := Receive(object.SHA1, bytes.NewReader(pack), limits, "")
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = p.Close() })
	return p, p.Resolve(context.Background(), base)
}

func mustReceive(t testing.TB, pack []byte, base BaseFunc) *Received {
	t.Helper()
	p, err := receive(t, pack, DefaultLimits, base)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// expectObjects checks that p holds exactly count objects of s, and that no chain of bases loops.
func expectObjects(t testing.TB, p *Received, s *store, count int) {
	t.Helper()
	entries := slices.Collect(p.All())
	if len(entries) != count || p.Len() != count {
		t.Errorf("All yields %d objects and Len is %d, want %d", len(entries), p.Len(), count)
	}
	for _, e := range entries {
		want := s.objects[e.ID]
		data, err := p.Content(context.Background(), e)
		if err != nil || e.Type != want.typ || e.Size != int64(len(data)) || !bytes.Equal(data, want.data) {
			t.Errorf("%+v has the wrong content: %v", e, err)
		}
		if base, ok := p.Find(e.Base); !e.Base.IsZero() && !e.Thin && (!ok || base.Depth != e.Depth-1) {
			t.Errorf("%+v has the base %+v", e, base)
		}
	}
}

func countObjects(git *gittest.Repo, revisions ...string) int {
	return 1 + strings.Count(git.Run(append([]string{"rev-list", "--objects"}, revisions...)...), "\n")
}

func seeded() *rand.Rand { return rand.New(rand.NewPCG(2, 2)) }
