package fetch

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/panics"
)

// keepAliveEvery is how long a client goes without a byte while its pack is planned. Proxies end a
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
	stop := x.every(keepAliveEvery, func() {
		begin()
		_ = x.band.KeepAlive()
		_ = x.flush()
	})
	defer stop() // in case of a panic
	p, err := s.plan(ctx)
	stop()
	if err != nil {
		return err
	}
	defer p.close()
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
func (x *exchange) every(period time.Duration, do func()) (stop func()) {
	x.calling.Lock()
	defer x.calling.Unlock()
	var timer *time.Timer
	timer = panics.AfterFunc(period, func() {
		x.calling.Lock()
		defer x.calling.Unlock()
		if timer != nil {
			do()
			timer.Reset(period)
		}
	})
	return sync.OnceFunc(func() {
		x.calling.Lock()
		defer x.calling.Unlock()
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
	x.calling.Lock()
	defer x.calling.Unlock()
	return x.request.Long(ctx)
}
