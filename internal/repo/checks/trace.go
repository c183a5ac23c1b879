package checks

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Traced is what Trace has found, beside the Pushers and Parts that it sets.
type Traced struct {
	// Names has what each commit was called by -o change, when it was last pushed as a tip.
	Names map[object.ID]string
	// arrived has the commits that have come for the first time, or have passed to another change.
	arrived map[object.ID]*past
	// named has the versions of the notes that gave a commit a name, and splits what the changes have taken from others.
	named  map[object.ID]refstore.Version
	splits []split
	// queuers are those that the repository has yet to be told of, and unread those of the commits whose notes it could not read.
	queuers, unread Queuers
}

// arrival says how a commit first came to a queue, if that was beneath a tip.
type arrival struct {
	Pushers []Pusher `json:"pushers"`
	// Name is the NameKey of that change, if it had one, or of the one that has since been split off with it.
	Name string `json:"name,omitempty"`
	// Queued is when that change came.
	Queued time.Time `json:"queued,omitzero"`
}

// Trace completes the records of some changes from the pasts of their commits. The oldest change comes first. It writes nothing.
func (q *Queue) Trace(ctx context.Context, repo *cluster.Repo, changes ...*Change) (Traced, error) {
	var ids []object.ID
	for _, c := range changes {
		ids = append(ids, c.Commits...)
	}
	pasts, err := q.readPasts(ctx, ids)
	if err != nil {
		return Traced{}, err
	}
	queuers, err := q.earlierQueuers(ctx, repo, ids)
	if err != nil {
		return Traced{}, err
	}
	traced := Traced{Names: map[object.ID]string{}, arrived: map[object.ID]*past{}, queuers: Queuers{}, unread: Queuers{}}
	traced.named = namedIn(pasts)
	for _, c := range changes {
		each := map[object.ID][]Pusher{}
		for _, id := range c.Commits {
			each[id] = traced.follow(c, id, pasts[id], queuers[id])
			known, isRead := queuers[id]
			if all := union(known, each[id]); !isRead {
				traced.unread[id] = union(traced.unread[id], all)
			} else if len(all) > len(known) {
				traced.queuers[id] = union(traced.queuers[id], all)
			}
		}
		each[c.Commit] = union(each[c.Commit], c.tipPushers())
		c.setPushers(each)
		traced.splitOff(c, pasts)
		c.setParts(pasts)
	}
	return traced, nil
}

// follow takes in the past of one commit of a change, and returns its pushers.
func (t *Traced) follow(c *Change, id object.ID, p *past, queuers []Pusher) []Pusher {
	if isNew := p.first == nil && !p.wasTipBefore(c); isNew && id != c.Commit {
		p.first = &arrival{Pushers: queuers, Name: c.nameKey(), Queued: c.Queued}
		if len(queuers) == 0 {
			p.first.Pushers = union(c.tipPushers())
		}
		t.arrived[id] = p
	} else if id != c.Commit && p.overlooked(c) {
		p.first = &arrival{Pushers: union(c.tipPushers(), p.first.Pushers), Name: c.nameKey(), Queued: c.Queued}
		t.arrived[id] = p
	}
	pushers := queuers
	if p.first != nil {
		pushers = union(p.first.Pushers, queuers)
	}
	for _, earlier := range p.asTip {
		pushers = union(pushers, earlier.tipPushers())
		if earlier.Name != "" {
			t.Names[id] = earlier.Name
		}
	}
	if id == c.Commit {
		return union(pushers, c.tipPushers())
	}
	return pushers
}

func (c *Change) nameKey() string {
	if c.Name == "" {
		return ""
	}
	return NameKey(c.Name)
}

