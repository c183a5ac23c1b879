package webhook

import (
	"cmp"
	"context"
	"strings"
	"time"
	"unicode/utf8"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/browse"
)

// These bound one payload (I7).
const (
	maxCommits   = 100
	maxFiles     = 3000
	maxTextBytes = 16 << 10
)

// summary is a commit as a merge_group has it.
type summary struct {
	ID        object.ID `json:"id"`
	TreeID    object.ID `json:"tree_id"`
	Message   string    `json:"message"`
	Timestamp time.Time `json:"timestamp"`
	Author    person    `json:"author"`
	Committer person    `json:"committer"`
}

// commit is one as a push has it.
type commit struct {
	summary
	// Distinct is false for what another ref has taken from trunk.
	Distinct bool     `json:"distinct"`
	URL      string   `json:"url"`
	Added    []string `json:"added"`
	Removed  []string `json:"removed"`
	Modified []string `json:"modified"`
}

type person struct {
	Name  string `json:"name"`
	Email string `json:"email"`
}

// omissions is part of every payload that has commits.
type omissions struct {
	// Truncated says that commits, files or text were left out.
	Truncated bool `json:"truncated,omitempty"`
}

// cut shortens a long text, between two characters.
func (o *omissions) cut(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	end := maxTextBytes
	for end > maxTextBytes-utf8.UTFMax && !utf8.RuneStart(text[end]) {
		end--
	}
	o.Truncated = true
	return strings.Clone(text[:end])
}

func (o *omissions) summarize(ctx context.Context, root objectdb.Root) (summary, error) {
	d, err := browse.Describe(ctx, root)
	return summary{
		ID: root.ID, TreeID: root.Tree, Message: o.cut(d.Message()), Timestamp: browse.Date(root.Time),
		Author: person{o.cut(d.Author.Name), o.cut(d.Author.Email)}, Committer: person{o.cut(d.Committer.Name), o.cut(d.Committer.Email)},
	}, err
}

// walk lists the commits of one push.
type walk struct {
	*push
	// Either of these may be zero.
	before, trunk objectdb.Root
	// borrowed is what borrowedBy returned.
	borrowed string
	// trunkUnread says that the push could not read trunk, and may have borrowed too little.
	trunkUnread bool
	// chosenTrunk is the branch that the same push is making the first trunk, if there is one.
	chosenTrunk string
	// trunkThen is trunk's tip at the time of the push, or zero if that is not known.
	trunkThen func() (objectdb.Root, error)
	seen      map[object.ID]bool
	files     int
}

// addCommits lists what the new tip has and the old one lacks, parents first. A new ref is compared with trunk, and a tag lists none.
func (p *push) addCommits(ctx context.Context, r *objectdb.Reader, e event) error {
	tip, err := browse.Commit(ctx, r, p.After)
	if err != nil {
		return err
	}
	w := walk{push: p, borrowed: e.detail, trunkUnread: refdb.HasMark(e.options, refdb.TrunkUnread), seen: map[object.ID]bool{}}
	w.chosenTrunk = refdb.ComingTrunkIn(e.options)
	addsOne := len(tip.Parents) == 1 && tip.Parents[0] == e.old
	if p.Ref != r.Repo.TrunkAt(e.time) {
		isOwn := tip.Line.Ref == p.Ref && !w.trunkUnread
		if err := w.readTrunk(ctx, r, e.time, addsOne && isOwn); err != nil {
			return err
		}
	}
	if p.HeadCommit, err = w.describe(ctx, tip); err != nil || strings.HasPrefix(p.Ref, "refs/tags/") {
		return err
	}
	switch {
	case addsOne:
		p.Commits = append(p.Commits, p.HeadCommit)
		return nil
	case !p.Created:
		if w.before, err = browse.Commit(ctx, r, p.Before); err != nil {
			return err
		}
	}
	return w.list(ctx, tip)
}

func reaches(ctx context.Context, from, ancestor objectdb.Root) (bool, error) {
	if from.ID.IsZero() {
		return false, nil
	}
	return from.Reaches(ctx, ancestor)
}

func (w *walk) list(ctx context.Context, root objectdb.Root) error {
	if old, err := w.isOld(ctx, root); old || err != nil {
		return err
	}
	if len(w.seen) == maxCommits {
		w.Truncated = true
		return nil
	}
	w.seen[root.ID] = true
	parents, err := root.ParentRoots(ctx)
	for _, parent := range parents {
		if err == nil && !w.seen[parent.ID] {
			err = w.list(ctx, parent)
		}
	}
	described := w.HeadCommit
	if err == nil && root.ID != described.ID {
		described, err = w.describe(ctx, root)
	}
	if err == nil {
		w.Commits = append(w.Commits, described)
	}
	return err
}

func (w *walk) isOld(ctx context.Context, root objectdb.Root) (bool, error) {
	if w.Created {
		return w.cameFromTrunk(ctx, root)
	}
	return reaches(ctx, w.before, root)
}

func (w *walk) describe(ctx context.Context, root objectdb.Root) (*commit, error) {
	said, unread := w.summarize(ctx, root)
	taken, err := w.cameFromTrunk(ctx, root)
	if err := cmp.Or(unread, err); err != nil {
		return nil, err
	}
	c := &commit{
		summary: said, Distinct: !taken, URL: w.Repository.HTMLURL + "/commit/" + root.ID.String(),
		Added: []string{}, Removed: []string{}, Modified: []string{},
	}
	return c, w.addFiles(ctx, c, root)
}

// addFiles compares a commit with its first parent. As on GitHub, a rename is a removal and an addition.
func (w *walk) addFiles(ctx context.Context, c *commit, root objectdb.Root) error {
	var from browse.Tree
	parents, err := root.ParentRoots(ctx)
	if len(parents) > 0 {
		from, err = browse.TreeOf(ctx, parents[0])
	}
	to, unread := browse.TreeOf(ctx, root)
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	diff, err := browse.Compare(ctx, from, to)
	if err != nil {
		return err
	}
	w.Truncated = w.Truncated || !diff.IsWhole()
	for _, file := range diff.Files {
		if w.files++; w.files > maxFiles {
			w.Truncated = true
			break
		}
		had, has := !file.Old.ID.IsZero(), !file.New.ID.IsZero()
		kept := had && has
		if kept && file.Old.Path == file.New.Path {
			c.Modified = append(c.Modified, file.New.Path)
			continue
		}
		if had {
			c.Removed = append(c.Removed, file.Old.Path)
		}
		if has {
			c.Added = append(c.Added, file.New.Path)
		}
	}
	return nil
}
