package checks

import (
	"context"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Names and pushers belong to commits, and one change may be built on the commits of another. A commit's pushers are whoever
// first brought it to the queue, and all who have queued it as a tip. To build on another's commit makes no one its pusher.
//
//	Ann queues   A1─A2          Ann may approve neither, in her change or in any other.
//	Bob queues   A1─B           Bob may approve A1, and Ann B.
//
// The record or outcome of a change tells of its tip. Each commit that came beneath a tip has a note of its own.

// maxPushers bounds those of one commit (I7). The earliest are kept.
const maxPushers = maxSeconders + 2

// Pusher has the NameKey of a credential's name, and of the user name or subject that came with it.
type Pusher struct {
	Credential string `json:"c"`
	User       string `json:"u"`
}

// PusherOf returns the holder of a credential.
func PusherOf(credential, user string) Pusher { return Pusher{NameKey(credential), NameKey(user)} }

// Pushers has those of a change's tip. Any other commit that it lacks has those of the one that follows it in Commits.
type Pushers map[object.ID][]Pusher

func union(lists ...[]Pusher) (all []Pusher) {
	for _, p := range slices.Concat(lists...) {
		if len(all) < maxPushers && !slices.Contains(all, p) {
			all = append(all, p)
		}
	}
	return all
}

// IsTraced is false of a change that an earlier release saved last, until Trace has seen it.
func (c *Change) IsTraced() bool { return c.Pushers != nil }

// tipPushers also has those that the rest of the record names, whoever saved it.
func (c *Change) tipPushers() []Pusher {
	all := append(slices.Clone(c.Pushers[c.Commit]), PusherOf(c.Pusher, c.User))
	for _, s := range c.Seconders {
		all = append(all, PusherOf(s.Pusher, s.User))
	}
	return all
}

// PushersOf returns the pushers of each of the Commits.
func (c *Change) PushersOf() map[object.ID][]Pusher {
	above := c.tipPushers()
	each := map[object.ID][]Pusher{c.Commit: above}
	for _, id := range slices.Backward(c.Commits) {
		if own, listed := c.Pushers[id]; listed && id != c.Commit {
			above = own
		}
		each[id] = above
	}
	return each
}

func (c *Change) setPushers(each map[object.ID][]Pusher) {
	above := union(each[c.Commit])
	c.Pushers = Pushers{c.Commit: above}
	for _, id := range slices.Backward(c.Commits) {
		if own := union(each[id]); !slices.Equal(own, above) {
			c.Pushers[id], above = own, own
		}
	}
}

// keepTipPushers comes before the record forgets any of them.
func (c *Change) keepTipPushers() {
	if c.IsTraced() {
		c.Pushers = maps.Clone(c.Pushers)
		c.Pushers[c.Commit] = union(c.tipPushers())
	}
}

// Traced is what Trace has found, beside the Pushers that it sets.
type Traced struct {
	// Names has what each commit was called by -o change, when it was last pushed as a tip.
	Names map[object.ID]string
	// notes are those of the commits that have come for the first time.
	notes []refstore.Step
}

// Trace gives their Pushers to some changes, of which the oldest comes first. It takes one read, and writes nothing.
func (q *Queue) Trace(ctx context.Context, changes ...*Change) (Traced, error) {
	past, err := q.readPast(ctx, changes)
	if err != nil {
		return Traced{}, err
	}
	traced := Traced{Names: map[object.ID]string{}}
	for _, c := range changes {
		own, each := union(c.tipPushers()), map[object.ID][]Pusher{}
		for _, id := range c.Commits {
			p := past[id]
			if isNew := p.first == nil && !p.wasTipBefore(c); isNew && id != c.Commit {
				p.first = own
				traced.notes = append(traced.notes, put(q.key(refstore.KindOutcome, byPushers+id.String()), refstore.Absent, own))
			}
			each[id] = p.first
			for _, earlier := range p.asTip {
				each[id] = union(each[id], earlier.tipPushers())
				if earlier.Name != "" {
					traced.Names[id] = earlier.Name
				}
			}
		}
		each[c.Commit] = union(each[c.Commit], own)
		c.setPushers(each)
	}
	return traced, nil
}

// Remember stores who has brought the commits that were new to Trace.
func (q *Queue) Remember(ctx context.Context, traced Traced) error {
	for steps := range slices.Chunk(traced.notes, refstore.MaxSteps) {
		if _, err := q.DB.SwapNotes(ctx, q.Permit, steps...); err != nil {
			return err
		}
	}
	return nil
}

// past is what a queue remembers of a commit: who first brought it beneath a tip, and its outcome and record as a tip, in that order.
type past struct {
	first []Pusher
	asTip []*Change
}

func (p *past) wasTipBefore(c *Change) bool {
	return slices.ContainsFunc(p.asTip, func(other *Change) bool { return other.version == refstore.Absent || !other.Queued.After(c.Queued) })
}

func (q *Queue) readPast(ctx context.Context, changes []*Change) (map[object.ID]*past, error) {
	const keysPerCommit = 3
	all := map[object.ID]*past{}
	var ids []object.ID
	var keys []refstore.Key
	for _, c := range changes {
		for _, id := range c.Commits {
			if name := id.String(); all[id] == nil {
				all[id], ids = &past{}, append(ids, id)
				keys = append(keys, q.key(refstore.KindOutcome, byPushers+name), q.key(refstore.KindOutcome, byCommit+name), q.key(refstore.KindQueued, byCommit+name))
			}
		}
	}
	records, err := q.DB.ReadNotes(ctx, keys...)
	for i, r := range records {
		p := all[ids[i/keysPerCommit]]
		switch {
		case r.Kind == refdb.Absent:
		case i%keysPerCommit == 0:
			err = decode(r, &p.first)
		default:
			var c *Change
			c, err = decodeChange(r)
			p.asTip = append(p.asTip, c)
		}
		if err != nil {
			break
		}
	}
	return all, err
}

// SharePushers tells each waiting change of those who have queued one of its commits since it came. It returns those to save.
func SharePushers(changes []*Change) (changed []*Change) {
	byTip := map[object.ID]*Change{}
	for _, c := range changes {
		if c.Stage == Waiting {
			byTip[c.Commit] = c
		}
	}
	for _, c := range changes {
		isLowerTip := func(id object.ID) bool { return id != c.Commit && byTip[id] != nil }
		if c.Stage != Waiting || !c.IsTraced() || !slices.ContainsFunc(c.Commits, isLowerTip) {
			continue
		}
		each, isNews := c.PushersOf(), false
		for _, id := range c.Commits {
			if isLowerTip(id) {
				known := len(union(each[id]))
				each[id] = union(each[id], byTip[id].tipPushers())
				isNews = isNews || len(each[id]) > known
			}
		}
		if isNews {
			c.setPushers(each)
			changed = append(changed, c)
		}
	}
	return changed
}
