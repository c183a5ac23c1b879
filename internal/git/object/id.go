// Package object knows Git's four kinds of object: how they are named, how they are parsed, and
// which of them would harm a client that checked them out.
package object

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// ID is the name of an object. A SHA-1 ends in twelve zeros, and the zero ID names nothing.
// No SHA-256 that ends so is parsed or made, and therefore every other ID tells its Format.
// What is stored or sent has only the bytes of that, so do not slice an ID or convert to one.
type ID [MaxIDBytes]byte

// ParseID reads an id of either format from its hexadecimal digits.
func ParseID[S string | []byte](s S) (ID, error) {
	var id ID
	if len(s) == 2*SHA1Bytes || len(s) == 2*MaxIDBytes {
		if n, err := hex.Decode(id[:], []byte(s)); err == nil && id.hasWidth(n) {
			return id, nil
		}
	}
	return ID{}, fmt.Errorf("%.70q is not an object id of 40 hexadecimal digits, or 64 with SHA-256", s)
}

// hasWidth reports whether id can have been read from so many bytes.
func (id ID) hasWidth(bytes int) bool {
	return id.Format().Size() == bytes || bytes == MaxIDBytes && id.IsZero()
}

// Format returns the narrowest format that holds id. For the zero ID that is SHA1.
func (id ID) Format() Format {
	if [MaxIDBytes - SHA1Bytes]byte(id[SHA1Bytes:]) == [MaxIDBytes - SHA1Bytes]byte{} {
		return SHA1
	}
	return SHA256
}

func (id ID) String() string { return hex.EncodeToString(id.Format().Bytes(&id)) }

// Compare orders ids as their bytes do.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// IsZero reports whether id names nothing.
func (id ID) IsZero() bool { return id == ID{} }

// MarshalText writes the ID as Git prints it.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id.Format().Bytes(&id)), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(text)
	return err
}

// Key returns the bytes of the ID's own format, as a key or a part of one.
func (id ID) Key() string { return string(id.Format().Bytes(&id)) }

// MarshalBinary gives the same bytes, as backups hold them.
func (id ID) MarshalBinary() ([]byte, error) { return id.Format().Bytes(&id), nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (id *ID) UnmarshalBinary(b []byte) error {
	*id = ID{}
	if copy(id[:], b); !id.hasWidth(len(b)) {
		return fmt.Errorf("these %d bytes are not an object id", len(b))
	}
	return nil
}

// Type is the kind of an object, numbered as in a packfile.
type Type uint8

// The kinds of object.
const (
	TypeCommit Type = 1 + iota
	TypeTree
	TypeBlob
	TypeTag
)

func (t Type) String() string {
	if t < TypeCommit || t > TypeTag {
		return fmt.Sprintf("type(%d)", uint8(t))
	}
	return [...]string{"commit", "tree", "blob", "tag"}[t-TypeCommit]
}

// ParseType is the inverse of Type.String.
func ParseType(name string) (Type, bool) {
	for t := TypeCommit; t <= TypeTag; t++ {
		if name == t.String() {
			return t, true
		}
	}
	return 0, false
}
