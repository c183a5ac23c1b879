package fetch

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// minPrefetchers is how many goroutines may prefetch even on one core, since they mostly wait for blocks.
	minPrefetchers     = 4
	prefetchCacheBytes = 16 << 20
	// prefetchIdle is how long a goroutine waits for work. Its fetch may be waiting for a client, and others need it.
	prefetchIdle = 20 * time.Millisecond
)

// prefetchEntries is how far ahead of a fetch its prefetcher may be.
var prefetchEntries = limit.Of(512, 4)

// prefetcher encodes entries into the cache before one fetch comes to them. A first fetch of many files follows a
// chain of deltas for each, and would otherwise wait for each block in turn. It decides nothing: the fetch encodes
// for itself whatever is not ready.
type prefetcher struct {
	*encoder
	// todo is made at the first entry that is not cached.
	todo chan *encoding
	// ctx is that of the goroutines, and cancel ends it.
	ctx     context.Context
	cancel  context.CancelFunc
	running panics.WaitGroup
}

// request asks for an entry to be made soon, and never waits.
func (s *prefetcher) request(ctx context.Context, e *encoding) {
	if s.cache.Has(e.key()) {
		return
	}
	if s.todo == nil {
		s.todo = make(chan *encoding, prefetchEntries)
		s.ctx, s.cancel = context.WithCancel(ctx)
	}
	select {
	case s.todo <- e:
	default:
	}
	if s.prefetchPermits.TryAcquire(1) {
		s.running.Go(func() { s.run(s.ctx, s.prefetchStore.NewReader(e.scope[0].Line.Repo())) })
	}
}

func (s *prefetcher) run(ctx context.Context, reader *objectdb.Reader) {
	defer s.prefetchPermits.Release(1)
	for {
		var e *encoding
		select {
		case e = <-s.todo:
		case <-time.After(prefetchIdle):
		}
		if e == nil || ctx.Err() != nil {
			return
		}
		if s.cache.Has(e.key()) {
			continue
		}
		own := encoding{id: e.id, base: e.base} // a Reader is for one goroutine
		for _, span := range e.scope {
			own.scope = append(own.scope, objectdb.Span{Line: reader.Open(span.Line.Line), After: span.After, Last: span.Last})
		}
		_, _, _ = s.entry(ctx, &own, nil)
	}
}

// stop returns once the goroutines have stopped.
func (s *prefetcher) stop() {
	if s.todo != nil {
		s.cancel()
		close(s.todo)
		s.running.Wait()
	}
}
