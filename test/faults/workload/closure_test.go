package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/test/faults/record"
)

func TestOnlyClosedPacksPass(t *testing.T) {
	log, err := record.Create(filepath.Join(t.TempDir(), "record.gz"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	l := New(Config{Log: log})
	root := l.change(nil, "dir/a", smallFileBytes)
	middle, aside := l.change(root, "dir/b", smallFileBytes), l.change(root, "c", smallFileBytes)
	tip := l.change(middle, "dir/c", smallFileBytes)
	whole := func(adds ...[]addition) (entries [][]byte) {
		for _, some := range adds {
			for _, added := range some {
				it := l.graph.item(added.id)
				entries = append(entries, packfile.AppendWhole(nil, it.typ, it.content()))
			}
		}
		return entries
	}
	// delta makes tip's blob, as a literal, of another commit's.
	delta := func(of *commit) []byte {
		base, target := of.adds[len(of.adds)-1].id, l.graph.item(tip.adds[3].id).content()
		return packfile.AppendDelta(nil, base, literal(len(l.graph.item(base).content()), target))
	}
	for _, c := range []struct {
		name, want string
		entries    [][]byte
		extras     []object.ID
	}{
		{name: "closed", entries: whole(middle.adds, tip.adds)},
		{name: "thin", entries: append(whole(middle.adds, tip.adds[:3]), delta(root))},
		{name: "closed extra", entries: whole(middle.adds, aside.adds, tip.adds), extras: []object.ID{aside.id}},
		{name: "no tip", want: "the tip", entries: whole(middle.adds)},
		{name: "no parent", want: "is missing", entries: whole(middle.adds[1:], tip.adds)},
		{name: "no blob", want: "is missing", entries: whole(middle.adds[:3], tip.adds)},
		{name: "dangling extra", want: "is missing", entries: whole(middle.adds, aside.adds[:1], tip.adds)},
		{name: "repeat", want: "hold only", entries: whole(middle.adds, tip.adds, tip.adds[3:])},
		{name: "late base", want: "before", entries: slices.Insert(whole(middle.adds, tip.adds[:3]), 0, delta(middle))},
		{name: "unowned base", want: "a delta needs", entries: append(whole(middle.adds, tip.adds[:3]), delta(aside))},
	} {
		var pack bytes.Buffer
		w := packfile.NewWriter(object.SHA1, &pack, uint32(len(c.entries)))
		w.Write(bytes.Join(c.entries, nil))
		w.Close()
		extras, err := l.graph.receive(delivery{pack: pack.Bytes(), tip: tip.id, haves: []*commit{root}}, t.TempDir())
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) || !slices.Equal(extras, c.extras) {
			t.Errorf("%s: got the extras %v and the error %v, want %v and %q", c.name, extras, err, c.extras, c.want)
		}
	}
}

// literal is a delta that copies nothing.
func literal(baseBytes int, target []byte) []byte {
	const maxInsertBytes = 127
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(baseBytes)), uint64(len(target)))
	for piece := range slices.Chunk(target, maxInsertBytes) {
		delta = append(append(delta, byte(len(piece))), piece...)
	}
	return delta
}

// Every check of a pack rests on reaches, which takes short cuts. A plain walk must agree with it.
func TestReachesThroughMerges(t *testing.T) {
	log, err := record.Create(filepath.Join(t.TempDir(), "record.gz"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	l := New(Config{Log: log})
	tips := []*commit{l.edit(nil)}
	for range 40 {
		tips = append(tips, l.mergeSides(oneOf(tips)), l.mergeInAnyOrder(l.work(oneOf(tips)), oneOf(tips)))
	}
	for _, tip := range append(tips, l.annotate(l.annotate(oneOf(tips)))) {
		walked := map[*commit]bool{}
		tip.walk(walked, func(*commit) bool { return false }, func(*commit) {})
		for _, other := range l.graph.commits {
			if tip.reaches(other) != walked[other] {
				t.Fatalf("a walk from %s finds %s: %v; reaches says otherwise", tip.id, other.id, walked[other])
			}
		}
	}
}
