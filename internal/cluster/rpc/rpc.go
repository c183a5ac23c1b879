// Package rpc is the cluster's remote procedure calls: requests and replies, multiplexed over mutual TLS that is keyed
// by one cluster secret. It owns the connections between nodes, and each node's judgement of its peers' health.
//
// It guarantees that:
//
//   - A call reaches only the cluster and the node that its caller meant (see Identity).
//   - A node neither calls nor hears one of a release whose data it could not read (see release.go).
//   - Of two processes that claim one address, a node hears only the one that it met last (see process.go).
//   - A call runs at most once, and ends in one of four ways that the caller can tell apart (I3): a reply, the
//     handler's own error, ErrNotSent (it did not run) or ErrNoReply (it may have).
//   - An idle cluster is quiet. Connections are made on first use, capped and shared, and a peer is pinged only
//     while someone is waiting for it or asking about it (I7).
//
// A Client has a peer for each address, and a peer has one connection for each class of traffic. A connection is a
// link, with an outbound at the caller's end and an inbound at the Server's. health.go finds slow peers, liveness.go
// finds silent ones, and hedge.go hides both from a caller that has several nodes to choose from. detour.go hides a cut link
// from one that has not. post.go carries Raft's messages on the same links.
package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
)

// MaxMessageBytes bounds a request and a reply.
const MaxMessageBytes = 32 << 20

// Method names a kind of call, such as "packs.read".
type Method string

// Handler answers a call. Its context ends when the caller gives up. It may keep req but not change
// it, and must not change its reply afterwards: on a call to oneself, both are shared.
type Handler func(ctx context.Context, req []byte) ([]byte, error)

// asObject wraps anything but a struct in one, since only an object can gain a field. To add a field to
// such a message, make it a struct, and name the old content Value.
func asObject(v any) any {
	t := reflect.TypeOf(v)
	for t != nil && t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t != nil && t.Kind() == reflect.Struct {
		return v
	}
	return &struct{ Value any }{v}
}

// HandleJSON registers a handler for a rare call, whose messages are JSON. The names of their fields are
// the schema, and change by the rules of package message.
func HandleJSON[Req, Reply any](s *Server, m Method, h func(context.Context, Req) (Reply, error)) {
	s.Handle(m, func(ctx context.Context, body []byte) ([]byte, error) {
		var req Req
		if err := json.Unmarshal(body, asObject(&req)); err != nil {
			return nil, fmt.Errorf("decoding a request for %s: %w", m, err)
		}
		reply, err := h(ctx, req)
		if err != nil {
			return nil, err
		}
		return json.Marshal(asObject(&reply))
	})
}

// Caller is a Client or a Detour.
type Caller interface {
	Call(ctx context.Context, addr string, m Method, req []byte) ([]byte, error)
}

// CallJSON calls a method that was registered with HandleJSON.
func CallJSON[Reply any](ctx context.Context, c Caller, addr string, m Method, req any) (Reply, error) {
	var reply Reply
	body, err := json.Marshal(asObject(req))
	if err != nil {
		return reply, notSent(addr, err)
	}
	if body, err = c.Call(ctx, addr, m, body); err != nil {
		return reply, err
	}
	if err := json.Unmarshal(body, asObject(&reply)); err != nil {
		return reply, noReply(addr, err)
	}
	return reply, nil
}
