package main

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	readBytes = 64 << 10
	// maxPieces bounds the reads that are on their way in one direction of a connection. A flow slows
	// down only beyond this many in half a round trip, which at 20 ms is 400,000 reads a second.
	maxPieces = 4096
	// timerSlack is how late a Go timer may fire in an idle process.
	timerSlack = 1200 * time.Microsecond
)

// proxy relays TCP connections as a long wire would: each piece arrives half a round trip after it was
// sent, whatever is ahead of it. Sleeping between a read and the next would instead make a message wait
// for the one before it, and so count trips that a real network does not have.
//
// TCP's own handshake is not delayed. All that follows it is, TLS included.
type proxy struct {
	oneWay       atomic.Int64 // a time.Duration
	pieces, held atomic.Int64 // since oneWay was set: how many were relayed, and their total delay
	bytes        atomic.Int64 // and their size
}

// piece is what one read returned, and when.
type piece struct {
	data []byte
	read time.Time
}

func (p *proxy) setRoundTrip(d time.Duration) {
	p.oneWay.Store(int64(d / 2))
	p.pieces.Store(0)
	p.held.Store(0)
	p.bytes.Store(0)
}

// meanRoundTrip is the delay that was really added since the last setRoundTrip.
func (p *proxy) meanRoundTrip() time.Duration {
	return time.Duration(2 * p.held.Load() / max(1, p.pieces.Load()))
}

func (p *proxy) serve(listener net.Listener, behind string) error {
	for {
		near, err := listener.Accept()
		if err != nil {
			return err
		}
		go p.relay(near, behind)
	}
}

func (p *proxy) relay(near net.Conn, behind string) {
	defer near.Close()
	far, err := net.Dial("tcp", behind)
	if err != nil {
		return
	}
	defer far.Close()
	var flows sync.WaitGroup
	for from, to := range map[net.Conn]net.Conn{near: far, far: near} {
		flows.Go(func() {
			p.carry(from, to, maxPieces)
			_ = to.(*net.TCPConn).CloseWrite() // it may be closed already
		})
	}
	flows.Wait()
}

// carry copies one direction of a connection, until it ends. So many reads at most are on their way.
func (p *proxy) carry(from io.ReadCloser, to io.Writer, most int) {
	wire := make(chan piece, most)
	go func() {
		defer close(wire)
		buffer := make([]byte, readBytes)
		for {
			n, err := from.Read(buffer)
			wire <- piece{bytes.Clone(buffer[:n]), time.Now()}
			if err != nil {
				return
			}
		}
	}()
	for next := range wire {
		sleepUntil(next.read.Add(time.Duration(p.oneWay.Load())))
		p.pieces.Add(1)
		p.bytes.Add(int64(len(next.data)))
		p.held.Add(int64(time.Since(next.read)))
		if _, err := to.Write(next.data); err != nil {
			from.Close() // which ends the reader
		}
	}
}

// sleepUntil leaves the last stretch to the kernel. Go's timers alone would add about a millisecond to
// each round trip, and so a twentieth to every count.
func sleepUntil(due time.Time) {
	time.Sleep(time.Until(due) - timerSlack)
	for left := time.Until(due); left > 0; left = time.Until(due) {
		timeout := unix.NsecToTimeval(int64(left))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // a signal may cut it short, hence the loop
	}
}
