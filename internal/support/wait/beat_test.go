package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLoopsThatBeganApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		Beat(t.Context(), time.Second)
		first := time.Now()
		time.Sleep(70 * time.Millisecond)
		if Beat(t.Context(), 50*time.Millisecond); time.Since(first) != 100*time.Millisecond {
			t.Errorf("the second woke %v after the first", time.Since(first))
		}
	})
}
