package mend_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// These tests are of refs that get new lines, while their old ones keep their gaps.

// expectUsable fetches some commits by id, and pushes a branch from each. The old lines must get in the way of neither.
func (w *world) expectUsable(seed uint64) {
	w.t.Helper()
	random := rand.New(rand.NewPCG(seed, 2))
	var tips []object.ID
	for _, ref := range slices.Sorted(maps.Keys(w.tips)) {
		tips = append(tips, w.tips[ref])
	}
	commits := slices.DeleteFunc(w.client.Reachable(tips...), func(id object.ID) bool {
		return w.client.Object(id).Type != object.TypeCommit
	})
	for range 6 {
		const ref = "refs/heads/afterwards"
		a, b := commits[random.IntN(len(commits))], commits[random.IntN(len(commits))]
		if err := w.fetch(protocol.FetchRequest{Done: true, Wants: []object.ID{a, b}}); err != nil {
			w.t.Fatalf("a fetch by id gave %v", err)
		}
		w.Cluster = w.Gateway(w.Refs, w.Packs)
		w.pushOnto(ref, w.commit(slices.Compact([]object.ID{a, b})...), a, b)
		w.Check(w.client, ref)
	}
}

// The clone lacks each ref's tip unless that was lost.
func TestASalvageNeedsOnlyWhatWasLost(t *testing.T) {
	t.Parallel()
	forSeeds(t, 20, []uint64{382}, func(w *world, seed uint64) {
		ctx, random := w.t.Context(), rand.New(rand.NewPCG(seed, 1))
		if seed%2 == 0 {
			w.tangle(random, 30)
		} else {
			w.grow(random, 30)
		}
		var lost []line.Pack
		for _, ref := range slices.Sorted(maps.Keys(w.tips)) {
			if packs := w.Record(ref).Line.Packs; len(packs) > 0 && (random.IntN(3) == 0 || ref == trunk) {
				lost = append(lost, packs[random.IntN(len(packs))])
			}
		}
		w.lose(lost...)
		logged := w.Record(trunk).LogTail

		mender := mend.New(w.Gateway(w.Refs, w.Packs).Store, w.t.TempDir())
		for !w.check().OK {
			refs := w.damaged(mender)
			if len(refs) == 0 {
				w.t.Fatalf("no ref is left to salvage, and fsck says %+v", w.check().Failures)
			}
			name := refs[0].Line.Name
			wanted, err := mender.Wanted(ctx, w.Repo, name)
			if err == nil {
				had := w.client.Reachable(wanted.Haves...)
				wants := append(wanted.Wants, wanted.Extras[1:]...) // The first is the tip.
				sent := slices.DeleteFunc(w.client.Reachable(wants...), func(id object.ID) bool { return slices.Contains(had, id) })
				err = mender.Salvage(ctx, w.Repo, name, bytes.NewReader(w.client.PackOf(sent...)))
			}
			if err != nil || w.Record(name.Ref).Line.ID == name.ID {
				w.t.Fatalf("%s was not salvaged: %v", name.Ref, err)
			}
		}
		if seed%4 > 1 {
			if err := mender.WriteOff(ctx, w.Repo); err != nil {
				w.t.Fatal(err)
			}
			w.expectFsckToPass()
		}
		w.expectSound()
		w.expectUsable(seed)
		if !bytes.Equal(w.Record(trunk).LogTail, logged) {
			w.t.Error("trunk's log has changed")
		}
	})
}

func TestASalvageUndoesNoPush(t *testing.T) {
	t.Parallel()
	eitherWay(t, "deleted", func(w *world, deleted bool) {
		w.push(topic, w.commit(w.tips[trunk]))
		old, now := w.Record(topic), w.tips[trunk]
		if deleted {
			now = object.ID{}
		}
		w.lose(old.Line.Packs...)
		slow := w.pausedDuring(func() { w.Push(topic, now, nil) })
		clone := bytes.NewReader(w.client.PackOf(w.client.Reachable(old.Tip)...))
		err := mend.New(slow.Store, w.t.TempDir()).Salvage(w.t.Context(), w.Repo, old.Line.Name, clone)
		if tip := w.Record(topic).Tip; err == nil || tip != now {
			w.t.Errorf("the salvage gave %v, and left the ref at %s", err, tip)
		}
	})
}

