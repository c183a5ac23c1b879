package maintain

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// purge must be sure of its answer.
func (w *world) purge(ref string, keepsRef bool) Holders {
	w.t.Helper()
	holders := w.tryPurge(ref, keepsRef)
	if holders.Unsure != "" {
		w.t.Fatal(holders.Unsure)
	}
	return holders
}

func (w *world) tryPurge(ref string, keepsRef bool) Holders {
	w.t.Helper()
	if !keepsRef && !w.tips[ref].IsZero() {
		w.remove(ref)
	}
	holders, err := RefPurge{
		Store: w.Store, Catalog: w, Repo: w.Repo, Ref: ref, KeepsRef: keepsRef,
		RestartPushes: func(context.Context) error { return nil },
	}.Run(w.t.Context())
	if err != nil && !errors.Is(err, ErrNothingToPurge) {
		w.t.Fatal(err)
	}
	return holders
}

// notePurge gives the gateway new settings, as the API's purge does.
func (w *world) notePurge() {
	w.Repo = new(*w.Repo)
	w.Repo.Purges++
}

func (w *world) isStored(id object.ID) bool {
	w.t.Helper()
	_, found, err := w.Store.NewReader(w.Repo).LocateRoot(w.t.Context(), id)
	if err != nil {
		w.t.Fatal(err)
	}
	return found
}

// Refs are grown, merged, forced and deleted at random, and one is purged. Each ref that reaches its commits must be named, and
// once all that are named have been purged in turn, no line may give those out. Nothing else may be harmed.
func TestAPurgeNamesEveryHolderAndHarmsNoOther(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.SetGrace(grace)
				random, victim := rand.New(rand.NewPCG(seed, 0)), "refs/heads/0"
				own, all := []object.ID{w.grow(victim, 2)}, []object.ID{w.root, w.tips[victim]}
				for step := range 14 {
					ref, other := fmt.Sprint("refs/heads/", random.IntN(5)), all[random.IntN(len(all))]
					tip := w.tips[ref]
					switch move := random.IntN(6); {
					case tip.IsZero() || move == 0:
						tip = w.client.Commit(pushtest.Files{"step": fmt.Sprint(step)}, other)
					case move == 1:
						w.remove(ref)
						continue
					case move == 2:
						w.share(ref)
						continue
					default:
						tip = w.client.Commit(pushtest.Files{"step": fmt.Sprint(step)}, slices.Compact([]object.ID{tip, other})...)
					}
					w.Push(ref, tip, w.client.Pack(tip, all...))
					if w.tips[ref], all = tip, append(all, tip); ref == victim {
						own = append(own, tip)
					}
				}
				w.startWorker(&process{})

				holders := w.purge(victim, false).Refs
				for ref, tip := range w.tips {
					reaches := slices.ContainsFunc(w.client.Reachable(tip), func(id object.ID) bool { return slices.Contains(own, id) })
					if reaches && !slices.Contains(holders, Holder{Ref: ref}) {
						t.Errorf("%s reaches the history, and is not among %v", ref, holders)
					}
				}
				w.expectSound()
				purged := map[string]bool{}
				for _, holder := range holders {
					if holder.Ref == trunk {
						t.Fatal("trunk was named, and has none of it")
					}
					// A ref may be named both as it is and as it was, and its second purge is then a repeat.
					if unsure := w.tryPurge(holder.Ref, holder.Former).Unsure; unsure != "" && (!purged[holder.Ref] || unsure != errHiddenEarlier.Error()) {
						t.Errorf("the purge of %v is unsure: %s", holder, unsure)
					}
					purged[holder.Ref] = true
				}
				if i := slices.IndexFunc(own, w.isStored); i >= 0 {
					t.Errorf("%s is still given out, after purges of %v", own[i], holders)
				}
				w.expectSound()
				time.Sleep(ages)
				w.expectSound()
				w.expectClean()
			})
		})
	}
}

func TestAPushThatBeganBeforeAPurgeCannotBringItsHistoryBack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(grace)
		const ref = "refs/heads/leak"
		secret := w.grow(ref, 1)
		w.remove(ref)
		restore, purged := w.Request(ref, object.ID{}, secret, nil), false
		restore.Recheck = func(context.Context, int64) (*cluster.State, error) { // It has copied the commit by now.
			if !purged {
				w.purge(ref, false)
				w.notePurge()
			}
			purged = true
			return w.State(), nil
		}
		if err := w.Pusher.Push(t.Context(), restore)[0].Err; push.ReasonOf(err) != push.Incomplete || !purged {
			t.Errorf("the restore ended with %v", err)
		}
	})
}

