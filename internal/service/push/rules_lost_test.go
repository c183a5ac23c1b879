package push_test

import (
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	. "coppice.dev/coppice/internal/service/push/pushtest"
)

func TestWhatSurvivesOfTrunkIsStillExcusedWhenItsTipIsLost(t *testing.T) {
	t.Run("after a push", func(t *testing.T) { loseTrunksTip(t, false) })
	t.Run("after a force-push", func(t *testing.T) { loseTrunksTip(t, true) })
}

func loseTrunksTip(t *testing.T, isForced bool) {
	c, git, first := start(t)
	survivor := edits(git, first, "docs/c", 1)
	c.Push(Trunk, survivor, git.Pack(survivor, first))
	mistake := edits(git, survivor, "docs/e", 1)
	if isForced {
		c.Push(Trunk, mistake, git.Pack(mistake, survivor))
	}
	tip := edits(git, survivor, "src/a", 1)
	c.Push(Trunk, tip, git.Pack(tip, survivor))
	trunk := c.Record(Trunk).Line
	last := trunk.Packs[len(trunk.Packs)-1]
	c.Packs.Delete(t.Context(), slices.Collect(last.Parts)...)
	if err := c.Store.RefDB.MarkLost(t.Context(), trunk.Name, last); err != nil {
		t.Fatal(err)
	}
	c.Repo.ContentRules = []cluster.ContentRule{fixedDocs}

	fresh := c.Gateway(c.Refs, c.Packs) // It has cached nothing.
	sound, unsound := edits(git, survivor, "src/b", 1), edits(git, survivor, "docs/d", 1)
	fresh.Push(topic, sound, git.Pack(sound, survivor))
	wantRule(t, fresh.Try(topic+"2", unsound, git.Pack(unsound, survivor)), fixedDocs)
	wantRule(t, fresh.Try(topic+"3", mistake, git.Pack(mistake, survivor)), fixedDocs)
}
