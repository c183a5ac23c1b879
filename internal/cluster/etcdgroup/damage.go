package etcdgroup

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

var errDamagedCopy = errors.New("a copy of its data arrived damaged")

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
//
// Copies arrive in a folder of their own. etcd's folder has one at most, and only from when that has passed until it is
// in place, since etcd trusts whatever it finds there, and deletes one that it still needs if another follows.
type copyGuard struct {
	rafthttp.Raft
	e *engine
	// turn is held for the whole passage of one copy.
	turn sync.Mutex
}

// Process implements rafthttp.Raft.
func (g *copyGuard) Process(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() != raftpb.MsgSnap {
		return g.Raft.Process(ctx, m)
	}
	g.turn.Lock()
	defer g.turn.Unlock()
	dir, index := g.e.Cfg.DataDir, m.GetSnapshot().GetMetadata().GetIndex()
	// Copies at one index arrive under one name, so an earlier message may have taken this one, and a later could replace it.
	taken := filepath.Join(arrivals(dir), rand.Text())
	if err := os.Rename(filepath.Join(arrivals(dir), copyName(index)), taken); err != nil {
		return err
	}
	defer os.Remove(taken)
	if err := inspectCopy(taken); err != nil {
		slog.Error("refusing a damaged copy of the leader's data", "dir", dir, "error", err)
		select {
		case g.e.refusedCopies <- m.GetFrom():
		default: // The leader will send another.
		}
		return err
	}
	return g.e.offerCopy(taken, index, func() error { return g.Raft.Process(ctx, m) })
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
