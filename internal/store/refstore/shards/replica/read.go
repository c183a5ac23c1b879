package replica

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/stack"
	"coppice.dev/coppice/internal/support/timeouts"
)

// localReadTimeout is how long ReadLocal waits for a snapshot. etcd lets no one read while it syncs its database,
// and a follower with a slow disk must not delay the pushes on its node.
const localReadTimeout = 25 * time.Millisecond

// ReadLocal implements conn.Local.
func (r *replica) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	if r.stuckLocalReads.Load() > 0 {
		return refstore.Entry{}, false
	}
	var e refstore.Entry
	found := make(chan bool, 1)
	stack.Go(func() { found <- r.readOwned(key, &e) })
	timeout := time.NewTimer(localReadTimeout)
	defer timeout.Stop()
	select {
	case ok := <-found:
		return e, ok
	case <-timeout.C:
		r.stuckLocalReads.Add(1) // No more join it (I7).
		go func() { <-found; r.stuckLocalReads.Add(-1) }()
		return refstore.Entry{}, false
	}
}

func (r *replica) readOwned(key refstore.Key, e *refstore.Entry) (ok bool) {
	err := r.withSnapshot(brief, 0, func(v snapshot) (err error) {
		if ok = v.table.Slots[key.Slot()].State == proto.Owned; ok {
			*e, _, err = v.entry(key)
		}
		return err
	})
	return ok && err == nil
}

const (
	// answerBytes is about the length of an answer, beside its value and its attachment. headerBytes has room for a claim.
	answerBytes, headerBytes = 24, 160
	// A read asks for no more attachments once it has maxAttachedBytes (I7).
	maxAttachedBytes = 512 << 10
)

// serveRead answers queries. With none, it only shows that this member can answer.
func (r *replica) serveRead(ctx context.Context, in []byte, out *proto.Response) error {
	var queries proto.ReadRequest
	if err := message.Decode(in, queries.Fields); err != nil {
		return err
	}
	if len(queries) > 0 && r.recovering() {
		return errRecovering
	}
	reply, err := r.answer(queries)
	if err != nil {
		return err
	}
	if r.attacher != nil && slices.ContainsFunc(queries, func(q refstore.Query) bool { return q.Attach != "" }) {
		r.attach(ctx, queries, reply)
	}
	size := headerBytes
	for _, a := range reply {
		size += answerBytes + len(a.Entry.Value) + len(a.Attachment)
	}
	if size > cap(*out) {
		*out = rpc.ReplyBuffer(size)
	}
	out.SetBody(reply.Fields)
	return nil
}

func (r *replica) answer(queries proto.ReadRequest) (proto.ReadReply, error) {
	mode, entry := brief, snapshot.state
	if len(queries) >= proto.WideKeys {
		mode, entry = lengthy, r.readCache.entry
	}
	readBatchKeys.Observe(float64(len(queries)))
	reply := make(proto.ReadReply, len(queries))
	return reply, r.withSnapshot(mode, 0, func(v snapshot) error {
		if mode == lengthy {
			r.updateReadCache(v)
		}
		for i, q := range queries {
			slot, a := &v.table.Slots[q.Key.Slot()], &reply[i]
			if slot.State != proto.Owned {
				a.Peer = slot.Peer
				continue
			}
			var err error
			if q.Below > 0 {
				a.Below, a.More, err = q.Collect(v.entries(q.Range()))
			} else {
				a.Entry, err = entry(v, q.Key)
			}
			if err != nil {
				return err
			}
			a.Owned, a.Entry = true, q.Answer(a.Entry)
			if q.WithWatermark {
				a.Watermark = slot.Watermark
			}
		}
		return nil
	})
}

func (r *replica) attach(ctx context.Context, queries proto.ReadRequest, reply proto.ReadReply) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Optional)
	defer cancel()
	room := maxAttachedBytes
	for i, q := range queries {
		if room > 0 && q.Attaches(reply[i].Entry) {
			reply[i].Attachment = r.attacher(ctx, reply[i].Entry, q.Attach)
			room -= len(reply[i].Attachment)
		}
	}
}

func (r *replica) serveTouch(ctx context.Context, _ []byte, _ *proto.Response) error {
	return r.withFreshSnapshot(ctx, brief, func(snapshot) error { return nil })
}
