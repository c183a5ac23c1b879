package maintain

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
)

// minBucketListingEvery keeps a short grace period from running up a bill: listing the bucket takes
// a request for every slot.
const minBucketListingEvery = 30 * time.Second

// steward looks after one shard.
type steward struct {
	*Worker
	shard        cluster.ShardID
	bucketListed time.Time
	// hintsLost says that the last sample of lines found hints missing.
	hintsLost bool
}

func (s *steward) shards() int { return len(shardsOf(s.Catalog.State())) }

// census is what one pass over a shard found.
type census struct {
	inventory *inventory
	state     *cluster.State
	repos     map[cluster.RepoID]*cluster.Repo
	// unreadable holds the slots that have a record which this program cannot decode.
	unreadable map[cluster.Slot]error

	copiesWanted int

	records, packs, shortPacks int
	// bytes counts each pack once, by the kind of record that names it.
	bytes map[ledger.Kind]int64

	repairs findings[repair]
	expired findings[*ledger.Record]
	untidy  findings[lineKey]
	shared  findings[lineKey]
	// sample is a few of the lines, each as likely as any other, whose hints will be checked.
	sample []*ledger.Record
	lines  int
}

// survey compares a shard's records with what the pack stores hold, and puts right all that no push
// and no hold points to.
func (s *steward) survey(ctx context.Context) (time.Duration, error) {
	state, pace := s.Catalog.State(), s.pace()
	var slots []cluster.Slot
	for slot, owner := range state.Owners {
		if owner == s.shard {
			slots = append(slots, cluster.Slot(slot))
		}
	}
	withBucket := s.Bucket != nil && time.Since(s.bucketListed) >= max(pace.grace, minBucketListingEvery)
	if withBucket {
		s.bucketListed = time.Now()
	}
	var sum totals
	var failure error
	for len(slots) > 0 {
		c := s.newCensus(s.takeInventory(ctx, slots, withBucket))
		floors, err := s.Refs.Survey(ctx, s.shard, refstore.AnyKind, func(e refstore.Entry) error {
			s.examine(c, e)
			return nil
		})
		if err != nil {
			return pace.rest(sum.scanned, s.shards()), err
		}
		for slot, err := range c.unreadable {
			delete(floors, slot) // that record may name any pack of its slot
			failure = err
		}
		sum.add(c)
		sum.behind = s.act(ctx, c, floors) || sum.behind
		slots = slots[len(c.inventory.slots):]
	}
	s.publish(sum)
	if sum.behind {
		return 0, failure
	}
	return pace.rest(sum.scanned, s.shards()), failure
}

// surveyAndRest cuts the rest short if a pack node comes, is given up on or is told to leave.
func (s *steward) surveyAndRest(ctx context.Context) (time.Duration, error) {
	since := s.Catalog.State()
	rest, err := s.survey(ctx)
	if err != nil {
		return rest, err
	}
	same := func(a, b cluster.Node) bool { return a.ID == b.ID }
	for end := time.Now().Add(rest); time.Now().Before(end) && sleep(ctx, min(time.Until(end), rollCall)); {
		if !slices.EqualFunc(s.Catalog.State().PackNodes(), since.PackNodes(), same) {
			break
		}
	}
	return 0, nil
}

func (s *steward) newCensus(inv *inventory) *census {
	c := &census{
		inventory: inv, state: s.Catalog.State(), repos: map[cluster.RepoID]*cluster.Repo{},
		unreadable: map[cluster.Slot]error{}, bytes: map[ledger.Kind]int64{},
	}
	if c.sample = make([]*ledger.Record, 0, hintSample); s.hintsLost {
		c.sample = make([]*ledger.Record, 0, maxFindings)
	}
	c.copiesWanted = min(c.state.Replicas, len(c.state.PackNodes()))
	for _, repo := range c.state.Repos {
		c.repos[repo.ID] = repo
	}
	return c
}

// examine does no I/O, because the shard holds its moment open meanwhile.
func (s *steward) examine(c *census, e refstore.Entry) {
	if c.records++; !c.inventory.slots[e.Key.Slot()] {
		return
	}
	r, err := ledger.Decode(e)
	if err != nil {
		c.unreadable[e.Key.Slot()] = err
		return
	}
	for _, at := range r.Locations() {
		c.packs++
		c.bytes[r.Kind] += at.Size
		if stock := c.inventory.packs[at.Name]; stock != nil {
			stock.named = true
		}
	}
	if r.Line == nil {
		return
	}
	key := lineKey{r.Key.Repo, r.Line.Name}
	c.checkCopies(key, r.Line)
	if repo := c.repos[key.repo]; repo != nil && expired(repo, r) {
		c.expired.add(r)
		return
	}
	if r.Line.Shared() {
		c.shared.add(key)
	}
	if s.hasChores(r) {
		c.untidy.add(key)
	}
	if lasting(r) && r.Line.Len() > 0 {
		if c.lines++; len(c.sample) < cap(c.sample) {
			c.sample = append(c.sample, r)
		} else if i := rand.IntN(c.lines); i < len(c.sample) {
			c.sample[i] = r
		}
	}
}

// act does what a census found to do, most urgent first. It reports whether it got on well, and yet
// had to leave some.
func (s *steward) act(ctx context.Context, c *census, floors map[cluster.Slot]refstore.Fence) (behind bool) {
	repaired := each(ctx, "repair", c.repairs.items, s.repair)
	s.deleteOrphans(ctx, c.inventory, floors)
	deleted := each(ctx, "expire", c.expired.items, s.expire)
	each(ctx, "nudge", c.untidy.items, func(ctx context.Context, key lineKey) error {
		ctx, cancel := context.WithTimeout(ctx, nudgePatience)
		defer cancel()
		if !nudge(ctx, s.Calls, c.state, key) {
			return errors.New("no worker took a line that has packs to merge")
		}
		return nil
	})
	each(ctx, "hint", c.shared.items, s.refreshCopy)
	s.hintsLost = s.rebuildHints(ctx, c)
	return repaired > maxFindings/2 || deleted > maxFindings/2
}

// expired reports whether a ref has outlived its rule's time to live.
func expired(repo *cluster.Repo, r *ledger.Record) bool {
	if !r.Exists() || r.Ref() == repo.Trunk {
		return false
	}
	rule := repo.RuleFor(r.Ref())
	return rule.TTL > 0 && !rule.NoDelete && time.Since(r.Time) >= rule.TTL
}

// expire deletes a ref as a push would, so that it loses to any push since the record was read.
func (w *Worker) expire(ctx context.Context, r *ledger.Record) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	_, err := w.History.Ledger.Move(ctx, ledger.Move{From: r})
	return err
}
