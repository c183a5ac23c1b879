package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	branchPrefix = "refs/heads/"
	tagPrefix    = "refs/tags/"

	// Names are refs/heads/RECORDER/GROUP/FAMILY, and a listing asks for one group.
	familiesPerGroup = 16
	hotFamilies      = 6
	// A family is left alone after a while. That keeps its history short enough to judge, and leaves
	// refs at rest, which only repair and compaction touch.
	maxHotUses   = 1500
	maxUsualUses = 60
)

// family is a ref, or a few refs whose names clash.
type family struct {
	group    string
	branches []*branch
	usesLeft int
}

type branch struct {
	ref, group string
	// steady branches only grow, so their lines get long enough to be compacted and borrowed.
	steady bool
	// tip is the latest that any client saw, and nil if it saw no ref.
	tip atomic.Pointer[commit]
}

// branches deals out the branches that clients work on, or the tags.
type branches struct {
	prefix string

	mu     sync.Mutex
	all    []*family
	active []*family // the first few are hot
}

// pick returns a branch that is in use.
func (bs *branches) pick() *branch {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	i, maxUses := rand.N(len(bs.active)), maxUsualUses
	if chance(0.2) {
		i = rand.N(hotFamilies)
	}
	if i < hotFamilies {
		maxUses = maxHotUses
	}
	if bs.active[i] == nil || bs.active[i].usesLeft == 0 {
		bs.active[i] = bs.found(i%6 == 1)
		bs.active[i].usesLeft = 1 + rand.N(maxUses)
		bs.active[i].branches[0].steady = i%3 == 0
	}
	bs.active[i].usesLeft--
	return oneOf(bs.active[i].branches)
}

// fresh returns a branch that no one else will write to. A push to it that is held up for however
// long is still not stale, so only the fence can stop it.
func (bs *branches) fresh() *branch {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	return bs.found(false).branches[0]
}

// apart is like fresh, but puts the branch in a group that is named, and so may have rules of its own.
func (bs *branches) apart(group string) *branch {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	return bs.foundIn(group, false).branches[0]
}

func (bs *branches) found(clashing bool) *family {
	return bs.foundIn(fmt.Sprint("g", len(bs.all)/familiesPerGroup), clashing)
}

func (bs *branches) foundIn(group string, clashing bool) *family {
	f := &family{group: bs.prefix + group + "/"}
	suffixes := []string{""}
	if clashing {
		suffixes = []string{"", "/a", "/a/b", "/c"}
	}
	for _, suffix := range suffixes {
		f.branches = append(f.branches, &branch{group: f.group, ref: fmt.Sprintf("%sf%d%s", f.group, len(bs.all), suffix)})
	}
	bs.all = append(bs.all, f)
	return f
}

// any returns a family that is or once was in use.
func (bs *branches) any() *family {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if len(bs.all) == 0 {
		return bs.found(false)
	}
	return oneOf(bs.all)
}

// recent returns the names that are in use, and the last to be dealt out.
func (bs *branches) recent(families int) (refs []string) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, f := range slices.Concat(bs.active, bs.all[max(0, len(bs.all)-families):]) {
		if f == nil {
			continue
		}
		for _, b := range f.branches {
			refs = append(refs, b.ref)
		}
	}
	slices.Sort(refs)
	return slices.Compact(refs)
}

// moveTo tells every branch where a listing showed it.
func (bs *branches) moveTo(tip func(ref string) *commit) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, f := range bs.all {
		for _, b := range f.branches {
			b.tip.Store(tip(b.ref))
		}
	}
}

// refs returns every name that was dealt out, whether or not it exists.
func (bs *branches) refs() (refs []string) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, f := range bs.all {
		for _, b := range f.branches {
			refs = append(refs, b.ref)
		}
	}
	return refs
}
