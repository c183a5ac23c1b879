package index

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowStore takes a second over each write.
type slowStore struct {
	Store
	written atomic.Int64
	outcome error
}

func (s *slowStore) Put(_ context.Context, entries ...Entry) error {
	time.Sleep(time.Second)
	s.written.Add(int64(len(entries)))
	return s.outcome
}

func TestTheWritesOfABatchOverlapAndItsFlushAwaitsThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, outcome := range []error{nil, ErrUnavailable} {
			store, entries, began := &slowStore{outcome: outcome}, 20*EntriesPerPut, time.Now()
			batch := Batch{Store: store}
			for range entries {
				batch.Add(t.Context(), Entry{})
			}
			if err := batch.Flush(t.Context()); !errors.Is(err, outcome) || int(store.written.Load()) != entries {
				t.Errorf("%d entries of %d were written, and the error is %v", store.written.Load(), entries, err)
			}
			if rounds := time.Since(began) / time.Second; rounds != 1 {
				t.Errorf("they took %d rounds", rounds)
			}
		}
	})
}
