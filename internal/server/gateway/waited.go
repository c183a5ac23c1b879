package gateway

import (
	"net/http"
	"time"
)

// waited is how long ago the client sent its request. The kernel receives while a process is paused, so the
// request may be much older than the call. One that came in parts, as through a cache that was paused, is as old as its first.
func (c *Call) waited() time.Duration { return max(time.Since(c.start)+c.lead, quietFor(c.conn)) }

// leastSocketBuffer is what any kernel takes in for a process that does not read.
const leastSocketBuffer = 32 << 10

// noteLead must come before a longer body is read, since the rest of that arrives only then.
func (c *Call) noteLead() { c.lead = max(c.lead, quietFor(c.conn)-time.Since(c.start)) }

// noteSharing is for HTTP/2, whose socket tells nothing of one request: others' bytes are newer, and its reset may wait behind them.
// So one that is read just after a pause is taken to have waited for all of that.
func (c *Call) noteSharing(r *http.Request) {
	if r.ProtoMajor == 2 {
		c.lead = http2.leadAt(c.start)
	}
}

// A gap of leastPause between looks, which come every lookEvery, is a pause. What it kept waiting is read within backlogWithin.
const lookEvery, leastPause, backlogWithin = 250 * time.Millisecond, time.Second, 2 * time.Second

// pauses is what a process has seen of its own. The last was between from and until.
type pauses struct{ looked, from, until time.Time }

// leadAt returns for how long a request that is read now may have been kept waiting.
func (p *pauses) leadAt(now time.Time) time.Duration {
	if now.Sub(p.looked) >= leastPause {
		if p.looked.Sub(p.until) >= backlogWithin { // Otherwise the last one's requests may still be waiting.
			p.from = p.looked
		}
		p.until = now
	}
	if now.After(p.looked) {
		p.looked = now
	}
	if now.Sub(p.until) >= backlogWithin {
		return 0
	}
	return max(0, now.Sub(p.from))
}
