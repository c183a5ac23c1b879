package maintain

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
)

// steward looks after one shard.
type steward struct {
	*Worker
	shard cluster.ShardID
	// looking keeps a sweep from removing holds in the middle of a survey, which would take their
	// packs for orphans and delete them a second time. A census takes all of it, and a batch of removals one part.
	looking *semaphore.Weighted
	// inBucket is set for the part of a bucketSteward.
	inBucket bool
	// hintsLost is how many lines of the last sample had hints missing.
	hintsLost int
	round     round
	staff     cluster.Memo[staff]
}

func newSteward(w *Worker, shard cluster.ShardID) *steward {
	return &steward{Worker: w, shard: shard, looking: semaphore.NewWeighted(sideBySide)}
}

func (s *steward) shards() int { return len(shardsOf(s.Catalog.State())) }

func (s *steward) slots(state *cluster.State) (slots []cluster.Slot) {
	for slot, owner := range state.Owners {
		if owner == s.shard {
			slots = append(slots, cluster.Slot(slot))
		}
	}
	return slots
}

// survey compares a shard's records with what the pack nodes hold, and puts right all that no push
// and no hold points to. Packs that need repair are left to the shard's repairer.
func (s *steward) survey(ctx context.Context, repairs *repairer) (time.Duration, error) {
	state, pace := s.Catalog.State(), s.pace()
	var sum totals
	var failure error
	ids, holders := s.round.next(state), map[cluster.NodeID]bool{}
	for slots := s.slots(state); len(slots) > 0; {
		c, err := s.takeCensus(ctx, ids, slots, s.examineLine)
		if err != nil {
			return pace.rest(sum.scanned, s.shards()), err
		}
		failure = errors.Join(failure, c.spareUnreadable())
		sum.add(c)
		c.noteHolders(holders)
		repairs.request(c.needRepair, c.holders)
		eachAtMost(ctx, readBacksSideBySide, "scrub", c.suspects.items, s.readBack)
		if s.doChores(ctx, c) > maxFindings/2 {
			sum.behind = true
		}
		slots = slots[len(c.inventory.slots):]
	}
	first := s.round.holders == nil
	s.round.holders = holders
	s.publish(sum)
	switch {
	case sum.behind:
		return 0, failure
	case first: // It has only now learned whom to ask.
		return pace.tick(), failure
	}
	return pace.rest(sum.scanned, s.shards()), failure
}

// doChores does what a census found to do besides repairs, and returns how many refs expired.
func (s *steward) doChores(ctx context.Context, c *census) int {
	deleted := each(ctx, "expire", c.expired.items, s.expire)
	s.deleteOrphans(ctx, c.inventory, c.watermarks)
	each(ctx, "nudge", c.untidy.items, func(ctx context.Context, key lineKey) error {
		ctx, cancel := context.WithTimeout(ctx, nudgeTimeout)
		defer cancel()
		if !s.staff.Of(c.state, staffOf).nudge(ctx, s.Calls, key) {
			return errors.New("no worker took a line that has packs to merge")
		}
		return nil
	})
	s.renewCopies(ctx, c.shared.items)
	s.hintsLost = s.rebuildHints(ctx, c)
	return deleted
}

// expired reports whether a ref has outlived its rule's time to live.
func expired(repo *cluster.Repo, r *refdb.Record) bool {
	if !r.Exists() || r.Ref() == repo.Trunk {
		return false
	}
	rule := repo.RuleFor(r.Ref())
	return rule.TTL > 0 && !rule.NoDelete && clock.Since(r.Time) >= rule.TTL
}

// expire deletes a ref as a push would, so that it loses to any push since the record was read.
func (w *Worker) expire(ctx context.Context, r *refdb.Record) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	move := refdb.Update{From: r, Pusher: "expiry"}
	move.Permit = func(_ context.Context, watermark int64) (int64, error) {
		revision := w.Catalog.State().Revision // first, so that the rules are no older
		if repo := w.repo(r.Key.Repo); revision < watermark || repo == nil || !expired(repo, r) {
			return 0, refdb.ErrOutdated
		}
		return revision, nil
	}
	move.Log = reflog.Of(w.repo(r.Key.Repo), move)
	_, err := w.ObjectDB.RefDB.Update(ctx, move)
	return err
}
