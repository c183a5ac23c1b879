package etcdgroup

import (
	"bytes"
	"context"
	"iter"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// Digests.
//
// etcd's own hash holds up every commit until it ends, and differs with how much history a member has. A read of each key
// takes ten times as long as one pass over the history, in which the last change of each key wins. This assumes what
// Changes does, and that a compaction deletes a key's changes in order.

// digestPageRows bounds one read of that pass (I7).
const digestPageRows = 8192

// sumAt returns a hash of the keys that there were at a revision, with their values and revisions.
func (e *engine) sumAt(ctx context.Context, revision int64) (sum uint64, _ error) {
	database, raw, err := e.openHistory(revision)
	if err != nil {
		return 0, err
	}
	defer raw.RUnlock()
	latest := map[uint64]uint64{}
	for place, row := range historyUntil(raw, revision) {
		var c Change
		switch {
		case ctx.Err() != nil || e.stopping.Load():
			return 0, errNotRunning
		case !isSound(place, row) || c.parse(place, row) != nil:
			return 0, database.fail()
		case c.Deleted:
			delete(latest, xxhash.Sum64(c.Key))
		default:
			latest[xxhash.Sum64(c.Key)] = xxhash.Sum64(row[:len(row)-trailerBytes])
		}
	}
	for _, hash := range latest {
		sum += hash
	}
	return sum, nil
}

// openHistory returns a read that has all of a revision, and that holds up neither a write nor a compaction.
func (e *engine) openHistory(revision int64) (*checkedBackend, backend.ReadTx, error) {
	tx := e.public.Read(Lengthy)
	defer tx.End()
	switch database := e.store.database.Load(); {
	case database == nil:
		return nil, nil, ErrRestoring
	case revision > tx.Revision():
		return nil, nil, ErrFutureRevision
	case revision < tx.txn.FirstRev():
		return nil, nil, ErrCompacted
	default:
		return database, database.Backend.ConcurrentReadTx(), nil
	}
}

// historyUntil yields the rows up to a revision, in order. etcd cuts a limited read in the middle, where its buffer begins.
// So this asks for a span of revisions, and narrows that until it has all of them.
func historyUntil(raw backend.ReadTx, revision int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(place, row []byte) bool) {
		var last []byte
		for from, span := int64(0), int64(1); from <= revision; {
			to, limit := min(from+span, revision+1), int64(digestPageRows)
			if span == 1 {
				limit = 0
			}
			places, rows := raw.UnsafeRange(schema.Key, placeOf(from), placeOf(to), limit)
			if span > 1 && len(places) == digestPageRows {
				span /= 2
				continue
			}
			for i, place := range places {
				if repeated := bytes.Compare(place, last) <= 0; repeated && isSound(place, rows[i]) {
					continue
				}
				if last = place; !yield(place, rows[i]) {
					return
				}
			}
			if from = to; len(places) < digestPageRows/4 {
				span *= 2
			}
		}
	}
}

// placeOf returns that of a revision's first change.
func placeOf(revision int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes())
}
