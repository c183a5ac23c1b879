package fetch

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// longLine is a trunk that takes one small commit at a time, and is merged as workers would merge it.
type longLine struct {
	*pushtest.Cluster
	tips   []object.ID
	random *rand.ChaCha8
	// mostPacks is the most that the line has had.
	mostPacks int
}

func (l *longLine) push(tb testing.TB) {
	var pack bytes.Buffer
	out := packfile.NewWriter(object.SHA1, &pack, 3)
	add := func(t object.Type, data []byte) object.ID {
		out.Write(packfile.AppendWhole(nil, t, data))
		id, _ := object.SHA1.Hash(t, data)
		return id
	}
	file := make([]byte, 64+l.random.Uint64()%1024)
	l.random.Read(file)
	entry := object.TreeEntry{Mode: object.ModeFile, Name: []byte("file"), ID: add(object.TypeBlob, file)}
	commit := fmt.Appendf(nil, "tree %s\n", add(object.TypeTree, object.SHA1.AppendEntry(nil, entry)))
	if len(l.tips) > 0 {
		commit = fmt.Appendf(commit, "parent %s\n", l.tips[len(l.tips)-1])
	}
	commit = append(commit, "author A <a@example.com> 1 +0000\ncommitter C <c@example.com> 1 +0000\n\nChange\n"...)
	tip := add(object.TypeCommit, commit)
	out.Close()

	r := l.Push(pushtest.Trunk, tip, pack.Bytes())
	l.tips, l.mostPacks = append(l.tips, tip), max(l.mostPacks, len(r.Line.Packs))
	for _, due := range []func(*line.Line) []line.Pack{(*line.Line).SmallCompaction, (*line.Line).LargeCompaction} {
		for run := due(r.Line); run != nil; run = due(r.Line) {
			var err error
			if r, err = l.Store.Compact(tb.Context(), r.Line.Name, run, l.Packs); err != nil {
				tb.Fatal(err)
			}
			for _, k := range run {
				l.Packs.Delete(tb.Context(), k.Location)
			}
		}
	}
}

// touched notes the blocks that are read through it.
type touched struct {
	packstore.Store
	blocks map[packstore.Name]map[int64]bool
}

func (s touched) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	touching.Lock()
	defer touching.Unlock()
	if s.blocks[at.Name] == nil {
		s.blocks[at.Name] = map[int64]bool{}
	}
	for i := range int64(count) {
		s.blocks[at.Name][first+i] = true
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

// plan plans the fetch of a client that is some commits behind, or has none.
func (l *longLine) plan(tb testing.TB, f *Fetcher, behind int) {
	ctx, args := tb.Context(), &protocol.FetchRequest{Wants: l.tips[len(l.tips)-1:], ThinPack: true, Done: true}
	if behind < len(l.tips) {
		args.Haves = []object.ID{l.tips[len(l.tips)-1-behind]}
	}
	s, err := f.open(ctx, Request{Repo: l.Repo, Args: args}, f.store.NewReader(l.Repo), &usage{planners: f.planners})
	if err == nil {
		_, err = s.offer(ctx, args.Haves)
	}
	if err != nil {
		tb.Fatal(err)
	}
	if p, err := s.plan(ctx); err != nil || p.objects != 3*int64(behind) {
		tb.Fatalf("the plan for %d commits is %+v, %v", behind, p, err)
	}
}

// reads counts what a plan reads on a gateway that has nothing cached.
func (l *longLine) reads(tb testing.TB, behind int) (packs, blocks int) {
	store := touched{l.Packs, map[packstore.Name]map[int64]bool{}}
	l.plan(tb, New(l.Gateway(l.Refs, store).Store, Config{}), behind)
	for _, read := range store.blocks {
		blocks += len(read)
	}
	return len(store.blocks), blocks
}

func newLongLine(tb testing.TB) *longLine {
	return &longLine{Cluster: pushtest.NewCluster(tb), random: rand.NewChaCha8([32]byte{})}
}

func TestPlanningOnALongLineReadsAFewBlocksOfEachPack(t *testing.T) {
	l := newLongLine(t)
	for range 5000 {
		l.push(t)
	}
	for behind, limit := range map[int]int{1: 4, 1000: 40, 5000: 40} {
		if _, blocks := l.reads(t, behind); blocks > limit {
			t.Errorf("a fetch from %d commits behind read %d blocks to plan", behind, blocks)
		}
	}
}

func BenchmarkPlanningOnALongLine(b *testing.B) {
	l := newLongLine(b)
	for _, pushes := range []int{1000, 30_000, 1_000_000} {
		for len(l.tips) < pushes {
			l.push(b)
		}
		trunk := l.Record(pushtest.Trunk).Line
		b.Logf("%d pushes: %d packs, at most %d, of %d MiB; each byte written %.1f times", pushes, len(trunk.Packs),
			l.mostPacks, line.Size(trunk.Packs)>>20, float64(l.Packs.Counts().Written)/float64(line.Size(trunk.Packs)))
		for _, behind := range slices.Compact([]int{1, 1000, pushes}) {
			b.Run(fmt.Sprintf("pushes=%d/behind=%d", pushes, behind), func(b *testing.B) {
				for f := New(l.Store, Config{}); b.Loop(); {
					l.plan(b, f, behind)
				}
				packs, blocks := l.reads(b, behind)
				b.ReportMetric(float64(packs), "packs")
				b.ReportMetric(float64(blocks), "blocks")
			})
		}
	}
}

// touching guards every touched store, since packs are opened side by side.
var touching sync.Mutex
