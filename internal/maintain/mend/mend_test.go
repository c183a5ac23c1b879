package mend_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

const (
	trunk   = pushtest.Trunk
	develop = "refs/heads/develop"
	staging = "refs/heads/staging"
	release = "refs/heads/release"
	topic   = "refs/heads/topic"
)

type world struct {
	*pushtest.Cluster
	t      *testing.T
	client *pushtest.Client
	tips   map[string]object.ID
	// published is the commits that trunk reaches.
	published []object.ID
	commits   int
}

func newWorld(t *testing.T) *world {
	w := &world{Cluster: pushtest.NewCluster(t), t: t, client: pushtest.NewClient(), tips: map[string]object.ID{}}
	w.push(trunk, w.commit())
	return w
}

// eitherWay runs a scene without some circumstance, as a control, and with it.
func eitherWay(t *testing.T, circumstance string, scene func(w *world, so bool)) {
	t.Helper()
	for _, so := range []bool{false, true} {
		t.Run(fmt.Sprint(circumstance, "=", so), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { scene(newWorld(t), so) })
		})
	}
}

// forSeeds runs a scene for some seeds, and for the first few. COPPICE_LONG makes those very many.
func forSeeds(t *testing.T, few uint64, seeds []uint64, scene func(w *world, seed uint64)) {
	t.Helper()
	if os.Getenv("COPPICE_LONG") != "" {
		few = 1000
	}
	for seed := range few {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { scene(newWorld(t), seed) })
		})
	}
}

// commit changes one of a few files to one of a few texts, so that objects recur.
func (w *world) commit(parents ...object.ID) object.ID {
	w.commits++
	return w.client.Commit(pushtest.Files{
		fmt.Sprint("dir", w.commits%3, "/file"): pushtest.Text(w.commits % 7), "serial": pushtest.Text(w.commits),
	}, parents...)
}

func (w *world) try(ref string, tip object.ID) error {
	var haves []object.ID
	for _, ref := range []string{trunk, ref} {
		if id, ok := w.tips[ref]; ok {
			haves = append(haves, id)
		}
	}
	return w.Try(ref, tip, w.client.Pack(tip, haves...))
}

func (w *world) push(ref string, tip object.ID) {
	w.t.Helper()
	if err := w.try(ref, tip); err != nil {
		w.t.Fatalf("push to %s: %v", ref, err)
	}
	w.tips[ref] = tip
	if ref == trunk {
		w.published = slices.DeleteFunc(w.client.Reachable(tip), func(id object.ID) bool {
			return w.client.Object(id).Type != object.TypeCommit
		})
	}
}

// share opens a ref's line to borrowers, as a push would if the line were large.
func (w *world) share(ref string) {
	w.t.Helper()
	if _, err := w.Store.RefDB.Share(w.t.Context(), w.Repo.ID, w.Record(ref).Line.Name); err != nil {
		w.t.Fatal(err)
	}
}

// pushOnto is push for a client that knows the server to have some other commits.
func (w *world) pushOnto(ref string, tip object.ID, haves ...object.ID) {
	w.t.Helper()
	w.Push(ref, tip, w.client.Pack(tip, haves...))
	w.tips[ref] = tip
}

// grow makes a history with merges in both directions, and branches from all over it.
func (w *world) grow(random *rand.Rand, steps int) {
	for range steps {
		old, branch := w.published[random.IntN(len(w.published))], fmt.Sprint("refs/heads/b", random.IntN(12))
		switch tip, exists := w.tips[branch]; random.IntN(6) {
		case 0:
			w.push(trunk, w.commit(w.tips[trunk]))
		case 1:
			w.push(trunk, w.commit(w.tips[trunk], w.commit(w.commit(old))))
		case 2: // as `git pull` merges
			w.push(trunk, w.commit(w.commit(w.commit(old)), w.tips[trunk]))
		case 3:
			w.push(fmt.Sprint("refs/tags/t", len(w.tips)), old)
		case 4:
			if exists {
				w.push(branch, w.commit(tip, w.tips[trunk]))
				w.push(trunk, w.commit(w.tips[trunk], w.commit(tip)))
			}
		default:
			if exists {
				old = tip
			}
			w.push(branch, w.commit(old))
		}
	}
}

