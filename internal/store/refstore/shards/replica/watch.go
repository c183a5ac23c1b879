package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// watchInterval is how often it looks meanwhile. Watchers read the log, and no write knows of them.
	watchInterval = 20 * time.Millisecond
)

func (r *replica) serveWatch(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.WatchRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	// Without this, a member that is cut off would pass for a quiet one.
	if err := r.barrier(ctx); err != nil {
		return err
	}
	reply := &proto.WatchReply{Next: req.From, Writer: req.Writer}
	for deadline := time.Now().Add(proto.WatchPoll); ctx.Err() == nil; {
		ready, rest := req.From == 0, watchInterval
		err := r.withSnapshot(lengthy, 0, func(v snapshot) (err error) {
			reply.RecoveryEpoch = v.table.RecoveryEpoch
			if ready {
				reply.Next, reply.Holding = proto.MarkAt(v.rev+1, 0), v.table.Holding()
				reply.Writer, err = v.writerAt(reply.Next)
				return err
			}
			if writer, err := v.writerAt(reply.Next); err != nil || writer != reply.Writer {
				return cmp.Or(err, errOtherHistory)
			}
			ready, err = r.readEvents(v, req, reply)
			if reply.Next.Rev() <= v.rev {
				rest = time.Millisecond
			}
			return err
		})
		if err != nil {
			return err
		}
		if ready || time.Now().After(deadline) {
			out.SetBody(reply.Fields)
			return nil
		}
		wait.For(ctx, rest)
	}
	return proto.ErrNotNow
}

// errOtherHistory refuses a mark from a history that a recovery, or the restore of a backup, has undone.
var errOtherHistory = proto.ErrCompacted

// writerAt returns what proto.WriterKey held at a mark. It is the first key that its revision writes.
func (v snapshot) writerAt(mark proto.Mark) (uint64, error) {
	rev := (mark - 1).Rev()
	if rev > v.rev {
		return 0, errOtherHistory
	}
	stored, written, err := v.at(max(rev, 1)).control(proto.WriterKey)
	if written == 0 || err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(stored), nil
}

// readEvents adds to the reply from its mark on, and reports whether it should be sent now.
func (r *replica) readEvents(v snapshot, req proto.WatchRequest, reply *proto.WatchReply) (ready bool, err error) {
	size := 0
	reached, err := r.readLog(v, reply.Next.Rev()-1, func(c change) error {
		if c.number == 0 && size >= proto.PageBytes {
			return errEnough
		}
		if bytes.Equal(c.key, proto.WriterKey) {
			if len(reply.Events) > 0 {
				return errEnough // All the events of a reply have one writer.
			}
			var err error
			reply.Writer, err = v.writerAt(proto.MarkAt(c.rev, 1))
			return err
		}
		if bytes.Equal(c.key, proto.MigrationKey) && !c.deleted {
			m, err := decodeMigration(c.value)
			if err != nil || m.Phase != phaseRelease {
				return err
			}
			// An arrival starts a reply, so that nothing before it is held back with it. Otherwise two
			// shards that had traded slots could each wait for the other.
			ready = true
			if c.rev > req.From.Rev() {
				return errEnough
			}
			reply.Source, reply.SourceMark = m.From, proto.MarkAt(m.Rev+1, 0)
		}
		if c.task || proto.MarkAt(c.rev, c.number) < reply.Next || !req.Contains(c.key) {
			return nil
		}
		before, after, err := v.states(c, req.HeadBytes)
		reply.Events = append(reply.Events, proto.Event{Before: before, After: after, Next: proto.MarkAt(c.rev, c.number+1)})
		size += len(c.key) + len(before.Value) + len(after.Value)
		return err
	})
	reply.Next = max(reply.Next, proto.MarkAt(reached+1, 0))
	return ready || len(reply.Events) > 0, err
}
