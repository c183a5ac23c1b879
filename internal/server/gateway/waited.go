package gateway

import "time"

// waited is how long ago the client sent its request, at the least. The kernel receives while a process is paused, so the
// request may be much older than the call. One that came in parts, as through a cache that was paused, is as old as its first.
func (c *Call) waited() time.Duration { return max(time.Since(c.start)+c.lead, quietFor(c.conn)) }

// leastSocketBuffer is what any kernel takes in for a process that does not read.
const leastSocketBuffer = 32 << 10

// noteLead must come before a longer body is read, since the rest of that arrives only then.
func (c *Call) noteLead() { c.lead = max(0, quietFor(c.conn)-time.Since(c.start)) }
