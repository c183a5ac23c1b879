package watch

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// If every node with a watcher polled every shard, the calls would grow with the square of the cluster. So among many shards, a
// node fills all its multiplexers from those of a relay, in one call. What the relay lacks, the node asks of the shard.
const methodRelay rpc.Method = "refs.watch_relay"

const (
	gatewaysPerRelay = 32
	// A relay adds no more replies to an answer that has maxRelayedEvents (I7).
	maxRelayedEvents = 4096
)

// minRelayedShards is where the idle polls of shards come to as many calls as those of a relay.
var minRelayedShards = limit.Of(int(proto.WatchPoll/muxInterval), 2)

// relayedPoll is one multiplexer's part of a call. Its reply stays nil if the relay cannot answer it.
type relayedPoll struct {
	muxKey
	from  place
	reply *proto.WatchReply
	done  chan struct{}
}

func (*relayedPoll) Weight() int { return 1 }

type relayRequest []*relayedPoll

func (r *relayRequest) fields(c *message.Codec) {
	message.List(c, 1, (*[]*relayedPoll)(r), func(poll **relayedPoll, c *message.Codec) {
		if *poll == nil {
			*poll = new(relayedPoll)
		}
		p := *poll
		message.Int(c, 1, &p.shard)
		message.Int(c, 2, &p.keys.Kind)
		message.Int(c, 3, &p.keys.Repo)
		message.Int(c, 4, &p.keys.HeadBytes)
		message.Int(c, 5, &p.from.mark)
		message.Int(c, 6, &p.from.recoveryEpoch)
		message.Int(c, 7, &p.from.writer)
	})
}

// relayReply answers each poll in turn, with an empty reply where it cannot.
type relayReply []proto.WatchReply

func (r *relayReply) fields(c *message.Codec) {
	message.List(c, 1, (*[]proto.WatchReply)(r), (*proto.WatchReply).Fields)
}

// pollFor is pollShard for a multiplexer.
func (w *Watcher) pollFor(s *conn.Shard, key muxKey, from place) (*proto.WatchReply, error) {
	for began := time.Now(); key.relayed && from.mark != 0; {
		p := &relayedPoll{muxKey: key, from: from, done: make(chan struct{})}
		if w.relayCalls.AddUnhurried(p, w.interval()) {
			<-p.done
		}
		if p.reply == nil {
			break
		}
		if p.reply.Next != from.mark || time.Since(began) > proto.WatchPoll {
			return p.reply, nil
		}
	}
	return pollShard(context.Background(), s, key.keys, from)
}

func (w *Watcher) askRelay(polls []*relayedPoll) {
	ctx, cancel := context.WithTimeout(context.Background(), timeouts.Probe)
	defer cancel()
	var replies relayReply
	if addr := w.pickRelay(); addr != "" {
		encoded, err := w.pool.Calls.CallBulk(ctx, addr, methodRelay, message.Encode((*relayRequest)(&polls).fields))
		if err != nil || message.Decode(encoded, replies.fields) != nil {
			replies = nil
		}
	}
	for i, p := range polls {
		if i < len(replies) && replies[i].Next != 0 {
			p.reply = &replies[i]
		}
		close(p.done)
	}
}

// pickRelay returns the same relay for as long as that is healthy, or "" if none is.
func (w *Watcher) pickRelay() string {
	relays := w.relays.Of(w.pool.Catalog.State(), func(state *cluster.State) []cluster.Node {
		gateways := state.Working(cluster.RoleGateway)
		relays := cluster.Rendezvous(gateways, 0, 2+len(gateways)/gatewaysPerRelay)
		return cluster.Rendezvous(relays, w.seed, len(relays))
	})
	if at := slices.IndexFunc(relays, func(n cluster.Node) bool { return w.pool.Calls.Healthy(n.Addr) }); at >= 0 {
		return relays[at].Addr
	}
	return ""
}

// RelayWatches has this node follow shards on behalf of others. It answers at once, with what it has.
func (w *Watcher) RelayWatches(calls *rpc.Server) {
	calls.Handle(methodRelay, func(_ context.Context, encoded []byte) ([]byte, error) {
		var polls relayRequest
		if err := message.Decode(encoded, polls.fields); err != nil {
			return nil, err
		}
		replies, room := make(relayReply, len(polls)), maxRelayedEvents
		for i, p := range polls {
			replies[i] = w.muxFor(p.muxKey).since(p.keys, p.from, room)
			room -= len(replies[i].Events)
		}
		return message.Encode(replies.fields), nil
	})
}

// since joins the replies that a multiplexer has after a place, up to about so many events.
func (f *mux) since(r refstore.Range, from place, events int) (none proto.WatchReply) {
	reply := proto.WatchReply{RecoveryEpoch: from.recoveryEpoch, Next: from.mark, Writer: from.writer}
	replies, _ := f.latest()
	if len(replies) == 0 || from.mark < replies[0].from {
		return none
	}
	for _, shared := range replies {
		if !shared.continues(&reply) {
			return none
		}
		if shared.Next > reply.Next && len(reply.Events) < events {
			extend(&reply, shared, r, from.mark)
		}
		if shared.Next > reply.Next {
			break
		}
	}
	return reply
}
