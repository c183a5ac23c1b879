package maintain

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
)

// The bucket is scanned only once in a grace period. Two things cannot wait for that, since they hold up pushes or the
// cluster's health. The shard scan finds them, but must not wait for the bucket, so it leaves them to this loop.

// A recheck rests recheckRest times as long as it took, since the damage may be at the end of a huge pack.
const recheckRest = 10

// concernsBucket reports whether a record has a lost pack that may have returned to the bucket, or a stand-in with no copy left.
func (scan *shardScan) concernsBucket(r *refdb.Record) bool {
	if r.Line != nil {
		return slices.ContainsFunc(r.Line.Packs, isLostInBucket)
	}
	mayHaveIt := func(id cluster.NodeID) bool { // Even a dead node may return.
		_, known := scan.state.Nodes[id]
		return known && !scan.inventory.heard[id]
	}
	return slices.ContainsFunc(r.Needed(), func(k line.Pack) bool {
		unseen := !scan.inventory.hasSound(k.Name)
		return unseen && k.Name.Epoch < scan.inventory.epoch && !slices.ContainsFunc(k.Resolve(scan.state).Nodes, mayHaveIt)
	})
}

func isLostInBucket(k line.Pack) bool { return k.Lost && k.InBucket() }

func (s *shardOwner) recheck(ctx context.Context) (time.Duration, error) {
	records, began := s.forBucket.Swap(nil), time.Now()
	if records == nil || !s.bucketWorks() {
		return time.Second, nil
	}
	eachAtMost(ctx, readBacksSideBySide, "scrub", *records, func(ctx context.Context, r *refdb.Record) (err error) {
		if r.Line == nil {
			return s.trustSuccessor(ctx, r)
		}
		for _, k := range r.Line.Packs {
			if isLostInBucket(k) {
				err = errors.Join(err, s.readBack(ctx, linePack{line: r.Line.Name, pack: k}))
			}
		}
		return err
	})
	return max(time.Second, recheckRest*time.Since(began)), nil
}

// trustSuccessor ends the wait for stand-ins that no repair can bring back, if their successor is sound.
func (w *Worker) trustSuccessor(ctx context.Context, pin *refdb.Record) error {
	if len(w.spareLastCopies(ctx, []*refdb.Record{pin})) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return w.ObjectDB.RefDB.DismissStandIns(ctx, pin)
}
