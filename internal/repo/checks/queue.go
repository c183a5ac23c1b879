package checks

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// A queue's records are in its branch's slot. Each is named by the branch, a NUL and one of these:
//
//	KindQueued   (nothing)           the head
//	KindQueued   c COMMIT            a change that waits
//	KindOutcome  @ AGE COMMIT        a change that has ended, the latest first
//	KindOutcome  c COMMIT            the same, to be found by its commit
//	KindOutcome  d HASH              the date of a commit that was asked for through the API
//	KindOutcome  n NAME              the commit that last landed under a name
//	KindOutcome  a COMMIT            how a commit first came beneath a tip
//
// One more KindOutcome is named by a commit in place of a branch, and then q. It has that commit's queuers.
// Those that begin with hintPrefix have queuers too.
const byCommit, byAge, byRequest, byName, byArrival, byQueuers = "c", "@", "d", "n", "a", "q"

// maxOutcomes bounds those that are kept for one branch (I7).
const maxOutcomes = 50_000

// Queue is the durable state of one branch's queue.
//
// One swap may land more changes than a transaction can name. So the head stands in for every change that is in a batch:
// whoever writes such a change writes the head too. The swap that moves the branch expects the head as it was read, and
// notes there which candidates have landed. A change therefore either lands or is dropped, however many work on the queue.
type Queue struct {
	DB     *refdb.DB
	Repo   cluster.RepoID
	Branch string
	// Permit, if not nil, is asked before each write.
	Permit refdb.Permit

	head    head
	version refstore.Version
	// judged, if not nil, is the branch's record as ReadBranch found it.
	judged *refdb.Record
}

func (q *Queue) key(kind refstore.Kind, suffix string) refstore.Key {
	return refstore.Key{Kind: kind, Repo: q.Repo, Name: q.Branch + "\x00" + suffix}
}

func (q *Queue) headKey() refstore.Key { return q.key(refstore.KindQueued, "") }

// Cursor orders the changes that wait, the oldest first, or those that have ended, the latest first.
func (c *Change) Cursor() string {
	order := c.Queued.UnixMicro()
	if !c.Ended.IsZero() {
		order = math.MaxInt64 - c.Ended.UnixMicro()
	}
	return fmt.Sprintf("%016x%s", order, c.Commit)
}

// Unsettled reports whether a change has landed, though its record does not say so yet. Save puts that right.
func (c *Change) Unsettled() bool { return c.Stage == Landed && c.version != refstore.Absent }

// HasLeft reports whether a change has ended, and that has been saved.
func (c *Change) HasLeft() bool { return !c.Ended.IsZero() && c.version == refstore.Absent }

// IsOpen reports whether the queue had a head when it was read.
func (q *Queue) IsOpen() bool { return q.version != refstore.Absent }

// Read returns the changes that have a record in the queue, the oldest first, as they were at one moment.
func (q *Queue) Read(ctx context.Context) ([]*Change, error) {
	return q.read(ctx, func(*Change) bool { return true })
}

// read keeps only the changes that are wanted.
func (q *Queue) read(ctx context.Context, wanted func(*Change) bool) (changes []*Change, _ error) {
	q.head, q.version = head{}, refstore.Absent
	for r, err := range q.DB.Notes(ctx, refstore.Range{Kind: refstore.KindQueued, Repo: q.Repo, Prefix: q.headKey().Name}) {
		var c *Change
		if err == nil {
			c, err = q.takeOne(r)
		}
		if err != nil {
			return nil, err
		}
		if c != nil && wanted(c) {
			changes = append(changes, c)
		}
	}
	slices.SortStableFunc(changes, func(a, b *Change) int { return cmp.Compare(a.Queued.UnixMicro(), b.Queued.UnixMicro()) })
	return changes, nil
}

// Find returns the latest change that pushed a commit, or nil.
func (q *Queue) Find(ctx context.Context, commit object.ID) (*Change, error) {
	name := byCommit + commit.String()
	records, err := q.DB.ReadNotes(ctx, q.headKey(), q.key(refstore.KindQueued, name), q.key(refstore.KindOutcome, name))
	if err != nil {
		return nil, err
	}
	changes, err := q.take(records)
	if len(changes) == 0 {
		return nil, err
	}
	return changes[0], nil
}

