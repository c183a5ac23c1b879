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
)

// These tests are of what fetches get while some refs are mended and others are not.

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
	if _, err := fetcher.ReadNamed(ctx, w.Repo, want, []string{want}, new(fetch.Prepared)); err != nil {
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
	sent, err := packfile.Receive(object.SHA1, protocol.NewSidebandReader(protocol.NewReader(&answer), io.Discard), packfile.DefaultLimits, "")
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
		w.expectMended()
		w.expectClosedFetch(w.Cluster, develop, staging)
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

// A shared line loses all its packs, which hold copies. The cache, which could have told which those were, is lost too.
func TestALineThatHadCopiesIsAlwaysMendedWithNoCache(t *testing.T) {
	t.Parallel()
	forSeeds(t, 0, []uint64{15, 24, 42, 75, 81, 89, 107}, func(w *world, seed uint64) {
		w.tangle(rand.New(rand.NewPCG(seed, 1)), 40)
		w.Cache.Lose()
		if r := w.Record([]string{develop, release}[seed%2]); r.Exists() && r.Line.Len() > 0 {
			w.lose(r.Line.Packs...)
			w.expectMended()
		}
	})
}

func TestNoFetchIsIncompleteWhileOnlySomeRefsAreMended(t *testing.T) {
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
					err := w.salvageFrom(w.mender(), w.Record(damaged[0]).Line.Name, []object.ID{w.tips[damaged[0]]})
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
