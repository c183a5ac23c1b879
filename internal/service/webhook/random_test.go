package webhook_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/service/webhook"
	"coppice.dev/coppice/internal/store/refstore"
)

// luck deals out a few faults. Their number is bounded, so that the waits between retries are too.
type luck struct {
	refstore.Store
	mu     sync.Mutex
	random *rand.Rand
	faults int
}

func (l *luck) fails() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.faults == 0 || l.random.IntN(4) > 0 {
		return false
	}
	l.faults--
	return true
}

func (l *luck) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if l.fails() {
		return 0, refstore.ErrUnavailable
	}
	version, err := l.Store.Swap(ctx, txn)
	if l.fails() {
		return 0, refstore.ErrUnknown
	}
	return version, err
}

// Refs are made, forced and deleted, while two senders race, their swaps fail or lose their replies, and so does the receiver.
func TestRandomEventsAllComeInOrderWhateverFails(t *testing.T) {
	const events = 120
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			receiver, tried := &luck{random: rand.New(rand.NewPCG(seed, 1)), faults: 12}, map[string]bool{}
			s := newSite(t, func(d delivery) int {
				if !tried[d.ID] && receiver.fails() {
					tried[d.ID] = true
					return http.StatusBadGateway
				}
				return http.StatusOK
			})
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			for node := range uint64(2) {
				refs := &luck{Store: s.Refs, random: rand.New(rand.NewPCG(seed, 2+node)), faults: 12}
				service := webhook.Service{Store: s.Gateway(refs, s.Packs).Store, Refs: refs, Catalog: s, RoomBytes: webhook.UsualRoomBytes}
				running.Go(func() { service.Run(t.Context(), 0) })
			}
			random := rand.New(rand.NewPCG(seed, 0))
			for n := range events {
				ref := fmt.Sprint("refs/heads/b", random.IntN(10))
				if s.Record(ref).Exists() && random.IntN(4) == 0 {
					s.Push(ref, object.ID{}, nil)
				} else {
					tip := s.git.Commit(pushtest.Files{"a": fmt.Sprint(n)})
					s.Push(ref, tip, s.git.Pack(tip))
				}
				if random.IntN(5) == 0 || n == events-1 {
					s.push(0, 1) // This only lets the feed catch up.
				}
			}
			s.expectInOrder(events)
		})
	}
}
