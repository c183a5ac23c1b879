package grouptest

import (
	"net"
	"sync/atomic"
	"time"
)

type laggingListener struct {
	net.Listener
	lag *atomic.Int64
}

func (l laggingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return laggingConn{conn.(*net.TCPConn), l.lag}, nil
}

type laggingConn struct {
	*net.TCPConn
	lag *atomic.Int64
}

func (c laggingConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(c.lag.Load()))
	return c.TCPConn.Write(p)
}
