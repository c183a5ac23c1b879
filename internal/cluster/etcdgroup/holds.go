package etcdgroup

import (
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
)

// holds names the sideloads that one member's node may not delete: those of entries that its disk may have, and does not know to be
// committed. After a crash it would take such a sideload for one that it never kept, and cut acknowledged writes from its log.
type holds struct {
	mu sync.Mutex
	// until has, for each name, an index that no such entry exceeds.
	until map[string]uint64
	// proposing counts the proposals whose entries have no index yet.
	proposing map[string]int
}

func holdsOn(disk Progress) *holds {
	h := &holds{until: map[string]uint64{}, proposing: map[string]int{}}
	for _, entry := range disk.doubtful {
		for _, name := range namesIn(entry.Entry) {
			h.add(name, entry.GetIndex())
		}
	}
	return h
}

func (h *holds) add(name string, index uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.until[name] = max(h.until[name], index)
}

func (h *holds) beginProposal(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.proposing[name]++
}

// endProposal is given the end of the log, once Raft has taken the proposal or dropped it.
func (h *holds) endProposal(name string, last uint64) {
	h.add(name, last)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.proposing[name]--; h.proposing[name] == 0 {
		delete(h.proposing, name)
	}
}

func (h *holds) release(committed uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.until, func(_ string, index uint64) bool { return index <= committed })
}

func (h *holds) has(name string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.until[name] > 0 || h.proposing[name] > 0
}

// Held returns what says whether a sideload must stay for now. A name is held before it is given to Keep, so a store is safe
// if no Keep can find the sideload between that question and its deletion.
func (h *Host) Held() (isHeld func(name string) bool, _ error) {
	folders, err := os.ReadDir(h.dir)
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		shard, notShard := strconv.ParseUint(strings.TrimPrefix(folder.Name(), shardPrefix), 10, 32)
		if _, known := h.holds.Load(Group(shard)); notShard != nil || known {
			continue
		}
		var disk Progress // No member has read it yet. If it is damaged, none will start from it.
		dir := h.groupDir(Group(shard))
		midCut := isMidCut(dir)
		if err := withoutFaults(func() error { return disk.readLog(dir) }); isHindrance(err) || midCut && err != nil {
			return nil, fmt.Errorf("finding the packs that %s needs: %w", folder.Name(), err)
		}
		h.holds.LoadOrStore(Group(shard), holdsOn(disk))
	}
	return func(name string) bool {
		for _, group := range h.holds.Range {
			if group.(*holds).has(name) {
				return true
			}
		}
		return false
	}, nil
}

// resetHolds is for a member that is stopped, and has just read or cleared its disk.
func (m *Member) resetHolds(disk Progress) {
	m.holds = holdsOn(disk)
	m.host.holds.Store(m.group, m.holds)
}
