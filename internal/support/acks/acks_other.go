//go:build !linux

package acks

import "net"

// Delay only saves packets.
func Delay(net.Conn) {}
