package maintain

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/support/budget"
)

func TestHistoryIsCompressedOnlyOnceTheNodeHasMemoryForThat(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for range 8 {
			w.growLarge(trunk, w.tips[trunk])
		}
		budget.Memory.Allow(1 << 20)
		defer budget.Memory.Allow(0)
		w.startWorker(&process{})
		time.Sleep(ages)
		if w.Record(trunk).Line.Cold > 0 {
			t.Error("history was compressed with no memory")
		}
		budget.Memory.Allow(0)
		time.Sleep(ages)
		if w.Record(trunk).Line.Cold == 0 {
			t.Error("history was not compressed once there was memory")
		}
	})
}
