package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type countedWrites struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedWrites) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

// drummed returns a link, and counts its writes. Each frame that arrives must say just how long it has waited since its time sent.
func drummed(t *testing.T, d *drum) (l *link, writes, waited *atomic.Int64) {
	creds, err := NewCredentials("a secret that is long enough for a cluster")
	if err != nil {
		t.Fatal(err)
	}
	writes, waited = new(atomic.Int64), new(atomic.Int64)
	ours, theirs := net.Pipe()
	go func() {
		in := bufio.NewReader(tls.Server(theirs, linkConfig(creds)))
		for f, err := readFrame(in); err == nil; f, err = readFrame(in) {
			if took := uptime() - f.sent; took != f.worked {
				t.Errorf("a frame waited %v, and says %v", took, f.worked)
			}
			waited.Add(int64(f.worked))
		}
	}()
	l, err = newLink(t.Context(), countedWrites{ours, writes}, ours, tls.Client, linkConfig(creds), d)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.close(errClosed) })
	return l, writes, waited
}

func TestFramesShareWritesOnlyOnABusyLinkWhileRepliesQueue(t *testing.T) {
	const frames, often = 13, maxBeat * 35 / 100
	for name, c := range map[string]struct {
		queueing, apart time.Duration
		round           time.Duration
		writes          int64
	}{
		"there are cores to spare": {drumFrom - 1, often, maxFrameGap, frames},
		"the node sends little":    {time.Second, often, 2 * maxFrameGap, frames},
		"replies queue":            {time.Second, often, maxFrameGap, 1 + (frames-1)/3},
		"the link is quiet":        {time.Second, 2 * quietAfter, maxFrameGap, frames},
	} {
		synctest.Test(t, func(t *testing.T) {
			var d drum
			d.frames.Store(1)
			d.follow(c.queueing, c.round)
			l, writes, _ := drummed(t, &d)
			for range frames {
				l.offer(frame{kind: framePing, sent: uptime()})
				time.Sleep(c.apart)
			}
			time.Sleep(time.Second)
			if writes.Load() != c.writes {
				t.Errorf("%s, and %d frames took %d writes", name, frames, writes.Load())
			}
		})
	}
}

func TestLinksShareABeatThatNoLargeMessageWaitsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d drum
		d.gap.Store(int64(maxBeat))
		for _, c := range []struct {
			bytes int
			waits time.Duration
		}{{0, maxBeat}, {0, maxBeat * 3 / 4}, {writeBytes, 0}} {
			l, _, waited := drummed(t, &d)
			l.offer(frame{kind: framePing, sent: uptime()})
			time.Sleep(maxBeat / 4)
			l.offer(frame{kind: framePing, sent: uptime(), body: make([]byte, c.bytes)})
			defer func() {
				if got := time.Duration(waited.Load()); got != c.waits {
					t.Errorf("%d bytes waited %v, and not %v", c.bytes, got, c.waits)
				}
			}()
		}
		time.Sleep(time.Second)
	})
}

func TestAnAnswerCountsItsCallsWaitForABeatAsWork(t *testing.T) {
	creds, err := NewCredentials("a secret that is long enough for a cluster")
	if err != nil {
		t.Fatal(err)
	}
	s := NewServer(creds)
	s.Handle("apart", func(context.Context, []byte) ([]byte, error) { return nil, nil })
	for _, m := range []Method{methodHello, "apart"} {
		l := &link{socket: new(socket), peer: new(process), drum: new(drum), dead: t.Context(), wake: make(chan struct{}, 1)}
		in := &inbound{server: s, link: l, cancels: map[uint64]context.CancelFunc{}}
		if err := in.answer(frame{kind: frameCall, method: m, worked: time.Hour}); err != nil {
			t.Fatal(err)
		}
		<-l.wake
		if reply, err := readFrame(bufio.NewReader(bytes.NewReader(*l.queue))); err != nil || reply.worked < time.Hour {
			t.Errorf("%s was answered with %+v, %v", m, reply, err)
		}
	}
}
