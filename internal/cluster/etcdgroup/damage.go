package etcdgroup

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

var (
	errDamagedCopy = errors.New("a copy of its data arrived damaged")
	errNoCopy      = errors.New("the copy is gone")
)

// signal tells one reader that something has happened, and never waits.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// leaveDamagedDisk distrusts the member when any read meets a damaged row.
func (m *Member) leaveDamagedDisk(ctx context.Context, e *engine) {
	for {
		select {
		case <-e.store.damaged:
			m.Distrust(ErrCorrupt)
		case <-ctx.Done():
			return
		}
	}
}

// copyGuard inspects each copy of the leader's database before Raft hears of it. Otherwise one damaged disk
// could become two, which would vouch for each other against the sound one.
type copyGuard struct {
	rafthttp.Raft
	dir string
	// refused takes the sender of each damaged copy.
	refused chan<- uint64

	// mu makes inspections take turns, since two messages may bring one copy.
	mu sync.Mutex
	// passed is the last sound copy. It now belongs to etcd, which may be moving it, and is not read or removed again.
	passed fs.FileInfo
}

// Process implements rafthttp.Raft.
func (g *copyGuard) Process(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgSnap {
		err := g.inspect(m.GetSnapshot().GetMetadata().GetIndex())
		if errors.Is(err, errNoCopy) {
			return err // An earlier message has had it removed, or put in place. etcd panics if a copy is missing.
		} else if err != nil {
			slog.Error("refusing a damaged copy of the leader's data", "dir", g.dir, "error", err)
			select {
			case g.refused <- m.GetFrom():
			default: // The leader will send another.
			}
			return err
		}
	}
	return g.Raft.Process(ctx, m)
}

// reportDamagedCopies has the sender of a damaged copy inspect its disk. Each is asked once, since the fault may be
// with this member's own disk.
func (m *Member) reportDamagedCopies(ctx context.Context, e *engine) {
	for told := []uint64(nil); ; {
		select {
		case sender := <-e.refusedCopies:
			addr, known := e.public.AddrOf(sender)
			if known && !slices.Contains(told, sender) && m.askToReinspect(ctx, addr) == nil {
				told = append(told, sender)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (m *Member) askToReinspect(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	_, err := ask[struct{}](ctx, m.host.client, addr, m.group, methodReinspect, struct{}{})
	return err
}

// reinspect restarts the member, since only a stopped one can read all of its disk.
func (m *Member) reinspect(context.Context, struct{}) (struct{}, error) {
	if e := m.engine.Load(); e != nil && !e.isOnlyVoter() {
		m.interrupt(errDamagedCopy)
	}
	return struct{}{}, nil
}
