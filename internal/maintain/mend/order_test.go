package mend_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
)

// These tests are of what other roots need and cover of a line, once it has been mended in another order.

// expectClosedFetch fetches a ref for a client that has another. It reports false if that needs a lost pack.
func (w *world) expectClosedFetch(gateway *pushtest.Cluster, want, have string) (served bool) {
	w.t.Helper()
	had := w.client.Reachable(w.tips[have])
	due := slices.DeleteFunc(w.client.Reachable(w.tips[want]), func(id object.ID) bool { return slices.Contains(had, id) })
	return w.expectSent(gateway, want, protocol.FetchRequest{Haves: []object.ID{w.tips[have]}}, due)
}

// expectClosedClones makes shallow and partial clones of a ref. Each may be refused only for a lost pack.
func (w *world) expectClosedClones(gateway *pushtest.Cluster, ref string) {
	w.t.Helper()
	level, due := []object.ID{w.tips[ref]}, []object.ID(nil)
	for depth := 1; depth <= 3; depth++ {
		var next []object.ID
		for _, id := range level {
			commit, _ := object.ParseCommit(w.client.Object(id).Data)
			due, next = slices.Concat(due, []object.ID{id}, w.client.Reachable(commit.Tree)), append(next, commit.Parents...)
		}
		level = next
		w.expectSent(gateway, ref, protocol.FetchRequest{Depth: depth}, due)
	}
	isBlob := func(id object.ID) bool { return w.client.Object(id).Type == object.TypeBlob }
	due = slices.DeleteFunc(w.client.Reachable(w.tips[ref]), isBlob)
	for _, filter := range []string{"blob:none", "blob:limit=1m"} {
		w.expectSent(gateway, ref, protocol.FetchRequest{Filter: filter}, due)
	}
}

// expectSent fetches a ref, and fails unless some objects come. It reports false if that needs a lost pack.
func (w *world) expectSent(gateway *pushtest.Cluster, want string, args protocol.FetchRequest, due []object.ID) (served bool) {
	w.t.Helper()
	ctx, fetcher := w.t.Context(), fetch.New(gateway.Store, fetch.Config{})
	if _, err := fetcher.ReadNamed(ctx, w.Repo, want, []string{want}); err != nil {
		w.t.Fatal(err)
	}
	var answer bytes.Buffer
	args.Done, args.Wants = true, []object.ID{w.tips[want]}
	if _, err := fetcher.ServeV2(ctx, &answer, fetch.Request{Repo: w.Repo, Args: &args}); objectdb.NoCopy(err) {
		return false
	} else if err != nil {
		w.t.Fatalf("a fetch of %s with %+v: %v", want, args, err)
	}
	answer.Next(bytes.Index(answer.Bytes(), []byte("packfile\n")) + len("packfile\n"))
	sent, err := packfile.Receive(protocol.NewSidebandReader(protocol.NewReader(&answer), io.Discard), packfile.DefaultLimits, "")
	if err != nil {
		w.t.Fatal(err)
	}
	defer sent.Close()
	noBases := func(context.Context, object.ID) (object.Type, []byte, error) { return 0, nil, packfile.ErrNoBase }
	if err := sent.Resolve(ctx, noBases); err != nil {
		w.t.Fatal(err)
	}
	for _, id := range due {
		if _, found := sent.Find(id); !found {
			w.t.Fatalf("a fetch of %s with %+v lacks %s %s", want, args, w.client.Object(id).Type, id)
		}
	}
	return true
}

// Staging begins at develop's tip, and moves on to trunk, which has copied that.
//
//	develop as pushed   d1 d2 y m     staging's commit covers develop up to 2
//	the walk's order    y d1 d2 m
func TestWhatABranchCoversByWayOfCopiesStaysCovered(t *testing.T) {
	t.Parallel()
	eitherWay(t, "merged", func(w *world, merged bool) {
		a := w.tips[trunk]
		d2 := w.commit(w.commit(a))
		w.push(trunk, w.commit(a))
		w.push(develop, d2)
		w.share(develop)
		w.pushOnto(staging, d2, d2)
		onto := d2
		if merged {
			w.push(trunk, w.commit(w.tips[trunk], d2))
			onto = w.tips[trunk]
		}
		w.push(staging, w.commit(onto))
		w.push(develop, w.commit(w.commit(a), d2))

		w.lose(w.Record(develop).Line.Packs...)
		w.expectMendedInPlace()
		w.expectClosedFetch(w.Cluster, develop, staging)
	})
}

