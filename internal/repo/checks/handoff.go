package checks

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// This is hinted handoff. The queuers that a commit's shard cannot take are stored as a hint on two other shards. Whoever goes by an
// approval first lists the hints of every shard that answers, so no one outage stops a queue or hides a queuer. A hint is deleted
// once its notes have been written, so whoever lists the hints and then reads the notes misses none.

const (
	// hintPrefix begins the name of each hint, which is a KindOutcome, and so expires as a note would. The rest chooses its shard.
	hintPrefix = "hint/"
	// A hint has hintCopies. A push draws up to maxHintNames, and tries up to maxHintShards of their shards.
	hintCopies, maxHintNames, maxHintShards = 2, 256, 4
	// hintsPerDelivery bounds the work of one (I7).
	hintsPerDelivery = 16
)

// handOff reports whether it has stored enough hints of some queuers.
func (q *Queue) handOff(ctx context.Context, each Queuers) bool {
	owners, isPassedOver := &q.DB.State().Owners, map[cluster.ShardID]bool{}
	for id := range each {
		isPassedOver[owners[queuersKey(q.Repo, id).Slot()]] = true
	}
	copies, tries := 0, 0
	for range maxHintNames {
		key := refstore.Key{Kind: refstore.KindOutcome, Repo: q.Repo, Name: hintPrefix + rand.Text()}
		shard := owners[key.Slot()]
		if isPassedOver[shard] {
			continue
		}
		isPassedOver[shard] = true
		if _, err := q.DB.SwapNotes(ctx, q.Permit, put(key, refstore.Absent, each)); err == nil {
			copies++
		}
		if tries++; copies == hintCopies || tries == maxHintShards {
			break
		}
	}
	return copies == hintCopies
}

// Hints are those of a repository, as they were listed.
type Hints struct {
	all Queuers
	// first are those to deliver next.
	first []*refdb.Record
}

// ReadHints must come before the statuses are read.
func ReadHints(ctx context.Context, db *refdb.DB, repo cluster.RepoID) (Hints, error) {
	hints := Hints{all: Queuers{}}
	for r, err := range db.Notes(ctx, refstore.Range{Kind: refstore.KindOutcome, Repo: repo, Prefix: hintPrefix, Partial: true}) {
		if errors.Is(err, refstore.ErrPartial) {
			break
		}
		var each Queuers
		if err == nil {
			err = decode(r, &each)
		}
		if err != nil {
			return Hints{}, err
		}
		hints.all.add(each)
		if len(hints.first) < hintsPerDelivery {
			hints.first = append(hints.first, r)
		}
	}
	return hints, nil
}

// Share tells some waiting changes of the queuers of their commits. It returns those to save.
func (h Hints) Share(changes []*Change) (changed []*Change) {
	for _, c := range changes {
		if c.learnPushers(func(id object.ID) []Pusher { return h.all[id] }) {
			changed = append(changed, c)
		}
	}
	return changed
}

// Deliver writes the notes of a few hints, and deletes those. Any that it cannot are listed again.
func (q *Queue) Deliver(ctx context.Context, hints Hints) {
	contents, all := make([]Queuers, len(hints.first)), Queuers{}
	for i, r := range hints.first {
		_ = decode(r, &contents[i]) // ReadHints has done so.
		all.add(contents[i])
	}
	readable, _ := q.readQueuers(ctx, q.DB.ReadNotesInReach, slices.Collect(maps.Keys(all)))
	isUnread := func(id object.ID) bool { _, isRead := readable[id]; return !isRead }
	for i, r := range hints.first {
		if slices.ContainsFunc(slices.Collect(maps.Keys(contents[i])), isUnread) {
			continue
		}
		if _, err := q.addQueuers(ctx, q.DB.ReadNotesInReach, contents[i]); err == nil {
			_, _ = q.DB.SwapNotes(ctx, q.Permit, refstore.Step{Key: r.Key, Expect: r.Version, Delete: true})
		}
	}
}
