package bench

import (
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
)

// branch is one task. Its name is never used again. Only the user who works on it touches the fields before mu.
type branch struct {
	name   string     // without refs/heads/
	base   int        // the position of trunk that it starts from
	start  synth.Work // that commit, checked out
	work   synth.Work // its tip, checked out
	before synth.Work // the parent of its tip, for an amend
	tip    *commit
	// opening is the kind of the push that begins its user's work on it, until one is acknowledged.
	opening string
	// reviewer may be nil, and never changes.
	reviewer *user

	mu     sync.Mutex
	sent   []sentTip         // every tip that it may have had
	clones map[*user]*commit // the tip that each user's clone last got, on an ordinary day
}

// sentTip has a nil commit for no branch. It has no time of acknowledgement if the push failed, or is under way.
type sentTip struct {
	commit       *commit
	acknowledged time.Time
}

// commit keeps only what it takes to recognise its objects, or to make them again.
type commit struct {
	parent  *commit // nil if the parent is on trunk
	depth   int     // the number of its ancestors on the branch, or onTrunk
	change  synth.Change
	entries []synth.Entry // the commit's own comes first
}

// onTrunk is the depth of the tip of a branch that has no commit of its own.
const onTrunk = -1

// own returns nil for a commit of trunk.
func (c *commit) own() *commit {
	if c == nil || c.depth == onTrunk {
		return nil
	}
	return c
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
	c, owned = c.own(), owned.own()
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

// checkOut has the branch's user go on from a tip.
func (b *branch) checkOut(corpus *synth.Corpus, tip *commit) {
	b.tip, b.work = tip, b.start
	for _, c := range tip.since(nil) {
		b.before, b.work = b.work, corpus.Commit(b.work, c.change, new(synth.Pack))
	}
}

// sending notes that readers may see a new tip from now on.
func (b *branch) sending(tip *commit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sent = append(b.sent, sentTip{commit: tip})
}

// acknowledged notes that readers who start from now on must see the last tip sent, or a newer one.
func (b *branch) acknowledged() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sent[len(b.sent)-1].acknowledged = time.Now()
}

// judge finds the tip that a read saw, given when the read began. It is nil for no branch.
func (b *branch) judge(began time.Time, seen object.ID) (*commit, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := len(b.sent) - 1; ; i-- {
		sent := b.sent[i]
		if sent.commit.id() == seen {
			return sent.commit, nil
		}
		precedesRead := !sent.acknowledged.IsZero() && sent.acknowledged.Before(began)
		if precedesRead || i == 0 {
			return nil, wrong("%s was shown at %s after %s was acknowledged", b.name, seen, sent.commit.id())
		}
	}
}

// mayBeAbsent reports whether a read that began then may find no such branch.
func (b *branch) mayBeAbsent(began time.Time) bool {
	_, err := b.judge(began, object.ID{})
	return err == nil
}

// mayHaveDropped reports whether a push that was sent after a commit's amends it or deletes the branch.
func (b *branch) mayHaveDropped(c *commit) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, sent := range slices.Backward(b.sent) {
		if sent.commit == c {
			break
		}
		if len(c.since(sent.commit)) > 0 {
			return true
		}
	}
	return false
}

// inClone returns the tip that a user last pushed or fetched.
func (b *branch) inClone(u *user) *commit {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.clones[u]
}

func (b *branch) setInClone(u *user, tip *commit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.clones == nil {
		b.clones = map[*user]*commit{}
	}
	b.clones[u] = tip
}
