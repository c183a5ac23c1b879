package rpc

import "errors"

// This file lets a process find out that its memory was taken back, as when a virtual machine is resumed from a snapshot. It has
// then forgotten votes and writes, and yet passed no rejoin (I8). To the process itself that is only a pause, so it needs a witness.
//
// A process counts the frames that it hears from another, and each frame that it sends has that count. The other sends back the
// highest that it has seen. No pause, and no order of messages, can make that higher than the count itself. So a process that is
// told of a higher one has forgotten. It checks before it acts on each frame, and then does nothing more until it has started again.
//
//	B has heard 4 ---- snapshot ---- hears a call, answers 5 ---------------- back at 4, is told of 5: it has forgotten
//	C                         calls                          has seen 5

// ErrForgot means that a peer has heard more from this process than the process remembers, or may have.
var ErrForgot = errors.New("this node's memory may be older than what its peers have seen of it, as after a snapshot is resumed")

// Count is what one process knows of its exchanges with another. Each frame carries its sender's.
type Count struct {
	// Heard counts the other's frames, and Seen is the highest Heard that those have carried.
	Heard, Seen uint64
}

// Hear returns the count after a frame that carries the other's, and whether that shows this side to have forgotten.
func (c Count) Hear(theirs Count) (next Count, forgot bool) {
	if theirs.Seen > c.Heard {
		return c, true
	}
	return Count{c.Heard + 1, max(c.Seen, theirs.Heard)}, false
}

// count returns what a frame to the process carries.
func (p *process) count() Count {
	if p == nil {
		return Count{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.exchanged
}

// hear comes before anything is done about a frame. A process that claims no address keeps no count.
func (c *Credentials) hear(from *process, theirs Count) error {
	var forgot bool
	if from.serial != 0 {
		from.mu.Lock()
		if from.exchanged, forgot = from.exchanged.Hear(theirs); forgot {
			c.forget()
		}
		from.mu.Unlock()
	}
	if c.HasForgotten() {
		return ErrForgot
	}
	return nil
}

// Forgotten is closed once a peer or the hypervisor has shown that this process's memory was taken back.
func (c *Credentials) Forgotten() <-chan struct{} { return c.forgotten.Done() }

// HasForgotten reports whether Forgotten is closed. The process must then neither vote nor answer.
func (c *Credentials) HasForgotten() bool {
	if c.generation.Load().hasChanged() {
		c.forget()
	}
	return c.forgotten.Err() != nil
}

// CountAt returns the count of the process that was last met at an address.
func (c *Credentials) CountAt(addr string) Count {
	c.roster.mu.Lock()
	defer c.roster.mu.Unlock()
	met := c.roster.met[addr]
	if len(met) == 0 {
		return Count{}
	}
	return met[len(met)-1].count()
}

// SnapshotForTest returns what takes this process's counts back to now, as a snapshot of its memory would.
func (c *Credentials) SnapshotForTest() (takeBack func()) {
	each := func(do func(*process)) {
		c.roster.mu.Lock()
		defer c.roster.mu.Unlock()
		for _, met := range c.roster.met {
			do(met[len(met)-1])
		}
	}
	saved := map[*process]Count{}
	each(func(p *process) { saved[p] = p.count() })
	return func() {
		each(func(p *process) {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.exchanged = saved[p]
		})
	}
}
