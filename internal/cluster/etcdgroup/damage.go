package etcdgroup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

// uselessProbes times timeouts.Probe is how long a damaged member goes on voting if even that makes no quorum.
const uselessProbes = 10

var (
	errDamagedCopy = errors.New("a copy of its data arrived damaged")
	errDistrusted  = errors.New("its data cannot be trusted")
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

// voteWhileNeeded keeps a member in Raft that has stopped serving for damage, while the others have no quorum without it.
// Its log is sound, and if it left they could admit neither it nor a member that has been wiped.
func (m *Member) voteWhileNeeded(ctx context.Context, e *engine) {
	m.setPhase(CatchingUp, fmt.Errorf("%w, so it only votes until the others can spare it", errDistrusted))
	m.stopServing()
	if known := m.report().Membership; len(known.Members) == 2 {
		_ = writeNote(m.dir, known) // The other is about to remove it, and the plan may not say where that one is.
	}
	for useful := time.Now(); time.Since(useful) < uselessProbes*timeouts.Probe && m.host.checkRoom() == nil; {
		// It may be lent the lead, for the group to forget what a wiped member had. It cannot use that, or be copied.
		follows := m.handOver(ctx, e) == nil
		spared, helps := m.tryToRetire(ctx, e)
		if spared {
			return
		}
		if follows && helps {
			useful = time.Now()
		}
		select {
		case <-time.After(maintainEvery):
		case err := <-m.interrupts:
			if !errors.Is(err, errDistrusted) {
				return
			}
		case <-e.StoppingNotify():
			return
		case <-ctx.Done():
			return
		}
	}
}

// tryToRetire is weighVote, but a member that is spared says from then on that it is stopping.
func (m *Member) tryToRetire(ctx context.Context, e *engine) (spared, helps bool) {
	if spared, helps = m.weighVote(ctx, e); spared {
		// Another member may be about to go just now. It must see that this one is going, or else be seen.
		m.retiring.Store(true)
		spared, _ = m.weighVote(ctx, e)
		m.retiring.Store(spared)
	}
	return spared, helps
}

// weighVote reports whether the voters that are staying are a quorum without this member. If not, its vote helps so long
// as those that run are a quorum, and one of them serves. Of two that are damaged, the one with the lower ID goes first.
func (m *Member) weighVote(ctx context.Context, e *engine) (spared, helps bool) {
	self, voters := uint64(e.MemberID()), e.members().Voters()
	reports := Poll(ctx, m.host.client, m.group, voters.addrs())
	var running, serving, stayingLonger int
	for _, voter := range voters {
		report := reports[voter.Addr]
		if !report.running() {
			continue
		}
		running++
		switch {
		case report.Stopping, voter.ID == self:
		case report.Damaged && voter.ID > self:
			stayingLonger++
		case !report.Damaged && report.Phase == Serving:
			serving++
		}
	}
	return serving+stayingLonger >= voters.quorum(), serving > 0 && running >= voters.quorum()
}

// copyGuard inspects each copy of the leader's database before Raft hears of it. Otherwise one damaged disk
// could become two, which would vouch for each other against the sound one.
//
// Copies arrive in a folder of their own. etcd's folder has one at most, and only from when that has passed until it is
// in place, since etcd trusts whatever it finds there, and deletes one that it still needs if another follows.
type copyGuard struct {
	rafthttp.Raft
	e     *engine
	guard *staleAckGuard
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
	copied, err := inspectCopy(taken)
	if err != nil {
		slog.Error("refusing a damaged copy of the leader's data", "dir", dir, "error", err)
		select {
		case g.e.refusedCopies <- m.GetFrom():
		default: // The leader will send another.
		}
		return err
	}
	copied.Last.Index = index
	if !g.guard.acceptCopy(m, copied) {
		return errForked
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
			isUntold := known && !slices.Contains(told, sender)
			if isUntold && m.askToReinspect(ctx, addr) == nil {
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
