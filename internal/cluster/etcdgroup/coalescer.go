package etcdgroup

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// maxHeldBytes keeps what is held for one follower a small message.
	maxHeldBytes = 192 << 10
	// An entry is overdue after overdueFactor times the median commit, plus overdueMargin. The median moves by one of medianSteps at a time.
	overdueFactor, overdueMargin, medianSteps = 2, 2 * time.Millisecond, 16
)

// coalescer holds back the appends that no write waits for, until the follower's next heartbeat. Raft is correct however its
// messages are delayed or lost. There are two kinds:
//
//   - A notice of commit, which is an empty append. The next append or heartbeat usually says the same, and then it is dropped.
//   - Entries for a spare follower, which is one that the quorum can do without. It gets several in one message, and syncs its disk
//     once for them all. The Paxos literature calls this being thrifty. If an entry is overdue, the spare gets it at once.
//     A spare that then answers first has become the quicker, and the two change roles.
//
// See journal/cheaper-messages.md.
type coalescer struct {
	rafthttp.Transporter
	roleOf func(follower uint64) role

	mu   sync.Mutex
	held map[uint64]*raftpb.Message
	// Entries are held only while they come more often than heartbeats. last is the index of the latest, which came at lastAt.
	last   uint64
	lastAt time.Time
	isBusy bool
	// awaited is an entry that has been held since awaitedAt and is not yet committed, or zero. overdue runs while there is one.
	awaited   uint64
	awaitedAt time.Time
	overdue   *time.Timer
	median    time.Duration
}

// role is what a leader needs of a follower.
type role int

const (
	outOfStep role = iota // It is being probed, or is a learner, or the lead is changing hands.
	needed                // It is among the quickest that make a quorum.
	spare
)

// standing is how much of the log a follower has acknowledged.
type standing struct{ id, match uint64 }

// roleAmong ranks the followers that are in step by their standing, and then by their IDs.
func roleAmong(inStep []standing, voters int, follower uint64) role {
	slices.SortFunc(inStep, func(a, b standing) int { return cmp.Or(cmp.Compare(b.match, a.match), cmp.Compare(a.id, b.id)) })
	switch rank := slices.IndexFunc(inStep, func(s standing) bool { return s.id == follower }); {
	case rank < 0:
		return outOfStep
	case rank < voters/2:
		return needed
	}
	return spare
}

// Send implements rafthttp.Transporter.
func (c *coalescer) Send(messages []*raftpb.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range messages {
		if m.GetType() == raftpb.MsgApp {
			c.sendAppend(m)
		} else {
			c.sendAfterHeld(m)
		}
	}
	c.watchHeld()
}

func (c *coalescer) sendAppend(m *raftpb.Message) {
	c.observe(m)
	to := m.GetTo()
	if held := c.held[to]; held != nil && endOf(held) == m.GetIndex() && held.GetTerm() == m.GetTerm() {
		m.LogTerm, m.Index, m.Entries = held.LogTerm, held.Index, slices.Concat(held.Entries, m.Entries)
		delete(c.held, to)
	}
	c.release(to)
	role := c.roleOf(to)
	isNotice := role != outOfStep && len(m.Entries) == 0
	isSpares := role == spare && c.isBusy && entryBytes(m) < maxHeldBytes
	c.held[to] = m
	if !isNotice && !isSpares {
		c.release(to)
	}
}

// sendAfterHeld drops a heartbeat or a notice if the other says all that it does.
func (c *coalescer) sendAfterHeld(m *raftpb.Message) {
	held := c.held[m.GetTo()]
	isHeartbeat := m.GetType() == raftpb.MsgHeartbeat && held != nil && held.GetTerm() == m.GetTerm()
	switch {
	case isHeartbeat && len(held.Entries) > 0 && len(m.Context) == 0:
		c.release(m.GetTo())
		return
	case isHeartbeat && len(held.Entries) == 0 && m.GetCommit() >= held.GetIndex():
		delete(c.held, m.GetTo())
	}
	c.release(m.GetTo())
	c.Transporter.Send([]*raftpb.Message{m})
}

func (c *coalescer) release(to uint64) {
	if m := c.held[to]; m != nil {
		delete(c.held, to)
		c.Transporter.Send([]*raftpb.Message{m})
	}
}

// observe notes the pace of entries, and the commit of the one that is awaited.
func (c *coalescer) observe(m *raftpb.Message) {
	if len(m.Entries) > 0 && endOf(m) != c.last {
		c.last, c.lastAt, c.isBusy = endOf(m), time.Now(), time.Since(c.lastAt) < timeouts.Tick
	}
	if c.awaited != 0 && m.GetCommit() >= c.awaited {
		c.overdue.Stop()
		c.endWait()
	}
}

func (c *coalescer) endWait() {
	step := c.median/medianSteps + time.Microsecond
	if time.Since(c.awaitedAt) < c.median {
		step = -step
	}
	c.awaited, c.median = 0, min(max(c.median+step, overdueMargin/2), timeouts.Tick)
}

// watchHeld begins to wait for the last entry that is held, unless it is committed or another is awaited.
func (c *coalescer) watchHeld() {
	for _, m := range c.held {
		if c.awaited != 0 || len(m.Entries) == 0 || endOf(m) <= m.GetCommit() {
			continue
		}
		c.awaited, c.awaitedAt = endOf(m), time.Now()
		if c.overdue == nil {
			c.overdue = time.AfterFunc(time.Hour, c.releaseOverdue)
		}
		c.overdue.Reset(overdueFactor*c.median + overdueMargin)
	}
}

func (c *coalescer) releaseOverdue() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endWait()
	for to, m := range c.held {
		if len(m.Entries) > 0 {
			overdueAppends.Inc()
			c.release(to)
		}
	}
}

// endOf returns the index of an append's last entry, or of the one before it if it is empty.
func endOf(m *raftpb.Message) uint64 { return m.GetIndex() + uint64(len(m.Entries)) }

func entryBytes(m *raftpb.Message) (bytes int) {
	for _, entry := range m.Entries {
		bytes += len(entry.GetData())
	}
	return bytes
}