// StillDropped returns the latest change of each of some commits, where that was dropped.
func (q *Queue) StillDropped(ctx context.Context, commits []object.ID) (dropped []*Change, _ error) {
	var keys []refstore.Key
	for _, commit := range commits {
		name := byCommit + commit.String()
		keys = append(keys, q.key(refstore.KindQueued, name), q.key(refstore.KindOutcome, name))
	}
	records, err := q.DB.ReadNotes(ctx, keys...)
	for pair := range slices.Chunk(records, 2) {
		c, err := decodeChange(pair[1])
		if err != nil {
			return nil, err
		}
		if pair[0].Kind == refdb.Absent && c.Stage == Dropped {
			dropped = append(dropped, c)
		}
	}
	return dropped, err
}

// take decodes records of one moment, among which the head comes first.
func (q *Queue) take(records []*refdb.Record) (changes []*Change, _ error) {
	q.head, q.version = head{}, refstore.Absent
	for _, r := range records {
		c, err := q.takeOne(r)
		if err != nil {
			return nil, err
		}
		if c != nil {
			changes = append(changes, c)
		}
	}
	return changes, nil
}

// takeOne returns nil for the head, and for an absent record.
func (q *Queue) takeOne(r *refdb.Record) (*Change, error) {
	if r.Key == q.headKey() {
		q.version = r.Version
		return nil, decode(r, &q.head)
	}
	if r.Kind == refdb.Absent {
		return nil, nil
	}
	c, err := decodeChange(r)
	if err == nil && q.hasLanded(c) {
		c.brought = slices.DeleteFunc(slices.Clone(c.Commits), func(id object.ID) bool { return slices.Contains(c.Undone, id) })
		c.Land(c.Became)
	}
	return c, err
}

func (q *Queue) hasLanded(c *Change) bool {
	return c.Stage == Waiting && c.Candidate != nil && slices.Contains(q.head.Landed, c.Candidate.Ref)
}

// Parts is how many parts a queue is read in by Sample.
const Parts = 16

// Sample returns the changes whose commits begin with the same digit as one does.
func (q *Queue) Sample(ctx context.Context, like object.ID) ([]*Change, error) {
	prefix := q.key(refstore.KindQueued, byCommit+like.String()[:1]).Name
	return list(ctx, q.DB, refstore.Range{Kind: refstore.KindQueued, Repo: q.Repo, Prefix: prefix}, decodeChange)
}

// Outcomes returns some of the changes that have ended, from after a Cursor.
func (q *Queue) Outcomes(ctx context.Context, after string, limit int) ([]*Change, error) {
	prefix := q.key(refstore.KindOutcome, byAge).Name
	keys := refstore.Range{Kind: refstore.KindOutcome, Repo: q.Repo, Prefix: prefix, After: prefix + after, Limit: limit}
	return list(ctx, q.DB, keys, decodeChange)
}

// AllWaiting returns the changes of every branch whose records say that they wait.
func AllWaiting(ctx context.Context, db *refdb.DB, repo cluster.RepoID) ([]*Change, error) {
	changes, err := list(ctx, db, refstore.Range{Kind: refstore.KindQueued, Repo: repo}, decodeChange)
	return slices.DeleteFunc(changes, func(c *Change) bool { return c.Stage != Waiting }), err // A head decodes with no Stage.
}

