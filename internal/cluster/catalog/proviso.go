package catalog

import (
	"bytes"
	"context"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
)

// maxWrittenRows bounds the rows of which a replica knows when they were last written (I7).
const maxWrittenRows = 4096

// proviso is a request's last word on its first change. What follows that only finishes what has begun.
type proviso struct {
	check func(written int64) error
	met   atomic.Bool
}

type provisoKey struct{}

// Provided returns a context whose first change is made only if check allows each try of it. Check is asked once the try has been
// worked out, and is given a revision since which none of the rows that it would replace has been written.
func Provided(ctx context.Context, check func(written int64) error) context.Context {
	return context.WithValue(ctx, provisoKey{}, &proviso{check: check})
}

// provisoOf returns the one that a proposal has to meet, or nil.
func provisoOf(ctx context.Context, p proposal) *proviso {
	if found, _ := ctx.Value(provisoKey{}).(*proviso); found != nil && len(p.Rows) > 0 && !found.met.Load() {
		return found
	}
	return nil
}

// writes says when rows were last written, a deletion included. It may say too late a revision, but never too early a one.
type writes struct {
	byKey map[string]int64
	// floor stands for every other row.
	floor int64
}

// note leaves out the cluster's own bookkeeping, which shares the row of the settings, and may change several times a second.
func (w *writes) note(c change, before, after *cluster.State) {
	if c.Whole || w.byKey == nil || len(w.byKey)+len(c.Rows) > maxWrittenRows {
		*w = writes{byKey: map[string]int64{}, floor: c.Revision}
		return
	}
	for _, r := range c.Rows {
		if r.Key != settingsKey || !bytes.Equal(chosen(before), chosen(after)) {
			w.byKey[r.Key] = c.Revision
		}
	}
}

// chosen returns the part of that row which operators write.
func chosen(s *cluster.State) []byte { return encode([]any{s.Settings, s.Quotas, s.Removed}) }

func (m *replica) lastWritten(rows []row) int64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	last := m.writes.floor
	for _, r := range rows {
		last = max(last, m.writes.byKey[r.Key])
	}
	return last
}
