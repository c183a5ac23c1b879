package object

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
)

// Format is the hash function that names a repository's objects. It gives the width of an id wherever one is stored or sent.
type Format uint8

// The formats.
const (
	SHA1 Format = iota
	SHA256
)

// The width of a SHA-1, and that of the widest id, which is what any ID takes in memory.
const (
	SHA1Bytes  = 20
	MaxIDBytes = 32
)

// FormatOf returns the format of some ids of one repository. Zero ids do not count, and alone they give SHA1.
func FormatOf(ids ...ID) Format {
	for i := range ids {
		if !ids[i].IsZero() {
			return ids[i].Format()
		}
	}
	return SHA1
}

// ParseFormat is the inverse of Format.String.
func ParseFormat(name string) (Format, error) {
	for _, f := range [...]Format{SHA1, SHA256} {
		if name == f.String() {
			return f, nil
		}
	}
	return SHA1, fmt.Errorf("%.20q is not an object format; there are sha1 and sha256", name)
}

// String returns Git's name for the format.
func (f Format) String() string {
	if f == SHA1 {
		return "sha1"
	}
	return "sha256"
}

// MarshalText writes the format's name.
func (f Format) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (f *Format) UnmarshalText(text []byte) (err error) {
	*f, err = ParseFormat(string(text))
	return err
}

// Size returns the width of the format's ids in bytes.
func (f Format) Size() int {
	if f == SHA1 {
		return SHA1Bytes
	}
	return MaxIDBytes
}

// Bytes returns the part of id that the format uses, for a codec to read or to fill.
func (f Format) Bytes(id *ID) []byte { return id[:f.Size():f.Size()] }

// Rest returns the part of Bytes that a SHA-1 lacks. It is for a stored value whose Mark comes after its ids.
func (f Format) Rest(id *ID) []byte { return f.Bytes(id)[SHA1Bytes:] }

// Append appends the Size bytes of id.
func (f Format) Append(b []byte, id ID) []byte { return append(b, f.Bytes(&id)...) }

// Ends returns the digits of the two ends of an update. One that is zero takes the width of the other.
func Ends(from, to ID) (_, _ string) {
	f := FormatOf(from, to)
	return hex.EncodeToString(f.Bytes(&from)), hex.EncodeToString(f.Bytes(&to))
}

// ID returns the id with which b begins. It panics if b has fewer than Size bytes.
func (f Format) ID(b []byte) (id ID) {
	if f == SHA1 {
		*(*[SHA1Bytes]byte)(id[:]) = [SHA1Bytes]byte(b)
		return id
	}
	return ID(b)
}

// Fill returns the id that repeats a pattern, for a stand-in that no object has.
func (f Format) Fill(pattern string) (id ID) {
	for i := range f.Size() {
		id[i] = pattern[i%len(pattern)]
	}
	return id
}

// NewChecksum returns the hash that ends a pack. That only guards against accidents, so it looks for no collisions.
func (f Format) NewChecksum() hash.Hash {
	if f == SHA1 {
		return sha1.New()
	}
	return sha256.New()
}

// markBit is set in a byte of each stored value whose ids are SHA-256. So a value can be read without its repository.
const markBit = 0x80

// Mark adds the format to a byte that is below 128, such as a version. It leaves that as it is for SHA-1.
func (f Format) Mark(b byte) byte {
	if f == SHA1 {
		return b
	}
	return b | markBit
}

// Unmark is the inverse of Format.Mark.
func Unmark(marked byte) (byte, Format) {
	if marked&markBit == 0 {
		return marked, SHA1
	}
	return marked &^ markBit, SHA256
}