// check runs fsck on a gateway with nothing cached.
func (w *world) check() fsck.Report {
	return fsck.New(w.Gateway(w.Refs, w.Packs).Store, nil, w).Check(w.t.Context(), w.Repo, func(fsck.Report) {})
}

func (w *world) lose(packs ...line.Pack) {
	for _, k := range packs {
		w.Packs.Delete(w.t.Context(), slices.Collect(k.Parts)...)
	}
	if report := w.check(); report.OK || report.LostPacks == 0 {
		w.t.Fatalf("fsck says %+v", report)
	}
}

// mend does as the command does, with a clone that has everything.
func (w *world) mend() error { return w.mendFrom(nil) }

// salvageFrom does to one ref as the command does, with a clone of some commits, or of everything if that is nil.
func (w *world) salvageFrom(mender *mend.Mender, name line.Name, tips []object.ID) error {
	ctx, clone := w.t.Context(), w.client.Reachable(tips...)
	lacks := func(id object.ID) bool { return tips != nil && !slices.Contains(clone, id) }
	wanted, err := mender.Wanted(ctx, w.Repo, name)
	if err != nil {
		return err
	}
	had := w.client.Reachable(slices.DeleteFunc(wanted.Haves, lacks)...)
	for _, extras := range [][]object.ID{nil, wanted.Extras} {
		ids := w.client.Reachable(slices.DeleteFunc(slices.Concat(wanted.Wants, extras), lacks)...)
		sent := w.client.PackOf(slices.DeleteFunc(ids, func(id object.ID) bool { return slices.Contains(had, id) })...)
		if err = mender.Salvage(ctx, w.Repo, name, bytes.NewReader(sent)); !errors.Is(err, mend.ErrCannot) {
			break
		}
	}
	return err
}

func (w *world) mender() *mend.Mender {
	return mend.New(w.Gateway(w.Refs, w.Packs).Store, w.t.TempDir())
}

// damaged returns every page of the damaged refs.
func (w *world) damaged(mender *mend.Mender) (all []*refdb.Record) {
	for after, more := "", true; more; {
		refs, next, err := mender.Damaged(w.t.Context(), w.Repo, after)
		if err != nil {
			w.t.Fatal(err)
		}
		all, after, more = append(all, refs...), next, next != ""
	}
	return all
}

// mendFrom is mend with a clone of some commits, unless that is nil.
func (w *world) mendFrom(tips []object.ID) error {
	ctx, mender := w.t.Context(), w.mender()
	defer w.Store.RefDB.AwaitCopies(ctx)
	for !w.check().OK {
		var failure error
		if !slices.ContainsFunc(w.damaged(mender), func(d *refdb.Record) bool {
			err := w.salvageFrom(mender, d.Line.Name, tips)
			if err != nil && !errors.Is(err, mend.ErrCannot) {
				w.t.Errorf("%s: %v", d.Ref(), err)
			} else if err != nil {
				failure = errors.Join(failure, fmt.Errorf("%s: %w", d.Ref(), err))
			}
			return err == nil
		}) {
			return errors.Join(failure, fmt.Errorf("fsck says %+v", w.check().Failures))
		}
	}
	return nil
}

// expectMended mends from a clone that has everything.
func (w *world) expectMended() {
	w.t.Helper()
	if err := w.mend(); err != nil {
		w.t.Fatal(err)
	}
	w.expectSound()
}

