package proto

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// Format is in every value that a shard stores.
const Format = 1

var (
	// ErrNewerFormat means that a value has a later Format than this program knows.
	ErrNewerFormat = errors.New("the shard was written by a newer Coppice; upgrade this node")
	// ErrCorrupt means that a value has been damaged on disk.
	ErrCorrupt = errors.New("a stored value fails its checksum")
)

// The keys that a shard keeps for itself. They all come before those of entries.
var (
	// TableKey holds the table.
	TableKey = []byte("c/table")
	// MigrationKey holds the migration that is bringing slots here, if there is one.
	MigrationKey = []byte("c/move")
	// TaskKey is written first by every transaction that copies or purges entries, which tells
	// readers of the log that no ref has changed.
	TaskKey = []byte("c/chore")
	// WriterKey holds a random number, which each run of a member replaces as it first commits swaps. The restore of
	// a backup gives revisions and terms out again, but never these numbers, so they tell the two histories apart.
	WriterKey = []byte("c/writer")
	// DefragKey is the lock that lets one member at a time defragment.
	DefragKey = []byte("c/defrag")
)

// An entry's key is entryMark, the kind, the repository and the name.
const (
	entryMark        = 'k'
	entryPrefixBytes = 6
)

// EncodeKey returns the etcd key of an entry.
func EncodeKey(k refstore.Key) []byte {
	b := make([]byte, 0, entryPrefixBytes+len(k.Name))
	b = binary.BigEndian.AppendUint32(append(b, entryMark, byte(k.Kind)), uint32(k.Repo))
	return append(b, k.Name...)
}

// DecodeKey undoes EncodeKey. It returns false for a key that the shard keeps for itself.
func DecodeKey(b []byte) (refstore.Key, bool) {
	if len(b) < entryPrefixBytes || b[0] != entryMark {
		return refstore.Key{}, false
	}
	repo := cluster.RepoID(binary.BigEndian.Uint32(b[2:]))
	return refstore.Key{Kind: refstore.Kind(b[1]), Repo: repo, Name: string(b[entryPrefixBytes:])}, true
}

// KindOf returns the kind of an entry's key, or of its first two bytes, and otherwise AnyKind.
func KindOf(b []byte) refstore.Kind {
	if len(b) < 2 || b[0] != entryMark {
		return refstore.AnyKind
	}
	return refstore.Kind(b[1])
}

// Span is the etcd keys from Start up to, and not including, End.
type Span struct{ Start, End []byte }

// AllEntries spans the keys of every entry.
var AllEntries = Span{[]byte{entryMark}, []byte{entryMark + 1}}

// SpanOfKind spans the entries of one kind, in every repository.
func SpanOfKind(kind refstore.Kind) Span {
	if kind == refstore.AnyKind {
		return AllEntries
	}
	return Span{[]byte{entryMark, byte(kind)}, []byte{entryMark, byte(kind) + 1}}
}

// SpanOf spans a range, without regard to its exceptions.
func SpanOf(r refstore.Range) Span {
	prefix := EncodeKey(refstore.Key{Kind: r.Kind, Repo: r.Repo, Name: r.Prefix})
	start := EncodeKey(refstore.Key{Kind: r.Kind, Repo: r.Repo, Name: max(r.Prefix, r.After+"\x00")})
	return Span{start, []byte(refstore.Below(string(prefix)).End)}
}

// Contains reports whether an etcd key is in the span.
func (s Span) Contains(key []byte) bool {
	return string(key) >= string(s.Start) && string(key) < string(s.End)
}

// A version is the slot's generation above the revision of the write. Revisions are per shard, and
// the generation rises with every migration, so a key's versions rise wherever it lives.
const revisionBits = 44

// VersionAt is the version of a write at rev. With rev zero it is the stamp of a value that is about
// to be written, whose revision only etcd knows.
func VersionAt(generation uint32, rev int64) refstore.Version {
	return refstore.Version(generation)<<revisionBits | refstore.Version(rev)
}

// A stored value is a checksum of the key and all that follows, the format, and the body. The checksum goes with
// the value from the member that plans a write to each that reads it, and so covers memory as well as disks.
const checksumBytes, frameBytes = 4, 5

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, body)
}

// AddChecksum joins parts into a value to be stored under a key.
func AddChecksum(key []byte, parts ...[]byte) []byte {
	size := frameBytes
	for _, part := range parts {
		size += len(part)
	}
	b := make([]byte, frameBytes, size)
	for _, part := range parts {
		b = append(b, part...)
	}
	b[checksumBytes] = Format
	binary.BigEndian.PutUint32(b, checksum(key, b[checksumBytes:]))
	return b
}

// VerifyChecksum returns the body of a stored value, unless it is damaged or too new.
func VerifyChecksum(key, b []byte) ([]byte, error) {
	switch {
	case len(b) < frameBytes || binary.BigEndian.Uint32(b) != checksum(key, b[checksumBytes:]):
		return nil, ErrCorrupt
	case b[checksumBytes] != Format:
		return nil, ErrNewerFormat
	}
	return b[frameBytes:], nil
}

// EncodeValue stores a value under a stamp, or under the whole version that it had in another shard.
func EncodeValue(key []byte, version refstore.Version, value []byte) []byte {
	var head [8]byte
	binary.BigEndian.PutUint64(head[:], uint64(version))
	return AddChecksum(key, head[:], value)
}

// DecodeValue undoes EncodeValue for a value that etcd wrote at rev.
func DecodeValue(key, stored []byte, rev int64) (refstore.Version, []byte, error) {
	body, err := VerifyChecksum(key, stored)
	if err != nil {
		return refstore.Absent, nil, err
	}
	if len(body) < 8 {
		return refstore.Absent, nil, ErrCorrupt
	}
	version := refstore.Version(binary.BigEndian.Uint64(body))
	if version%(1<<revisionBits) == 0 {
		version |= refstore.Version(rev)
	}
	return version, body[8:], nil
}
