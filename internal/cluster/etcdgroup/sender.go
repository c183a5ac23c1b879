package etcdgroup

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/rpc"
)

// sender sees every Raft message that a member sends. It drops those that the watermark forbids, encloses sideloads, and notes the
// member's term and acknowledgements.
type sender struct {
	rafthttp.Transporter
	pausable rafthttp.Pausable
	guard    *staleAckGuard
	mark     watermark
	keeper   *keeper
	dozer    *dozer
	creds    *rpc.Credentials
	// answered is set whenever this member answers a leader.
	answered atomic.Bool
	// term is that of the latest message. It rises before the message leaves.
	term atomic.Uint64
	// leaving is the last member that this one has set out to remove. It is told of no commit until applied has reached that.
	leaving atomic.Uint64
	applied func() uint64
	// distrusted is the member's.
	distrusted *atomic.Bool

	mu sync.Mutex
	// loaded has the last append with entries that each follower was sent.
	loaded map[uint64]loadedAppend
}

// An append is given time to arrive at fastLinkBytes a second before it is sent again, then half as fast, and so on down to slowLinkBytes.
const fastLinkBytes, slowLinkBytes = 8 << 20, 256 << 10

type loadedAppend struct {
	term, index uint64
	linkBytes   int
	due         time.Time
}

// load encloses an append's sideloads, and reports false if it repeats one that may still be on its way. Raft sends a probe
// again at every heartbeat, and knows nothing of their size. The copies would queue ahead of the entries that a quorum needs (I7).
func (c *sender) load(m *raftpb.Message, made enclosures) bool {
	if len(m.Entries) == 0 {
		return true
	}
	next := loadedAppend{term: m.GetTerm(), index: m.GetIndex(), linkBytes: fastLinkBytes}
	if last := c.loaded[m.GetTo()]; last.term == next.term && last.index == next.index {
		if time.Now().Before(last.due) {
			return false
		}
		next.linkBytes = max(last.linkBytes/2, slowLinkBytes)
	}
	bytes := c.keeper.enclose(m, made)
	next.due = time.Now().Add(time.Duration(bytes) * time.Second / time.Duration(next.linkBytes))
	if c.loaded == nil {
		c.loaded = map[uint64]loadedAppend{}
	}
	c.loaded[m.GetTo()] = next
	return true
}

// Send implements rafthttp.Transporter.
func (c *sender) Send(messages []*raftpb.Message) {
	if len(messages) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	enclosed, passed := enclosures{}, messages[:0]
	for _, m := range messages {
		c.dozer.notice(m)
		// A pre-vote binds no one, and names a term that may never begin.
		if kind := m.GetType(); kind != raftpb.MsgPreVote && kind != raftpb.MsgPreVoteResp {
			c.term.Store(max(c.term.Load(), m.GetTerm()))
		}
		carriesCommit := m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat
		if m.GetTo() == c.leaving.Load() && carriesCommit {
			m.Commit = new(min(m.GetCommit(), c.applied()))
		}
		if m.GetType() == raftpb.MsgApp && !c.load(m, enclosed) {
			continue
		}
		switch {
		case c.mark.forbids(m), c.keeper.failed.Load(), c.creds.HasForgotten():
			continue
		case m.GetType() == raftpb.MsgProp && slices.ContainsFunc(m.Entries, hasSideloads):
			continue
		case m.GetType() == raftpb.MsgAppResp:
			c.guard.noteAnswer(m)
			c.answered.Store(true)
		case m.GetType() == raftpb.MsgHeartbeatResp:
			c.answered.Store(true)
		}
		passed = append(passed, m)
	}
	c.Transporter.Send(passed)
}

// SendSnapshot implements rafthttp.Transporter. A member may be distrusted for what no inspection would find in a copy.
// Raft is not told, so it waits for the follower until the lead has been handed over.
func (c *sender) SendSnapshot(m *snap.Message) {
	if c.distrusted.Load() {
		m.CloseWithError(errDistrusted)
		return
	}
	c.Transporter.SendSnapshot(m)
}
