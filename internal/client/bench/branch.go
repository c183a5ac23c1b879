package bench

import (
	"slices"
	"sync"

	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
)

// branch is one user's task. Its name is never used again.
type branch struct {
	name   string     // without refs/heads/
	base   int        // the position of trunk that it starts from
	start  synth.Work // that commit, checked out
	work   synth.Work // its tip, checked out
	before synth.Work // the parent of its tip, for an amend
	tip    *commit

	mu    sync.Mutex
	sent  []*commit // every tip that it may have had, with nil for none
	acked int       // the index in sent of the last that was acknowledged
}

// commit keeps only what it takes to recognise its objects, or to make them again.
type commit struct {
	parent  *commit // nil if the parent is on trunk
	depth   int     // the number of its ancestors on the branch
	change  synth.Change
	entries []synth.Entry // the commit's own comes first
}

// id is zero for no commit.
func (c *commit) id() object.ID {
	if c == nil {
		return object.ID{}
	}
	return c.entries[0].ID
}

// since returns the commits that lead to c and not to owned, oldest first.
func (c *commit) since(owned *commit) (commits []*commit) {
	for c != nil && c != owned {
		if owned != nil && owned.depth > c.depth {
			owned = owned.parent // an amend replaced it
		} else {
			commits, c = append(commits, c), c.parent
		}
	}
	slices.Reverse(commits)
	return commits
}

// replay makes the commits that lead to last again, and puts those after its ancestor owned in the pack.
func (b *branch) replay(corpus *synth.Corpus, last, owned *commit, pack *synth.Pack) {
	work := b.start
	for _, c := range owned.since(nil) {
		work = corpus.Commit(work, c.change, new(synth.Pack))
	}
	for _, c := range last.since(owned) {
		work = corpus.Commit(work, c.change, pack)
	}
}

// sending notes that readers may see a new tip from now on.
func (b *branch) sending(tip *commit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sent = append(b.sent, tip)
}

// acknowledged notes that readers who start from now on must see the last tip sent, or a newer one.
func (b *branch) acknowledged() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.acked = len(b.sent) - 1
}

// beginRead returns the judge of a read that is about to start, which finds the tip that it saw.
func (b *branch) beginRead() func(seen object.ID) (*commit, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	oldest := b.acked
	return func(seen object.ID) (*commit, error) {
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, c := range b.sent[oldest:] {
			if c.id() == seen {
				return c, nil
			}
		}
		return nil, wrong("%s was shown at %s after %s was acknowledged", b.name, seen, b.sent[oldest].id())
	}
}
