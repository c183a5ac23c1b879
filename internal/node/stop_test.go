package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
)

func TestAStopWaitsOnlySoLongForAPartThatHangs(t *testing.T) {
	const serving, limit = time.Hour, time.Minute
	for _, closing := range []time.Duration{limit / 2, 100 * limit} {
		synctest.Test(t, func(t *testing.T) {
			running, cancel := context.WithTimeoutCause(t.Context(), serving, catalog.ErrStaleID)
			defer cancel()
			began := time.Now()
			err := stopWithin(running, limit, func() error {
				time.Sleep(serving + closing)
				return nil
			})
			if took := time.Since(began) - serving; took != min(closing, limit) || (err != nil) != (closing > limit) {
				t.Errorf("with a part that closes in %v, the stop took %v and gave %v", closing, took, err)
			}
			if errors.Is(err, catalog.ErrStaleID) {
				t.Error("the node would start again beside its old parts")
			}
			time.Sleep(closing)
		})
	}
}
