package index

import (
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// JudgeSlow has a client find one node slow, and no other.
func JudgeSlow(c *Client, slow string) { c.slow = func(addr string) bool { return addr == slow } }

var PassesOver = (*Client).passesOver

// WithholdArrears has a client never send a node what it has missed, nor tell it so.
func WithholdArrears(c *Client, id cluster.NodeID) {
	a := &c.debt(id).arrears
	for ; ; time.Sleep(time.Millisecond) {
		a.mu.Lock()
		idle := !a.repaying
		a.repaying = true
		a.mu.Unlock()
		if idle {
			return
		}
	}
}
