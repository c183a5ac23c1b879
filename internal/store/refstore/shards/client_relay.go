package shards

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// Every advertisement reads trunk, and with many gateways no two share a trip. So in a large cluster
// they read shared lines through relays, as many as the square root of their number, and each relay
// makes one trip for all who wait at it. That trip begins after they arrived, so the read is as
// linearizable as any other (I4).
const methodRelay rpc.Method = "refs.relay"

// minRelayedGateways is the size of cluster from which relays are worth their round trip.
var minRelayedGateways = limit.Of(48, 9)

// relays are those of one shard, in one State, in the order that this gateway prefers them.
type relays struct {
	state *cluster.State
	nodes []cluster.Node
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
		r.nodes = cluster.Rendezvous(slices.DeleteFunc(gateways, member), uint64(s.id), count)
		rand.Shuffle(len(r.nodes), func(i, j int) { r.nodes[i], r.nodes[j] = r.nodes[j], r.nodes[i] })
	}
	s.relays.Store(r)
	return r
}

// pickRelay returns the place of the first that is healthy, or -1.
func (s *shard) pickRelay(r *relays) int {
	return slices.IndexFunc(r.nodes, func(n cluster.Node) bool { return s.client.calls.Healthy(n.Addr) })
}

// askByRelay is ask through a relay. If that fails or is late, the shard is asked too.
func (s *shard) askByRelay(ctx context.Context, queries []refstore.Query) ([]refstore.Result, error) {
	r := s.currentRelays()
	relay := s.pickRelay(r)
	if relay < 0 {
		return s.ask(ctx, queries)
	}
	return rpc.Hedge(ctx, &s.client.relayTiming, 2, func(ctx context.Context, try int) ([]refstore.Result, error) {
		if try > 0 {
			return s.ask(ctx, queries)
		}
		return s.askRelay(ctx, r.nodes[relay].Addr, queries)
	})
}

func (s *shard) askRelay(ctx context.Context, addr string, queries []refstore.Query) ([]refstore.Result, error) {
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
	out.setHeading(heading{epoch: c.Epoch(), policy: c.PolicyWatermark()})
	return out, err
}