// Branches returns those for which some change waits, or has lately ended.
func Branches(ctx context.Context, db *refdb.DB, repo cluster.RepoID) (all []string, _ error) {
	branchOf := func(r *refdb.Record) (string, error) { return r.Ref(), nil }
	for _, kind := range []refstore.Kind{refstore.KindQueued, refstore.KindOutcome} {
		branches, err := list(ctx, db, refstore.Range{Kind: kind, Repo: repo}, branchOf)
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(branches, func(name string) bool { return !strings.HasPrefix(name, "refs/") })...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// Admit stores a change that is new, or was Arriving, whatever else happens in the queue.
func (q *Queue) Admit(ctx context.Context, c *Change) (err error) {
	c.version, err = q.DB.SwapNotes(ctx, q.Permit, put(q.key(refstore.KindQueued, byCommit+c.Commit.String()), c.version, c))
	return err
}

// Replace has a change take the place of one that never arrived, and take over its ref.
func (c *Change) Replace(arriving *Change) { c.Ref, c.version = arriving.Ref, arriving.version }

// IsUnchangedIn reports whether another reading of the change has the same record.
func (c *Change) IsUnchangedIn(later *Change) bool {
	return later.Commit == c.Commit && later.version == c.version
}

// Landing returns the steps that must join the swap which lands some changes. The queue must be open, and have none Unsettled.
func (q *Queue) Landing(changes []*Change) (steps []refstore.Step) {
	var landed []string
	for _, c := range changes {
		landed = append(landed, c.Candidate.Ref)
		if !c.batched {
			steps = append(steps, refstore.Step{Key: q.key(refstore.KindQueued, byCommit+c.Commit.String()), Expect: c.version})
		}
	}
	return append(steps, put(q.headKey(), q.version, head{Landed: slices.Compact(landed), Discards: q.head.Discards, Overlooks: q.head.Overlooks}))
}

// Open gives the queue a head. Absence can recur, so no landing may rely on that.
func (q *Queue) Open(ctx context.Context) error { return q.writeHead(ctx) }

// Close removes the head of a queue that has nothing left.
func (q *Queue) Close(ctx context.Context) error {
	_, err := q.DB.SwapNotes(ctx, q.Permit, refstore.Step{Key: q.headKey(), Expect: q.version, Delete: true})
	return err
}

// Event is something that has happened to a change.
type Event string

// The events.
const (
	EventQueued    Event = "queued"
	EventCandidate Event = "candidate"
	EventLanded          = Event(Landed)
	EventDropped         = Event(Dropped)
)

// Events reads a change in the shards' feed, of any kind. It returns what has happened, in order, and to which change.
func Events(fed refstore.Change) (events []Event, _ *Change, _ error) {
	ofQueue := fed.Key.Kind == refstore.KindQueued || fed.Key.Kind == refstore.KindOutcome
	if !ofQueue || !strings.Contains(fed.Key.Name, "\x00"+byCommit) {
		return nil, nil, nil
	}
	var states [2]*Change
	for i, e := range [...]refstore.Entry{fed.Before, fed.Entry} {
		r, err := refdb.Decode(e)
		if err == nil {
			states[i], err = decodeChange(r)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	switch before, now := states[0], states[1]; now.Stage {
	case Landed, Dropped:
		events = []Event{Event(now.Stage)}
	case Waiting:
		if before.Stage != Waiting {
			events, before = []Event{EventQueued}, &Change{}
		}
		if now.Candidate != nil && now.Candidate.Ref != cmp.Or(before.Candidate, &Candidate{}).Ref {
			events = append(events, EventCandidate)
		}
	}
	return events, states[1], nil
}

// Expiry finds the statuses and outcomes that need no longer be kept. It must be shown each kind's records in order.
type Expiry struct {
	branch   refstore.Key
	outcomes int
	// oldest is the time of the branch's last outcome to be kept, if it has too many.
	oldest time.Time
}

// Due reports whether a record has expired.
func (e *Expiry) Due(r *refdb.Record) bool {
	if branch := (refstore.Key{Kind: r.Key.Kind, Repo: r.Key.Repo, Name: r.Ref()}); branch != e.branch {
		*e = Expiry{branch: branch}
	}
	if r.Key.Kind == refstore.KindOutcome && strings.Contains(r.Key.Name, "\x00"+byAge) {
		e.outcomes++
		if e.outcomes == maxOutcomes {
			e.oldest = r.Time
		}
	}
	if r.Key.Kind == refstore.KindOutcome && strings.Contains(r.Key.Name, "\x00"+byRequest) {
		return clock.Since(r.Time) >= dateLifetime
	}
	isOld := clock.Since(r.Time) >= Lifetime || r.Time.Before(e.oldest)
	return isOld && !isLasting(r)
}

func isLasting(r *refdb.Record) bool {
	if r.IsOfPurge() {
		return true
	}
	if r.Key.Kind != refstore.KindOutcome || !strings.Contains(r.Key.Name, "\x00"+byCommit) {
		return false
	}
	c, err := decodeChange(r)
	return err == nil && c.Lasting
}

// MakeLasting keeps the outcome of a commit from expiring, if it has landed.
func (q *Queue) MakeLasting(ctx context.Context, commit object.ID) error {
	records, err := q.DB.ReadNotes(ctx, q.key(refstore.KindOutcome, byCommit+commit.String()))
	if err != nil {
		return err
	}
	c, err := decodeChange(records[0])
	if err != nil || c.Stage != Landed || c.Lasting {
		return err
	}
	c.Lasting = true
	_, err = q.DB.SwapNotes(ctx, q.Permit, put(records[0].Key, records[0].Version, c))
	return err
}
