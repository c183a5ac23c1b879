package webhook

import (
	"bytes"
	"cmp"
	"context"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/browse"
)

// These bound one payload (I7).
const (
	maxCommits      = 100
	maxFiles        = 3000
	maxMessageBytes = 16 << 10
)

type commit struct {
	ID     object.ID `json:"id"`
	TreeID object.ID `json:"tree_id"`
	// Distinct is false for what another ref has taken from trunk.
	Distinct  bool      `json:"distinct"`
	Message   string    `json:"message"`
	Timestamp time.Time `json:"timestamp"`
	URL       string    `json:"url"`
	Author    person    `json:"author"`
	Committer person    `json:"committer"`
	Added     []string  `json:"added"`
	Removed   []string  `json:"removed"`
	Modified  []string  `json:"modified"`
}

type person struct {
	Name  string `json:"name"`
	Email string `json:"email"`
}

func personOf(line []byte) person {
	s := object.ParseSignature(line[:min(len(line), maxMessageBytes)])
	return person{s.Name, s.Email}
}

// walk lists the commits of one push.
type walk struct {
	*push
	// base has the commits that are not listed. It and trunk may be zero.
	base, trunk objectdb.Root
	seen        map[object.ID]bool
	files       int
}

// addCommits lists what the new tip has and the old one lacks, parents first. A new ref is compared with trunk, and a tag lists none.
func (p *push) addCommits(ctx context.Context, r *objectdb.Reader) error {
	tip, err := browse.Commit(ctx, r, p.After.String())
	if err != nil {
		return err
	}
	w := walk{push: p, seen: map[object.ID]bool{}}
	if p.Ref != r.Repo.Trunk {
		trunk, err := r.RefDB.Trunk(ctx, r.Repo)
		if err == nil && trunk.Exists() {
			w.trunk, err = browse.Root(ctx, r, trunk.Tip)
		}
		if err != nil {
			return err
		}
	}
	if p.HeadCommit, err = w.describe(ctx, tip); err != nil || strings.HasPrefix(p.Ref, "refs/tags/") {
		return err
	}
	switch {
	case len(tip.Parents) == 1 && tip.Parents[0] == p.Before:
		p.Commits = append(p.Commits, p.HeadCommit)
		return nil
	case p.Created:
		w.base = w.trunk
	default:
		if w.base, err = browse.Commit(ctx, r, p.Before.String()); err != nil {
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
	if old, err := reaches(ctx, w.base, root); old || err != nil {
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

func (w *walk) describe(ctx context.Context, root objectdb.Root) (*commit, error) {
	text, unread := browse.Text(ctx, root)
	parsed, malformed := object.ParseCommit(text)
	onTrunk, err := reaches(ctx, w.trunk, root)
	if err := cmp.Or(unread, malformed, err); err != nil {
		return nil, err
	}
	const lastSecond = 253402300799 // JSON has no later year than 9999.
	message := bytes.TrimRight(parsed.Message[:min(len(parsed.Message), maxMessageBytes)], "\n")
	c := &commit{
		ID: root.ID, TreeID: root.Tree, Distinct: !onTrunk, Message: string(message), Timestamp: time.Unix(min(root.Time, lastSecond), 0).UTC(),
		URL: w.Repository.HTMLURL + "/commit/" + root.ID.String(), Author: personOf(parsed.Author), Committer: personOf(parsed.Committer),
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
