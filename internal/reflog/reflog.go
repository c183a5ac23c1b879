// Package reflog keeps who moved each ref, when, and from what. It is made of hints, and written a
// moment after the move, so no push waits for it and a gateway that crashes may lose its last entries.
package reflog

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/wire"
)

const (
	formatVersion = 1

	// A set of hints is bounded, and trunk would fill one in minutes. So the moves of a long line go
	// into pages of pagePositions positions, and the ref's own set names the pages.
	pagePositions = 1024

	flushInterval = 100 * time.Millisecond
	flushTimeout  = 5 * time.Second
	maxQueued     = 1 << 15
	maxBatchHints = 1024
)

var dropped = promauto.NewCounter(prometheus.CounterOpts{
	Name: "coppice_reflog_dropped_total",
	Help: "Hints of refs' logs that could not be saved.",
})

// Entry is one move of a ref.
type Entry struct {
	Time time.Time
	// Old is zero if the ref was created, and New if it was deleted.
	Old, New object.ID
	Forced   bool
	Pusher   string
}

// Log is the logs of every ref. It is safe for concurrent use.
type Log struct {
	hints   hint.Store
	catalog cluster.Catalog
	queue   chan hint.Hint
}

// New returns a Log that saves nothing until it is Run.
func New(hints hint.Store, catalog cluster.Catalog) *Log {
	return &Log{hints: hints, catalog: catalog, queue: make(chan hint.Hint, maxQueued)}
}

// Note logs a move that was applied. It never waits.
func (l *Log) Note(m ledger.Move) {
	key := hint.Key{Kind: hint.KindLog, Repo: m.From.Key.Repo, Name: m.From.Ref()}
	h := hint.Hint{Key: key, Stamp: time.Now()}
	h.Member = string(binary.BigEndian.AppendUint64(nil, rand.Uint64()))
	h.Value = Entry{Old: m.From.Tip, New: m.Tip, Forced: m.Forced, Pusher: m.Pusher}.encode()
	if m.Line != nil && m.Line.Len() >= pagePositions {
		page := fmt.Sprintf("%v/%d", m.Line.ID, m.Line.Len()/pagePositions)
		l.enqueue(hint.Hint{Key: key, Member: page, Stamp: h.Stamp})
		h.Key = pageKey(key, page)
	}
	l.enqueue(h)
}

func pageKey(ref hint.Key, page string) hint.Key {
	ref.Name += "\x00" + page
	return ref
}

func (l *Log) enqueue(h hint.Hint) {
	select {
	case l.queue <- h:
	default:
		dropped.Inc()
	}
}

// Run saves entries in batches until ctx ends, and then saves what is left.
func (l *Log) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var batch []hint.Hint
		select {
		case first := <-l.queue:
			batch = append(batch, first)
			select {
			case <-time.After(flushInterval):
			case <-ctx.Done():
			}
		case <-ctx.Done():
		}
		for range len(l.queue) {
			batch = append(batch, <-l.queue)
		}
		l.save(context.WithoutCancel(ctx), batch)
	}
}

func (l *Log) save(ctx context.Context, hints []hint.Hint) {
	retention := map[cluster.RepoID]time.Duration{}
	for _, repo := range l.catalog.State().Repos {
		retention[repo.ID] = repo.LogRetention
	}
	for i := range hints {
		hints[i].TTL = retention[hints[i].Key.Repo]
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	for batch := range slices.Chunk(slices.DeleteFunc(hints, func(h hint.Hint) bool { return h.TTL == 0 }), maxBatchHints) {
		if err := l.hints.Put(ctx, batch...); err != nil {
			dropped.Add(float64(len(batch)))
			slog.WarnContext(ctx, "entries of refs' logs were lost", "count", len(batch), "err", err)
		}
	}
}

// Read returns at most limit of a ref's moves from before a time, latest first.
func (l *Log) Read(ctx context.Context, repo cluster.RepoID, ref string, before time.Time, limit int) ([]Entry, error) {
	key := hint.Key{Kind: hint.KindLog, Repo: repo, Name: ref}
	members, err := l.hints.Get(ctx, key, hint.MaxMembers)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for i, member := range members {
		// A page is stamped with its latest entry, so it holds nothing older than the member after it.
		if len(entries) >= limit || i+1 < len(members) && !members[i+1].Stamp.Before(before.Add(time.Minute)) {
			continue
		}
		found := []hint.Hint{member}
		if len(member.Value) == 0 {
			if found, err = l.hints.Get(ctx, pageKey(key, member.Member), hint.MaxMembers); err != nil {
				return nil, err
			}
		}
		for _, h := range found {
			if entry, err := decode(h); err != nil {
				return nil, err
			} else if entry.Time.Before(before) {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return b.Time.Compare(a.Time) })
	return entries[:min(len(entries), limit)], nil
}

func (e Entry) encode() []byte {
	w := make(wire.Writer, 0, 3+2*object.IDBytes+len(e.Pusher))
	w.Byte(formatVersion)
	w.Fixed(e.Old[:])
	w.Fixed(e.New[:])
	w.Bool(e.Forced)
	w.Text(e.Pusher)
	return w
}

func decode(h hint.Hint) (Entry, error) {
	e, r := Entry{Time: h.Stamp}, wire.NewReader(h.Value)
	if version := r.Byte(); version != formatVersion {
		return e, fmt.Errorf("a ref's log has format %d, and this binary knows only %d", version, formatVersion)
	}
	r.Fixed(e.Old[:])
	r.Fixed(e.New[:])
	e.Forced, e.Pusher = r.Bool(), r.Text()
	return e, r.Done()
}
