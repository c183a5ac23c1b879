package gateway

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/support/panics"
)

// mentionEvery is how long the id of a request that has no line waits for others to share one.
const mentionEvery = time.Second

// logs bound what clients can put in the log (I7). Strangers have a bound of their own, so that they cannot drown out
// what happens to others.
type logs struct {
	strangers, refusals, failures pacedLog
	// slow is by a hash of the credential, so that a herd does not drown out those whom it delays.
	slow [8]pacedLog
}

func newLogs() *logs {
	l := &logs{
		strangers: pacedLog{lines: rate.NewLimiter(1, 10), maxMentions: 250},
		refusals:  pacedLog{lines: rate.NewLimiter(10, 200), maxMentions: 2000},
		failures:  pacedLog{lines: rate.NewLimiter(50, 1000), maxMentions: 2000},
	}
	for i := range l.slow {
		l.slow[i].lines = rate.NewLimiter(20, 200)
	}
	return l
}

// pacedLog gives a line each to only so many requests. The others are mentioned: their ids share a line for each status,
// so that an id which a user reports can still be found. The metrics count every request all the same.
type pacedLog struct {
	lines *rate.Limiter
	// maxMentions bounds the ids in a shared line. Requests past that are only counted.
	maxMentions int

	mu      sync.Mutex
	pending map[int]*mentions // by status
}

type mentions struct {
	ids   []string
	count int
}

// level makes a line that is past the pace a debug line.
func (l *pacedLog) level(wanted slog.Level) slog.Level {
	if l.lines.Allow() {
		return wanted
	}
	return slog.LevelDebug
}

func (l *pacedLog) mention(level slog.Level, status int, id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil {
		l.pending = map[int]*mentions{}
	}
	m := l.pending[status]
	if m == nil {
		m = &mentions{}
		l.pending[status] = m
		time.AfterFunc(mentionEvery, func() {
			defer panics.Catch(nil)
			l.flush(level, status)
		})
	}
	m.count++
	if len(m.ids) < l.maxMentions {
		m.ids = append(m.ids, id)
	}
}

func (l *pacedLog) flush(level slog.Level, status int) {
	l.mu.Lock()
	m := l.pending[status]
	delete(l.pending, status)
	l.mu.Unlock()
	slog.Log(context.Background(), level, "more requests were not served",
		"status", status, "count", m.count, "requests", strings.Join(m.ids, " "))
}
