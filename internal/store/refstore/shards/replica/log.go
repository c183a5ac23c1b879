package replica

import (
	"bytes"
	"errors"
	"fmt"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// LogWindow bounds the revisions in one read of the log (I7).
const LogWindow = 512

// errEnough, returned for the first change of a revision, ends a read of the log before it.
var errEnough = errors.New("enough changes")

// change is one write in the shard's log. Its bytes are etcd's, and last only as long as the visit.
type change struct {
	// number counts from zero within the revision.
	rev, number int64
	key, value  []byte
	deleted     bool
	// task marks a copy or a purge, which changed no ref.
	task bool
}

// entry returns the state that the change left, in memory of its own.
func (c change) entry(headBytes int) (e refstore.Entry, err error) {
	e.Key, _ = proto.DecodeKey(c.key)
	if !c.deleted {
		e.Version, e.Value, err = proto.DecodeValue(c.key, c.value, c.rev)
	}
	e.Value = bytes.Clone(e.Head(headBytes).Value)
	return e, err
}

// readLog visits the changes after revision since, in order, and returns the revision that it got
// to. The view must be lengthy.
//
// etcd stores its values by revision, so this is one sequential read. etcd's own watch is not used,
// because it catches up on any amount of history in one go, under a lock that every write needs.
func (r *replica) readLog(v snapshot, since int64, visit func(change) error) (int64, error) {
	until := min(v.rev, since+LogWindow)
	if until <= since {
		return since, nil
	}
	backend := r.etcd.Backend()
	tx := backend.ConcurrentReadTx()
	defer tx.RUnlock()
	errRestoring := fmt.Errorf("%w: it is loading a snapshot", proto.ErrNotNow)
	if backend != r.etcd.Backend() {
		return 0, errRestoring
	}
	// No compaction can start while the view is open.
	if since < v.txn.FirstRev() {
		return 0, mvcc.ErrCompacted
	}
	bound := func(rev int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: rev}, mvcc.NewRevBytes()) }
	places, stored := tx.UnsafeRange(schema.Key, bound(since+1), bound(until+1), 0)

	c := change{rev: since}
	for i, place := range places {
		// What etcd has just committed can come twice, from its database and then from its buffer.
		if i > 0 && bytes.Compare(place, places[i-1]) <= 0 {
			break
		}
		if err := c.parse(place, stored[i]); err != nil {
			return 0, err
		}
		if err := visit(c); errors.Is(err, errEnough) {
			return c.rev - 1, nil
		} else if err != nil {
			return 0, err
		}
	}
	// Every revision but the first has a change. If some are missing, this is the database that a
	// snapshot is replacing.
	if max(c.rev, 1) != until {
		return 0, errRestoring
	}
	return until, nil
}

// parse moves on to the next change. It picks two fields out of an mvccpb.KeyValue without copying,
// since most changes are of no interest to the reader.
func (c *change) parse(place, stored []byte) error {
	const keyField, valueField = 1, 5
	at := mvcc.BytesToRev(place)
	c.rev, c.number, c.deleted, c.key, c.value = at.Main, at.Sub, mvcc.IsTombstone(place), nil, nil
	for len(stored) > 0 {
		field, kind, n := protowire.ConsumeField(stored)
		if n < 0 {
			return proto.ErrCorrupt
		}
		if kind == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(stored[protowire.SizeTag(field):])
			switch field {
			case keyField:
				c.key = content
			case valueField:
				c.value = content
			}
		}
		stored = stored[n:]
	}
	if c.number == 0 {
		c.task = bytes.Equal(c.key, proto.TaskKey)
	}
	return nil
}
