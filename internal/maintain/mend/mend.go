// Package mend makes refs whole again from the objects of a clone.
//
// A run of lost packs is a gap in a line. A clone has the gap's commits but not their positions, which other roots name.
// So only a backup can fill it (package transfer). With a clone, each ref that rests on the gap is salvaged: it gets a new
// line for the tip that it has. Its old line keeps the gap, so the refs that borrow that line are salvaged in their turn.
// So are the pins from which a ref may yet be restored.
//
//	damage.go    finds those refs, lenders first
//	salvage.go   gives one a new line
//	writeoff.go  hides the gaps that are left
//	log.go       gives up the lost packs of the ref log, which no clone has
package mend

import (
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push"
)

// ErrCannot means that a ref cannot be salvaged from what was sent. Nothing was changed.
var ErrCannot = errors.New("cannot be mended")

func cannot(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCannot, fmt.Sprintf(format, args...))
}

// Mender mends any repository. It is safe for concurrent use.
type Mender struct {
	store  *objectdb.Store
	pusher *push.Pusher
}

// New returns a Mender, which keeps what it is sent in nameless files in scratchDir.
func New(store *objectdb.Store, scratchDir string) *Mender {
	limits := packfile.DefaultLimits
	limits.Stored = true
	pusher := push.New(store, push.Config{Limits: limits, ScratchDir: scratchDir})
	return &Mender{store: store, pusher: pusher}
}
