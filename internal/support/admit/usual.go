package admit

import (
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/recent"
)

// A credential's usual rate is the least at which it has begun commands in the last few spans. So a burst does not raise it.
const (
	usualSpan, usualSpans = time.Second, 3
	maxUsualCredentials   = 1 << 12
)

// usualRates knows each credential's. The zero usualRates is ready for use.
type usualRates struct {
	mu     sync.Mutex
	counts recent.Map[string, *commandCounts]
}

// commandCounts has those of the span that began then, and of the spans before it, latest first.
type commandCounts struct {
	began  time.Time
	counts [1 + usualSpans]int
}

// add counts some commands, and returns how many the credential usually begins in a span.
func (u *usualRates) add(credential string, commands int) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	c, generation := u.counts.Get(credential)
	if generation == recent.Absent {
		c = new(commandCounts)
	}
	if generation != recent.Young {
		u.counts.Put(credential, c, 0, recent.Bounds{Entries: maxUsualCredentials})
	}
	if passed := int(time.Since(c.began) / usualSpan); passed > usualSpans {
		*c = commandCounts{began: time.Now()}
	} else if passed > 0 {
		copy(c.counts[passed:], c.counts[:])
		clear(c.counts[:passed])
		c.began = c.began.Add(time.Duration(passed) * usualSpan)
	}
	c.counts[0] += commands
	return slices.Min(c.counts[1:])
}