// expectSound checks what fsck does not: that no line holds an object twice, and that each root reaches all
// that it is said to cover.
func (w *world) expectSound() {
	w.t.Helper()
	ctx, reader := w.t.Context(), w.Gateway(w.Refs, w.Packs).Store.NewReader(w.Repo)
	held := map[line.ID]map[object.ID]line.Position{}
	covers := map[object.ID]line.Frontier{}
	for ref, tip := range w.tips {
		r := w.Record(ref)
		w.Check(w.client, ref)
		if r.Tip != tip {
			w.t.Fatalf("%s has moved", ref)
		}
		l := reader.Open(r.Line)
		held[l.ID] = map[object.ID]line.Position{}
		for at := line.Position(1); at <= l.Len(); at++ {
			root, _ := l.Root(ctx, at)
			covers[root.ID] = covers[root.ID].Join(root.Covers)
			p, _ := l.Pack(ctx, l.PackAt(at))
			stretch, _ := p.Stretch(ctx, at-1, at)
			for e := range p.Entries(ctx, stretch) {
				if held[l.ID][e.ID] != 0 {
					w.t.Fatalf("%s holds %s twice", ref, e.ID)
				}
				held[l.ID][e.ID] = at
			}
		}
	}
	for root, frontier := range covers {
		reached := map[object.ID]bool{}
		for _, id := range w.client.Reachable(root) {
			reached[id] = true
		}
		for _, mark := range frontier {
			for id, at := range held[mark.Line] {
				if at <= mark.Position && !reached[id] {
					w.t.Fatalf("%s covers position %d, and does not reach %s at %d", root, mark.Position, id, at)
				}
			}
		}
	}
}

func TestRandomLossesAreMended(t *testing.T) {
	t.Parallel()
	count := uint64(30)
	if os.Getenv("COPPICE_LONG") != "" {
		count = 3000
	}
	seeds := []uint64{189, 351} // Few histories have a root that uses a lost blob of a commit which it does not reach.
	for seed := range count {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
				w.grow(random, 30)
				refs := slices.Sorted(maps.Keys(w.tips))
				var lost []line.Pack
				for _, ref := range []string{trunk, trunk, refs[random.IntN(len(refs))]}[seed%3:][:1+seed%3%2] {
					if packs := w.Record(ref).Line.Packs; len(packs) > 0 {
						first := random.IntN(len(packs))
						lost = append(lost, packs[first:first+1+random.IntN(len(packs)-first)]...)
					}
				}
				if len(lost) == 0 || seed%10 == 0 { // as if the bucket were emptied
					for _, ref := range refs {
						lost = append(lost, w.Record(ref).Line.Packs...)
					}
				}
				w.lose(lost...)
				w.expectMended()
				w.Cluster = w.Gateway(w.Refs, w.Packs)
				w.grow(random, 5)
				w.expectSound()
			})
		})
	}
}

func TestNoPushRestsOnALostPack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		first := w.tips[trunk]
		w.push("refs/heads/private", w.commit(first))
		for range 3 {
			w.push(trunk, w.commit(w.tips[trunk]))
		}
		for _, ref := range []string{"refs/heads/private", trunk} {
			w.push(ref, w.commit(w.tips[ref]))
		}
		w.lose(w.Record("refs/heads/private").Line.Packs[0])
		w.lose(w.Record(trunk).Line.Packs[1])

		for ref, tip := range map[string]object.ID{
			trunk: w.commit(w.tips[trunk]), "refs/heads/private": w.commit(w.tips["refs/heads/private"]),
			"refs/heads/again": w.tips[trunk], "refs/heads/topic": w.commit(w.tips[trunk]),
		} {
			if err := w.try(ref, tip); !errors.Is(err, line.ErrLost) {
				t.Errorf("a push to %s gave %v", ref, err)
			}
		}
		below := w.commit(first)
		w.Push("refs/heads/below", below, w.client.Pack(below, first))

		// With no clone to mend it from, a ref can be forced back to what has survived.
		w.push("refs/heads/private", first)
		w.push(trunk, first)
		if report := w.check(); !report.OK {
			t.Errorf("fsck says %+v", report)
		}
	})
}

func TestAnIncompleteCloneChangesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		l := w.Record(trunk).Line
		w.lose(l.Packs...)
		justTheCommit := bytes.NewReader(w.client.PackOf(w.tips[trunk]))
		err := mend.New(w.Store, t.TempDir()).Salvage(t.Context(), w.Repo, l.Name, justTheCommit)
		if !errors.Is(err, mend.ErrCannot) || w.Record(trunk).Line.FirstLost() == nil {
			t.Errorf("got %v", err)
		}
	})
}

// Trunk has a copy of d1, and develop has merged trunk back. So d1 might have been borrowed, and so might a.
//
//	develop as pushed     d1 d2 y m n     the tag borrows position 1
//	a wrong guess         a  y d2 m n
func TestACommitThatATagBorrowsStaysOnItsLine(t *testing.T) {
	t.Parallel()
	eitherWay(t, "mergedBack", func(w *world, mergedBack bool) {
		a := w.tips[trunk]
		d1 := w.commit(a)
		w.push(develop, d1)
		w.share(develop)
		w.pushOnto("refs/tags/v1", d1, d1)
		w.push(trunk, w.commit(w.commit(a), d1))

		w.push(develop, w.commit(d1))
		w.push(develop, w.commit(w.commit(a), w.tips[develop])) // as `git pull` merges
		if mergedBack {
			w.push(develop, w.commit(w.tips[develop], w.tips[trunk]))
		}
		w.lose(w.Record(develop).Line.Packs...)
		w.expectMended()
	})
}

// Release begins at p, which it borrows from trunk. When it merges develop it cannot borrow from an equal
// rank, and so copies p along with its child.
func TestAMendedCommitNeedsNoLaterCopyOfItsParent(t *testing.T) {
	t.Parallel()
	eitherWay(t, "merged", func(w *world, merged bool) {
		p := w.commit(w.tips[trunk])
		w.push(develop, p)
		w.share(develop)
		w.push(trunk, p)
		w.push(release, w.commit(p))
		w.share(release)

		w.push(develop, w.commit(p))
		if merged {
			w.pushOnto(release, w.commit(w.tips[release], w.tips[develop]), w.tips[release], w.tips[develop])
		}
		w.lose(w.Record(release).Line.Packs[0])
		w.expectMended()
	})
}

// A delta notes the position of its base, and not the line. Here that is position 2 of the line that trunk was
// forced off, and position 2 of its present line is lost.
func TestATrunkThatWasOnceForcedIsMended(t *testing.T) {
	t.Parallel()
	eitherWay(t, "forced", func(w *world, forced bool) {
		files := pushtest.Files{}
		for i := range 20 {
			files[fmt.Sprint("wide/file", i)] = fmt.Sprint(i)
		}
		start := w.client.Commit(files, w.tips[trunk])
		w.push(trunk, start)
		if forced {
			w.push(trunk, w.commit(start))
			w.push(trunk, start)
		}
		kept := len(w.Record(trunk).Line.Packs)

		w.push(trunk, w.commit(w.commit(start)))
		side := w.commit(start)
		w.push(trunk, w.commit(w.tips[trunk], side))
		w.pushOnto(topic, w.client.Commit(pushtest.Files{"wide/file7": "changed"}, side), side)
		w.lose(w.Record(trunk).Line.Packs[kept:]...)
		w.expectMended()
	})
}

// Merges make packs of up to 64 GiB, which is four times what one push may have.
func TestAPackLargerThanAnyPushIsMended(t *testing.T) {
	usual := packfile.DefaultLimits
	defer func() { packfile.DefaultLimits = usual }()
	packfile.DefaultLimits.Objects, packfile.DefaultLimits.PackBytes = 5, 2000
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		for range 12 {
			w.push(trunk, w.commit(w.tips[trunk]))
		}
		l := w.Record(trunk).Line
		merged, err := w.Store.Compact(t.Context(), l.Name, l.Packs, w.Store.Packs)
		if err != nil {
			t.Fatal(err)
		}
		w.lose(merged.Line.Packs...)
		if err := w.mend(); err != nil {
			t.Fatal(err)
		}
		packfile.DefaultLimits = usual
		w.expectSound()
	})
}
