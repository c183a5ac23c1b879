package ahead

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestItemsComeInOrderAndOnlyAWindowIsLoadedAhead(t *testing.T) {
	sizes := []int64{1, 1, 1, 1, 9, 50, 1}
	synctest.Test(t, func(t *testing.T) {
		load := func(_ context.Context, size int64) (int64, error) {
			time.Sleep(time.Second)
			return size, nil
		}
		var got, seconds []int64
		began := time.Now()
		for size := range Load(t.Context(), Window{Items: 3, Bytes: 10}, sizes, func(size int64) int64 { return size }, load) {
			got, seconds = append(got, size), append(seconds, int64(time.Since(began)/time.Second))
		}
		if !slices.Equal(got, sizes) || !slices.Equal(seconds, []int64{1, 1, 1, 2, 2, 3, 4}) {
			t.Errorf("got %v, after %v seconds", got, seconds)
		}
	})
}
