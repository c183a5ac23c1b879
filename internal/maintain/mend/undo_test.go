package mend_test

import (
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/knownbug"
)

func TestAMendFromACloneLetsADeletedBranchBeRestored(t *testing.T) {
	knownbug.Expect(t, "mend-from-a-clone-leaves-the-undo-broken", "the restore fails: .*lost")
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.SetGrace(time.Hour)
		w.push(topic, w.commit(w.tips[trunk]))
		clone := []object.ID{w.tips[topic]}
		w.push(topic, w.commit(w.tips[topic]))
		w.lose(w.Record(topic).Line.Packs[0])
		w.Push(topic, object.ID{}, nil)

		mender := w.mender()
		for _, r := range w.damaged(mender) {
			if err := w.salvageFrom(mender, r.Line.Name, clone); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.Gateway(w.Refs, w.Packs).Try(topic, w.tips[topic], nil); err != nil {
			t.Fatalf("the restore fails: %v", err)
		}
		w.expectSound()
	})
}
