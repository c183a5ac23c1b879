package bench

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
)

// The basic load has users with one branch each, and a stranger for each fetch. An ordinary day has the same pushes, but:
//
//   - Users own many branches (shelf.go). A task may go back to one of those, or take over another user's.
//   - CI makes the fetches that follow a push, under a few names, and half of them by id. On some branches a reviewer makes one.
//   - Users run a plain `git fetch`, and many do so at once when trunk moves (plain.go).
//   - Every ref of every listing is checked (listing.go).
//
// The shares are guesses. journal/ordinary-day.md has the reasons.
const (
	returnShare, takeoverShare = 0.15, 0.05 // of tasks
	reviewedShare              = 0.2        // of branches
	byIDShare                  = 0.5        // of CI's fetches
	herdShare                  = 1.0 / 3    // of plain fetches
	ciNames                    = 4
)

// The kinds of fetch that users make, as the report names them.
const (
	fetchReview   = "fetch/review"
	fetchTakeover = "fetch/takeover"
	fetchUnlisted = "fetch/unlisted"
	fetchPlain    = "fetch/plain"
	fetchHerd     = "fetch/herd"
)

// day is the state of an ordinary day.
type day struct {
	returns, takeovers float64 // the shares of tasks, which tests raise
	// branches has each branch that was worked on, by name, until a while after its deletion.
	branches sync.Map
	// oldTip is the commit of trunk that the other branches are at, and oldBase its position.
	oldTip  *commit
	oldBase int
	// herd counts the plain fetches that wait for trunk to move.
	herd atomic.Int64
}

func (r *run) someCIName() string { return fmt.Sprint(r.name, "-ci-", rand.N(ciNames)) }

func (r *run) someUser() *user { return &r.users.users[rand.N(r.Users)] }

func (r *run) someReviewer() *user {
	if rand.Float64() < reviewedShare {
		return r.someUser()
	}
	return nil
}

// resumeSomeTask may give the user an old branch to work on.
func (r *run) resumeSomeTask(u *user, due time.Time) (node string, _ error) {
	owner, opening := u, pushReturn
	switch draw := rand.Float64(); {
	case draw < r.day.takeovers:
		owner, opening = r.someUser(), pushTakeover
	case draw >= r.day.takeovers+r.day.returns:
		return "", nil
	}
	b, err := r.takeFromShelf(owner, u)
	if b == nil {
		return "", err
	}
	if owner == u {
		opening = pushReturn
	} else if node, err = r.fetchAs(u, b, fetchTakeover, due); err != nil {
		owner.shelf.offer(b, true)
		return node, err
	}
	b.checkOut(r.corpus, b.tip)
	b.opening, u.branch, u.synced = opening, b, max(u.synced, b.base)
	return node, nil
}

// fetchAs is `git fetch origin NAME` in a user's clone.
func (r *run) fetchAs(u *user, b *branch, series string, due time.Time) (node string, _ error) {
	s := r.open(u.name, r.Token, due)
	defer s.Close()
	tip, checking, err := r.fetchBranch(s, b, b.inClone(u), remote.Fetch{NoDestination: true})
	if err == nil {
		b.setInClone(u, tip)
	}
	r.record.Ended(series, s.Node(), due.Add(checking), err)
	return s.Node(), err
}

// fetchAndPushAgain is what the guide tells a user whose push failed since its branch was not shown. It is all one wait.
func (r *run) fetchAndPushAgain(u *user, kind string, due time.Time) (node string, err error) {
	if node, err = r.fetchAs(u, u.branch, fetchUnlisted, due); err != nil {
		return node, err
	}
	return r.pushBranch(u, kind, due)
}

// forget drops a deleted branch once no listing that may rightly show it is still to be checked. An old branch stays,
// or it would pass for one that no one has touched.
func (r *run) forget(b *branch) {
	if r.Ordinary && !isOld(b.name) {
		name := b.name
		time.AfterFunc(2*r.Timeout, func() { r.day.branches.Delete(name) })
	}
}