// A restore is a push with no pack. The pin has lost nothing, but it rests on the line that its lender has left.
func TestARefIsRestoredThoughItsLenderWasSalvaged(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		eitherWay(t, fmt.Sprint("shared=", shared, ",forced"), func(w *world, forced bool) {
			w.SetGrace(time.Hour)
			w.push(develop, w.commit(w.tips[trunk]))
			w.share(develop)
			w.pushOnto(topic, w.commit(w.tips[develop]), w.tips[develop])
			if shared {
				w.share(topic)
			}
			var instead object.ID
			if forced {
				instead = w.tips[trunk]
			}
			w.Push(topic, instead, nil)
			w.lose(w.Record(develop).Line.Packs...)
			if err := w.Gateway(w.Refs, w.Packs).Try(topic, w.tips[topic], nil); !errors.Is(err, line.ErrLost) {
				w.t.Fatalf("before the salvage, the restore gave %v", err)
			}

			w.salvage(develop)
			if r := w.Gateway(w.Refs, w.Packs).Push(topic, w.tips[topic], nil); shared && !r.Line.Shared() {
				w.t.Error("a partial clone can no longer ask for its blobs")
			}
			w.expectFsckToPass()
			w.expectSound()
		})
	}
}

func TestARestoreThatBecomesASalvageIsSparedNoRule(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const ambiguous = "refs/heads/tags/v1"
		w := newWorld(t)
		w.SetGrace(time.Hour)
		w.push(develop, w.commit(w.tips[trunk]))
		w.share(develop)
		w.pushOnto(topic, w.commit(w.tips[develop]), w.tips[develop])
		w.Push(topic, object.ID{}, nil)
		w.lose(w.Record(develop).Line.Packs...)
		w.salvage(develop)

		w.Repo.Rules = append(w.Repo.Rules, cluster.Rule{Refs: "refs/heads/tags/*", NoDelete: true})
		request := w.Request(ambiguous, object.ID{}, w.tips[topic], nil)
		request.Nearby = func(context.Context) []string { return []string{topic} }
		err := w.Gateway(w.Refs, w.Packs).Pusher.Push(t.Context(), request)[0].Err
		if refusal, ok := errors.AsType[*push.Refusal](err); !ok || refusal.Reason != push.Policy {
			t.Errorf("a protected branch that Git would take for a tag got %v", err)
		}
	})
}

// The clone does not send the tree, since a sound commit has it.
func TestATagOfATreeIsSalvaged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tag = "refs/tags/tree"
		w := newWorld(t)
		commit, _ := object.ParseCommit(w.client.Object(w.tips[trunk]).Data)
		w.push(tag, commit.Tree)
		w.lose(w.Record(tag).Line.Packs...)
		w.salvage(tag)
		w.expectFsckToPass()
		w.expectSound()
	})
}

// salvage sends what the server asks for, from a clone that has everything.
func (w *world) salvage(ref string) {
	w.t.Helper()
	if err := w.salvageFrom(w.mender(), w.Record(ref).Line.Name, nil); err != nil {
		w.t.Fatal(err)
	}
}

// scanCounting counts the scans of a repository's refs.
type scanCounting struct {
	refstore.Store
	scans *atomic.Int64
}

func (s scanCounting) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	if r.Kind == refstore.KindRef && r.Prefix == "" && r.After == "" && r.HeadBytes == 0 {
		s.scans.Add(1)
	}
	return s.Store.List(ctx, r)
}

func TestManyDamagedLinesTakeNoMoreScansThanOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		lost := w.Record(trunk).Line.Packs
		for i := range 10 {
			lender := fmt.Sprint("refs/heads/lender", i)
			w.push(lender, w.commit(w.tips[trunk]))
			w.share(lender)
			w.pushOnto(fmt.Sprint("refs/heads/borrower", i), w.commit(w.tips[lender]), w.tips[lender])
			lost = append(slices.Clone(lost), w.Record(lender).Line.Packs...)
		}
		w.lose(lost...)

		var scans atomic.Int64
		mender := mend.New(w.Gateway(scanCounting{w.Refs, &scans}, w.Packs).Store, t.TempDir())
		var err error
		for _, d := range w.damaged(mender) {
			err = errors.Join(err, w.salvageFrom(mender, d.Line.Name, nil))
		}
		if err != nil || scans.Load() != 1 {
			t.Fatalf("after %d scans, the salvages gave %v", scans.Load(), err)
		}
		w.expectFsckToPass()
		w.expectSound()
	})
}

