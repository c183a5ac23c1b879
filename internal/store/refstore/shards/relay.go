package shards

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Every advertisement reads trunk, and with many gateways no two share a trip. So in a large cluster
// they read hot keys through relays, as many as the square root of their number, and each relay
// makes one trip for all who wait at it. That trip begins after they arrived, so the read is as
// linearizable as any other (I4).
const methodRelay rpc.Method = "refs.relay"

// minRelayedGateways is the size of cluster from which relays are worth their round trip.
var minRelayedGateways = limit.Of(48, 9)

// relaysTried is how many relays, or aggregators, a gateway considers before it asks the shards itself.
const relaysTried = 2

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

// pickRelays returns the addresses of the first few that are alive, and of those the healthy first.
func (s *shard) pickRelays() (addrs []string) {
	for _, suits := range []func(string) bool{s.client.Calls.Healthy, s.client.Calls.Alive} {
		for _, n := range s.currentRelays().nodes {
			if len(addrs) == relaysTried {
				return addrs
			}
			if !slices.Contains(addrs, n.Addr) && suits(n.Addr) {
				addrs = append(addrs, n.Addr)
			}
		}
	}
	return addrs
}

// askByRelay is ask through a relay. A relay is most often late because the leader is busy, and that would be swamped if every gateway
// then called it. So the shard is asked only if the relays are silent, or cannot reach it.
func (s *shard) askByRelay(ctx context.Context, queries []refstore.Query, readers int) (proto.ReadReply, error) {
	c, addrs := s.client, s.pickRelays()
	if len(addrs) == 0 {
		return s.ask(ctx, queries, readers)
	}
	defer s.Await().End()
	var isLate atomic.Bool
	mayHedge := func(late int) bool { return !c.Calls.Healthy(addrs[late]) || c.Allowance.Spend(1) }
	reply, err := rpc.HedgeIf(ctx, &c.relayTiming, len(addrs), mayHedge, func(ctx context.Context, try int) (reply proto.ReadReply, err error) {
		if isLate.Load() {
			return nil, errLate
		}
		err = c.callWhileHeard(ctx, c.Calls.Call, addrs[try], methodRelay, proto.EncodeQueries(queries), reply.Fields)
		if errors.Is(err, admit.ErrOverloaded) {
			isLate.Store(true)
		}
		return reply, err
	})
	switch {
	case err == nil:
		return reply, s.pair(queries, reply)
	case isLate.Load(), ctx.Err() != nil:
		return nil, errLate
	}
	return s.ask(ctx, queries, readers)
}

// errLate is for a call that another gateway made for this one, to shards that are up.
var errLate = fmt.Errorf("%w: %w: no answer in time", admit.ErrOverloaded, refstore.ErrUnavailable)

// peersTried is how many gateways are asked to read for one that cannot.
const peersTried = 3

// readByPeer uses any gateways that seem alive as relays.
func (c *Client) readByPeer(ctx context.Context, queries []refstore.Query) []refstore.Result {
	isSilent := func(n cluster.Node) bool { return !c.Calls.Alive(n.Addr) }
	peers := slices.DeleteFunc(c.Catalog.State().Working(cluster.RoleGateway), isSilent)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ask := func(ctx context.Context, try int) (proto.ReadReply, error) {
		var reply proto.ReadReply
		if err := c.callRelay(ctx, c.Calls.Call, peers[try].Addr, methodRelay, proto.EncodeQueries(queries), reply.Fields); err != nil {
			return nil, err
		}
		return reply, c.shardOf(queries[0].Key.Slot()).pair(queries, reply)
	}
	results := make([]refstore.Result, len(queries))
	for i, q := range queries {
		results[i].Key, results[i].Err = q.Key, errUnanswered
	}
	if len(peers) > 0 {
		if reply, err := rpc.Hedge(ctx, &c.relayTiming, min(len(peers), peersTried), ask); err == nil {
			for i := range reply {
				results[i] = reply[i].Result
			}
		}
	}
	return results
}

// sender is a Call or a CallBulk.
type sender func(context.Context, string, rpc.Method, []byte) ([]byte, error)

// callWhileHeard is callRelay, but gives up on a gateway that falls silent.
func (c *Client) callWhileHeard(ctx context.Context, call sender, addr string, m rpc.Method, request []byte, reply message.Fields) error {
	ctx, stop := unless(ctx, func() bool { return !c.Calls.AliveWithin(addr, timeouts.Failover) })
	defer stop()
	return c.callRelay(ctx, call, addr, m, request, reply)
}

// callRelay asks another gateway, and learns of the watermarks that the shards have told it.
func (c *Client) callRelay(ctx context.Context, call sender, addr string, m rpc.Method, request []byte, reply message.Fields) error {
	encoded, err := call(ctx, addr, m, request)
	if err != nil {
		return err
	}
	body, h, err := proto.Response(encoded).Open()
	if err != nil {
		return err
	}
	c.Learn(h.Epoch, h.Policy)
	c.Allowance.Earn()
	return message.Decode(body, reply)
}

func (c *Client) relayReply(body message.Fields) (out proto.Response) {
	out.SetBody(body)
	out.SetHeader(proto.Header{Epoch: c.Epoch(), Policy: c.PolicyWatermark()})
	return out
}

// serveRelay reads for another gateway. It fails as soon as it cannot reach a shard, so that the gateway has time to try for itself.
func (c *Client) serveRelay(ctx context.Context, req []byte) ([]byte, error) {
	var queries proto.ReadRequest
	err := message.Decode(req, queries.Fields)
	if err != nil {
		return nil, err
	}
	for i := range queries {
		queries[i].Partial = true
	}
	reply := make(proto.ReadReply, len(queries))
	for i, result := range c.read(ctx, queries, true) {
		reply[i] = proto.ReadAnswer{Owned: true, Result: result}
		err = errors.Join(err, result.Err)
	}
	return c.relayReply(reply.Fields), err
}

// ServeRelays has this node read and watch on behalf of other gateways.
func (c *Client) ServeRelays(calls *rpc.Server) {
	calls.Handle(methodRelay, c.serveRelay)
	calls.Handle(methodAllChanges, c.aggregating(c.aboutRange(c.allChanges)))
	calls.Handle(methodAllListed, c.aggregating(c.aboutRange(c.allListed)))
	calls.Handle(methodAllBelow, c.aggregating(c.aboutRange(c.allBelow)))
	calls.Handle(methodAllLabelled, c.aggregating(c.serveAllLabelled))
	c.RelayWatches(calls)
}
