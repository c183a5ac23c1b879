package maintain

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	methodCollect rpc.Method = "maintain.collect"
	// lotSpan is how far apart the pins of one lot may have been made.
	lotSpan = 5 * time.Second
)

// collectRequest is the roomMaker's call to a shard's owner.
type collectRequest struct {
	Shard cluster.ShardID
	// Tight are the nodes that may be short of room.
	Tight []cluster.NodeID
	// Retired is the part of Verdict that has been through an early retirement.
	Verdict, Retired verdict
	// Borrowed says how much of each shared line refs need, which is all of one that it leaves out. If it is nil they are
	// taken to need none, and the lots are only an upper bound.
	Borrowed lenders
	// Within is the time over which to spread the removals.
	Within time.Duration
}

// collect removes a shard's forfeited pins, and returns the garbage that is left on the tight nodes. What it may not
// give up is no garbage here, but is like live data.
func (w *Worker) collect(ctx context.Context, request collectRequest) ([]lot, error) {
	state, leases, left := w.Catalog.State(), w.readLeases(), lotSet{}
	var due findings[*refdb.Record]
	watermarks, err := w.Refs.ScanShard(ctx, request.Shard, refstore.KindPin, func(e refstore.Entry) error {
		pin, err := refdb.Decode(e)
		if err != nil {
			return nil //nolint:nilerr // The shard scan reports it.
		}
		a, forfeitable := accountOf(state.RepoByID(e.Key.Repo), pin)
		stuck := w.needsBucket(pin) && !w.bucketWorks()
		if expiring := clock.Since(pin.Time) >= state.Grace; !forfeitable || stuck || expiring {
			return nil
		}
		freed := freedOn(state, request.Tight, pin, request.Borrowed.livePacks(pin))
		shared := pin.Line != nil && pin.Line.Shared()
		switch {
		case len(freed) == 0 && len(pin.Locations()) > 0: // There is room for it. One with no packs may keep a shared line.
		case shared && request.Retired.takes(a, pin): // What is left of it is borrowed.
		case isBeingRead(ctx, leases, pin):
		case !request.Verdict.takes(a, pin):
			left.add(a, pin.Time, freed)
		case shared:
			left.add(noUndo, pin.Time, freed) // It is on its way through the fence.
		default:
			due.add(pin)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	groups := w.removable(ctx, w.spareForked(ctx, request.Shard, due.items), watermarks)
	if newShardOwner(w, request.Shard).reclaimBetweenScans(ctx, state.Grace, groups, request.Within) > 0 {
		_, err = w.sweep(ctx) // now, since the caller is about to measure the disks
		note(ctx, "sweep", err)
	}
	return left.largest(), nil
}

// freedOn returns how much the removal of a pin is sure to free on each of some nodes that has a part of it. Its first
// few packs may be live.
func freedOn(state *cluster.State, nodes []cluster.NodeID, pin *refdb.Record, live int) map[cluster.NodeID]int64 {
	freed := map[cluster.NodeID]int64{}
	for i, at := range pin.Locations() {
		for part := range at.Resolve(state).Parts {
			if lineMayShare := pin.Kind == refdb.ReplacedPacks && at.Extents != nil; lineMayShare || i < live {
				part.Size = 0
			}
			for _, id := range part.Nodes {
				if slices.Contains(nodes, id) {
					freed[id] += part.Size
				}
			}
		}
	}
	return freed
}

// lotSet finds a lot by its node, its account and the start of its span.
type lotSet map[lot]lot

func (s lotSet) add(a account, made time.Time, freed map[cluster.NodeID]int64) {
	for node, bytes := range freed {
		key := lot{Node: node, Account: a, Made: made.Truncate(lotSpan)}
		l := cmp.Or(s[key], key)
		l.Bytes += bytes
		if made.After(l.Made) {
			l.Made = made
		}
		s[key] = l
	}
}

// largest bounds a reply (I7). The lots that it leaves out go with their accounts' younger ones.
func (s lotSet) largest() []lot {
	lots := slices.SortedFunc(maps.Values(s), func(a, b lot) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return lots[:min(len(lots), maxFindings)]
}
