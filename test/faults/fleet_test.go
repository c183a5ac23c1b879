package faults

import (
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/checkload"
	"coppice.dev/coppice/test/faults/record"
)

func TestAnEventThatIsLostOrOutOfOrderOrTellsOfAnUncheckedTipIsAViolation(t *testing.T) {
	first, second := object.ID{1}, object.ID{2}
	change := struct{ Commit object.ID }{second}
	result := checkload.Result{
		Trunk: second.String(), Passed: map[string]bool{first.String(): true, second.String(): true},
		Ends: []api.Change{{Commit: second, State: "landed"}},
	}
	sound := []delivery{
		{Ref: record.Trunk, After: first}, {Ref: record.Trunk, Before: first, After: second},
		{Action: "queued", Change: change}, {Action: "landed", Change: change},
	}
	judge := func(taken []delivery) error { return (&receiver{taken: taken}).judge(result) }
	if err := judge(sound); err != nil {
		t.Fatal(err)
	}
	for i := range sound {
		swapped := slices.Clone(sound)
		swapped[i], swapped[i^1] = swapped[i^1], swapped[i]
		if judge(swapped) == nil || judge(slices.Delete(slices.Clone(sound), i, i+1)) == nil {
			t.Errorf("event %d may be lost or moved", i)
		}
	}
	result.Passed[first.String()] = false
	if judge(sound) == nil {
		t.Error("trunk may pass through a commit that failed")
	}
}
