package etcdgroup

import (
	"bytes"
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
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
	parts, err := readParts(partsBefore(revision+1), func(from, to int64) (hashed []hashedChange, _ error) {
		for place, row := range history(raw, from, to) {
			var c Change
			switch {
			case ctx.Err() != nil || e.stopping.Load():
				return nil, errNotRunning
			case !isSound(place, row) || c.parse(place, row) != nil:
				return nil, database.fail()
			case c.Deleted:
				hashed = append(hashed, hashedChange{key: xxhash.Sum64(c.Key)})
			default:
				hashed = append(hashed, hashedChange{xxhash.Sum64(c.Key), xxhash.Sum64(row[:len(row)-trailerBytes])})
			}
		}
		return hashed, nil
	})
	if err != nil {
		return 0, err
	}
	return sumOfLatest(parts), nil
}

// hashedChange has zero for the row of a deletion.
type hashedChange struct{ key, row uint64 }

// sumOfLatest sums the last change of each key. Each reader takes a share of the keys.
func sumOfLatest(parts [][]hashedChange) uint64 {
	var sum atomic.Uint64
	var summing sync.WaitGroup
	for share := range uint64(readers) {
		summing.Go(func() {
			latest, own := map[uint64]uint64{}, uint64(0)
			for _, part := range parts {
				for _, c := range part {
					if c.key%uint64(readers) == share {
						own += c.row - latest[c.key]
						latest[c.key] = c.row
					}
				}
			}
			sum.Add(own)
		})
	}
	summing.Wait()
	return sum.Load()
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

// history yields the rows from one revision up to another, in order. etcd cuts a limited read in the middle, where its buffer begins.
// So this asks for a span of revisions, and narrows that until it has all of them.
func history(raw backend.UnsafeReader, first, end int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(place, row []byte) bool) {
		var last []byte
		for from, span := first, int64(1); from < end; {
			to, limit := min(from+span, end), int64(digestPageRows)
			if span == 1 {
				limit = 0
			}
			places, rows := raw.UnsafeRange(changesBucket, placeOf(from), placeOf(to), limit)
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
