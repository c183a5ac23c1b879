package grouptest

import (
	"net"
	"sync/atomic"
)

type firewall struct {
	net.Listener
	closed *atomic.Bool
}

func (f firewall) Accept() (net.Conn, error) {
	for {
		conn, err := f.Listener.Accept()
		if err != nil || !f.closed.Load() {
			return conn, err
		}
		conn.Close()
	}
}
