// Package object knows Git's four kinds of object: how they are named, how they are parsed, and
// which of them would harm a client that checked them out.
package object

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// IDBytes is the length of an ID.
const IDBytes = 20

// ID is the SHA-1 name of an object. The zero ID names nothing.
type ID [IDBytes]byte

// ParseID reads an ID from its forty hexadecimal digits.
func ParseID[S string | []byte](s S) (ID, error) {
	var id ID
	if len(s) == 2*IDBytes {
		if _, err := hex.Decode(id[:], []byte(s)); err == nil {
			return id, nil
		}
	}
	return ID{}, fmt.Errorf("%.64q is not an object id of 40 hexadecimal digits", s)
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Compare orders ids as their bytes do.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// IsZero reports whether id names nothing.
func (id ID) IsZero() bool { return id == ID{} }

// MarshalText writes the ID as Git prints it.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(text)
	return err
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
