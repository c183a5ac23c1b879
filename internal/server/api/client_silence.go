package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"coppice.dev/coppice/internal/support/silence"
)

// firstPatience outlasts a node's own bound on any call that has one.
const firstPatience = 90 * time.Second

// A call that has fallen silent ends with one of these. Either way it may have been carried out.
var (
	// ErrStopped means that nothing answers at the client's URL.
	ErrStopped = errors.New("it answers no health check either, so try another node")
	// errSlow means that something does. The node is only slow, or a load balancer has others.
	errSlow = errors.New("the outcome is unknown, so try again")
)

// Persist repeats work, which must be safe to repeat, for as long as a call of it may only have been slow.
func Persist(work func() error) error {
	for {
		if err := work(); !errors.Is(err, errSlow) {
			return err
		}
	}
}

// send bounds a call's silence. Whenever that bound is met it is doubled, so a call that is only slow ends if it is repeated.
func (c *Client) send(request *http.Request) (*http.Response, error) {
	doublings := c.doublings.Load()
	judge := func(err error) error {
		if !errors.Is(err, silence.Err) {
			return err
		}
		if !c.answers(request.Context()) {
			return fmt.Errorf("%w; %w", err, ErrStopped)
		}
		c.doublings.CompareAndSwap(doublings, doublings+1)
		return fmt.Errorf("%w; %w", err, errSlow)
	}
	response, err := silence.Do(&http.Client{Transport: c.Transport}, request, firstPatience<<doublings)
	if err != nil {
		return nil, judge(err)
	}
	response.Body = &judgedBody{ReadCloser: response.Body, judge: judge}
	return response, nil
}

func (c *Client) answers(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(c.URL, "/")+"/healthz", nil)
	if err != nil {
		return false
	}
	client := &http.Client{Transport: c.Transport}
	client.CloseIdleConnections() // Through a balancer of TCP, they may lead to the same node.
	response, err := silence.Do(client, request, callTimeout)
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}

type judgedBody struct {
	io.ReadCloser
	judge func(error) error
	err   error
}

func (b *judgedBody) Read(p []byte) (n int, err error) {
	if b.err == nil {
		n, err = b.ReadCloser.Read(p)
		b.err = b.judge(err)
	}
	return n, b.err
}
