package rpc

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"coppice.dev/coppice/internal/cluster/message"
)

const (
	methodRelay Method = "rpc.relay"
	// maxRelays is how many other nodes one call tries (I7).
	maxRelays = 3
)

var errNotRelayed = NewError("rpc.not_relayed", "no other node could call it")

// Detour makes calls that no other node would make in this one's place, and that so must not depend on one link. It reaches
// a peer that seems down through a third node, by one hop. Such a call may run more than once, so it must be safe to repeat,
// and its ErrNotSent proves nothing.
type Detour struct {
	Client *Client
	// Relays yields the addresses of the cluster's nodes, in an order that varies.
	Relays iter.Seq[string]
}

// relayedCall is a call that one node asks another to make.
type relayedCall struct {
	addr   string
	method Method
	req    []byte
}

func (r *relayedCall) fields(c *message.Codec) {
	message.Text(c, 1, &r.addr)
	message.Text(c, 2, &r.method)
	message.Bytes(c, 3, &r.req)
}

// Call is Client.Call by any way that works. It tries the likelier way first.
func (d Detour) Call(ctx context.Context, addr string, m Method, req []byte) ([]byte, error) {
	if !d.Client.Alive(addr) {
		if reply, err := d.Relay(ctx, addr, m, req); isAnswer(err) {
			return reply, err
		}
		return d.Client.Call(ctx, addr, m, req)
	}
	reply, failure := d.Client.Call(ctx, addr, m, req)
	if d.blamesLink(addr, failure) {
		if reply, err := d.Relay(ctx, addr, m, req); isAnswer(err) {
			return reply, err
		}
	}
	return reply, failure
}

// Relay makes a call through other nodes only. It fails at once if they too know the peer to be down.
func (d Detour) Relay(ctx context.Context, addr string, m Method, req []byte) ([]byte, error) {
	call, tried := message.Encode((&relayedCall{addr, m, req}).fields), 0
	for relay := range d.Relays {
		isThird := relay != addr && !d.Client.isSelf(relay)
		if !isThird || !d.Client.Alive(relay) {
			continue
		}
		if reply, err := d.Client.Call(ctx, relay, methodRelay, call); isAnswer(err) {
			return reply, err
		}
		if tried++; tried == maxRelays {
			break
		}
	}
	return nil, noReply(addr, errNotRelayed)
}

// blamesLink is false for a peer that has refused a call, as a busy one does. That must not get it again from others.
func (d Detour) blamesLink(addr string, err error) bool {
	_, heard := errors.AsType[*HandlerError](err)
	return err != nil && !heard && !d.Client.isSelf(addr)
}

// isAnswer reports whether an outcome is that of the handler which was meant.
func isAnswer(err error) bool {
	return !errors.Is(err, ErrNotSent) && !errors.Is(err, ErrNoReply) && !errors.Is(err, errNotRelayed)
}

func (c *Client) serveRelay(ctx context.Context, req []byte) ([]byte, error) {
	var call relayedCall
	if message.Decode(req, call.fields) != nil || call.method == methodRelay {
		return nil, errNotRelayed
	}
	if !c.Alive(call.addr) {
		return nil, errNotRelayed
	}
	reply, err := c.Call(ctx, call.addr, call.method, call.req)
	if !isAnswer(err) {
		return nil, fmt.Errorf("%w: %s", errNotRelayed, err.Error())
	}
	return reply, err
}
