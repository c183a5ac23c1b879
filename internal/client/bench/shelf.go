package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/protocol"
)

// shelf holds the branches that a user owns and is not working on. It keeps its size however long the run is: a user who
// has taken one off, or lost one to a takeover, does not delete the next branch that it finishes.
type shelf struct {
	mu   sync.Mutex
	size int
	// The run began with old branches 0 to size-1. Those from untouched on cost no memory.
	untouched int
	worked    []*branch
}

const oldMark = "old-"

func oldName(u *user, number int) string {
	return branchPrefix(u.name) + oldMark + strconv.Itoa(number)
}

func isOld(name string) bool { return strings.Contains(name, oldMark) }

// shelfSize draws from an exponential distribution: at a mean of 66, half own under 46, and one in fifty over 256.
// It uses the golden ratio in place of chance, so that the few users who make most pushes own as many in every run.
func (r *run) shelfSize(user int) int {
	if r.Skew == 1 {
		return r.Own - 1
	}
	_, quantile := math.Modf(float64(user+1) * math.Phi)
	return int(math.Round(-math.Log(1-quantile) * float64(r.Own-1)))
}

// fillShelves has each user create its old branches, at trunk's tip.
func (r *run) fillShelves(ctx context.Context) error {
	r.day.oldBase = r.trunk.newest()
	tip := r.trunk.between(r.day.oldBase-1, r.day.oldBase)[0].id
	r.day.oldTip = &commit{depth: onTrunk, entries: []synth.Entry{{ID: tip}}}
	var made atomic.Int64
	began := time.Now()
	err := inParallel(ctx, r.Users, func(i int) error {
		u := &r.users.users[i]
		u.shelf.size, u.synced = r.shelfSize(i), r.day.oldBase
		updates := make([]protocol.Update, u.shelf.size)
		for number := range updates {
			updates[number] = protocol.Update{Ref: "refs/heads/" + oldName(u, number), New: tip}
		}
		for some := range slices.Chunk(updates, refsPerPush) {
			if err := r.pushSealed(u.name, new(synth.Pack).Seal(), some...); err != nil {
				return err
			}
		}
		made.Add(int64(len(updates)))
		return nil
	})
	fmt.Fprintf(r.Progress, "%d users made %d old branches in %.0f s\n", r.Users, made.Load(), time.Since(began).Seconds())
	return err
}

// offer shelves a branch if there is room for it, or if it must be kept anyway.
func (s *shelf) offer(b *branch, anyway bool) (kept bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !anyway && len(s.worked) >= s.untouched {
		return false
	}
	b.work, b.before = synth.Work{}, synth.Work{} // checkOut makes them again
	s.worked = append(s.worked, b)
	return true
}

// takeFromShelf gives a user any one of an owner's branches, or nil if there is none.
func (r *run) takeFromShelf(owner, u *user) (*branch, error) {
	s := &owner.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	held := len(s.worked) + s.size - s.untouched
	if held == 0 {
		return nil, nil
	}
	if i := rand.N(held); i < len(s.worked) {
		b := s.worked[i]
		s.worked = slices.Delete(s.worked, i, i+1)
		return b, nil
	}
	b, err := r.newBranch(oldName(owner, s.untouched), r.day.oldBase, r.day.oldTip)
	if err == nil {
		s.untouched++
		r.audits(u, b)
	}
	return b, err
}

// countMissing counts the user's own branches that are not among the names that a read found. The caller holds the user,
// so its shelf can only have lost branches meanwhile, or got back one that a takeover left as it was.
func (u *user) countMissing(names map[string]bool, began time.Time) (missing int) {
	lacks := func(b *branch) {
		if !names[b.name] && !b.mayBeAbsent(began) {
			missing++
		}
	}
	if u.branch != nil && u.branch.opening != pushTakeover {
		lacks(u.branch)
	}
	s := &u.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.worked {
		lacks(b)
	}
	for number := s.untouched; number < s.size; number++ {
		if !names[oldName(u, number)] {
			missing++
		}
	}
	return missing
}
