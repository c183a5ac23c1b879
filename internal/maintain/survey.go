package maintain

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/clock"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/reflog"
	"coppice.dev/coppice/internal/wait"
)

// maxHurriedSurveys keeps a redundancy check that only seems to get somewhere from putting off chores for ever.
const maxHurriedSurveys = 25

// steward looks after one shard.
type steward struct {
	*Worker
	shard cluster.ShardID
	// looking keeps a sweep from removing holds in the middle of a survey, which would take their
	// packs for orphans and delete them a second time.
	looking *semaphore.Weighted
	// inBucket is set for the part of a bucketSteward.
	inBucket bool
	// hintsLost is how many lines of the last sample had hints missing.
	hintsLost int
	// hurried is how many surveys in a row have put off their chores.
	hurried int
	// short is whether the last survey found packs short of copies.
	short    bool
	round    round
	progress progress
	staff    cluster.Memo[staff]
}

func newSteward(w *Worker, shard cluster.ShardID) *steward {
	return &steward{Worker: w, shard: shard, looking: semaphore.NewWeighted(1)}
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
// and no hold points to.
func (s *steward) survey(ctx context.Context) (time.Duration, error) {
	state, pace := s.Catalog.State(), s.pace()
	slots := s.slots(state)
	var sum totals
	var failure error
	var hurry bool
	ids, holders := s.round.next(state), map[cluster.NodeID]bool{}
	for pass := 0; len(slots) > 0; pass++ {
		c, err := s.takeCensus(ctx, ids, slots, s.examineLine)
		if err != nil {
			return pace.rest(sum.scanned, s.shards()), err
		}
		failure = errors.Join(failure, c.spareUnreadable())
		sum.add(c)
		c.noteHolders(holders)
		s.progress.add(c.evidence.CheckProgress, pass == 0)
		struck, left := s.attest(ctx, c)
		awaited := s.progress.short.Load()
		repaired := s.repairAll(ctx, c.repairs.items)
		eachAtMost(ctx, readBacksSideBySide, "scrub", c.suspects.items, s.readBack)
		sum.checking, sum.repaired = sum.checking || left, sum.repaired+repaired
		// While a redundancy check is getting somewhere, the cluster's health waits for the next survey.
		if s.hurried < maxHurriedSurveys && (left && struck || s.progress.short.Load() < awaited) {
			hurry = true
		} else {
			sum.behind = s.doChores(ctx, c) > maxFindings/2 || sum.behind
		}
		sum.behind = sum.behind || repaired > maxFindings/2
		slots = slots[len(c.inventory.slots):]
	}
	if s.hurried++; !hurry {
		s.hurried = 0
	}
	first := s.round.holders == nil
	s.round.holders, s.short = holders, sum.shortPacks > 0
	s.publish(sum)
	switch {
	case sum.behind:
		return 0, failure
	case hurry, sum.checking && (first || sum.repaired > 0):
		return checkPause, failure
	case sum.checking:
		return eager.rest(sum.scanned, s.shards()), failure
	case first: // It has only now learned whom to ask.
		return pace.tick(), failure
	}
	return pace.rest(sum.scanned, s.shards()), failure
}

// surveyAndRest cuts the rest short if a change in the cluster gives this shard something to repair or prove.
func (s *steward) surveyAndRest(ctx context.Context) (time.Duration, error) {
	since := s.Catalog.State()
	rest, err := s.survey(ctx)
	if err != nil {
		if !since.Redundancy.Done() {
			rest = min(rest, rollCall)
		}
		return rest, err
	}
	seen := since
	for end := time.Now().Add(rest); time.Now().Before(end) && wait.For(ctx, min(time.Until(end), checkPause)); {
		now := s.Catalog.State()
		if now != seen && (s.affected(since, now) || s.checkWaits(since, now)) {
			break
		}
		seen = now
	}
	return 0, nil
}

// affected reports whether a node that holds the shard's packs has been given up on or told to leave,
// or one has come that could take copies which had nowhere to go.
func (s *steward) affected(before, now *cluster.State) bool {
	for id := range s.round.holders {
		if before.Nodes[id].Works(cluster.RolePacks) && !now.Nodes[id].Works(cluster.RolePacks) {
			return true
		}
	}
	return s.short && slices.ContainsFunc(now.PackNodes(), func(n cluster.Node) bool {
		return !before.Nodes[n.ID].Works(cluster.RolePacks)
	})
}

// doChores does what a census found to do besides repairs, and returns how many refs expired.
func (s *steward) doChores(ctx context.Context, c *census) int {
	s.deleteOrphans(ctx, c.inventory, c.floors)
	deleted := each(ctx, "expire", c.expired.items, s.expire)
	each(ctx, "nudge", c.untidy.items, func(ctx context.Context, key lineKey) error {
		ctx, cancel := context.WithTimeout(ctx, nudgePatience)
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
func expired(repo *cluster.Repo, r *ledger.Record) bool {
	if !r.Exists() || r.Ref() == repo.Trunk {
		return false
	}
	rule := repo.RuleFor(r.Ref())
	return rule.TTL > 0 && !rule.NoDelete && clock.Since(r.Time) >= rule.TTL
}

// expire deletes a ref as a push would, so that it loses to any push since the record was read.
func (w *Worker) expire(ctx context.Context, r *ledger.Record) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	move := ledger.Move{From: r, Pusher: "expiry"}
	move.Permit = func(_ context.Context, floor int64) (int64, error) {
		revision := w.Catalog.State().Revision // first, so that the rules are no older
		if repo := w.repo(r.Key.Repo); revision < floor || repo == nil || !expired(repo, r) {
			return 0, ledger.ErrOutdated
		}
		return revision, nil
	}
	move.Log = reflog.Of(w.repo(r.Key.Repo), move)
	_, err := w.History.Ledger.Move(ctx, move)
	return err
}
