package refstore

import (
	"context"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/support/budget"
)

// scanWorkBytes is what it costs the cluster to begin a scan of every shard.
const scanWorkBytes = 256 * budget.StepBytes

// Metered is a Store whose reads draw on the budget of the request that makes them (I7). They may so wait for a core, or
// fail with budget.ErrSpent. A swap is not charged here, since it may be the repeat of one whose outcome is unknown.
type Metered struct{ Store }

// Read charges for each key.
func (m Metered) Read(ctx context.Context, queries ...Query) []Result {
	if err := charge(ctx, len(queries)*budget.ReadBytes); err != nil {
		return slices.Repeat([]Result{{Err: err}}, len(queries))
	}
	return m.Store.Read(ctx, queries...)
}

// List charges for the scan, and for each entry.
func (m Metered) List(ctx context.Context, r Range) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if err := charge(ctx, scanWorkBytes); err != nil {
			yield(Entry{}, err)
			return
		}
		for e, err := range m.Store.List(ctx, r) {
			if spent := charge(ctx, budget.StepBytes); spent != nil {
				yield(Entry{}, spent)
				return
			}
			if !yield(e, err) {
				return
			}
		}
	}
}

// charge leaves a context that has ended for the store to report, in its own terms.
func charge(ctx context.Context, bytes int) error {
	if err := budget.Work(ctx, bytes); ctx.Err() == nil {
		return err
	}
	return nil
}

// FindRoots charges as for a scan.
func (m Metered) FindRoots(ctx context.Context, q RootQuery) iter.Seq2[FoundRoots, error] {
	if err := charge(ctx, scanWorkBytes); err != nil {
		return func(yield func(FoundRoots, error) bool) { yield(FoundRoots{}, err) }
	}
	return m.Store.FindRoots(ctx, q)
}
