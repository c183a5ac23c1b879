//go:build !linux

package rpc

import (
	"net"
	"time"
)

func packetCounts(net.Conn) (sent, lost uint32, ok bool) { return 0, 0, false }

func unacknowledgedFor(net.Conn) time.Duration { return 0 }
