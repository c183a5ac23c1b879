// Package object knows Git's four kinds of object: how they are named, how they are parsed, and
// which of them would harm a client that checked them out.
package object

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// ID is the name of an object. A SHA-1 ends in twelve zeros, and the zero ID names nothing.
// What is stored or sent has only the bytes of a Format, so do not slice an ID or convert to one.
type ID [MaxIDBytes]byte

// ParseID reads a SHA-1 from its forty hexadecimal digits.
func ParseID[S string | []byte](s S) (ID, error) {
	var id ID
	if len(s) == 2*SHA1Bytes {
		if _, err := hex.Decode(id[:], []byte(s)); err == nil {
			return id, nil
		}
	}
	return ID{}, fmt.Errorf("%.64q is not an object id of 40 hexadecimal digits", s)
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

// MarshalBinary gives the bytes of the ID's own format, as backups hold it.
func (id ID) MarshalBinary() ([]byte, error) { return id.Format().Bytes(&id), nil }

// UnmarshalBinary is the inverse of MarshalBinary, for a SHA-1.
func (id *ID) UnmarshalBinary(b []byte) error {
	if len(b) != SHA1Bytes {
		return fmt.Errorf("an object id has %d bytes, and not %d", SHA1Bytes, len(b))
	}
	*id = SHA1.ID(b)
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