// Topic has lost its first pack, and trunk is mended from a clone that lacks topic. Its second commit survives, and
// like the branch on top of it is said to cover trunk up to 3.
//
//	pushed   a b c y x m     topic begins at x
//	mended   a y b c x m
//
// Or else topic begins at c, and what it needs is untrue too.
func TestABranchThatTheCloneLackedMisleadsNoFetch(t *testing.T) {
	t.Parallel()
	const child = "refs/heads/child"
	for _, end := range []string{"mended", "found", "rewritten", "unmarked"} {
		for _, at := range []string{"a", "c", "x"} {
			t.Run(end+"/"+at, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t)
					a := w.tips[trunk]
					c := w.commit(w.commit(a))
					x := w.commit(c)
					w.push(trunk, c)
					w.push(trunk, w.commit(w.commit(a), x))
					fork := map[string]object.ID{"a": a, "c": c, "x": x}[at]
					w.pushOnto(topic, w.commit(fork), fork)
					w.push(topic, w.commit(w.tips[topic]))
					w.share(topic)
					w.pushOnto(child, w.commit(w.tips[topic]), w.tips[topic])
					expectFetches := func() {
						for _, ref := range []string{topic, child} {
							if !w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), trunk, ref) {
								t.Errorf("whoever has %s cannot fetch trunk", ref)
							}
							w.expectClosedClones(w.Gateway(w.Refs, w.Packs), ref)
						}
					}

					bringBack := w.loseForNow(w.Record(topic).Line.Packs[0])
					w.lose(w.Record(trunk).Line.Packs[1:]...)
					if err := w.mendThrough(w.Gateway(w.Refs, w.Packs), trunk, w.tips[trunk]); err != nil {
						t.Fatal(err)
					}
					expectFetches()

					switch end {
					case "mended":
						w.expectMended()
						expectFetches()
					case "found", "rewritten":
						bringBack()
						if l := w.Record(topic).Line; end == "found" {
							w.check()
						} else if _, err := w.Store.Compact(t.Context(), l.Name, l.Packs[:1], w.Packs); err != nil {
							t.Fatal(err)
						}
						if !w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), child, "") {
							t.Error("the branch cannot be fetched, though its pack is back")
						}
						expectFetches()
					case "unmarked": // Fsck must not need the mark to tell.
						bringBack()
						r := w.Record(topic)
						if _, err := w.Store.RefDB.MarkFound(t.Context(), r, r.Line.Packs[0]); err != nil {
							t.Fatal(err)
						}
					}
					if report := w.check(); report.OK != (at == "a" || end == "mended") {
						t.Fatalf("fsck says %+v", report)
					}

					if end == "unmarked" {
						return
					}

					if end != "rewritten" {
						w.expectMended()
						expectFetches()
					}

					// To delete the branches and push them again does as well.
					w.Cluster = w.Gateway(w.Refs, w.Packs)
					for _, ref := range []string{topic, child} {
						w.Push(ref, object.ID{}, nil)
						w.pushOnto(ref, w.tips[ref], fork)
					}
					w.expectFsckToPass()
					w.expectSound()
					expectFetches()
				})
			})
		}
	}
}

// Topic begins at y, and its surviving commit uses a blob of b, which it needs and does not reach.
//
//	pushed   a b y m z n
//	mended   a z y b m n
func TestABranchStaysInDoubtIfABlobThatItUsesHasMoved(t *testing.T) {
	t.Parallel()
	eitherWay(t, "found", func(w *world, found bool) {
		a, lent := w.tips[trunk], pushtest.Files{"lent": "text"}
		b, y := w.client.Commit(lent, a), w.commit(a)
		w.push(trunk, b)
		w.push(trunk, w.commit(y, b))
		w.push(trunk, w.commit(w.commit(a), w.tips[trunk]))
		w.pushOnto(topic, w.commit(y), y)
		w.pushOnto(topic, w.client.Commit(lent, w.tips[topic]), w.tips[topic], b)

		bringBack := w.loseForNow(w.Record(topic).Line.Packs[0])
		w.lose(w.Record(trunk).Line.Packs[1:]...)
		if err := w.mendThrough(w.Gateway(w.Refs, w.Packs), trunk, w.tips[trunk]); err != nil {
			w.t.Fatal(err)
		}
		if found {
			bringBack()
		}
		if w.check().OK {
			w.t.Error("the branch passes for sound")
		}
		if err := w.mendThrough(w.Gateway(w.Refs, w.Packs), topic, w.tips[topic]); !errors.Is(err, mend.ErrCannot) {
			w.t.Errorf("mending the branch in place gave %v", err)
		}
		if served := w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), topic, ""); served != found {
			w.t.Errorf("whether the branch is served: %v", served)
		}
		w.expectClosedClones(w.Gateway(w.Refs, w.Packs), topic)
		w.expectMended()
	})
}

