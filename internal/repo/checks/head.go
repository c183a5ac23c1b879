package checks

import (
	"context"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// maxDiscards bounds those that a head lists (I7).
const maxDiscards = 64

// head is the record that orders a checked branch's moves against whatever forbids them. A landing, or a plain push, expects the head as it was
// before anything was decided. So whoever takes a pass back, or takes commits off the branch, writes the head before answering.
type head struct {
	// Landed are the refs of the candidates that the last swap landed.
	Landed []string `json:"landed,omitempty"`
	// Discards are those that the waiting changes have yet to be checked against, the oldest first.
	Discards []Discard `json:"discards,omitempty"`
	// Interruptions counts the writes that were made only to stop a landing.
	Interruptions int `json:"interruptions,omitempty"`
	// Sought lets a change be withdrawn while the branch's packs cannot be read. It is safe to forget.
	Sought search `json:"sought,omitzero"`
	// Overlooks says that the squashes of an earlier release have yet to be searched for the changes beneath them.
	Overlooks bool `json:"overlooks,omitempty"`
}

// search says that a tip of the branch had none of the waiting changes that were queued up to some time.
type search struct {
	Tip  object.ID `json:"tip"`
	UpTo time.Time `json:"up_to"`
}

// WasSought reports whether a round has found that the branch, as ReadBranch saw it, lacks a waiting change.
func (q *Queue) WasSought(c *Change) bool {
	return q.head.Sought.Tip == q.judged.Tip && !c.Queued.After(q.head.Sought.UpTo)
}

// NoteSought is for when that branch is known to lack each of the queue's changes that waits. It writes only what is news.
func (q *Queue) NoteSought(ctx context.Context, all []*Change) error {
	done, isNews := search{Tip: q.judged.Tip}, false
	for _, c := range all { // The oldest come first.
		if c.Stage == Arriving {
			break
		}
		if c.Stage == Waiting && c.LackedBy() != done.Tip {
			done.UpTo, isNews = c.Queued, isNews || !q.WasSought(c)
		}
	}
	if !isNews || done == q.head.Sought {
		return nil
	}
	q.head.Sought = done
	return q.writeHead(ctx)
}

// A Discard is a force-push or a deletion of a queue's branch.
type Discard struct {
	// Line is the one that the branch left. Its pin has the old tip.
	Line line.ID `json:"line"`
	// Many says that it also stands for earlier ones, whose lines are not known.
	Many bool `json:"many,omitempty"`
}

// ReadHead reads the head alone.
func (q *Queue) ReadHead(ctx context.Context) error {
	records, err := q.DB.ReadNotes(ctx, q.headKey())
	if err == nil {
		_, err = q.take(records)
	}
	return err
}

// Discarding returns the step that must join a swap which forces the branch off a line, or deletes it.
func (q *Queue) Discarding(left line.ID) refstore.Step {
	next := q.head
	next.Discards = append(slices.Clip(next.Discards), Discard{Line: left})
	if len(next.Discards) > maxDiscards {
		next.Discards = []Discard{{Line: left, Many: true}}
	}
	return put(q.headKey(), q.version, next)
}

// QueueOf returns the branch of a record of KindQueued, and whether it is the head.
func QueueOf(name string) (branch string, isHead bool) {
	branch, rest, _ := strings.Cut(name, "\x00")
	return branch, rest == ""
}

// HeadName returns the name of the head of a branch's queue.
func HeadName(branch string) string { return (&Queue{Branch: branch}).headKey().Name }

// WithUnknownDiscard returns a stored head, which may be nil, with a discard that no waiting change can be checked against.
func WithUnknownDiscard(stored []byte) ([]byte, error) {
	var h head
	key := refstore.Key{Kind: refstore.KindQueued}
	if stored != nil {
		r, err := refdb.Decode(refstore.Entry{Key: key, Version: 1, Value: stored})
		if err == nil {
			err = decode(r, &h)
		}
		if err != nil {
			return nil, err
		}
	}
	h.Discards = []Discard{{Line: line.NewID(), Many: true}}
	return put(key, refstore.Absent, h).Put, nil
}

// MayOverlook reports whether the head, as it was read, asks for a search of old squashes.
func (q *Queue) MayOverlook() bool { return q.head.Overlooks }

// SetMayOverlook asks for such a search, or says that it is done. It leaves the queue open, so that rounds go on.
func (q *Queue) SetMayOverlook(ctx context.Context, may bool) error {
	return Retry(ctx, func() error {
		if err := q.ReadHead(ctx); err != nil || q.head.Overlooks == may {
			return err
		}
		q.head.Overlooks = may
		return q.writeHead(ctx)
	})
}

// Expecting returns a step that fails unless the head is as it was read, or if it was not read, absent.
func (q *Queue) Expecting() refstore.Step { return refstore.Step{Key: q.headKey(), Expect: q.version} }

// LastDiscard is what a change that is admitted now comes After.
func (q *Queue) LastDiscard() (left line.ID) {
	if n := len(q.head.Discards); n > 0 {
		left = q.head.Discards[n-1].Line
	}
	return left
}

// DiscardsSince returns the discards that a change has waited through, and has yet to be checked against.
func (q *Queue) DiscardsSince(c *Change) []Discard {
	seen := slices.IndexFunc(q.head.Discards, func(d Discard) bool { return d.Line == c.After })
	return q.head.Discards[seen+1:]
}

// ForgetDiscards is for when every change that would undo one has been dropped.
func (q *Queue) ForgetDiscards(ctx context.Context) error {
	if len(q.head.Discards) == 0 {
		return nil
	}
	q.head.Discards = nil
	return q.writeHead(ctx)
}

func (q *Queue) writeHead(ctx context.Context) error {
	version, err := q.DB.SwapNotes(ctx, q.Permit, put(q.headKey(), q.version, q.head))
	if err == nil {
		q.version = version
	}
	return err
}

// interrupt fails any landing that was decided before the call, and has not been applied.
func (q *Queue) interrupt(ctx context.Context) error {
	if err := q.ReadHead(ctx); err != nil {
		return err
	}
	before := q.head.Interruptions
	return Retry(ctx, func() error {
		// Another's interruption serves as well. Any other write may be that of the round which is about to land.
		if err := q.ReadHead(ctx); err != nil || !q.IsOpen() || q.head.Interruptions > before {
			return err
		}
		q.head.Interruptions++
		return q.writeHead(ctx)
	})
}

// interruptAll interrupts the queue of each branch that requires a check.
func interruptAll(ctx context.Context, db *refdb.DB, repo *cluster.Repo, name string) error {
	for _, rule := range repo.Rules {
		if !slices.ContainsFunc(rule.Checks, func(c cluster.Check) bool { return c.Is(name) }) {
			continue
		}
		branches, err := mayBeOpen(ctx, db, repo.ID, rule.Refs)
		if err != nil {
			return err
		}
		for _, branch := range branches {
			if err := (&Queue{DB: db, Repo: repo.ID, Branch: branch}).interrupt(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayBeOpen returns at least those branches of a pattern whose queues are open.
func mayBeOpen(ctx context.Context, db *refdb.DB, repo cluster.RepoID, refs cluster.Pattern) (branches []string, _ error) {
	prefix, _, isGlob := strings.Cut(string(refs), "*")
	if !isGlob {
		return []string{prefix}, nil
	}
	for r, err := range db.Notes(ctx, refstore.Range{Kind: refstore.KindQueued, Repo: repo, Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		if branch, isHead := QueueOf(r.Key.Name); isHead && refs.Match(branch) {
			branches = append(branches, branch)
		}
	}
	return branches, nil
}
