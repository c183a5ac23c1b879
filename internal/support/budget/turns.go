package budget

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/admit"
)

// Long work is scheduled cooperatively. After its first slice a request queues for each further one, and
// credentials take turns, as do the users of each. Slices run on three quarters of the cores, so that
// short requests always find one idle. While a node has several callers, one credential's slices get a
// quarter of the cores.
//
// A turn is a lease. It lapses by itself, so a request that waits for its client or for a disk keeps
// no one else waiting.
const (
	firstSliceBytes = 16 << 20
	sliceBytes      = 4 << 20
	turnLease       = 30 * time.Millisecond
	// companyMemory is how long a node counts as shared after requests from two credentials.
	companyMemory = 2 * time.Second

	maxWaiting = 4096
)

// node is what the requests of this process share.
var node = newShares(runtime.GOMAXPROCS(0))

type shares struct {
	cores, credentialCores *admit.Lanes[string]
	heldRooms, keptRooms   []room

	start time.Time
	seed  maphash.Seed
	// latest is a hash of the latest request's credential, and sharedUntil is a time since start.
	latest      atomic.Uint64
	sharedUntil atomic.Int64
}

func newShares(cores int) *shares {
	return &shares{
		cores:           admit.NewLanes[string]("core", max(1, cores*3/4), maxWaiting),
		credentialCores: admit.NewLanes[string]("credential_core", max(1, cores/4), maxWaiting),
		heldRooms:       []room{newRoom("large_room", freeBytes, largeRooms), newRoom("huge_room", largeBytes, hugeRooms)},
		keptRooms: []room{
			newRoom("large_kept_room", freeKeptBytes, largeKeptRooms), newRoom("huge_kept_room", largeKeptBytes, hugeKeptRooms),
		},
		start: time.Now(), seed: maphash.MakeSeed(),
	}
}

// note records that a credential has begun a request.
func (s *shares) note(credential string) {
	if hash := maphash.String(s.seed, credential); s.latest.Swap(hash) != hash {
		s.sharedUntil.Store(int64(time.Since(s.start) + companyMemory))
	}
}

// hasCompany reports whether a credential is not the only one that is using the node.
func (s *shares) hasCompany() bool { return time.Since(s.start) < time.Duration(s.sharedUntil.Load()) }

// enterCore waits for a turn. The function that it returns ends the turn, and may be called again.
func (s *shares) enterCore(ctx context.Context, who admit.Caller) (_ func(), err error) {
	s.note(who.Credential)
	leaveShare := func() {}
	if s.hasCompany() {
		if leaveShare, err = s.credentialCores.Enter(ctx, who.Credential, who, admit.Bulk); err != nil {
			return nil, err
		}
	}
	leaveCore, err := s.cores.Enter(ctx, "", who, admit.Bulk)
	if err != nil {
		leaveShare()
		return nil, err
	}
	leave := sync.OnceFunc(func() {
		leaveCore()
		leaveShare()
	})
	time.AfterFunc(turnLease, leave)
	return leave, nil
}

// nextTurn returns when the request may bring its work up to the given amount.
func (b *Budget) nextTurn(ctx context.Context, worked int64) (err error) {
	b.working.Lock()
	defer b.working.Unlock()
	if worked <= b.sliceEnd.Load() {
		return nil // Another goroutine of the request has waited for it.
	}
	b.endTurn()
	if err := b.beforeTurn(ctx); err != nil {
		return err
	}
	if b.leaveCore, err = node.enterCore(ctx, b.Caller); err != nil {
		return err
	}
	slices.Inc()
	b.sliceEnd.Store(b.worked.Load() + sliceBytes)
	return nil
}

func (b *Budget) beforeTurn(ctx context.Context) error {
	if b.BeforeTurn == nil {
		return nil
	}
	return b.BeforeTurn(ctx)
}

func (b *Budget) endTurn() {
	if b.leaveCore != nil {
		b.leaveCore()
		b.leaveCore = nil
	}
}
