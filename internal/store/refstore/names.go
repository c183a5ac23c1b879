package refstore

import (
	"cmp"
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
)

// Names keeps, for each caller, a set of names of refs. It is written far more often than the refs are, so it takes no part in their
// log, and has no transactions.
//
// A name that was acknowledged is returned by every later read, until it is forgotten. One that was forgotten may come back. A
// user's names lie in its home slot, or in one of a few others if they were written while that slot's shard was down.
type Names interface {
	// Remember makes some refs, the latest first, the latest of a caller's names. It returns how many the caller then has in the slot
	// that took them, and does nothing but return ErrNamesFull if that would be over most. It needs only one of the user's slots.
	Remember(ctx context.Context, who Caller, refs []string, most int) (held int, _ error)

	// Recall returns the names that a user has under any credential. It needs all the user's slots, unless the query is Partial.
	Recall(ctx context.Context, q NameQuery) (Recalled, error)

	// Forget drops some of the names that Recall gave, unless they have been remembered again since.
	Forget(ctx context.Context, names []Name) error

	// NamesAfter returns the next few of a repository's names, for a backup, and none at the end. The first follow a Name that has
	// only its repository.
	NamesAfter(ctx context.Context, last Name) ([]Name, error)

	// LoadNames adds some names with the stamps that they have, whatever their slots and however many their callers have.
	LoadNames(ctx context.Context, names []Name) error
}

// ErrNamesFull means that a caller has as many names as it may.
var ErrNamesFull = errors.New("the caller has too many names")

// Caller is whose names they are. User is not empty, and neither text has a NUL.
type Caller struct {
	Repo             cluster.RepoID
	User, Credential string
}

// Slots returns those of the caller's user, its home first. They are part of the stored format. They are many, and evenly spread,
// because shards that share their members go down together.
func (c Caller) Slots() (slots [8]cluster.Slot) {
	home := Key{Repo: c.Repo, Name: c.User}.Slot()
	for i := range slots {
		slots[i] = (home + cluster.Slot(i*cluster.Slots/len(slots))) % cluster.Slots
	}
	return slots
}

// Name is one member of a caller's set.
type Name struct {
	Caller
	Ref  string
	Slot cluster.Slot
	// Stamp rises each time that the name is remembered, and orders the caller's names in a slot. It is about the time, in microseconds.
	Stamp int64
}

// LatestName sorts names, the latest first.
func LatestName(a, b Name) int {
	return cmp.Or(cmp.Compare(b.Stamp, a.Stamp), cmp.Compare(a.Ref, b.Ref))
}

// NameQuery asks for the latest of a user's names. Its limits apply to each slot.
type NameQuery struct {
	Caller
	// Own limits those of the caller's credential. The user's other credentials share Others fairly.
	Own, Others int
	// Partial reads only the slot that would take a write now. That may lack names from an outage.
	Partial bool
}

// Recalled answers a NameQuery.
type Recalled struct {
	// Names are in the order of LatestName. A ref may come once for each credential and slot.
	Names []Name
	// Crowded says that some names of the other credentials were left out.
	Crowded bool
}

// MaxCredentials is how many of a user's other credentials a read considers (I7).
const MaxCredentials = 256

// FairShare returns the most that each of some sorted counts may keep, if together they may keep a total.
func FairShare(counts []int, total int) int {
	for i, count := range counts {
		if share := total / (len(counts) - i); count > share {
			return share
		}
		total -= count
	}
	return total + counts[len(counts)-1]
}
