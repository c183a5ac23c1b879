package maintain

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
)

// This file decides which garbage is forfeited, or given up before its grace period is over. It does no I/O.

const (
	// Garbage must leave free one part in headroomShare of the room that live data leaves, or maxHeadroomBytes.
	headroomShare, maxHeadroomBytes = 3, 32 << 30
	// trifleBytes of a node's garbage always stay, since to give them up would make room for nothing.
	trifleBytes = 1 << 20
)

// An account is whose garbage a pin is: the credentials that pushed to its ref, taken together. So one that deletes
// another's branch, or pushes to it, mixes that with neither its own garbage nor the rest of the other's.
type account string

// noUndo is the account of the pins that only readers need.
const noUndo account = ""

// accountOf also reports whether the pin may ever be forfeited.
func accountOf(repo *cluster.Repo, pin *refdb.Record) (_ account, forfeitable bool) {
	switch {
	case repo == nil, repo.Is(cluster.Restoring):
		return noUndo, false
	case pin.Kind == refdb.ReplacedPacks:
		return noUndo, pin.Successor == nil // Otherwise it stands in for a pack that the bucket may yet lose.
	case pin.Kind != refdb.FormerLine, repo.HasBeenTrunk(pin.Ref()), repo.RuleFor(pin.Ref()).Protects():
		return noUndo, false
	case !servesUndo(pin):
		return noUndo, true
	}
	var credentials []string
	for _, owner := range owners.Of(pin) {
		credentials = append(credentials, owner.Credential)
	}
	slices.Sort(credentials)
	return account(cmp.Or(strings.Join(slices.Compact(credentials), " with "), "no one")), true
}

func servesUndo(pin *refdb.Record) bool { return pin.Discarded && !pin.Tip.IsZero() }

// forfeits holds, for each account, the time up to which its pins are given up.
type forfeits map[account]time.Time

func (f forfeits) cover(a account, made time.Time) bool { return !made.After(f[a]) }

func (f forfeits) extend(a account, upTo time.Time) {
	if !f.cover(a, upTo) {
		f[a] = upTo
	}
}

// lenders holds some shared lines, each with the position that refs need.
type lenders map[string]line.Position

func lenderKey(repo cluster.RepoID, id line.ID) string { return fmt.Sprintf("%d/%x", repo, id[:]) }

// livePacks returns how many of a pin's packs hold something that refs need.
func (l lenders) livePacks(pin *refdb.Record) int {
	if l == nil || pin.Line == nil || !pin.Line.Shared() {
		return 0
	}
	needed, known := l[lenderKey(pin.Key.Repo, pin.Line.ID)]
	if i := slices.IndexFunc(pin.Line.Packs, func(k line.Pack) bool { return k.After >= needed }); known && i >= 0 {
		return i
	}
	return len(pin.Line.Packs)
}

// keptBy reports whether a pin borrows more of any of the lines than refs need.
func (l lenders) keptBy(pin *refdb.Record) bool {
	return pin.Line != nil && len(l) > 0 && slices.ContainsFunc(pin.Line.Bases, func(base line.Base) bool {
		needed, listed := l[lenderKey(pin.Key.Repo, base.ID)]
		return listed && base.Position > needed
	})
}

// A verdict is all that has been given up.
type verdict struct {
	Forfeited forfeits
	// Lenders are the forfeited lines of which pins keep more than refs do. Those pins may be too light ever to be
	// chosen, so they go with it.
	Lenders lenders
}

func (v verdict) takes(a account, pin *refdb.Record) bool {
	return v.Forfeited.cover(a, pin.Time) || v.Lenders.keptBy(pin) && v.Forfeited.cover(noUndo, pin.Time)
}

// A lot is what an account's pins of about one age keep on one node.
type lot struct {
	Node    cluster.NodeID
	Account account
	// Made is the time of the youngest pin.
	Made  time.Time
	Bytes int64
}

// heaviestOf returns the account that has most undo among some lots.
func heaviestOf(lots []lot) (heaviest account) {
	weights := map[account]int64{}
	for _, l := range lots {
		if l.Account == noUndo {
			continue
		}
		weights[l.Account] += l.Bytes
		if weights[l.Account] > weights[heaviest] {
			heaviest = l.Account
		}
	}
	return heaviest
}

// shortfall is how much of its garbage a node must give up. What is temporary counts as room, since a write may yet fail,
// and a forfeit is for good.
func shortfall(disk cluster.DiskUsage, garbage int64) int64 {
	returning := disk.DeletedBytes + disk.TemporaryBytes
	if disk.StaysFullWithout(garbage + returning) {
		return 0
	}
	room := disk.Room() + returning
	headroom := min((room+garbage)/headroomShare, maxHeadroomBytes)
	return max(0, min(headroom-room, garbage-trifleBytes))
}

// chooseForfeits covers each node's shortfall: first with what serves no undo, and then always with the oldest lot of the
// account that has most left there. A lot that was made after ripe may still have readers with no lease. It counts, so
// that others do not pay for a burst, but is left to a later choice.
func chooseForfeits(disks map[cluster.NodeID]cluster.DiskUsage, lots []lot, ripe time.Time) forfeits {
	type holding struct {
		node    cluster.NodeID
		account account
	}
	type weighed struct {
		lot
		// weight is what its account has left on the node when its turn comes.
		weight int64
	}
	weights, garbage, byNode := map[holding]int64{}, map[cluster.NodeID]int64{}, map[cluster.NodeID][]weighed{}
	youngestFirst := func(a, b lot) int { return b.Made.Compare(a.Made) }
	for _, l := range slices.SortedFunc(slices.Values(lots), youngestFirst) {
		garbage[l.Node] += l.Bytes
		weights[holding{l.Node, l.Account}] += l.Bytes
		weight := weights[holding{l.Node, l.Account}]
		if l.Account == noUndo {
			weight = math.MaxInt64
		}
		byNode[l.Node] = append(byNode[l.Node], weighed{l, weight})
	}
	chosen := forfeits{}
	for node, disk := range disks {
		turns := byNode[node]
		slices.SortFunc(turns, func(a, b weighed) int { return cmp.Or(cmp.Compare(b.weight, a.weight), a.Made.Compare(b.Made)) })
		for short := shortfall(disk, garbage[node]); short > 0; turns = turns[1:] {
			short -= turns[0].Bytes
			if !turns[0].Made.After(ripe) {
				chosen.extend(turns[0].Account, turns[0].Made)
			}
		}
	}
	return chosen
}
