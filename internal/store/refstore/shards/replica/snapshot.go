package replica

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// A brief snapshot holds up etcd's writes while it lasts. A lengthy one does not, and pays for that by
// copying the write buffer.
const (
	brief   = etcdgroup.Brief
	lengthy = etcdgroup.Lengthy
)

var errUnseeded = fmt.Errorf("%w: it is still being set up", proto.ErrNotNow)

// snapshot is an MVCC snapshot: this member's copy of the shard at one revision. It may be stale unless it was
// taken after a barrier.
type snapshot struct {
	txn   etcdgroup.ReadTx
	rev   int64
	table *proto.Table
}

// withSnapshot calls see with a snapshot at rev, or at the latest revision if rev is zero.
func (r *replica) withSnapshot(mode etcdgroup.ReadMode, rev int64, see func(snapshot) error) error {
	r.reading.RLock()
	defer r.reading.RUnlock()
	if !r.open {
		return fmt.Errorf("%w: it is stopping, or defragmenting", proto.ErrNotNow)
	}
	v := snapshot{txn: r.etcd.Read(mode), rev: rev}
	defer v.txn.End()
	if rev == 0 {
		v.rev = v.txn.Revision()
	}
	var err error
	if rev == 0 {
		v.table, err = r.latestTable(v)
	} else {
		v.table, err = r.tableAt(v)
	}
	if err != nil {
		return err
	}
	r.seenRev.Store(v.txn.Revision())
	return see(v)
}

// withFreshSnapshot calls see with a snapshot that reflects every write acknowledged before the call.
func (r *replica) withFreshSnapshot(ctx context.Context, mode etcdgroup.ReadMode, see func(snapshot) error) error {
	if err := r.barrier(ctx); err != nil {
		return err
	}
	return r.withSnapshot(mode, 0, see)
}

// datedTable is the table as of a revision.
type datedTable struct {
	rev   int64
	table *proto.Table
}

// latestTable is tableAt for a snapshot of the present. Most of those have the revision of the one before.
func (r *replica) latestTable(v snapshot) (*proto.Table, error) {
	if last := r.lastTable.Load(); last != nil && last.rev == v.rev {
		return last.table, nil
	}
	t, err := r.tableAt(v)
	if err == nil {
		r.lastTable.Store(&datedTable{v.rev, t})
	}
	return t, err
}

func (r *replica) tableAt(v snapshot) (*proto.Table, error) {
	rev, err := v.modified(proto.TableKey)
	if err != nil {
		return nil, err
	}
	if rev == 0 {
		return nil, errUnseeded
	}
	known := r.table.Load()
	if known != nil && known.Rev == rev {
		return known, nil
	}
	body, _, err := v.control(proto.TableKey)
	if err != nil {
		return nil, err
	}
	t, err := proto.DecodeTable(body)
	if err != nil {
		return nil, err
	}
	t.Rev, t.StableSince = rev, rev
	if known == nil || known.Rev < rev {
		if known != nil && known.SameSlots(t) {
			t.StableSince = known.StableSince
		}
		r.table.CompareAndSwap(known, t)
	}
	return t, nil
}

// at returns the same snapshot at an earlier revision, for reading keys alone.
func (v snapshot) at(rev int64) snapshot { return snapshot{txn: v.txn, rev: rev} }

// walk yields the keys of a span. It takes a few at a time, because etcd's index is locked meanwhile.
func (v snapshot) walk(s proto.Span, withValues bool) iter.Seq2[etcdgroup.KeyValue, error] {
	return func(yield func(etcdgroup.KeyValue, error) bool) {
		for options := (etcdgroup.RangeOptions{Rev: v.rev, Limit: 16, FastKeysOnly: !withValues}); ; options.Limit = 128 {
			found, err := v.txn.Range(s.Start, s.End, options)
			if err != nil {
				yield(etcdgroup.KeyValue{}, err)
				return
			}
			for _, kv := range found {
				if !yield(kv, nil) {
					return
				}
			}
			if len(found) < int(options.Limit) {
				return
			}
			s.Start = append(slices.Clip(found[len(found)-1].Key), 0)
		}
	}
}

// modified returns the revision that last wrote a key, or zero if the key is absent.
func (v snapshot) modified(key []byte) (int64, error) { return v.txn.Modified(key, v.rev) }

// get returns a key's stored value and the revision that wrote it, or zero if the key is absent.
func (v snapshot) get(key []byte) ([]byte, int64, error) { return v.txn.Get(key, v.rev) }

// control is get for a key that the shard keeps for itself.
func (v snapshot) control(key []byte) ([]byte, int64, error) {
	value, rev, err := v.get(key)
	if rev != 0 {
		value, err = proto.VerifyChecksum(key, value)
	}
	return value, rev, err
}

// entry is get for the key of an entry.
func (v snapshot) entry(key refstore.Key) (refstore.Entry, int64, error) {
	e, raw := refstore.Entry{Key: key}, proto.EncodeKey(key)
	stored, rev, err := v.get(raw)
	if rev != 0 {
		e.Version, e.Value, err = proto.DecodeValue(raw, stored, rev)
	}
	return e, rev, err
}

// state is entry, for a caller that will not write.
func (v snapshot) state(key refstore.Key) (refstore.Entry, error) {
	e, _, err := v.entry(key)
	return e, err
}

// entries yields those of a range, whatever their slots.
func (v snapshot) entries(r refstore.Range) iter.Seq2[refstore.Entry, error] {
	return func(yield func(refstore.Entry, error) bool) {
		for found, err := range v.walk(proto.SpanOf(r), true) {
			var e refstore.Entry
			if err == nil {
				e.Key, _ = proto.DecodeKey(found.Key)
				e.Version, e.Value, err = proto.DecodeValue(found.Key, found.Value, found.ModRevision)
			}
			if !yield(e, err) {
				return
			}
		}
	}
}
