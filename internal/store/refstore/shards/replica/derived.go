package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/rowset"
)

// A derivedTable takes in derivedKeys under one snapshot, and reads no further in the log while maxOutdatedBytes wait for that (I7).
var derivedKeys, maxOutdatedBytes = limit.Of(1024, 7), limit.Of(32<<20, 32<<10)

var errDeriving = fmt.Errorf("%w: it is still reading its records", proto.ErrNotNow)

// derivedTable is a secondary index that is only in memory. A member builds it by a scan, and keeps it from the shard's log,
// so a swap writes nothing more.
//
// Its invariant is that rows is exactly what the keys before unscanned gave at rev, but for those that are outdated. So the
// scan goes on at whatever revision the table has reached, and holds back no compaction. A query first brings the table up to
// its own snapshot, and so gets what a scan of that snapshot would (I4).
//
// The table has every key that etcd has, even those of a slot that is arriving or has left. A query leaves those out by the
// slot table, so a migration needs no code here. Nor does a recovery, which starts a new replica.
type derivedTable struct {
	span   proto.Span
	rowsOf func(refstore.Entry) [][]byte

	mu   sync.Mutex
	rows rowset.Set
	// rev is zero if the scan is yet to begin.
	rev       int64
	unscanned []byte
	// outdated has the keys whose rows are those of an earlier revision.
	outdated      map[refstore.Key]outdatedKey
	outdatedBytes int
}

// outdatedKey is the revision of a key's rows, and the state that they should be of.
type outdatedKey struct {
	rev int64
	now refstore.Entry
}

func (k outdatedKey) bytes() int { return len(k.now.Key.Name) + len(k.now.Value) }

func (t *derivedTable) drop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rows, t.rev, t.outdated = rowset.Set{}, 0, nil
}

// withDerived calls see with the latest snapshot, while a table is complete and agrees with that snapshot.
func (r *replica) withDerived(ctx context.Context, t *derivedTable, see func(snapshot) error) error {
	for ctx.Err() == nil {
		if seen, err := r.stepDerived(t, see); seen || err != nil {
			return err
		}
	}
	return errDeriving
}

// stepDerived follows the log, and takes in some more keys. If none are left, it calls see.
func (r *replica) stepDerived(t *derivedTable, see func(snapshot) error) (seen bool, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	err := r.withSnapshot(lengthy, 0, func(v snapshot) error {
		if t.rev == 0 || v.rev < t.rev {
			t.rows, t.rev, t.unscanned = rowset.Set{}, v.rev, t.span.Start
			t.outdated, t.outdatedBytes = map[refstore.Key]outdatedKey{}, 0
		}
		backlog := len(t.outdated)
		err := r.followLog(t, v)
		if err == nil && len(t.outdated) > 0 {
			err = t.update(v, backlog)
		}
		if errors.Is(err, etcdgroup.ErrCompacted) {
			t.rev = 0
			return nil
		}
		behind := t.rev < v.rev || len(t.outdated) > 0
		if behind || err != nil {
			return err
		}
		if err := t.scan(v); err != nil || !bytes.Equal(t.unscanned, t.span.End) {
			return err
		}
		seen = true
		return see(v)
	})
	return seen, err
}

// followLog finds out which keys are outdated at a snapshot.
func (r *replica) followLog(t *derivedTable, v snapshot) error {
	scanned := proto.Span{Start: t.span.Start, End: t.unscanned}
	for t.rev < v.rev && t.outdatedBytes < maxOutdatedBytes {
		until, err := r.readLog(v, t.rev, func(c change) error {
			if !scanned.Contains(c.key) {
				return nil
			}
			e, err := c.entry(0)
			if err == nil {
				earlier := t.outdated[e.Key]
				later := outdatedKey{cmp.Or(earlier.rev, t.rev), e}
				t.outdated[e.Key] = later
				t.outdatedBytes += later.bytes() - earlier.bytes()
			}
			return err
		})
		if err != nil {
			return err
		}
		t.rev = until
	}
	return nil
}

// update renews the rows of some outdated keys. It shrinks the backlog that the last step left, however fast keys are swapped.
func (t *derivedTable) update(v snapshot, backlog int) error {
	leave := cmp.Or(backlog, len(t.outdated)) - derivedKeys
	for key, outdated := range t.outdated {
		if len(t.outdated) <= leave {
			return nil
		}
		before, err := v.at(outdated.rev).state(key)
		if err != nil {
			return err
		}
		t.replace(before, outdated.now)
		delete(t.outdated, key)
		t.outdatedBytes -= outdated.bytes()
	}
	t.outdated = map[refstore.Key]outdatedKey{} // One that was once large would be slow to range over.
	return nil
}

// scan takes in the next keys of the snapshot that the table has reached.
func (t *derivedTable) scan(v snapshot) error {
	if bytes.Equal(t.unscanned, t.span.End) {
		return nil
	}
	left := derivedKeys
	for found, err := range v.walk(proto.Span{Start: t.unscanned, End: t.span.End}, true) {
		if err != nil || left == 0 {
			return err
		}
		e, err := change{rev: found.ModRevision, key: found.Key, value: found.Value}.entry(0)
		if err != nil {
			return err
		}
		t.replace(refstore.Entry{}, e)
		t.unscanned = append(bytes.Clone(found.Key), 0)
		left--
	}
	t.unscanned = t.span.End
	return nil
}

// replace turns the rows of one state of a key into those of another. Most swaps leave the first rows as they were.
func (t *derivedTable) replace(before, after refstore.Entry) {
	var old, fresh [][]byte
	if before.Version != refstore.Absent {
		old = t.rowsOf(before)
	}
	if after.Version != refstore.Absent {
		fresh = t.rowsOf(after)
	}
	if len(old) <= len(fresh) && slices.EqualFunc(old, fresh[:len(old)], bytes.Equal) {
		old, fresh = nil, fresh[len(old):]
	}
	for _, row := range old {
		t.rows.Remove(row)
	}
	for _, row := range fresh {
		t.rows.Add(row)
	}
}
