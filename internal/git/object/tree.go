package object

import (
	"bytes"
	"cmp"
	"errors"
	"strconv"
)

// Mode is the kind and permissions of a tree entry, as written.
type Mode uint32

// The modes that Git writes today. Old trees hold others, such as 0o100664.
const (
	ModeTree       Mode = 0o040000
	ModeFile       Mode = 0o100644
	ModeExecutable Mode = 0o100755
	ModeSymlink    Mode = 0o120000
	ModeSubmodule  Mode = 0o160000
)

// kind drops the permissions.
func (m Mode) kind() Mode { return m & 0o170000 }

// Type returns the type of the object that an entry names. It is TypeCommit for a submodule, whose
// commit is in another repository. Like Git, it takes any unknown mode for a submodule.
func (m Mode) Type() Type {
	switch m.kind() {
	case ModeTree:
		return TypeTree
	case ModeFile.kind(), ModeSymlink:
		return TypeBlob
	default:
		return TypeCommit
	}
}

// IsSymlink reports whether the entry's blob is the target of a symbolic link.
func (m Mode) IsSymlink() bool { return m.kind() == ModeSymlink }

// Canonical returns the mode that Git reads this one as.
func (m Mode) Canonical() Mode {
	switch {
	case m.Type() == TypeTree:
		return ModeTree
	case m.Type() == TypeCommit:
		return ModeSubmodule
	case m.IsSymlink():
		return ModeSymlink
	case m&0o100 != 0:
		return ModeExecutable
	}
	return ModeFile
}

// TreeEntry is one name in a tree. Name aliases the tree that it was read from.
type TreeEntry struct {
	Mode Mode
	Name []byte
	ID   ID
}

var errMalformedTree = errors.New("the tree has a malformed entry")

// NextEntry reads the first entry of tree. The tree has ended when rest is empty.
func (f Format) NextEntry(tree []byte) (e TreeEntry, rest []byte, err error) {
	size := f.entrySize(tree)
	if size == 0 {
		return TreeEntry{}, nil, errMalformedTree
	}
	digits := 0
	for ; tree[digits]-'0' < 8; digits++ { // stops at the name's NUL, if not before
		e.Mode = e.Mode<<3 | Mode(tree[digits]-'0')
	}
	nameEnd := size - f.Size() - 1
	hasMode := digits != 0 && tree[digits] == ' '
	if !hasMode || digits+1 == nameEnd {
		return TreeEntry{}, nil, errMalformedTree
	}
	e.Name = tree[digits+1 : nameEnd : nameEnd]
	e.ID = f.ID(tree[nameEnd+1 : size])
	return e, tree[size:], nil
}

// entrySize finds the end of tree's first entry without parsing it. It is zero if there is none.
func (f Format) entrySize(tree []byte) int {
	nul := bytes.IndexByte(tree, 0)
	if nul < 0 || nul+1+f.Size() > len(tree) {
		return 0
	}
	return nul + 1 + f.Size()
}

// AppendEntry appends e to a tree. The caller keeps the entries in the order of CompareEntries.
func (f Format) AppendEntry(tree []byte, e TreeEntry) []byte {
	tree = append(strconv.AppendUint(tree, uint64(e.Mode), 8), ' ')
	tree = append(append(tree, e.Name...), 0)
	return f.Append(tree, e.ID)
}

// CompareEntries orders entries as Git does: by name, with a slash after the name of a subtree.
func CompareEntries(a, b TreeEntry) int {
	n := min(len(a.Name), len(b.Name))
	if order := bytes.Compare(a.Name[:n], b.Name[:n]); order != 0 {
		return order
	}
	if order := cmp.Compare(a.sortByte(n), b.sortByte(n)); order != 0 {
		return order
	}
	return cmp.Compare(len(a.Name), len(b.Name)) // they differ only if a name holds a slash
}

func (e *TreeEntry) sortByte(i int) byte {
	switch {
	case i < len(e.Name):
		return e.Name[i]
	case e.Mode.kind() == ModeTree:
		return '/'
	default:
		return 0
	}
}
