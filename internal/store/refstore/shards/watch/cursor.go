package watch

import (
	"encoding/base64"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wire"
)

// cursor is the next place to read in each shard's log. A shard that it lacks is read from its birth.
type cursor map[cluster.ShardID]place

// place is a mark in the log of one recovery epoch. A recovery may lose the end of a log, and gives its marks out again.
// So does the restore of a backup, which the writer tells: see proto.WriterKey.
type place struct {
	recoveryEpoch uint64
	mark          proto.Mark
	writer        uint64
}

// placeIn returns the place of a mark that a reply has given.
func placeIn(reply *proto.WatchReply, mark proto.Mark) place {
	return place{reply.RecoveryEpoch, mark, reply.Writer}
}

func (c cursor) encode() refstore.Cursor {
	w := wire.Writer{proto.Format}
	w.Len(len(c))
	for _, id := range slices.Sorted(maps.Keys(c)) {
		w.Uint(uint64(id))
		w.Uint(c[id].recoveryEpoch)
		w.Uint(uint64(c[id].mark))
		w.Uint(c[id].writer)
	}
	return refstore.Cursor(base64.RawURLEncoding.EncodeToString(w))
}

func decodeCursor(text refstore.Cursor) (cursor, error) {
	b, err := base64.RawURLEncoding.DecodeString(string(text))
	r, c := wire.NewReader(b), cursor{}
	if err != nil || r.Byte() != proto.Format {
		return nil, refstore.ErrBadCursor
	}
	for range r.Len() {
		c[cluster.ShardID(r.Uint())] = place{r.Uint(), max(proto.Mark(r.Uint()), proto.MarkAt(1, 0)), r.Uint()}
	}
	if r.Done() != nil {
		return nil, refstore.ErrBadCursor
	}
	return c, nil
}
