package fetch

import (
	"context"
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
	// A failure to write is reported again by the next write of the pack.
	begin := sync.OnceFunc(func() {
		preface()
		_ = x.packets.Send()
		x.band = protocol.NewSideband(x.held, framing)
		_ = x.band.Progress(s.Notice)
	})
	stop := every(keepAliveEvery, func() {
		begin()
		_ = x.band.KeepAlive()
		_ = x.flush()
	})
	defer stop()
	p, err := s.plan(ctx)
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
	endLease := s.reader.LeaseIfSlow(ctx)
	defer endLease()
	begin()
	if err := p.write(ctx, x.band, x.encoder); err != nil {
		return err
	}
	if err := x.band.Close(); err != nil {
		return err
	}
	countPack(p.method, p.objects+p.checkout.Objects(), p.copiedBytes)
	x.served = s.served()
	return nil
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
	endLease := x.reader.LeaseIfSlow(ctx)
	defer endLease()
	return x.request.Long(ctx)
}
