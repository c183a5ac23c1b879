package index

import (
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// A view is read from its first owner alone, so every writer must reach that owner. But each node judges for
// itself who is slow. If a writer passed over an owner that a reader still trusted, the reader would miss the write.
//
// So a client first *demotes* a slow owner, by telling it so, and passes it over only once it has answered.
// A demoted node says that its views are not synced, which sends readers to a quorum, and that it is demoted,
// which has a writer at consistency One go on to the next owner. A demotion is a lease, which the client renews
// while it finds the node slow. If a pause outlasts the lease's margin, a view is a moment old, as any entry may be.
const (
	demotionTTL = 4 * time.Second
	// A client relies on a demotion for demotionUse after it asked, and asks again after demotionRenewal.
	demotionUse, demotionRenewal = 2 * time.Second, time.Second
)

// demotion is what a Client knows of one node's.
type demotion struct {
	asking atomic.Bool
	// granted is when the last request that the node answered was sent.
	granted moment
	// reported is whether the node said that it was demoted, by any client, in its last answer to a put.
	reported atomic.Bool
}

// moment is a time that can be set and read at once. The zero moment is long ago.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) set(at time.Time) { m.at.Store(&at) }

func (m *moment) within(span time.Duration) bool {
	at := m.at.Load()
	return at != nil && time.Since(*at) < span
}

// passesOver reports whether the readers and writers of views are to do without a node.
func (c *Client) passesOver(node cluster.Node) bool {
	if c.down(node) {
		return true
	} else if !c.slow(node.Addr) {
		return false
	}
	d := &c.outbox(node.ID).demotion
	if !d.granted.within(demotionRenewal) && d.asking.CompareAndSwap(false, true) {
		sent := time.Now()
		c.calls.Start(node.Addr, methodDemote, nil, func(_ []byte, err error) {
			if err == nil {
				d.granted.set(sent)
			}
			d.asking.Store(false)
		})
	}
	return d.granted.within(demotionUse)
}
