package maintain

import (
	"context"
	"math/rand/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
)

// census is what one pass over a shard found.
type census struct {
	inventory *inventory
	floors    map[cluster.Slot]refstore.Fence
	state     *cluster.State
	repos     map[cluster.RepoID]*cluster.Repo
	// unreadable holds the slots that have a record which this program cannot decode.
	unreadable map[cluster.Slot]error

	// homes counts the pack nodes that are staying, but for those that did not answer.
	homes int
	// minZones is how many zones each pack must be in.
	minZones int
	// holders are the nodes that lines list.
	holders map[cluster.NodeID]bool

	records, packs, shortPacks int
	// bytes counts each pack once, by the kind of record that names it.
	bytes map[ledger.Kind]int64

	evidence evidence

	repairs findings[repair]
	expired findings[*ledger.Record]
	untidy  findings[lineKey]
	shared  findings[lineKey]
	// sample is a few of the lines, each as likely as any other, whose hints will be checked.
	sample []*ledger.Record
	lines  int
}

// takeCensus covers as many of the slots as an inventory can hold.
func (s *steward) takeCensus(
	ctx context.Context, ids []cluster.NodeID, slots []cluster.Slot, withBucket bool,
) (c *census, err error) {
	if err := s.looking.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.looking.Release(1)
	c = &census{
		inventory: s.takeInventory(ctx, ids, slots, withBucket), state: s.Catalog.State(),
		repos: map[cluster.RepoID]*cluster.Repo{}, holders: map[cluster.NodeID]bool{},
		unreadable: map[cluster.Slot]error{}, bytes: map[ledger.Kind]int64{},
	}
	c.minZones = c.state.MinZones()
	c.evidence.copies = min(c.state.Replicas, max(1, len(c.state.PackNodes())))
	c.sample = make([]*ledger.Record, 0, min(hintSample*(1+s.hintsLost), maxFindings))
	for _, n := range c.state.PackNodes() {
		if heard, asked := c.inventory.heard[n.ID]; heard || !asked {
			c.homes++
		}
	}
	for _, repo := range c.state.Repos {
		c.repos[repo.ID] = repo
	}
	c.floors, err = s.Refs.Survey(ctx, s.shard, refstore.AnyKind, func(e refstore.Entry) error {
		s.examine(c, e)
		return nil
	})
	return c, err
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
		} else if c.inventory.withBucket {
			c.inventory.unlisted[at.Name] = true
		}
	}
	if r.Kind == ledger.Writing {
		c.weigh(r.Packs[0].Name, nil)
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
	if lasting(r) && r.Line.Len() > 0 && r.Line.Hidden == 0 {
		if c.lines++; len(c.sample) < cap(c.sample) {
			c.sample = append(c.sample, r)
		} else if i := rand.IntN(c.lines); i < len(c.sample) {
			c.sample[i] = r
		}
	}
}