// Trunk has two gaps. The side commit s2 survives, and only the lost s1 tells why it covers position 3.
//
//	pushed   a (b c x y m) n (s1 o) s2 p     s1 is a child of c
func TestTrunkIsNotMendedInAnOrderThatItsOwnCommitsMayNotFit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		p := w.pull()
		old := w.commit(w.tips[trunk])
		w.push(trunk, old)
		s1 := w.commit(p.c)
		w.push(trunk, w.commit(old, s1))
		w.push(trunk, w.commit(w.tips[trunk], w.commit(s1)))

		w.lose(append(slices.Clone(p.packs), w.Record(trunk).Line.Packs[4])...)
		if err := w.mendThrough(w.Gateway(w.Refs, w.Packs), trunk, old); !errors.Is(err, mend.ErrCannot) {
			t.Errorf("an old clone gave %v", err)
		}
		w.expectMendedInPlace()
	})
}

// tangle makes shared branches that merge each other and trunk, so that they hold copies of each other's commits.
func (w *world) tangle(random *rand.Rand, steps int) {
	all := []object.ID{w.tips[trunk]}
	for range steps {
		refs := slices.Sorted(maps.Keys(w.tips))
		ref := []string{trunk, develop, release, topic, "refs/heads/b1", "refs/heads/b2"}[random.IntN(6)]
		other, old := w.tips[refs[random.IntN(len(refs))]], all[random.IntN(len(all))]
		tip, exists := w.tips[ref]
		switch kind := random.IntN(7); {
		case !exists:
			tip = old
		case kind == 0 && slices.Contains(w.client.Reachable(other), tip):
			tip = other
		case kind == 1:
			ref, tip = fmt.Sprint("refs/tags/t", len(w.tips)), old
		case kind == 2: // as `git pull` merges
			tip = w.commit(w.commit(old), tip)
		case kind <= 4 && other != tip:
			tip = w.commit(tip, other)
		default:
			tip = w.commit(tip)
		}
		reached := w.client.Reachable(tip)
		haves := slices.DeleteFunc(slices.Clone(all), func(id object.ID) bool { return !slices.Contains(reached, id) })
		w.pushOnto(ref, tip, haves...)
		if ref == develop || ref == release {
			w.share(ref)
		}
		all = append(all, tip)
	}
}

// A shared line loses all its packs, which hold copies. The index, which could have told which those were, is lost too.
func TestALineThatHadCopiesIsAlwaysMendedWithNoIndex(t *testing.T) {
	t.Parallel()
	forSeeds(t, 0, []uint64{15, 24, 42, 75, 81, 89, 107}, func(w *world, seed uint64) {
		w.tangle(rand.New(rand.NewPCG(seed, 1)), 40)
		w.Index = index.NewMemory().Lose()
		if r := w.Record([]string{develop, release}[seed%2]); r.Exists() && r.Line.Len() > 0 {
			w.lose(r.Line.Packs...)
			w.expectMended()
		}
	})
}

// Where several lines have lost packs, a mend may choose an order that some do not fit. It may never leave a fetch incomplete.
func TestNoGuessOfMendingMisleadsAFetch(t *testing.T) {
	t.Parallel()
	count := uint64(20)
	if os.Getenv("COPPICE_LONG") != "" {
		count = 3000
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
				w.tangle(random, 30)
				refs := slices.Sorted(maps.Keys(w.tips))
				expectFetches := func() {
					gateway := w.Gateway(w.Refs, w.Packs)
					for range 12 {
						w.expectClosedFetch(gateway, refs[random.IntN(len(refs))], refs[random.IntN(len(refs))])
					}
					for _, ref := range []string{develop, release, topic} {
						if !w.tips[ref].IsZero() {
							w.expectClosedClones(gateway, ref)
						}
					}
				}
				damaged := slices.DeleteFunc(slices.Clone(refs), func(ref string) bool {
					return strings.HasPrefix(ref, "refs/tags/") || w.Record(ref).Line.Len() == 0
				})
				random.Shuffle(len(damaged), func(i, j int) { damaged[i], damaged[j] = damaged[j], damaged[i] })
				damaged = damaged[:min(len(damaged), 1+int(seed%4))]
				var returns []func()
				for _, ref := range damaged {
					packs := w.Record(ref).Line.Packs
					first := random.IntN(len(packs))
					returns = append(returns, w.loseForNow(packs[first:first+1+random.IntN(len(packs)-first)]...))
				}

				if seed%4 > 1 { // One ref is mended from a clone of it alone, and the others' packs may come back.
					err := w.mendThrough(w.Gateway(w.Refs, w.Packs), damaged[0], w.tips[damaged[0]])
					if err != nil && !errors.Is(err, mend.ErrCannot) {
						t.Fatal(err)
					}
					expectFetches()
					for _, bringBack := range returns[1:] {
						if random.IntN(2) == 0 {
							bringBack()
						}
					}
					expectFetches()
				}
				w.expectMended()
				expectFetches()
				w.expectUsable(seed)
			})
		})
	}
}