// Remember stores what was new to Trace.
func (q *Queue) Remember(ctx context.Context, repo *cluster.Repo, traced Traced) error {
	var notes []refstore.Step
	for id, p := range traced.arrived {
		notes = append(notes, put(q.key(refstore.KindOutcome, byArrival+id.String()), p.firstVersion, p.first))
	}
	for steps := range slices.Chunk(notes, refstore.MaxSteps) {
		if _, err := q.DB.SwapNotes(ctx, q.Permit, steps...); err != nil {
			return err
		}
	}
	return q.keepQueuers(ctx, repo, traced.queuers, traced.unread)
}

// past is what a queue remembers of a commit: how it first came beneath a tip, and its outcome and record as a tip, in that order.
type past struct {
	first        *arrival
	firstVersion refstore.Version
	asTip        []*Change
}

func (p *past) wasTipBefore(c *Change) bool {
	return slices.ContainsFunc(p.asTip, func(other *Change) bool { return other.version == refstore.Absent || !other.Queued.After(c.Queued) })
}

// overlooked reports whether a change was waiting with the commit when that was taken for new. Release 0.5 writes no notes.
func (p *past) overlooked(c *Change) bool {
	return p.first != nil && c.version != refstore.Absent && c.Queued.Before(p.first.Queued) && !p.wasTipBefore(c)
}

func (q *Queue) readPasts(ctx context.Context, commits []object.ID) (map[object.ID]*past, error) {
	const keysPerCommit = 3
	all := map[object.ID]*past{}
	var ids []object.ID
	var keys []refstore.Key
	for _, id := range commits {
		if name := id.String(); all[id] == nil {
			all[id], ids = &past{}, append(ids, id)
			keys = append(keys, q.key(refstore.KindOutcome, byArrival+name), q.key(refstore.KindOutcome, byCommit+name), q.key(refstore.KindQueued, byCommit+name))
		}
	}
	records, err := q.DB.ReadNotes(ctx, keys...)
	for i, r := range records {
		p := all[ids[i/keysPerCommit]]
		switch {
		case r.Kind == refdb.Absent:
		case i%keysPerCommit == 0:
			p.firstVersion, err = r.Version, decode(r, &p.first)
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

// StillParts returns those of some Parts, the latest first, that have not since been pushed as a tip or beneath one of the others.
func (q *Queue) StillParts(ctx context.Context, parts []object.ID) ([]object.ID, error) {
	pasts, err := q.readPasts(ctx, parts)
	if i := slices.IndexFunc(parts, func(id object.ID) bool { return len(pasts[id].asTip) > 0 }); i >= 0 {
		parts = parts[:i]
	}
	return parts, err
}

// OwnParts returns those of some of a change's Commits that are parts of it, by the name that it has.
func (q *Queue) OwnParts(ctx context.Context, c *Change, commits []object.ID) ([]object.ID, error) {
	pasts, err := q.readPasts(ctx, commits)
	return slices.DeleteFunc(slices.Clone(commits), func(id object.ID) bool {
		p := pasts[id]
		return p.first == nil || p.first.Name != c.nameKey() || len(p.asTip) > 0
	}), err
}

// setParts leaves out a part that has become a tip, and with it those beneath, which are now that change's.
func (c *Change) setParts(pasts map[object.ID]*past) {
	c.Parts = map[string][]object.ID{}
	isTaken := map[string]bool{"": true}
	for _, id := range slices.Backward(c.Commits) {
		switch p := pasts[id]; {
		case p.first == nil || isTaken[p.first.Name]:
		case id == c.Commit || len(p.asTip) > 0:
			isTaken[p.first.Name] = true
		case p.first.Name != c.nameKey():
			c.Parts[p.first.Name] = append(c.Parts[p.first.Name], id)
		}
	}
}

// PartsLeftOutBy returns the change's Parts that came under the name of another change, and that this version of it lacks.
func (c *Change) PartsLeftOutBy(version *Change) []object.ID {
	if version.Name == "" || len(c.Parts) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Parts[NameKey(version.Name)]), func(id object.ID) bool { return slices.Contains(version.Commits, id) })
}
