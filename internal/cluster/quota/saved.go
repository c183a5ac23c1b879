package quota

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"coppice.dev/coppice/internal/support/durable"
	"coppice.dev/coppice/internal/support/wait"
)

const saveInterval = 2 * time.Second

// savedTally is a node's copy of the tally, as it was at a time.
type savedTally struct {
	Time  time.Time
	Parts []report
}

// Load takes back the counts that Save has left in a file. It must come before Serve. A node can do without them, so it cannot fail.
func (m *Meter) Load(path string) {
	var saved savedTally
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return
	} else if err != nil {
		slog.Warn("this node's counts of quotas cannot be read, so it goes by the other nodes'", "err", err)
		return
	}
	then := time.Now().Add(-max(0, time.Since(saved.Time)))
	m.tally.mu.Lock()
	defer m.tally.mu.Unlock()
	for _, part := range saved.Parts {
		for id, b := range part {
			b.drained = then
			*m.tally.current(id, b.Quota) = b
		}
	}
}

// Save keeps this node's copy of the tally in a file, until ctx ends and once more then.
func (m *Meter) Save(ctx context.Context, path string) {
	var saved time.Time
	for running := true; running; {
		running = wait.For(ctx, saveInterval)
		if !slices.ContainsFunc(m.tally.changedSince(saved), func(part report) bool { return len(part) > 0 }) {
			continue
		}
		began := time.Now()
		text, err := json.Marshal(savedTally{began, m.tally.changedSince(time.Time{})})
		if err == nil {
			err = durable.WriteFile(path, text)
		}
		if err != nil { // A full or failing disk has its own alarms.
			slog.Debug("the counts of quotas were not saved", "err", err)
			continue
		}
		saved = began
	}
}
