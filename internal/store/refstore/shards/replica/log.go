package replica

import (
	"bytes"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// LogWindow bounds the revisions in one read of the log (I7).
const LogWindow = 512

// errEnough, returned for a change, ends a read of the log before that change's revision.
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

// isRecord reports whether the tables and the feed have any use for the change.
func (c change) isRecord() bool {
	return proto.AllEntries.Contains(c.key) && !proto.KindOf(c.key).ServesListings()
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

// states returns the state that a change found, and the one that it left.
func (v snapshot) states(c change, headBytes int) (before, after refstore.Entry, err error) {
	if after, err = c.entry(headBytes); err == nil {
		before, _, err = v.at(c.rev - 1).entry(after.Key)
	}
	return before.Head(headBytes), after, err
}

// readLog visits the changes after revision since, in order, and returns the revision that it got
// to. The snapshot must be lengthy.
func (r *replica) readLog(v snapshot, since int64, visit func(change) error) (int64, error) {
	until := min(v.rev, since+LogWindow)
	if until <= since {
		return since, nil
	}
	var c change
	err := r.etcd.Changes(v.txn, since, until, func(next etcdgroup.Change) error {
		c.rev, c.number, c.key, c.value, c.deleted = next.Revision, next.Number, next.Key, next.Value, next.Deleted
		if c.number == 0 {
			c.task = bytes.Equal(c.key, proto.TaskKey)
		}
		return visit(c)
	})
	switch {
	case errors.Is(err, errEnough):
		return c.rev - 1, nil
	case errors.Is(err, etcdgroup.ErrRestoring):
		return 0, fmt.Errorf("%w: %w", proto.ErrNotNow, err)
	case err != nil:
		return 0, err
	}
	return until, nil
}
