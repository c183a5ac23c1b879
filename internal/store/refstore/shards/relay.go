package shards

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/limit"
)

// Every advertisement reads trunk, and with many gateways no two share a trip. So in a large cluster
// they read hot keys through relays, as many as the square root of their number, and each relay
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
	state := s.client.Catalog.State()
	if r := s.relays.Load(); r != nil && r.state == state {
		return r
	}
	r := &relays{state: state}
	if gateways := state.Working(cluster.RoleGateway); len(gateways) >= minRelayedGateways {
		count := int(math.Ceil(math.Sqrt(float64(len(gateways)))))
		member := func(n cluster.Node) bool { return slices.Contains(state.Shards[s.ID].Members, n.ID) }
		r.nodes = cluster.Rendezvous(slices.DeleteFunc(gateways, member), uint64(s.ID), count)
		rand.Shuffle(len(r.nodes), func(i, j int) { r.nodes[i], r.nodes[j] = r.nodes[j], r.nodes[i] })
	}
	s.relays.Store(r)
	return r
}

// pickRelay returns the place of the first that is healthy, or -1.
func (s *shard) pickRelay(r *relays) int {
	return slices.IndexFunc(r.nodes, func(n cluster.Node) bool { return s.client.Calls.Healthy(n.Addr) })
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
		results, err := s.askRelay(ctx, r.nodes[relay].Addr, queries)
		if err != nil { // Only the text of the relay's error has come.
			return nil, fmt.Errorf("%w: through %s: %w", refstore.ErrUnavailable, r.nodes[relay].Name, err)
		}
		return results, nil
	})
}

func (s *shard) askRelay(ctx context.Context, addr string, queries []refstore.Query) ([]refstore.Result, error) {
	encoded, err := s.client.Calls.Call(ctx, addr, methodRelay, proto.EncodeQueries(queries))
	if err != nil {
		return nil, err
	}
	var reply proto.ReadReply
	body, h, err := proto.Response(encoded).Open()
	if err == nil {
		err = message.Decode(body, reply.Fields)
	}
	if err != nil {
		return nil, err
	}
	s.client.Learn(h.Epoch, h.Policy)
	return s.results(queries, reply)
}

// serveRelay reads for another gateway.
func (c *Client) serveRelay(ctx context.Context, req []byte) ([]byte, error) {
	var queries proto.ReadRequest
	err := message.Decode(req, queries.Fields)
	if err != nil {
		return nil, err
	}
	reply := make(proto.ReadReply, len(queries))
	for i, result := range c.read(ctx, queries, true) {
		reply[i] = proto.ReadAnswer{Owned: true, Entry: result.Entry}
		err = errors.Join(err, result.Err)
	}
	var out proto.Response
	out.SetBody(reply.Fields)
	out.SetHeader(proto.Header{Epoch: c.Epoch(), Policy: c.PolicyWatermark()})
	return out, err
}

// ServeRelays has this node read and watch on behalf of other gateways.
func (c *Client) ServeRelays(calls *rpc.Server) {
	calls.Handle(methodRelay, c.serveRelay)
	c.RelayWatches(calls)
}
