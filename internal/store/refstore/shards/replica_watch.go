package shards

import (
	"bytes"
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// watchPoll is how long a member holds a watcher's call while nothing changes.
	watchPoll = 500 * time.Millisecond
	// watchInterval is how often it looks meanwhile. Watchers read the log, and no write knows of them.
	watchInterval = 20 * time.Millisecond
)

func (r *replica) serveWatch(ctx context.Context, in []byte, out *response) error {
	var req watchRequest
	if err := message.Decode(in, req.fields); err != nil {
		return err
	}
	// Without this, a member that is cut off would pass for a quiet one.
	if err := r.barrier(ctx); err != nil {
		return err
	}
	reply := &watchReply{next: req.from}
	for deadline := time.Now().Add(watchPoll); ctx.Err() == nil; {
		ready, rest := req.from == 0, watchInterval
		err := r.look(lengthy, 0, func(v view) (err error) {
			if req.from.rev() > v.rev+1 {
				return errCompacted // it is from a history that a recovery has lost
			}
			reply.era = v.table.era
			if ready {
				reply.next = markAt(v.rev+1, 0)
			} else if ready, err = r.readEvents(v, req, reply); reply.next.rev() <= v.rev {
				rest = time.Millisecond
			}
			return err
		})
		if err != nil {
			return err
		}
		if ready || time.Now().After(deadline) {
			out.setBody(reply.fields)
			return nil
		}
		wait.For(ctx, rest)
	}
	return errNotNow
}

// readEvents adds to the reply from its mark on, and reports whether it should be sent now.
func (r *replica) readEvents(v view, req watchRequest, reply *watchReply) (ready bool, err error) {
	size := 0
	reached, err := r.readLog(v, reply.next.rev()-1, func(c change) error {
		if c.number == 0 && size >= pageBytes {
			return errEnough
		}
		if bytes.Equal(c.key, moveKey) && !c.deleted {
			m, err := decodeMove(c.value)
			if err != nil || m.Phase != phaseRelease {
				return err
			}
			// An arrival starts a reply, so that nothing before it is held back with it. Otherwise two
			// shards that had traded slots could each wait for the other.
			ready = true
			if c.rev > req.from.rev() {
				return errEnough
			}
			reply.source, reply.sourceMark = m.From, markAt(m.Rev+1, 0)
		}
		if c.chore || markAt(c.rev, c.number) < reply.next || !req.contains(c.key) {
			return nil
		}
		after, err := c.entry(req.headBytes)
		if err != nil {
			return err
		}
		before, _, err := v.at(c.rev - 1).entry(after.Key)
		before = before.Head(req.headBytes)
		reply.events = append(reply.events, event{before, after, markAt(c.rev, c.number+1)})
		size += len(c.key) + len(before.Value) + len(after.Value)
		return err
	})
	reply.next = max(reply.next, markAt(reached+1, 0))
	return ready || len(reply.events) > 0, err
}
