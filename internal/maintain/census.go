package maintain

import (
	"context"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// census is what one pass over a shard found.
type census struct {
	inventory  *inventory
	watermarks map[cluster.Slot]refstore.Fence
	state      *cluster.State
	repos      map[cluster.RepoID]*cluster.Repo
	// unreadable holds the slots that have a record which this program cannot decode.
	unreadable map[cluster.Slot]error

	// homes counts the pack nodes that are staying, but for those that did not answer.
	homes int
	// minZones is how many zones each pack must be in.
	minZones int
	// holders are the nodes that lines list.
	holders map[cluster.NodeID]bool

	records, packs, shortPacks, lostPacks int
	// bytes counts each pack once, by the kind of record that names it.
	bytes map[refdb.Kind]int64

	evidence evidence

	repairs findings[repair]
	// needRepair holds the slots of all the repairs, even of those that were too many to keep.
	needRepair cluster.SlotSet
	// suspects may be lost, or may be lost no longer.
	suspects findings[linePack]
	expired  findings[*refdb.Record]
	untidy   findings[lineKey]
	shared   findings[lineKey]
	// sample is a few of the lines, each as likely as any other, whose hints will be checked.
	sample []*refdb.Record
	lines  int
}

// takeCensus covers as many of the slots as an inventory can hold. It passes examineLine each record that
// has a line.
func (s *steward) takeCensus(
	ctx context.Context, ids []cluster.NodeID, slots []cluster.Slot, examineLine func(*census, *refdb.Record),
) (c *census, err error) {
	if err := s.looking.Acquire(ctx, sideBySide); err != nil {
		return nil, err
	}
	defer s.looking.Release(sideBySide)
	c = &census{
		inventory: s.takeInventory(ctx, ids, slots, s.inBucket), state: s.Catalog.State(),
		repos: map[cluster.RepoID]*cluster.Repo{}, holders: map[cluster.NodeID]bool{},
		unreadable: map[cluster.Slot]error{}, bytes: map[refdb.Kind]int64{},
	}
	c.minZones = c.state.MinZones()
	c.evidence.copies = min(c.state.Replicas, max(1, len(c.state.PackNodes())))
	c.sample = make([]*refdb.Record, 0, min(hintSample*(1+s.hintsLost), maxFindings))
	for _, n := range c.state.PackNodes() {
		if heard, asked := c.inventory.heard[n.ID]; heard || !asked {
			c.homes++
		}
	}
	for _, repo := range c.state.Repos {
		c.repos[repo.ID] = repo
	}
	c.watermarks, err = s.Refs.ScanShard(ctx, s.shard, refstore.AnyKind, func(e refstore.Entry) error {
		if r := c.examine(e); r != nil && r.Line != nil {
			examineLine(c, r)
		}
		return nil
	})
	return c, err
}

// scanned is what the census counts as, towards scannedPerSecond.
func (c *census) scanned() int {
	return c.records + c.inventory.copies + scannedPerNode*len(c.inventory.heard) +
		scannedPerHint*(len(c.sample)+len(c.shared.items))
}

// spareUnreadable keeps the packs of each slot that has an unreadable record, which may name any of them.
func (c *census) spareUnreadable() (failure error) {
	for slot, err := range c.unreadable {
		delete(c.watermarks, slot)
		failure = err
	}
	return failure
}

// examine notes the packs that a record names, and returns it if it belongs to the census. It does no I/O,
// because the shard holds its moment open meanwhile.
func (c *census) examine(e refstore.Entry) *refdb.Record {
	c.records++
	if !c.inventory.slots[e.Key.Slot()] {
		return nil
	}
	r, err := refdb.Decode(e)
	if err != nil {
		c.unreadable[e.Key.Slot()] = err
		return nil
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
	if r.Kind == refdb.WriteLease {
		c.weigh(r.Packs[0].Name, nil)
	}
	return r
}

func (s *steward) examineLine(c *census, r *refdb.Record) {
	key := lineKey{r.Key.Repo, r.Line.Name}
	c.checkCopies(r)
	if lasting(r) {
		c.checkLost(r.Line)
	}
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
		c.lines++
		if len(c.sample) < cap(c.sample) {
			c.sample = append(c.sample, r)
		} else if i := rand.IntN(c.lines); i < len(c.sample) {
			c.sample[i] = r
		}
	}
}

// checkLost counts a line's lost packs, and suspects those of which no pack node has a sound copy.
func (c *census) checkLost(l *line.Line) {
	for _, k := range l.Packs {
		if k.Lost {
			c.lostPacks++
		}
		stock := c.inventory.packs[k.Name]
		unheard := slices.ContainsFunc(k.Nodes, func(id cluster.NodeID) bool {
			return listable(c.state.Nodes[id]) && !c.inventory.heard[id]
		})
		found := stock != nil && len(stock.sound) > 0
		missing := !found && !unheard && k.Name.Epoch < c.inventory.epoch
		if !k.InBucket() && (k.Lost && found || !k.Lost && missing) {
			c.suspects.add(linePack{l.Name, k})
		}
	}
}
