package gateway

import "time"

// waited is how long ago the client sent its request, at the least. The kernel receives while a process is paused, so the
// request may be much older than the call. One that came in parts, as through a cache that was paused, is as old as its first.
func (c *Call) waited() time.Duration { return max(time.Since(c.start), quietFor(c.conn)) }
