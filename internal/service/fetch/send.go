package fetch

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/panics"
)

// keepAliveEvery is how long a client goes without a byte while its pack is planned, or waits for its turn. Proxies end a
// silent transfer, and Git with http.lowSpeedLimit=1 ends one that averages under a byte a second.
const keepAliveEvery = 2 * time.Second

// sendPack ends the answer with what preface writes, and then the pack.
func (x *exchange) sendPack(ctx context.Context, s *session, framing protocol.Framing, preface func()) error {
	notice := s.Notice
	// A failure to write is reported again by the next write of the pack.
	begin := sync.OnceFunc(func() {
		preface()
		_ = x.packets.Send()
		x.band = protocol.NewSideband(x.held, framing)
		_ = x.band.Progress(notice)
	})
	stop := every(keepAliveEvery, func() {
		begin()
		_ = x.band.KeepAlive()
		_ = x.flush()
	})
	defer stop()
	s, p, err := x.planWhileAnswering(ctx, s)
	if err != nil {
		return err
	}
	defer p.close()
	if p.isLong() { // It must wait for its turn now, since no keep-alive fits into the middle of a packet.
		if err := s.usage.beLong(ctx); err != nil {
			return err
		}
	}
	stop()
	if s.sendsOnlyItsGap() {
		s.reader.Confine(s.gap.needed)
	}
	begin()
	if steps := x.beginRecipe(ctx, p, framing); steps != nil {
		err = x.writeRecipe(ctx, p, steps)
	} else if err = p.write(ctx, &turnTaker{Writer: x.band, cores: x.cores}, x.encoder); err == nil {
		err = x.band.Close()
	}
	if err != nil {
		return err
	}
	countPack(p.method, p.objects, p.copiedBytes)
	x.served = s.served()
	return nil
}

// sendsOnlyItsGap reports whether nothing is sent for the sake of a shallow client's own commits, or as a lone tree or blob.
func (s *session) sendsOnlyItsGap() bool {
	return len(s.Args.Shallows) == 0 && !slices.ContainsFunc(s.wants, func(w want) bool { return w.content })
}

// A long pack is sent in turns of turnBytes, on half of the cores. So a herd of clones queues for those, and not in the
// scheduler ahead of pushes. A turn lapses after turnLease, since its sender may be waiting for its client or for a read.
const turnBytes, turnLease = 1 << 20, 3 * time.Millisecond

// turnTaker makes its writer wait for each turn. A short pack needs none.
type turnTaker struct {
	io.Writer
	cores chan struct{}
	// The next turn begins once turnsBytes more than a short pack have been written.
	written, turnsBytes int64
	endTurn             func()
}

func (t *turnTaker) Write(p []byte) (int, error) {
	t.written += int64(len(p))
	if t.written > shortPackBytes+t.turnsBytes {
		if t.endTurn != nil {
			t.endTurn()
		}
		t.cores <- struct{}{}
		t.turnsBytes, t.endTurn = t.turnsBytes+turnBytes, sync.OnceFunc(func() { <-t.cores })
		time.AfterFunc(turnLease, t.endTurn)
	}
	return t.Writer.Write(p)
}

// every calls do on another goroutine, until stop returns.
func every(period time.Duration, do func()) (stop func()) {
	var mu sync.Mutex
	mu.Lock()
	defer mu.Unlock()
	var timer *time.Timer
	timer = panics.AfterFunc(period, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			do()
			timer.Reset(period)
		}
	})
	return sync.OnceFunc(func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	})
}

// flush sends all that is held back, here or by the gateway.
func (x *exchange) flush() error {
	if err := x.held.Flush(); err != nil || x.request.Flush == nil {
		return err
	}
	return x.request.Flush()
}

func (x *exchange) long(ctx context.Context) error {
	if x.request.Long == nil {
		return nil
	}
	return x.request.Long(ctx)
}
