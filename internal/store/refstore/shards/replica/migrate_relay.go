package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
)

// migrationSource is the shard that slots are migrating from. Only the destination's leader can end a freeze, so that must not depend on
// the leader's own links. A call that gets no answer is made again through its followers. All are safe to repeat.
type migrationSource struct {
	*conn.Shard
	destination *replica
}

// relayedCall is a call that a leader asks a follower to make.
type relayedCall struct {
	shard  cluster.ShardID
	method rpc.Method
	body   []byte
}

func (c *relayedCall) fields(codec *message.Codec) {
	message.Int(codec, 1, &c.shard)
	message.Text(codec, 2, &c.method)
	message.Bytes(codec, 3, &c.body)
}

func (s migrationSource) page(ctx context.Context, m proto.Method, body []byte) (*proto.Page, error) {
	return askSource(ctx, s, m, body, (*proto.Page).Fields)
}

func (s migrationSource) report(ctx context.Context, m proto.Method, body []byte) (proto.Report, error) {
	reply, err := askSource(ctx, s, m, body, (*proto.ReportReply).Fields)
	if err != nil {
		return proto.Report{}, err
	}
	reply.Table, err = proto.DecodeTable(reply.Stored)
	return reply.Report, err
}

// askSource returns the first answer. A refusal that every member would give counts as one.
func askSource[T any](ctx context.Context, s migrationSource, m proto.Method, body []byte, schema func(*T, *message.Codec)) (*T, error) {
	type answer struct {
		reply   *T
		refusal error
	}
	own, followers := s.Pool.Shard(s.destination.id), s.followers()
	timing := &rpc.Timing{Patience: timeouts.Failover}
	got, err := rpc.Hedge(ctx, timing, 1+len(followers), func(ctx context.Context, try int) (a answer, err error) {
		a.reply = new(T)
		fields := func(c *message.Codec) { schema(a.reply, c) }
		if try == 0 {
			err = s.Call(ctx, m, body, fields)
		} else {
			call := relayedCall{s.ID, m.Name, body}
			_, err = own.Send(ctx, followers[try-1], proto.MethodAskSource, message.Encode(call.fields), fields)
		}
		if errors.Is(err, proto.ErrCompacted) || errors.Is(err, proto.ErrSlotsGone) {
			return answer{refusal: err}, nil
		}
		return a, err
	})
	return got.reply, cmp.Or(err, got.refusal)
}

func (s migrationSource) followers() (addrs []string) {
	state := s.Pool.Catalog.State()
	for _, id := range state.Shards[s.destination.id].Members {
		if addr := state.Nodes[id].Addr; addr != s.destination.Addr() && s.Pool.Calls.Alive(addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (r *replica) serveAskSource(ctx context.Context, in []byte, out *proto.Response) error {
	var call relayedCall
	if err := message.Decode(in, call.fields); err != nil {
		return err
	}
	for m, reply := range map[proto.Method]message.Fields{
		proto.MethodReport: new(proto.ReportReply).Fields, proto.MethodFreeze: new(proto.ReportReply).Fields,
		proto.MethodScan: new(proto.Page).Fields, proto.MethodFollow: new(proto.Page).Fields,
	} {
		if m.Name == call.method {
			err := r.pool.Shard(call.shard).Call(ctx, m, call.body, reply)
			out.SetBody(reply)
			return err
		}
	}
	return fmt.Errorf("%s is no call of a migration", call.method)
}
