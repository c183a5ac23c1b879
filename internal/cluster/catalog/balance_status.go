package catalog

import (
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// Balancing is what a cluster has yet to move so that its nodes share the work. Health does not wait for any of it to begin.
type Balancing struct {
	Members int `json:"members"`
	Slots   int `json:"slots"`
	// SlotsToCopy have moved, or their members have, and their small packs are following.
	SlotsToCopy int `json:"slots_to_copy"`
	// PackBytes would even out the disks.
	PackBytes int64 `json:"pack_bytes"`
}

func (s *Status) judgeBalance(state *cluster.State, pongs []*pong) {
	l := newLayout(state)
	b := Balancing{Members: len(l.nextMoves(groupsOf(state), func(move) bool { return true })), Slots: slotsToMove(state)}
	b.SlotsToCopy = new(state.Redundancy.Moving()).Len()
	for _, pong := range pongs {
		if pong != nil {
			b.PackBytes += pong.Store.BytesToMove
		}
	}
	var left []string
	add := func(count int, what string) {
		if count > 0 {
			left = append(left, fmt.Sprintf(what, count))
		}
	}
	add(b.Members, "%d of the groups' members")
	add(b.Slots, "%d of the slots")
	add(b.SlotsToCopy, "the small packs of %d slots")
	add(int((b.PackBytes+1<<20-1)>>20), "%d MiB of packs")
	if slices.ContainsFunc(pongs, func(p *pong) bool { return p != nil && p.Store.CopiesBehind }) {
		left = append(left, "the standby copies of trunks and directories")
	}
	s.Balancing, s.Balanced = b, len(left) == 0 && !l.wantsShard()
	if len(left) > 0 && s.Health == Healthy {
		s.note(Healthy, "It is safe, but not yet balanced. It has still to move %s.", list(left, "and"))
	}
}

// slotsToMove counts those that shards lack of an even share.
func slotsToMove(state *cluster.State) (count int) {
	owned := map[cluster.ShardID]int{}
	for _, id := range state.Owners {
		owned[id]++
	}
	for id := range state.Shards {
		count += max(cluster.Slots/len(state.Shards)-owned[id], 0)
	}
	return count
}
