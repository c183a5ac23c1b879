package proto

import (
	"encoding/binary"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// LabelRequest is the body of MethodLabelled.
type LabelRequest []LabelQuery

// LabelQuery is a refstore.LabelQuery for one shard, which looks at no more than the latest Depth refs of each group.
type LabelQuery struct {
	refstore.LabelQuery
	Depth int
}

// Fields is the message's schema.
func (r *LabelRequest) Fields(c *message.Codec) {
	message.List(c, 1, (*[]LabelQuery)(r), (*LabelQuery).Fields)
}

// Fields is the message's schema.
func (q *LabelQuery) Fields(c *message.Codec) {
	if q.Within == nil {
		q.Within = new(refstore.Intervals)
	}
	message.Int(c, 1, &q.Repo)
	message.Int(c, 2, &q.Name)
	message.List(c, 3, (*[]refstore.Interval)(q.Within), intervalFields)
	message.Int(c, 4, &q.Limit)
	message.Int(c, 5, &q.Reserved)
	message.Int(c, 6, &q.Group)
	message.Int(c, 7, &q.HeadBytes)
	message.Int(c, 8, &q.Depth)
	message.Int(c, 9, &q.Most)
	message.Int(c, 10, &q.Deepest)
	message.List(c, 11, &q.Matching, func(p *cluster.Pattern, c *message.Codec) { message.Text(c, 1, p) })
	message.Bool(c, 12, &q.ByAge)
}

func labelledFields(refs *[]refstore.Labelled, c *message.Codec) {
	message.List(c, 1, refs, func(ref *refstore.Labelled, c *message.Codec) {
		message.Nested(c, 1, &ref.Entry, entryFields)
		message.Int(c, 2, &ref.Label.Name)
		message.Int(c, 3, &ref.Label.Group)
		message.Int(c, 4, &ref.Label.Time)
	})
}

// A label's row is its repository, name, group and inverted time, and then its ref. So rows sort by group, latest first.
// These are the offsets at which each part ends.
const (
	RowRepoEnd  = 4
	RowNameEnd  = RowRepoEnd + 8
	RowGroupEnd = RowNameEnd + 4
	rowTimeEnd  = RowGroupEnd + 8
)

// EncodeRow returns the row of one label of a ref.
func EncodeRow(key refstore.Key, label refstore.Label) []byte {
	row := binary.BigEndian.AppendUint32(make([]byte, 0, rowTimeEnd+len(key.Name)), uint32(key.Repo))
	row = binary.BigEndian.AppendUint64(row, label.Name)
	row = binary.BigEndian.AppendUint32(row, label.Group)
	row = binary.BigEndian.AppendUint64(row, ^label.Time)
	return append(row, key.Name...)
}

// DecodeRow undoes EncodeRow.
func DecodeRow(row []byte) (ref refstore.Labelled) {
	ref.Key = refstore.Key{Kind: refstore.KindRef, Repo: cluster.RepoID(binary.BigEndian.Uint32(row)), Name: string(row[rowTimeEnd:])}
	ref.Label.Name = binary.BigEndian.Uint64(row[RowRepoEnd:])
	ref.Label.Group = binary.BigEndian.Uint32(row[RowNameEnd:])
	ref.Label.Time = ^binary.BigEndian.Uint64(row[RowGroupEnd:])
	return ref
}
