package etcdgroup

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
)

// A resume keeps its history's id, so the absent members rejoin with their disks. But one of them may have been recovered
// meanwhile, and that recovery must not pass for a descendant of what the others go on to write.
//
//	         +-- recovered from A, which had reached term 4 ---- A
//	A, B, C  |
//	         +-- resumed in term 5 ----------------------------- B, C
//
// So a resume notes its first term, and a recovery notes the last that it knew of. One that knew of less is a rival.

// Reached has, for each recovery epoch of a lineage, the latest term that a resume or a recovery has noted.
type Reached map[uint64]uint64

func reaching(term uint64) Reached { return Reached{recoveryEpoch(term): term} }

// with returns the later term of each epoch, and changes neither operand.
func (r Reached) with(other Reached) Reached {
	both := Reached{}
	maps.Copy(both, r)
	for epoch, term := range other {
		both[epoch] = max(both[epoch], term)
	}
	return both
}

// descendsFrom is Lineage.descendsFrom, except that a recovery does not descend from a resume of which it knew nothing.
func (m Membership) descendsFrom(other Membership) bool {
	if m.Lineage.supersedes(other.Lineage) {
		return m.Reached[other.RecoveryEpoch] >= other.Reached[other.RecoveryEpoch]
	}
	return m.Lineage.descendsFrom(other.Lineage)
}

// reached returns what a recovery notes. A log with an entry of a resume's term knows of it, whether or not its member was told.
func (s Reports) reached() (all Reached) {
	for _, report := range s {
		all = all.with(report.Reached).with(reaching(report.Last.Term))
	}
	return all
}

// reachedFile keeps a member's Reached in its folder.
type reachedFile struct {
	dir   string
	mu    sync.Mutex
	known Reached
}

func (f *reachedFile) path() string { return filepath.Join(f.dir, "reached") }

// load must follow any change of the folder.
func (f *reachedFile) load() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.known, _ = readChecked[Reached](f.path())
}

func (f *reachedFile) get() Reached {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.known
}

func (f *reachedFile) add(more Reached) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	both := f.known.with(more)
	if maps.Equal(both, f.known) {
		return nil
	}
	if err := errors.Join(os.MkdirAll(f.dir, 0o700), writeChecked(f.path(), both)); err != nil {
		return err
	}
	f.known = both
	return nil
}
