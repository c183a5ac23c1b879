package shards

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// format is in every value that a shard stores.
const format = 1

var (
	errNewerFormat = errors.New("the shard was written by a newer Coppice; upgrade this node")
	errCorrupt     = errors.New("a stored value fails its checksum")
)

// The keys that a shard keeps for itself.
var (
	// tableKey holds the table.
	tableKey = []byte("c/table")
	// moveKey holds the move that is bringing slots here, if there is one.
	moveKey = []byte("c/move")
	// choreKey is written first by every transaction that copies or purges entries, which tells
	// readers of the log that no ref has changed.
	choreKey = []byte("c/chore")
	// defragKey is the turn to defragment.
	defragKey = []byte("c/defrag")
)

// An entry's key is entryMark, the kind, the repository and the name.
const (
	entryMark        = 'k'
	entryPrefixBytes = 6
)

func encodeKey(k refstore.Key) []byte {
	b := make([]byte, 0, entryPrefixBytes+len(k.Name))
	b = binary.BigEndian.AppendUint32(append(b, entryMark, byte(k.Kind)), uint32(k.Repo))
	return append(b, k.Name...)
}

func decodeKey(b []byte) (refstore.Key, bool) {
	if len(b) < entryPrefixBytes || b[0] != entryMark {
		return refstore.Key{}, false
	}
	repo := cluster.RepoID(binary.BigEndian.Uint32(b[2:]))
	return refstore.Key{Kind: refstore.Kind(b[1]), Repo: repo, Name: string(b[entryPrefixBytes:])}, true
}

// span is the etcd keys from start up to, and not including, end.
type span struct{ start, end []byte }

var allEntries = span{[]byte{entryMark}, []byte{entryMark + 1}}

func spanOfKind(kind refstore.Kind) span {
	if kind == refstore.AnyKind {
		return allEntries
	}
	return span{[]byte{entryMark, byte(kind)}, []byte{entryMark, byte(kind) + 1}}
}

func spanOf(r refstore.Range) span {
	prefix := encodeKey(refstore.Key{Kind: r.Kind, Repo: r.Repo, Name: r.Prefix})
	start := encodeKey(refstore.Key{Kind: r.Kind, Repo: r.Repo, Name: max(r.Prefix, r.After+"\x00")})
	return span{start, []byte(refstore.Below(string(prefix)).End)}
}

func (s span) contains(key []byte) bool {
	return string(key) >= string(s.start) && string(key) < string(s.end)
}

// A version is the slot's generation above the revision of the write. Revisions are per shard, and
// the generation rises with every move, so a key's versions rise wherever it lives.
const revisionBits = 44

// versionAt is the version of a write at rev. With rev zero it is the stamp of a value that is about
// to be written, whose revision only etcd knows.
func versionAt(generation uint32, rev int64) refstore.Version {
	return refstore.Version(generation)<<revisionBits | refstore.Version(rev)
}

// A sealed value is a checksum of the key and all that follows, the format, and the body. etcd's
// database has no checksums of its own.
const checksumBytes, sealBytes = 4, 5

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, body)
}

func seal(key []byte, parts ...[]byte) []byte {
	size := sealBytes
	for _, part := range parts {
		size += len(part)
	}
	b := make([]byte, sealBytes, size)
	for _, part := range parts {
		b = append(b, part...)
	}
	b[checksumBytes] = format
	binary.BigEndian.PutUint32(b, checksum(key, b[checksumBytes:]))
	return b
}

func unseal(key, b []byte) ([]byte, error) {
	switch {
	case len(b) < sealBytes || binary.BigEndian.Uint32(b) != checksum(key, b[checksumBytes:]):
		return nil, errCorrupt
	case b[checksumBytes] != format:
		return nil, errNewerFormat
	}
	return b[sealBytes:], nil
}

// encodeValue stores a value under a stamp, or under the whole version that it had in another shard.
func encodeValue(key []byte, version refstore.Version, value []byte) []byte {
	var head [8]byte
	binary.BigEndian.PutUint64(head[:], uint64(version))
	return seal(key, head[:], value)
}

func decodeValue(key, stored []byte, rev int64) (refstore.Version, []byte, error) {
	body, err := unseal(key, stored)
	if err != nil {
		return refstore.Absent, nil, err
	}
	if len(body) < 8 {
		return refstore.Absent, nil, errCorrupt
	}
	version := refstore.Version(binary.BigEndian.Uint64(body))
	if version%(1<<revisionBits) == 0 {
		version |= refstore.Version(rev)
	}
	return version, body[8:], nil
}
