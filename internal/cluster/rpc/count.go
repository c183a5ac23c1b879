package rpc

import "errors"

// This file lets a process find out that its memory was taken back, as when a virtual machine is resumed from a snapshot. It has
// then forgotten votes and writes, and yet passed no rejoin (I8). To the process itself that is only a pause, so it needs a witness.
//
// Each two processes keep a Lamport clock between them, which rises only when one hears from the other. Neither can then get more
// than one ahead, however long a pause lasts, and in whatever order messages come. A process that hears a count beyond that has
// forgotten. It checks before it acts on each message, and then does nothing more until it has started again.
//
//	B at 4 ---- snapshot ---- hears 5, sends 6 ------------------------ back at 4, hears 7: it has forgotten
//	C at 5                                     hears 6, is at 7

// ErrForgot means that a peer has heard more from this process than the process remembers.
var ErrForgot = errors.New("this node's memory is older than what a peer has seen of it, as after a snapshot is resumed")

// Count is one process's side of the clock that it keeps with another.
type Count uint64

// Hear returns the count after a message that carries the other's, and whether that shows this side to have forgotten.
func (c Count) Hear(theirs Count) (next Count, forgot bool) {
	if theirs > c+1 {
		return c, true
	}
	return max(c, theirs+1), false
}

// count returns what a message to the process carries.
func (p *process) count() Count {
	if p == nil {
		return 0
	}
	return Count(p.exchanged.Load())
}

// hear comes before anything is done about a message. A process that claims no address keeps no count.
func (c *Credentials) hear(from *process, theirs Count) error {
	for from.serial != 0 {
		own := from.count()
		next, forgot := own.Hear(theirs)
		if forgot {
			c.forget()
		}
		if next == own || from.exchanged.CompareAndSwap(uint64(own), uint64(next)) {
			break
		}
	}
	if c.HasForgotten() {
		return ErrForgot
	}
	return nil
}

// Forgotten is closed once a peer has shown that this process's memory was taken back.
func (c *Credentials) Forgotten() <-chan struct{} { return c.forgotten.Done() }

// HasForgotten reports whether Forgotten is closed. The process must then neither vote nor answer.
func (c *Credentials) HasForgotten() bool { return c.forgotten.Err() != nil }

// CountAt returns the count of the process that was last met at an address.
func (c *Credentials) CountAt(addr string) Count {
	c.roster.mu.Lock()
	defer c.roster.mu.Unlock()
	met := c.roster.met[addr]
	if len(met) == 0 {
		return 0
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
	return func() { each(func(p *process) { p.exchanged.Store(uint64(saved[p])) }) }
}