func TestOnlyAGapThatNothingNeedsIsWrittenOff(t *testing.T) {
	t.Parallel()
	eitherWay(t, "the borrower is deleted", func(w *world, deleted bool) {
		ctx, mender := w.t.Context(), mend.New(w.Store, w.t.TempDir())
		w.SetGrace(time.Hour)
		w.push(develop, w.commit(w.tips[trunk]))
		w.push(develop, w.commit(w.tips[develop]))
		w.share(develop)
		w.pushOnto(topic, w.commit(w.tips[develop]), w.tips[develop])
		old, clone := w.Record(develop).Line, w.client.PackOf(w.client.Reachable(w.tips[topic])...)
		salvage := func(ref string) {
			if err := mender.Salvage(ctx, w.Repo, w.Record(ref).Line.Name, bytes.NewReader(clone)); err != nil {
				w.t.Fatal(err)
			}
		}
		expectAwaited := func(packs int) {
			w.t.Helper()
			err := mender.WriteOff(ctx, w.Repo)
			if r, _ := w.Store.RefDB.Line(ctx, w.Repo.ID, old.Name); err != nil || len(r.Line.Awaited()) != packs {
				w.t.Fatalf("%d packs are awaited, and the error is %v", len(r.Line.Awaited()), err)
			}
		}
		w.lose(old.Packs[1])
		expectAwaited(2)
		salvage(develop)
		expectAwaited(2)
		if deleted {
			w.Push(topic, object.ID{}, nil)
			delete(w.tips, topic)
			expectAwaited(2)
			time.Sleep(w.Store.RefDB.Grace())
		} else {
			salvage(topic)
		}
		expectAwaited(1)
		w.expectFsckToPass()
		w.expectSound()
		w.expectUsable(0)
	})
}

// stackedOn shares a branch of two packs, and returns a commit that rests on the second.
func (w *world) stackedOn(ref string) object.ID {
	w.push(ref, w.commit(w.tips[trunk]))
	w.push(ref, w.commit(w.tips[ref]))
	w.share(ref)
	return w.commit(w.tips[ref])
}

func TestABranchThatLandsOnAGapAfterItWasWrittenOffIsMended(t *testing.T) {
	t.Parallel()
	eitherWay(t, "the pack comes back", func(w *world, comesBack bool) {
		ctx, mender := w.t.Context(), mend.New(w.Store, w.t.TempDir())
		w.SetGrace(time.Hour)
		tip, old := w.stackedOn(develop), w.Record(develop).Line
		var bringBack func()
		slow := w.pausedDuring(func() {
			bringBack = w.loseForNow(old.Packs[1])
			clone := w.client.PackOf(w.client.Reachable(w.tips[develop])...)
			if err := errors.Join(mender.Salvage(ctx, w.Repo, old.Name, bytes.NewReader(clone)), mender.WriteOff(ctx, w.Repo)); err != nil {
				w.t.Error(err)
			}
		})
		if base, _ := slow.Push(topic, tip, w.client.Pack(tip, w.tips[develop])).Line.Base(old.ID); base.Position != old.Len() {
			w.t.Fatalf("the slow push borrows %d positions of the old line", base.Position)
		}
		w.tips[topic] = tip
		if comesBack {
			bringBack()
		}
		w.expectMended()
		w.expectUsable(0)
	})
}

func TestAWriteOffHidesNothingOnceThePackIsBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t), t.Context()
		w.stackedOn(develop)
		old := w.Record(develop).Line
		bringBack := w.loseForNow(old.Packs[1])
		clone := w.client.PackOf(w.client.Reachable(w.tips[develop])...)
		if err := mend.New(w.Store, t.TempDir()).Salvage(ctx, w.Repo, old.Name, bytes.NewReader(clone)); err != nil {
			t.Fatal(err)
		}
		slow := w.pausedDuring(func() {
			bringBack()
			lost := old.Packs[1]
			lost.Lost = true
			if _, err := w.Store.NoteReadBack(ctx, old.Name, lost, nil); err != nil {
				t.Error(err)
			}
		})
		err := mend.New(slow.Store, t.TempDir()).WriteOff(ctx, w.Repo)
		if r, _ := w.Store.RefDB.Line(ctx, w.Repo.ID, old.Name); err != nil || r.Retiring || r.Line.FirstLost() != nil {
			t.Errorf("the write-off gave %v, and left %+v", err, r.Line)
		}
	})
}

func TestASalvageMayUploadMoreThanAGatewayKeepsOnItsDisk(t *testing.T) {
	t.Parallel()
	if !limit.Of(false, true) {
		again := exec.Command(os.Args[0], "-test.run="+t.Name())
		again.Env = append(os.Environ(), limit.TinyVariable+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("with tiny limits: %v\n%s", err, out)
		}
		return
	}
	forSeeds(t, 1, nil, func(w *world, _ uint64) {
		tip := w.client.Commit(pushtest.Files{"large": string(storetest.Random(3 << 20))})
		w.push(topic, tip)
		old := w.Record(topic).Line
		w.lose(old.Packs...)
		mender := mend.New(w.Gateway(w.Refs, w.Packs).Store, w.t.TempDir())
		if err := mender.Salvage(w.t.Context(), w.Repo, old.Name, bytes.NewReader(w.client.Pack(tip))); err != nil {
			w.t.Fatal(err)
		}
		w.expectSound()
	})
}
