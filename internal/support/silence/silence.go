// Package silence ends an HTTP call whose server has stopped. It bounds no call's duration, since a transfer can take hours.
package silence

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"
)

// Err ends a call that has shown no sign of life for too long.
var Err = errors.New("the server fell silent")

// checks is how often a call must be found waiting. They are counted, so that a pause of this process is one at most.
const checks = 10

// Do is client.Do, but it and the answer's body fail once the server has neither taken nor sent a byte for a time. Time
// in which the caller holds the call up does not count. The caller must close the body.
func Do(client *http.Client, request *http.Request, patience time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	c := &call{ctx: ctx, cancel: cancel}
	go c.watch(patience)
	request = request.WithContext(c.traced(ctx))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = upload{request.Body, c}
	}
	response, err := client.Do(request)
	if err != nil {
		defer cancel(nil)
		return nil, c.explain(err)
	}
	c.beginOwnTime()
	response.Body = download{response.Body, c}
	return response, nil
}

type call struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// own counts the directions in which it is the caller who is waited for. moved is set when such a wait ends.
	own   atomic.Int32
	moved atomic.Bool
	// socket is that of the call's connection, whose kernel held unsent bytes at the last check.
	socket atomic.Pointer[syscall.RawConn]
	unsent int
}

// traced has a request tell the call of its socket.
func (c *call) traced(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secure, ok := got.Conn.(*tls.Conn); ok {
			got.Conn = secure.NetConn()
		}
		if conn, ok := got.Conn.(syscall.Conn); ok {
			if socket, err := conn.SyscallConn(); err == nil {
				c.socket.Store(&socket)
			}
		}
	}})
}

// hasMoved reports whether there has been a sign of life since it was last called. The kernel may hold megabytes of an upload,
// so one sign is that it holds less.
func (c *call) hasMoved() bool {
	before := c.unsent
	if socket := c.socket.Load(); socket != nil {
		_ = (*socket).Control(func(fd uintptr) { c.unsent, _ = unsentBytes(int(fd)) }) // If it is closed, the call fails by itself.
	}
	return c.own.Load() > 0 || c.moved.Swap(false) || c.unsent < before
}

func (c *call) beginOwnTime() { c.own.Add(1) }

func (c *call) endOwnTime() {
	c.moved.Store(true)
	c.own.Add(-1)
}

func (c *call) watch(patience time.Duration) {
	for silent := 0; silent < checks; {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(patience / checks):
		}
		silent++
		if c.hasMoved() {
			silent = 0
		}
	}
	c.cancel(fmt.Errorf("%w for %v", Err, patience))
}

func (c *call) explain(err error) error {
	if cause := context.Cause(c.ctx); err != nil && errors.Is(cause, Err) {
		return cause
	}
	return err
}

type upload struct {
	io.ReadCloser
	call *call
}

func (u upload) Read(p []byte) (int, error) {
	u.call.beginOwnTime()
	defer u.call.endOwnTime()
	return u.ReadCloser.Read(p)
}

type download struct {
	body io.ReadCloser
	call *call
}

func (d download) Read(p []byte) (int, error) {
	d.call.endOwnTime()
	defer d.call.beginOwnTime()
	n, err := d.body.Read(p)
	return n, d.call.explain(err)
}

func (d download) Close() error {
	defer d.call.cancel(nil)
	return d.body.Close()
}
