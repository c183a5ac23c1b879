//go:build !linux

package rpc

import "net"

func packetCounts(net.Conn) (sent, lost uint32, ok bool) { return 0, 0, false }

func timeoutsInARow(net.Conn) int { return 0 }
