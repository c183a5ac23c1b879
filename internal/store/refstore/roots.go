package refstore

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
)

// The table of commits is the store's index from an object's id to the lines that hold it. Unlike labels and holdings, the
// ids are not in the values but in the packs that those name. So a line is queued as its entry changes, and read soon after.

// ErrBuilding means that a shard has too much still to read, as after a wipe or an upgrade, to say where a commit is.
var ErrBuilding = fmt.Errorf("%w: the table of commits is still being built", ErrUnavailable)

// ErrCrowded means that a shard has more lines for some id than it will name.
var ErrCrowded = errors.New("too many lines match")

// LineID identifies a line within its repository.
type LineID = [12]byte

// Line is enough to find a line.
type Line struct {
	Ref string
	ID  LineID
}

// A RootReader gives the store the roots of the lines in its entries. It is the same on every node.
type RootReader interface {
	// LineOf returns the line that an entry holds, and its last position. It is a pure function. Only one entry holds a line at a
	// time, and its name begins with the line's ref, up to any NUL.
	LineOf(Entry) (_ LineID, last uint32, held bool)
	// ReadRoots visits the roots of that line after a position. Even if it fails, it returns a position up to which it has left
	// none out. Whatever it visits beyond that is kept until the entry changes, and is then asked for again.
	ReadRoots(ctx context.Context, e Entry, after uint32, visit func(Root) error) (through uint32, _ error)
}

// Root is the commit or tag at a position of a line, with any tree that it has. A line and a position name the same root for ever.
type Root struct {
	Position uint32
	ID, Tree []byte
}

// RootQuery asks which lines of a repository have roots whose ids begin with any of some prefixes.
type RootQuery struct {
	Repo     cluster.RepoID
	Prefixes [][]byte
	// Trees has a prefix match the ids of the roots' trees as well.
	Trees bool
	// OneEach makes do with one line for each id.
	OneEach bool
	// Partial waits only briefly for the shards that are slow or down.
	Partial bool
	// Of, if set, is the only ref whose lines matter. Its shard alone is asked, and waits for no other's lines.
	Of string
}

// FoundRoots is one shard's answer to a RootQuery.
type FoundRoots struct {
	Matches []Match
	// Unread are the lines that the shard has yet to read to their ends. Any of them may match too.
	Unread []Line
}

// Match is an id, and a line that has it.
type Match struct {
	ID []byte
	Line
}
