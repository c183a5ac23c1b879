package shards

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/message"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
)

// Every advertisement reads trunk, and with many gateways no two share a trip. So in a large cluster
// they read shared lines through relays, as many as the square root of their number, and each relay
// makes one trip for all who wait at it. That trip begins after they arrived, so the read is as
// linearizable as any other (I4).
const (
	methodRelay rpc.Method = "refs.relay"

	// minRelayedGateways is the size of cluster from which relays are worth their round trip.
	minRelayedGateways = 48
	// A relay that fails, or takes relayPatience, is passed over for relayRest.
	relayPatience, relayRest = 200 * time.Millisecond, 2 * time.Second
)

// relays are those of one shard, in one State.
type relays struct {
	state *cluster.State
	nodes []cluster.Node
	// failed holds when each last did.
	failed []atomic.Pointer[time.Time]
}

func (s *shard) currentRelays() *relays {
	state := s.client.catalog.State()
	if r := s.relays.Load(); r != nil && r.state == state {
		return r
	}
	r := &relays{state: state}
	if gateways := state.Working(cluster.RoleGateway); len(gateways) >= minRelayedGateways {
		count := int(math.Ceil(math.Sqrt(float64(len(gateways)))))
		member := func(n cluster.Node) bool { return slices.Contains(state.Shards[s.id].Members, n.ID) }
		r.nodes = cluster.Rank(slices.DeleteFunc(gateways, member), uint64(s.id), count)
		r.failed = make([]atomic.Pointer[time.Time], count)
	}
	s.relays.Store(r)
	return r
}

// pickRelay returns the place of one that looks healthy and has not failed lately, or -1.
func (s *shard) pickRelay(r *relays) int {
	for _, i := range rand.Perm(len(r.nodes)) {
		failed := r.failed[i].Load()
		if (failed == nil || time.Since(*failed) > relayRest) && s.client.calls.Healthy(r.nodes[i].Addr) {
			return i
		}
	}
	return -1
}

// readByRelay is read through a relay, or failing that from the shard.
func (s *shard) readByRelay(parts []*readPart) {
	s.readWith(parts, func(deadline time.Time, queries []refstore.Query) ([]refstore.Result, error) {
		r := s.currentRelays()
		if i := s.pickRelay(r); i >= 0 {
			if results, err := s.askRelay(r.nodes[i].Addr, queries); err == nil {
				return results, nil
			}
			r.failed[i].Store(new(time.Now()))
		}
		return s.ask(deadline, queries)
	})
}

func (s *shard) askRelay(addr string, queries []refstore.Query) ([]refstore.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), relayPatience)
	defer cancel()
	encoded, err := s.client.calls.Call(ctx, addr, methodRelay, encodeQueries(queries))
	if err != nil {
		return nil, err
	}
	var reply readReply
	body, h, err := response(encoded).open()
	if err == nil {
		err = message.Decode(body, reply.fields)
	}
	if err != nil {
		return nil, err
	}
	s.client.learn(h.epoch, h.policy)
	return s.results(queries, reply)
}

// serveRelay reads for another gateway.
func (c *Client) serveRelay(ctx context.Context, req []byte) ([]byte, error) {
	var queries readRequest
	err := message.Decode(req, queries.fields)
	if err != nil {
		return nil, err
	}
	reply := make(readReply, len(queries))
	for i, result := range c.read(ctx, queries, true) {
		reply[i] = readAnswer{owned: true, entry: result.Entry}
		err = errors.Join(err, result.Err)
	}
	var out response
	out.setBody(reply.fields)
	out.setHeading(heading{epoch: c.Epoch(), policy: c.PolicyFloor()})
	return out, err
}
