package refstore

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// memoryFeed is a consumer of a Memory, and its cursor.
type memoryFeed struct {
	Consumer
	// taking is a lock for which a test's fake clock does not wait.
	taking chan struct{}
	// taken counts changes.
	taken int
}

// Consume gives the store a consumer, in place of any of that name. It runs only when it is awaited, which is as late as the
// contract allows.
func (m *Memory) Consume(c Consumer) {
	m.feeds.Store(c.Name, &memoryFeed{Consumer: c, taking: make(chan struct{}, 1)})
}

func (m *Memory) feed(name string) (*memoryFeed, error) {
	if f, ok := m.feeds.Load(name); ok {
		return f.(*memoryFeed), nil
	}
	return nil, fmt.Errorf("%w: there is no consumer %q", ErrUnavailable, name)
}

// AwaitConsumer implements Feed.
func (m *Memory) AwaitConsumer(_ context.Context, name string) error {
	f, err := m.feed(name)
	if err != nil {
		return err
	}
	f.taking <- struct{}{}
	defer func() { <-f.taking }()
	m.mu.Lock()
	var batch Batch
	changes := m.changes
	if behind := changes - f.taken; behind <= len(m.history) {
		batch.Changes = slices.DeleteFunc(slices.Clone(m.history[len(m.history)-behind:]), func(c Change) bool { return c.Key.Kind.ServesListings() })
	} else {
		for slot := range cluster.Slot(cluster.Slots) {
			batch.Missed = append(batch.Missed, slot)
		}
	}
	m.mu.Unlock()
	if err := f.Take(context.Background(), batch); err != nil {
		return fmt.Errorf("%w: %s is behind: %s", ErrUnavailable, name, err.Error())
	}
	f.taken = changes
	return nil
}
