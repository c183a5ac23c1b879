package shards

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// A brief view holds up etcd's writes while it lasts. A lengthy one does not, and pays for that by
// copying the write buffer.
const (
	brief   = mvcc.SharedBufReadTxMode
	lengthy = mvcc.ConcurrentReadTxMode
)

// answerBytes is a guess at the length of the answer to a query for a head.
const answerBytes = 56

var errUnseeded = fmt.Errorf("%w: it is still being set up", errNotNow)

// view is this member's copy of the shard at one revision. It is stale unless it follows a barrier.
// It reads etcd's store directly, which spares a request's tracing and a range's counting.
type view struct {
	txn   mvcc.TxnRead
	rev   int64
	table *table
}

// look calls see with a view at rev, or at the latest revision if rev is zero.
func (r *replica) look(mode mvcc.ReadTxMode, rev int64, see func(view) error) error {
	r.reading.RLock()
	defer r.reading.RUnlock()
	if !r.open {
		return fmt.Errorf("%w: it is stopping, or defragmenting", errNotNow)
	}
	v := view{txn: r.etcd.KV().Read(mode, traceutil.TODO()), rev: rev}
	defer v.txn.End()
	if rev == 0 {
		v.rev = v.txn.Rev()
	}
	var err error
	if v.table, err = r.tableAt(v); err != nil {
		return err
	}
	return see(v)
}

// lookNow calls see with a view that reflects every write acknowledged before the call.
func (r *replica) lookNow(ctx context.Context, mode mvcc.ReadTxMode, see func(view) error) error {
	if err := r.barrier(ctx); err != nil {
		return err
	}
	return r.look(mode, 0, see)
}

func (r *replica) tableAt(v view) (*table, error) {
	rev, err := v.modified(tableKey)
	if err != nil {
		return nil, err
	}
	if rev == 0 {
		return nil, errUnseeded
	}
	known := r.table.Load()
	if known != nil && known.rev == rev {
		return known, nil
	}
	body, _, err := v.control(tableKey)
	if err != nil {
		return nil, err
	}
	t, err := decodeTable(body)
	if err != nil {
		return nil, err
	}
	t.rev, t.moved = rev, rev
	if known == nil || known.rev < rev {
		if known != nil && known.sameSlots(t) {
			t.moved = known.moved
		}
		r.table.CompareAndSwap(known, t)
	}
	return t, nil
}

// at returns the same view at an earlier revision, for reading keys alone.
func (v view) at(rev int64) view { return view{txn: v.txn, rev: rev} }

// walk yields the keys of a span. It takes a few at a time, because etcd's index is locked meanwhile.
func (v view) walk(s span, withValues bool) iter.Seq2[*mvccpb.KeyValue, error] {
	return func(yield func(*mvccpb.KeyValue, error) bool) {
		for options := (mvcc.RangeOptions{Rev: v.rev, Limit: 16, FastKeysOnly: !withValues}); ; options.Limit = 128 {
			found, err := v.txn.Range(context.Background(), s.start, s.end, options)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, kv := range found.KVs {
				if !yield(kv, nil) {
					return
				}
			}
			if len(found.KVs) < int(options.Limit) {
				return
			}
			s.start = append(slices.Clip(found.KVs[len(found.KVs)-1].Key), 0)
		}
	}
}

// modified returns the revision that last wrote a key, or zero if the key is absent.
func (v view) modified(key []byte) (int64, error) {
	found, err := v.txn.Range(context.Background(), key, nil, mvcc.RangeOptions{Rev: v.rev, FastKeysOnly: true})
	if err != nil || len(found.KVs) == 0 {
		return 0, err
	}
	return found.KVs[0].ModRevision, nil
}

// get returns a key's stored value and the revision that wrote it, or zero if the key is absent.
func (v view) get(key []byte) ([]byte, int64, error) {
	found, err := v.txn.Range(context.Background(), key, nil, mvcc.RangeOptions{Rev: v.rev})
	if err != nil || len(found.KVs) == 0 {
		return nil, 0, err
	}
	return found.KVs[0].Value, found.KVs[0].ModRevision, nil
}

// control is get for a key that the shard keeps for itself.
func (v view) control(key []byte) ([]byte, int64, error) {
	value, rev, err := v.get(key)
	if rev != 0 {
		value, err = unseal(key, value)
	}
	return value, rev, err
}

// entry is get for the key of an entry.
func (v view) entry(key refstore.Key) (refstore.Entry, int64, error) {
	e, raw := refstore.Entry{Key: key}, encodeKey(key)
	stored, rev, err := v.get(raw)
	if rev != 0 {
		e.Version, e.Value, err = decodeValue(raw, stored, rev)
	}
	return e, rev, err
}

// state is entry, for a caller that will not write.
func (v view) state(key refstore.Key) (refstore.Entry, error) {
	e, _, err := v.entry(key)
	return e, err
}

// serveRead answers queries. With none, it only shows that this member can answer.
func (r *replica) serveRead(_ context.Context, in []byte, out *response) error {
	var queries readRequest
	if err := message.Decode(in, queries.fields); err != nil {
		return err
	}
	if len(queries) > 0 && r.recovering() {
		return errRecovering
	}
	mode, entry := brief, view.state
	if len(queries) >= wideKeys {
		mode, entry = lengthy, r.recall.entry
	}
	readBatchKeys.Observe(float64(len(queries)))
	return r.look(mode, 0, func(v view) error {
		if mode == lengthy {
			r.updateRecall(v)
			*out = slices.Grow(*out, len(queries)*answerBytes)
		}
		reply := make(readReply, len(queries))
		for i, q := range queries {
			if slot := &v.table.slots[q.Key.Slot()]; slot.tenure != owned {
				reply[i].peer = slot.peer
				continue
			}
			e, err := entry(v, q.Key)
			if err != nil {
				return err
			}
			reply[i] = readAnswer{owned: true, entry: q.Answer(e)}
		}
		out.setBody(reply.fields)
		return nil
	})
}
