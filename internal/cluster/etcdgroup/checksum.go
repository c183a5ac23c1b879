package etcdgroup

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

// etcd's log has checksums, and its database has none. So Coppice adds them beneath etcd's store, where they cover what
// a caller's own could not: keys, revisions and deletions, and the reads by which each member decides a transaction's
// conditions. Nothing is used, skipped or handed on before its checksum has been verified.
//
// The database holds one row for each change, under a place that is made of the change's revision. A row ends in one
// more protobuf field, which etcd ignores, with two checksums:
//
//	place -> key, revisions, value | tag | checksum of place and key | checksum of place and all that precedes
//
// The first tells whose a damaged row is. If a later row has replaced it, the damage is harmless, and is compacted away.
//
// A damaged page can also hide rows, or lead to an old page with rows that are gone. A tally of the places shows that.
const (
	checksumField = 1000
	checksumBytes = 4
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	checksumTag  = protowire.AppendTag(nil, checksumField, protowire.Fixed64Type)
	trailerBytes = len(checksumTag) + 2*checksumBytes
)

func appendChecksum(b, place, content []byte) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, content))
}

func isChecksum(sum, place, content []byte) bool {
	return bytes.Equal(sum, appendChecksum(make([]byte, 0, checksumBytes), place, content))
}

// withChecksums returns the row that stores a change to a key. It appends to the change.
func withChecksums(place, key, change []byte) []byte {
	row := slices.Grow(change, trailerBytes)
	row = appendChecksum(append(row, checksumTag...), place, key)
	return appendChecksum(row, place, row)
}

// isSound reports whether a row is as it was written.
func isSound(place, row []byte) bool {
	end := len(row) - checksumBytes
	return len(row) >= trailerBytes && isChecksum(row[end:], place, row[:end])
}

// belongsTo reports whether a row, which may be damaged, was written for this key.
func belongsTo(place, row, key []byte) bool {
	end := len(row) - checksumBytes
	return len(row) >= trailerBytes && isChecksum(row[end-checksumBytes:end], place, key)
}

// tally is a checksum of a set of places, or of other keys.
type tally uint64

func (t *tally) add(place []byte)    { *t += tally(xxhash.Sum64(place)) }
func (t *tally) remove(place []byte) { *t -= tally(xxhash.Sum64(place)) }
func (t *tally) encode() []byte      { return binary.BigEndian.AppendUint64(nil, uint64(*t)) }
