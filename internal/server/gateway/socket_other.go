//go:build !linux

package gateway

import (
	"net"
	"time"
)

// HasHungUp cannot tell here, so a client is missed only once all that it sent has been read.
func HasHungUp(net.Conn) bool { return false }

func quietFor(net.Conn) time.Duration { return 0 }

func isHeldUp(net.Conn) bool { return false }

// expectRequests only saves packets and wake-ups.
func expectRequests(net.Listener) {}
