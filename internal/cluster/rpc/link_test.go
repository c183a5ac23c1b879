package rpc

import (
	"crypto/tls"
	"io"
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

func TestFramesShareWritesOnlyOnABusyLinkWhileRepliesQueue(t *testing.T) {
	const frames = 13
	for name, c := range map[string]struct {
		queueing, apart time.Duration
		writes          int64
	}{
		"there are cores to spare": {lingerFrom - 1, 700 * time.Microsecond, frames},
		"replies queue":            {time.Second, 700 * time.Microsecond, 1 + (frames-1)/3},
		"the link is quiet":        {time.Second, 2 * quietAfter, frames},
	} {
		synctest.Test(t, func(t *testing.T) {
			creds, err := NewCredentials("a secret that is long enough for a cluster")
			if err != nil {
				t.Fatal(err)
			}
			var writes, linger atomic.Int64
			linger.Store(int64(lingerUnder(c.queueing)))
			ours, theirs := net.Pipe()
			go io.Copy(io.Discard, tls.Server(theirs, linkConfig(creds)))
			l, err := newLink(t.Context(), countedWrites{ours, &writes}, ours, tls.Client, linkConfig(creds), &linger)
			if err != nil {
				t.Fatal(err)
			}
			defer l.close(errClosed)
			for range frames {
				l.offer(frame{kind: framePing})
				time.Sleep(c.apart)
			}
			time.Sleep(time.Second)
			if writes.Load() != c.writes {
				t.Errorf("%s, and %d frames took %d writes", name, frames, writes.Load())
			}
		})
	}
}
