package rpc

import (
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

// class is a kind of traffic. Each class has a connection of its own to a peer, made on first use,
// because a small message cannot overtake bytes that are already in a socket's buffer.
type class int

const (
	quickClass class = iota // small calls
	bulkClass               // calls with a large request or reply
	idleClass               // long polls
	classCount
)

// deadlines are the timeouts of one class's connections.
type deadlines struct {
	// A peer that is awaited and says nothing is pinged, then counts as down, then is dropped.
	pingAfter, suspectAfter, dropAfter time.Duration
	// closeAfter is how long a connection is kept unused. In a large cluster minutes pass between calls to one
	// peer, and a handshake costs as much as fifty calls. Large messages can better afford one.
	closeAfter time.Duration
}

func (c class) deadlines() deadlines {
	switch c {
	case bulkClass:
		return deadlines{5 * timeouts.Ping, 2 * timeouts.Probe, 15 * time.Second, time.Minute}
	case idleClass:
		return deadlines{10 * time.Second, 15 * time.Second, 15 * time.Second, 2 * time.Minute}
	}
	return deadlines{timeouts.Ping, timeouts.Silence, timeouts.Disconnect, 30 * time.Minute}
}
