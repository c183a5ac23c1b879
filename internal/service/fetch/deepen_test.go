package fetch_test

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/budget"
)

// The wanted commit lies between two ends, where the client has nothing.
func TestDeepeningACommitBetweenTwoEndsStopsWhereGitDoes(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(12)
	w.push(topic, commits[3], commits[3])
	c := w.newClone()
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk, topic), Depth: 1})
	c.fetch(protocol.FetchRequest{Wants: commits[11:12], Depth: 1, DeepenRelative: true})
	if want := (ids{commits[12]: true, commits[2]: true}); !maps.Equal(c.shallow, want) {
		t.Errorf("the boundary is %v, and not %v", c.shallow, want)
	}
}

func TestDeepeningAWholeTrunkCutsNothingBesideAShallowTopic(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.commit(topic, pushtest.Files{"mine": "1"}, w.longTrunk(19)[9])
	c := w.newClone()
	c.fetchRefs(trunk)
	c.fetch(protocol.FetchRequest{Wants: w.listed(topic), Depth: 1})
	before := w.Refs.Counts()
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 3, DeepenRelative: true})
	if !maps.Equal(c.shallow, ids{tip: true}) {
		t.Errorf("the boundary moved to %v", c.shallow)
	}
	if lists := w.Refs.Counts().Lists - before.Lists; lists > 0 {
		t.Errorf("it took %d listings", lists)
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

func TestAnUnlistedEndIsUnshallowedHoweverManyBeforeItAreGone(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		w := newWorld(t, 0)
		end := w.commit(agents+"1", pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 0))
		if crowded {
			w.crowd()
		}
		r, err := w.ask(&protocol.FetchRequest{
			Wants: w.listed(trunk), Shallows: append(goneCommits(), end), Depth: protocol.InfiniteDepth, Done: true,
		})
		if err != nil || !slices.Contains(r.sections["shallow-info"], "unshallow "+end.String()) {
			t.Errorf("with a crowd %v, the answer was %q, %v", crowded, r.sections, err)
		}
	}
}

func TestAnEndIsUnshallowedThoughItsBranchsTipIsAnEndToo(t *testing.T) {
	w := newWorld(t, 0)
	end := w.commit(topic, pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 0))
	shallows := append(goneCommits(), end, w.edit(topic, "mine", 2))
	r, err := w.ask(&protocol.FetchRequest{Wants: w.listed(trunk), Shallows: shallows, Depth: protocol.InfiniteDepth, Done: true})
	if err != nil || !slices.Contains(r.sections["shallow-info"], "unshallow "+end.String()) {
		t.Errorf("the answer was %q, %v", r.sections, err)
	}
}

// depths returns the least depth of all that some commits reach. Their own is 1.
func (w *world) depths(level []object.ID) map[object.ID]int {
	depths := map[object.ID]int{}
	for depth := 1; len(level) > 0; depth++ {
		var next []object.ID
		for _, id := range level {
			if depths[id] == 0 {
				depths[id], next = depth, append(next, w.parents(id)...)
			}
		}
		level = next
	}
	return depths
}

// deepened is the rule of Git's server, on the author's own graph.
func (c *clone) deepened(wants []object.ID, by int) ids {
	depths, after := c.depths(wants), maps.Clone(c.shallow)
	var ends []int
	for id := range c.shallow {
		if depths[id] > 0 {
			ends = append(ends, depths[id])
		}
	}
	if len(ends) == 0 {
		return after
	}
	for id, depth := range depths {
		if edge := slices.Min(ends) + by; depth < edge {
			delete(after, id)
		} else if depth == edge {
			after[id] = true
		}
	}
	return after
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
				want := c.deepened(args.Wants, args.Depth)
				c.fetch(args)
				if args.DeepenRelative && !maps.Equal(c.shallow, want) {
					t.Fatalf("after %+v the boundary is %v, and not %v", args, c.shallow, want)
				}
			}
		})
	}
}