func TestADeltaCannotDrawAPurgedFileOutOfACache(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(time.Hour)
		const ref = "refs/heads/leak"
		secret := w.client.Commit(pushtest.Files{"key": pushtest.Text("secret")}, w.root)
		w.Push(ref, secret, w.client.Pack(secret, w.root))
		w.tips[ref] = secret
		w.purge(ref, false)
		w.notePurge()
		copied := w.client.Commit(pushtest.Files{"key": pushtest.Text("secret, again")}, w.root)
		if err := w.Try("refs/heads/copy", copied, w.client.Pack(copied, secret)); err == nil {
			t.Error("a delta against the purged file was taken")
		}
	})
}

func TestARepeatedPurgeDoesNotSayThatNoRefHoldsWhatItHasHidden(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(grace)
		const twin, leak = "refs/heads/twin", "refs/heads/leak"
		secret := w.grow(twin, 1)
		w.share(twin)
		w.Push(leak, secret, nil)
		w.tips[leak] = secret
		for try := range 2 {
			if holders := w.tryPurge(leak, false); !slices.Contains(holders.Refs, Holder{Ref: twin}) && (try == 0 || holders.Unsure == "") {
				t.Errorf("purge %d answered %+v", try, holders)
			}
		}
	})
}

func TestAPurgeFindsACopyAnywhereOnALongBranch(t *testing.T) {
	defer func(most line.Position) { commitsPerStretch = most }(commitsPerStretch)
	commitsPerStretch = 2
	for _, ref := range []string{trunk, "refs/heads/other"} {
		for before := range 5 {
			inWorld(t, func(t *testing.T, w *world) {
				w.SetGrace(grace)
				w.grow(trunk, 2)
				w.grow("refs/heads/innocent", 5)
				secret := w.commit("refs/heads/leak", w.tips[trunk])
				parent, tree := w.grow(ref, 1+before), w.client.Tree(pushtest.Files{"key": "secret"})
				headers := fmt.Appendf(nil, "tree %s\nparent %s\nauthor A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n", tree, parent)
				data, err := w.Store.NewReader(w.Repo).SignLanded(headers, "copy\n", []object.ID{secret})
				if err != nil {
					t.Fatal(err)
				}
				tip := w.client.CommitTree(tree, w.client.Add(object.TypeCommit, data, tree, parent))
				w.Push(ref, tip, w.client.Pack(tip, parent))
				if got := w.purge("refs/heads/leak", false).Refs; !slices.Equal(got, []Holder{{Ref: ref}}) {
					t.Errorf("with a copy after %d commits of %s, the purge named %v", before, ref, got)
				}
			})
		}
	}
}

// The round has seen the borrower before its purge, and the lender after that.
func TestAScanThatSpansAPurgeShowsNothingAgain(t *testing.T) {
	for _, early := range []bool{true, false} {
		inWorld(t, func(t *testing.T, w *world) {
			w.SetGrace(grace)
			const lender, borrower = "refs/heads/leak", "refs/heads/topic"
			ctx, secret := t.Context(), w.grow(lender, 1)
			w.share(lender)
			w.commit(borrower, secret)
			name := w.Record(lender).Line.Name
			w.purge(lender, false)
			worker := New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store})
			stale, err := (&retirement{Worker: worker}).scan(ctx)
			if err != nil {
				t.Fatal(err)
			}
			mark := func() {
				pin, err := w.Store.RefDB.Line(ctx, w.Repo.ID, name)
				if err == nil {
					_, err = worker.hide(ctx, pin, stale.lines[w.Repo.ID])
				}
				if (err == nil) != early {
					t.Errorf("the worker's mark ended with %v", err)
				}
			}
			w.remove(borrower)
			_, err = RefPurge{Store: w.Store, Catalog: w, Repo: w.Repo, Ref: borrower, RestartPushes: func(context.Context) error {
				if early {
					mark()
				}
				w.Repo.Purges++
				return nil
			}}.Run(ctx)
			if !early {
				mark()
			}
			if err != nil || w.isStored(secret) {
				t.Errorf("the secret is given out, or the purge failed: %v", err)
			}
		})
	}
}
