package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/timeouts"
)

// The catalog group's keys: the head, every row, and a log of the last changes by revision.
const (
	headKey   = "head"
	rowPrefix = "row/"
	rowsEnd   = "row0"
	logEnd    = "log0"

	// logChanges is how far a node may fall behind before it takes a whole copy.
	logChanges = 4096
	// pageRows bounds the rows in one part of a whole copy.
	pageRows = 4096
	// replyBytes is the size of rows at which a reply takes no more (I7).
	replyBytes = 1 << 20
)

func logKey(revision int64) []byte { return fmt.Appendf(nil, "log/%020d", max(revision, 0)) }

// store is the catalog as the catalog group holds it.
type store struct{ etcd *etcdgroup.Server }

// head returns the head and its version in etcd. Unless fresh, it asks no other member.
func (s store) head(ctx context.Context, fresh bool) (h head, version int64, err error) {
	reply, err := s.etcd.Range(ctx, &pb.RangeRequest{Key: []byte(headKey), Serializable: !fresh})
	if err != nil || len(reply.Kvs) == 0 {
		return head{}, 0, err
	}
	if err = json.Unmarshal(reply.Kvs[0].Value, &h); err == nil && h.Format > format {
		err = errNewerFormat
	}
	return h, reply.Kvs[0].ModRevision, err
}

// scan visits the keys of a range as of one version, or of the latest, until visit returns false. It reports whether
// it left any. It reads few keys at first, since their values may be large.
func (s store) scan(ctx context.Context, from, end []byte, version int64, visit func(key, value []byte) bool) (more bool, _ error) {
	for limit := int64(4); ; limit = min(2*limit, pageRows) {
		reply, err := s.etcd.Range(ctx, &pb.RangeRequest{Key: from, RangeEnd: end, Revision: version, Limit: limit, Serializable: true})
		if err != nil {
			return false, err
		}
		for i, kv := range reply.Kvs {
			if !visit(kv.Key, kv.Value) {
				return reply.More || i+1 < len(reply.Kvs), nil
			}
		}
		if !reply.More {
			return false, nil
		}
		from, version = append(reply.Kvs[len(reply.Kvs)-1].Key, 0), cmp.Or(version, reply.Header.Revision)
	}
}

// log is scan for the changes from a revision on.
func (s store) log(ctx context.Context, from int64, visit func(change) bool) (more bool, err error) {
	var undecodable error
	more, err = s.scan(ctx, logKey(from), []byte(logEnd), 0, func(key, value []byte) bool {
		var c change
		if err := json.Unmarshal(value, &c); err != nil {
			undecodable = fmt.Errorf("decoding %s: %w", key, err)
		}
		return undecodable == nil && visit(c)
	})
	return more, cmp.Or(err, undecodable)
}

// since answers with the first changes after a head as one, or returns false if the log does not lead on from there.
func (s store) since(ctx context.Context, from head) (next answer, leadsOn bool, err error) {
	size := 0
	next.More, err = s.log(ctx, from.Revision, func(c change) bool {
		next.Change.head = c.head
		if !leadsOn {
			leadsOn = c.head == from
			return leadsOn
		}
		for _, r := range c.Rows {
			next.Change.Rows, size = append(next.Change.Rows, r), size+r.size()
		}
		return size < replyBytes
	})
	return next, leadsOn, err
}

// requireStanding fails with ErrRevoked if a credential is given, and has been revoked.
func (s store) requireStanding(ctx context.Context, issue *auth.Issue) error {
	if issue == nil {
		return nil
	}
	var failure error
	revoked := issue.Revoked(keyringFunc(func(id string) (stored *auth.Credential) {
		reply, err := s.etcd.Range(ctx, &pb.RangeRequest{Key: []byte(rowPrefix + credentialPrefix + id), Serializable: true})
		if err == nil && len(reply.Kvs) > 0 {
			err = json.Unmarshal(reply.Kvs[0].Value, &stored)
		}
		failure = cmp.Or(failure, err)
		return stored
	}))
	if failure == nil && revoked {
		return ErrRevoked
	}
	return failure
}

type keyringFunc func(id string) *auth.Credential

func (f keyringFunc) Credential(id string) *auth.Credential { return f(id) }

// cursor is a place in a whole copy.
type cursor struct {
	// Version pins the copy to one moment in etcd.
	Version int64
	After   string
}

// page returns the rows after a cursor, and the cursor for the rest if there may be more.
func (s store) page(ctx context.Context, at cursor) (rows []row, _ *cursor, _ error) {
	size := 0
	more, err := s.scan(ctx, []byte(rowPrefix+at.After+"\x00"), []byte(rowsEnd), at.Version, func(key, value []byte) bool {
		r := row{strings.TrimPrefix(string(key), rowPrefix), value}
		rows, size = append(rows, r), size+r.size()
		return len(rows) < pageRows && size < replyBytes
	})
	if !more {
		return rows, nil, err
	}
	return rows, &cursor{at.Version, rows[len(rows)-1].Key}, nil
}

// write stores the change that follows a head, unless that is no longer at this version.
func (s store) write(ctx context.Context, after head, version int64, c change) (bool, error) {
	ops := []*pb.RequestOp{
		put([]byte(headKey), encode(c.head)),
		put(logKey(c.Revision), encode(c)),
		// Until it compacts, etcd walks over deleted keys too, so the range must not start at zero.
		remove(logKey(after.Revision-logChanges), logKey(c.Revision-logChanges)),
	}
	for _, r := range c.Rows {
		key := []byte(rowPrefix + r.Key)
		if r.Value == nil {
			ops = append(ops, remove(key, nil))
		} else {
			ops = append(ops, put(key, r.Value))
		}
	}
	reply, err := s.etcd.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{
			Key: []byte(headKey), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: version},
		}},
		Success: ops,
	})
	return reply.GetSucceeded(), err
}

// writeBriefly is write, but also returns false if that takes long, since Raft may have lost the entry while other commits
// wait their turn. The change may still be stored, so the caller must look for its stamp.
func (s store) writeBriefly(ctx context.Context, after head, version int64, c change) (bool, error) {
	writing, cancel := context.WithTimeout(ctx, timeouts.Commit)
	defer cancel()
	written, err := s.write(writing, after, version, c)
	if writing.Err() != nil && !written {
		return false, ctx.Err()
	}
	return written, err
}

func put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func remove(key, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{
		RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end},
	}}
}
