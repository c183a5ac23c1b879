package checks

import (
	"context"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/refstore"
)

// To push a part of a change as a tip splits it off, with the parts beneath it. They then go by the new name, in their notes and
// in each waiting change that has them.
//
//	waiting   A─B─C as "one"    A─D as "two"
//	pushed    A─B as "three"                    A is now a part of "three", whose next version may replace A─D.
//
// The split writes the notes, and then reads the queue. A stack stores its record, and then reads the notes again.
// So if the two race, at least one sees the other.

// split is the parts that a change has taken, and the NameKey that they now have.
type split struct {
	by    object.ID
	name  string
	parts map[object.ID]bool
}

// splitOff gives a change whose tip is a part of another the parts beneath that, which stay its own when the tip is amended.
func (t *Traced) splitOff(c *Change, pasts map[object.ID]*past) {
	tip := pasts[c.Commit]
	if tip == nil { // The branch has it already.
		return
	}
	from, taken := tip.first, split{c.Commit, c.nameKey(), map[object.ID]bool{}}
	if from == nil || from.Name == "" || from.Name == taken.name {
		return
	}
	for _, id := range c.Commits {
		p := pasts[id]
		if id == c.Commit || p.first == nil {
			continue
		}
		if p.first.Name == from.Name {
			p.first.Name, t.arrived[id] = taken.name, p
		}
		if p.first.Name == taken.name { // An earlier try may have got as far as the note.
			taken.parts[id] = true
		}
	}
	if len(taken.parts) > 0 {
		t.splits = append(t.splits, taken)
	}
}

func (s split) concerns(c *Change) bool {
	isLive := c.Stage == Waiting || c.Stage == Arriving
	return isLive && c.Commit != s.by && slices.ContainsFunc(c.Commits, func(id object.ID) bool { return s.parts[id] })
}

// follow moves the parts of a split to their new name, and reports whether any had another.
func (c *Change) follow(s split) bool {
	parts := map[string][]object.ID{}
	nameOf := map[object.ID]string{}
	for name, ids := range c.Parts {
		for _, id := range ids {
			nameOf[id] = name
		}
	}
	for _, id := range slices.Backward(c.Commits) {
		name := nameOf[id]
		if s.parts[id] && id != c.Commit {
			name = s.name
		}
		if name != "" && name != c.nameKey() {
			parts[name] = append(parts[name], id)
		}
	}
	isNews := !maps.EqualFunc(parts, c.Parts, slices.Equal)
	c.Parts = parts
	return isNews
}

// Redirect has some changes follow the splits that were traced. It returns those to save.
func (t Traced) Redirect(changes []*Change) (changed []*Change) {
	for _, c := range changes {
		isNews := false
		for _, s := range t.splits {
			isNews = s.concerns(c) && c.follow(s) || isNews
		}
		if isNews {
			changed = append(changed, c)
		}
	}
	return changed
}

// TellStacks is Redirect for all of the queue, once Remember has stored the notes. A push whose record it rewrites begins again.
func (q *Queue) TellStacks(ctx context.Context, traced Traced) error {
	if len(traced.splits) == 0 {
		return nil
	}
	own := Queue{DB: q.DB, Repo: q.Repo, Branch: q.Branch, Permit: q.Permit}
	return Retry(ctx, func() error {
		stacks, err := own.read(ctx, func(c *Change) bool { return len(traced.Redirect([]*Change{c})) > 0 })
		var waiting []*Change
		for _, c := range stacks {
			if c.Stage == Waiting {
				waiting = append(waiting, c)
			} else if err := own.Admit(ctx, c); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		return own.Save(ctx, waiting...)
	})
}

func namedIn(pasts map[object.ID]*past) map[object.ID]refstore.Version {
	named := map[object.ID]refstore.Version{}
	for id, p := range pasts {
		if p.first != nil && p.first.Name != "" {
			named[id] = p.firstVersion
		}
	}
	return named
}

// Confirm fails with a conflict if any part that was traced has since been split off.
func (q *Queue) Confirm(ctx context.Context, traced Traced) error {
	ids := slices.Collect(maps.Keys(traced.named))
	keys := make([]refstore.Key, len(ids))
	for i, id := range ids {
		keys[i] = q.key(refstore.KindOutcome, byArrival+id.String())
	}
	records, err := q.DB.ReadNotes(ctx, keys...)
	for i, r := range records {
		if r.Version != traced.named[ids[i]] {
			return &refstore.ConflictError{}
		}
	}
	return err
}
