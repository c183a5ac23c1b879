package maintain

import (
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/store/index"
)

func TestAGapThatOpensLongAfterAWorkersStartIsClosedWithNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		go New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store}).refillIndex(t.Context())
		time.Sleep(time.Hour)
		w.Index.Lose()
		time.Sleep(time.Minute)
		if _, gaps, err := index.GetWithGaps(t.Context(), w.Index, index.Key{Name: "any"}); len(gaps.Closed) != 1 {
			t.Errorf("the gaps are %+v (%v)", gaps, err)
		}
	})
}
