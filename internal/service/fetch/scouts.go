package fetch

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// minScouts is how many scouts even one core has, since they mostly wait for blocks.
	minScouts       = 4
	scoutCacheBytes = 16 << 20
	// scoutIdle is how long a scout waits for work. Its fetch may be waiting for a client, and others need it.
	scoutIdle = 20 * time.Millisecond
)

// scoutingEntries is how far ahead of a fetch its scouts may be.
var scoutingEntries = limit.Of(512, 4)

// scouts encode entries into the cache before one fetch comes to them. A first fetch of many files
// follows a chain of deltas for each, and would otherwise wait for each block in turn. They decide
// nothing: the fetch makes for itself whatever they have not.
type scouts struct {
	*encoder
	// todo is made at the first entry that is not cached.
	todo chan *encoding
	// ctx is the scouts', and stop ends it.
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

// send asks for an entry to be made soon, and never waits.
func (s *scouts) send(ctx context.Context, e *encoding) {
	if s.cache.Has(e.key()) {
		return
	}
	if s.todo == nil {
		s.todo = make(chan *encoding, scoutingEntries)
		s.ctx, s.stop = context.WithCancel(ctx)
	}
	select {
	case s.todo <- e:
	default:
	}
	if s.scouts.TryAcquire(1) {
		s.running.Go(func() { s.run(s.ctx, s.scoutStore.NewReader(e.scope[0].Line.Repo())) })
	}
}

func (s *scouts) run(ctx context.Context, reader *objectdb.Reader) {
	defer panics.Catch(nil)
	defer s.scouts.Release(1)
	for {
		var e *encoding
		select {
		case e = <-s.todo:
		case <-time.After(scoutIdle):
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

// recall returns once the scouts have stopped.
func (s *scouts) recall() {
	if s.todo != nil {
		s.stop()
		close(s.todo)
		s.running.Wait()
	}
}
