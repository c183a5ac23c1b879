package fetch_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// Trunk has five commits and loses the pack of the third. It is forced back to the second, and goes on from there.
func TestShallowFetchesGoOnOnceTrunkIsForcedBackPastALostPack(t *testing.T) {
	for variant := range 4 {
		known, dir := variant%2 == 1, []string{"", "dir/"}[variant/2] // Small trees are stored whole, and others as deltas.
		w := newWorld(t, 0)
		var commits []object.ID
		var clones []*clone
		for i := range 5 {
			path := []string{"a", dir + "b", dir + "b", "a", "a"}[i]
			commits = append(commits, w.edit(trunk, path, i))
			for _, depth := range []int{0, 1} {
				clones = append(clones, w.newClone())
				clones[len(clones)-1].fetch(protocol.FetchRequest{Wants: commits[i:], Depth: depth})
			}
		}
		w.push("refs/tags/early", commits[0], commits[0])
		former := w.Record(trunk).Line
		w.push(trunk, commits[1], commits[1])
		w.edit(trunk, dir+"b", "again")
		w.commit(trunk, pushtest.Files{"new": "1"}, w.tips[trunk])
		w.Packs.Delete(t.Context(), former.Packs[2].Location)
		if known {
			must(0, w.Store.RefDB.MarkLost(t.Context(), former.Name, former.Packs[2]))
		}

		for i, c := range clones {
			for _, args := range []protocol.FetchRequest{{}, {Depth: 1}, {Depth: 3}, {DeepenSince: 1}, {DeepenNot: []string{"early"}}} {
				w.reconnect(w.Packs)
				t.Logf("variant %d, clone %d", variant, i)
				again := *c
				again.owns, again.shallow, again.tips = maps.Clone(c.owns), maps.Clone(c.shallow), slices.Clone(c.tips)
				args.Wants = w.listed(trunk)
				again.fetch(args)
			}
		}
	}
}

// The client's commit has a file of the lost pack, and its tree has changed too much to be a delta on that pack's.
func TestAFileIsSentWholeIfTheClientsVersionIsLost(t *testing.T) {
	w := newWorld(t, 0)
	first := w.edit(trunk, "file", 0)
	lost, many := w.commit(trunk, pushtest.Files{"file": noise(2000)}, first), pushtest.Files{}
	for i := range 20 {
		many[fmt.Sprint(i)] = fmt.Sprint(i)
	}
	w.push(trunk, w.author.Commit(many, lost))
	c, former := w.newClone(), w.Record(trunk).Line
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1})
	w.commit(trunk, pushtest.Files{"file": pushtest.Text("again")}, first)
	w.Packs.Delete(t.Context(), former.Packs[1].Location)
	w.reconnect(w.Packs)
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1})
}

// So long a start of history is copied, and what follows is looked up in it.
func TestADeepShallowCloneLooksNoFurtherOnALineThanItWasSent(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.edit(trunk, "file", 0)
	for i := range 1030 {
		tip = w.author.Commit(pushtest.Files{"count": fmt.Sprint(i)}, tip)
	}
	w.push(trunk, tip)
	w.edit(trunk, "file", 1)
	former := w.Record(trunk).Line
	w.commit(trunk, pushtest.Files{"file": "again"}, tip)
	w.Packs.Delete(t.Context(), former.Packs[len(former.Packs)-1].Location)
	w.reconnect(w.Packs)
	w.newClone().fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 2000})
}

func TestTrunkIsDeepenedBesideTheBoundaryOfATopicThatWasLostAndDeleted(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(3)
	tip := w.commit(topic, pushtest.Files{"mine": "1"}, commits[3])
	lost := w.Record(topic).Line
	w.Packs.Delete(t.Context(), lost.Packs[0].Location)
	must(0, w.Store.RefDB.MarkLost(t.Context(), lost.Name, lost.Packs[0]))
	w.push(topic, object.ID{})
	w.reconnect(w.Packs)
	for _, args := range []protocol.FetchRequest{{Depth: 1, DeepenRelative: true}, {Depth: protocol.InfiniteDepth}} {
		args.Wants, args.Shallows, args.Done = w.listed(trunk), []object.ID{tip, commits[3]}, true
		if r, err := w.ask(&args); err != nil || !slices.Contains(r.sections["shallow-info"], "unshallow "+commits[3].String()) {
			t.Errorf("a depth of %d gave %q, %v", args.Depth, r.sections, err)
		}
	}
}

func TestTrunkIsDeepenedOnceItIsForcedBackPastALostBoundary(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(3)
	tip := w.commit(trunk, pushtest.Files{"mine": "1"}, commits[3])
	lost := w.Record(trunk).Line
	last := lost.Packs[len(lost.Packs)-1]
	w.Packs.Delete(t.Context(), last.Location)
	must(0, w.Store.RefDB.MarkLost(t.Context(), lost.Name, last))
	w.push(trunk, commits[3], commits[3])
	w.reconnect(w.Packs)
	for _, args := range []protocol.FetchRequest{{Depth: 1, DeepenRelative: true}, {Depth: protocol.InfiniteDepth}} {
		args.Wants, args.Shallows, args.Done = w.listed(trunk), []object.ID{tip, commits[3]}, true
		if r, err := w.ask(&args); err != nil || !slices.Contains(r.sections["shallow-info"], "unshallow "+commits[3].String()) {
			t.Errorf("a depth of %d gave %q, %v", args.Depth, r.sections, err)
		}
	}
}
