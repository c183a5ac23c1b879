package packstore_test

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/store/packstore"
)

const roundTrip = 25 * time.Millisecond

// numbered is a distant store, each of whose blocks is its number.
type numbered struct {
	packstore.Store
	reads  atomic.Int64
	broken int64
}

func (s *numbered) ReadBlocks(_ context.Context, _ packstore.Location, first int64, count int) (blocks [][]byte, _ error) {
	s.reads.Add(1)
	time.Sleep(roundTrip)
	for n := first; n < first+int64(count); n++ {
		if n == s.broken {
			return nil, packstore.ErrDamaged
		}
		blocks = append(blocks, []byte{byte(n >> 8), byte(n)})
	}
	return blocks, nil
}

// consume returns the number of the block at which a stream from block 3 ended.
func consume(t *testing.T, store *numbered, end int64, pause time.Duration) (next int64, _ error) {
	next = 3
	for blocks, err := range packstore.Stream(t.Context(), store, packstore.Location{}, next, end) {
		if err != nil {
			return next, err
		}
		for _, b := range blocks {
			if got := int64(b[0])<<8 | int64(b[1]); got != next {
				t.Fatalf("block %d came in place of %d", got, next)
			}
			next++
		}
		time.Sleep(pause)
	}
	return next, nil
}

func TestAStreamMakesManyReadsInEachTripEvenAfterOthersHaveStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled, blocks = 100, 32_000
		store := &numbered{broken: -1}
		for range stalled {
			next, stop := iter.Pull2(packstore.Stream(t.Context(), store, packstore.Location{}, 0, blocks))
			defer stop()
			next()
		}
		if ahead := store.reads.Swap(0) - stalled; ahead > 192 {
			t.Errorf("%d runs wait for consumers that have stalled", ahead)
		}
		time.Sleep(time.Minute)
		began := time.Now()
		end, err := consume(t, store, blocks, 0)
		if trips := int64(time.Since(began) / roundTrip); end != blocks || 24*trips > store.reads.Load() {
			t.Errorf("it ended at block %d (%v), after %d reads in %d trips", end, err, store.reads.Load(), trips)
		}
	})
}

func TestAStreamGivesAllThatPrecedesAFailureHoweverSlowItsConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const broken = 3 + 10*32
		for _, pause := range []time.Duration{0, time.Second, time.Minute} {
			if end, err := consume(t, &numbered{broken: broken}, 1000, pause); end != broken || !errors.Is(err, packstore.ErrDamaged) {
				t.Errorf("with pauses of %v it ended at block %d: %v", pause, end, err)
			}
		}
		time.Sleep(roundTrip)
	})
}
