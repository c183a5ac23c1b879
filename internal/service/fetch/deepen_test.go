package fetch_test

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/test/knownbug"
)

// The wanted commit lies between two ends, where the client has nothing.
func TestDeepeningACommitBetweenTwoEndsStopsWhereGitDoes(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(12)
	w.push(topic, commits[3], commits[3])
	c := w.newClone()
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk, topic), Depth: 1})
	c.fetch(protocol.FetchRequest{Wants: commits[11:12], Depth: 1, DeepenRelative: true})
	if want := (ids{commits[11]: true, commits[2]: true}); !maps.Equal(c.shallow, want) {
		t.Errorf("the boundary is %v, and not %v", c.shallow, want)
	}
}

func TestAmongACrowdTheEndOfADeletedBranchStaysIfItLeadsIntoTheWants(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(3)
	w.crowd()
	tip := w.commit(topic, pushtest.Files{"mine": "1"}, commits[3])
	w.share(topic)
	c := w.newClone()
	c.fetchRefs(trunk)
	c.fetch(protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1})
	w.push(topic, object.ID{})
	c.fetch(protocol.FetchRequest{Wants: commits[3:], Depth: 2, DeepenRelative: true})
	if !maps.Equal(c.shallow, ids{tip: true}) {
		t.Errorf("the boundary moved to %v", c.shallow)
	}
}

func TestAmongACrowdADeletedBranchCutsNoHistoryThatIsNotWanted(t *testing.T) {
	const pages = "refs/heads/pages"
	w := newWorld(t, 0)
	commits := w.longTrunk(3)
	w.crowd()
	tip := w.commit(topic, pushtest.Files{"mine": "1"}, commits[3])
	w.share(topic)
	w.edit(pages, "index", 0)
	c := w.newClone()
	c.fetchRefs(trunk)
	c.fetch(protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1})
	w.push(topic, object.ID{})
	c.fetch(protocol.FetchRequest{Wants: w.listed(pages), Depth: 2, DeepenRelative: true})
	if c.shallow[commits[2]] {
		t.Error("trunk was cut")
	}
}

func TestAmongACrowdADeletedBranchCutsNoBranchThatBorrowsFromIt(t *testing.T) {
	knownbug.Expect(t, "deepen-cuts-trunk-after-a-branch-is-deleted", "the borrower was cut")
	const borrower = "refs/heads/borrower"
	w := newWorld(t, 0)
	fork := w.commit(topic, pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 0))
	tip := w.edit(topic, "mine", 2)
	w.crowd()
	w.share(topic)
	w.commit(borrower, pushtest.Files{"theirs": "1"}, fork)
	c := w.newClone()
	c.fetchRefs(trunk, borrower)
	c.fetch(protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1})
	w.push(topic, object.ID{})
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1, DeepenRelative: true})
	if c.shallow[fork] {
		t.Error("the borrower was cut")
	}
}

// Each commit of trunk is an end, as if it had a tag, and so is the tip of a branch from it.
func TestDeepeningTakesWorkInProportionToTheEnds(t *testing.T) {
	const branches, stepsEach = 300, 150
	w := newWorld(t, 0)
	var ends []object.ID
	for i, fork := range w.longTrunk(branches) {
		tip := fork
		for version := range 4 {
			tip = w.author.Commit(pushtest.Files{"mine": fmt.Sprint(version)}, tip)
		}
		ends = append(ends, fork, w.push(fmt.Sprint(topic, i), tip, fork))
	}
	limits := budget.Fetch
	limits.WorkBytes = branches * stepsEach * budget.StepBytes
	ctx, spending := budget.Start(t.Context(), budget.Request{Limits: limits})
	defer spending.End()
	args := &protocol.FetchRequest{Wants: ends, Shallows: ends, Depth: 1, DeepenRelative: true, Done: true}
	if _, err := w.fetcher.ServeV2(ctx, io.Discard, w.request(args)); err != nil {
		t.Error(err)
	}
}

func goneCommits() (gone []object.ID) {
	for i := range 1000 {
		gone = append(gone, object.ID{1, byte(i), byte(i >> 8)})
	}
	return gone
}

func TestAnUnlistedEndMovesHoweverManyBeforeItAreGone(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		w := newWorld(t, 0)
		end := w.commit(agents+"1", pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 0))
		if crowded {
			w.crowd()
		}
		shallows := append(goneCommits(), end)
		for _, args := range []protocol.FetchRequest{{Depth: 1, DeepenRelative: true}, {Depth: protocol.InfiniteDepth}} {
			args.Wants, args.Shallows, args.Done = w.listed(trunk), shallows, true
			if r, err := w.ask(&args); err != nil || !slices.Contains(r.sections["shallow-info"], "unshallow "+end.String()) {
				t.Errorf("with a crowd %v, a depth of %d gave %q, %v", crowded, args.Depth, r.sections, err)
			}
		}
	}
}

func TestAnEndMovesThoughItsBranchsTipIsAnEndToo(t *testing.T) {
	w := newWorld(t, 0)
	end := w.commit(topic, pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 0))
	shallows := append(goneCommits(), end, w.edit(topic, "mine", 2))
	r, err := w.ask(&protocol.FetchRequest{Wants: w.listed(trunk), Shallows: shallows, Depth: 1, DeepenRelative: true, Done: true})
	if err != nil || !slices.Contains(r.sections["shallow-info"], "unshallow "+end.String()) {
		t.Errorf("the answer was %q, %v", r.sections, err)
	}
}

// history is all that the refs reach.
func (w *world) history() gittest.History {
	history := gittest.History{}
	for _, id := range w.newClone().reachable(slices.Collect(maps.Values(w.tips))) {
		if w.author.Object(id).Type == object.TypeCommit {
			history[id.String()] = inHex(slices.Values(w.parents(id)))
		}
	}
	return history
}

func inHex(commits iter.Seq[object.ID]) (sorted []string) {
	for id := range commits {
		sorted = append(sorted, id.String())
	}
	slices.Sort(sorted)
	return sorted
}

func TestRandomClonesAreDeepenedAsGitWould(t *testing.T) {
	for seed := range *histories / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			c := w.newClone()
			for range 30 {
				w.step()
				w.step()
				args := protocol.FetchRequest{Wants: []object.ID{w.someCommit()}, Depth: 1 + w.rand.IntN(3), DeepenRelative: w.rand.IntN(3) == 0}
				if w.rand.IntN(2) == 0 {
					args.Wants = w.listed(w.refs("refs/heads/")...)
				}
				history := w.history()
				request := gittest.Deepening{Wants: inHex(slices.Values(args.Wants)), Before: inHex(maps.Keys(c.shallow)), Depth: args.Depth}
				for _, id := range request.Before {
					if _, reached := history[id]; reached {
						request.Ends = append(request.Ends, id)
					}
				}
				want, _ := history.Deepen(request)
				c.fetch(args)
				if got := inHex(maps.Keys(c.shallow)); args.DeepenRelative && !slices.Equal(got, want) {
					t.Fatalf("after %+v the boundary is %v, and not %v", request, got, want)
				}
			}
		})
	}
}
