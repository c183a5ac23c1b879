package budget

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/cores"
)

// Long work is scheduled cooperatively. After its first slice a request queues for each further one, and
// credentials are served round-robin, as are the users of each. Slices run on three quarters of the cores, so that
// short requests always find one idle. While a node has several callers, one credential's slices get a
// quarter of the cores.
//
// A core is leased for one slice. The lease lapses by itself, so a request that waits for its client or for a disk keeps
// no one else waiting.
const (
	firstSliceBytes = 16 << 20
	sliceBytes      = 4 << 20
	coreLease       = 30 * time.Millisecond
	// sharedFor is how long a node counts as shared after requests from two credentials.
	sharedFor = 2 * time.Second

	maxWaiting = 4096
)

// node is what the requests of this process share.
var node = newResources(cores.Count)

type resources struct {
	cores, credentialCores   *admit.Queues[string]
	heldClasses, keptClasses []memoryClass
	// outOfTurn has as its keys the callers of the requests that keep memory with no permit for it.
	outOfTurn sync.Map
	// buffersInReserve is how many requests Count memory of the reserve.
	buffersInReserve atomic.Int32

	start time.Time
	seed  maphash.Seed
	// latest is a hash of the latest request's credential, and sharedUntil is a time since start.
	latest      atomic.Uint64
	sharedUntil atomic.Int64
}

func newResources(cores int) *resources {
	return &resources{
		cores:           admit.NewQueues[string]("core", max(1, cores*3/4), maxWaiting),
		credentialCores: admit.NewQueues[string]("credential_core", max(1, cores/4), maxWaiting),
		heldClasses:     []memoryClass{newMemoryClass("large_memory", freeBytes, largePermits), newMemoryClass("huge_memory", largeBytes, hugePermits)},
		keptClasses: []memoryClass{
			newKeptClass("large_kept_memory", freeKeptBytes, largeKeptPermits), newKeptClass("huge_kept_memory", largeKeptBytes, hugeKeptPermits),
		},
		start: time.Now(), seed: maphash.MakeSeed(),
	}
}

// note records that a credential has begun a request.
func (s *resources) note(credential string) {
	if hash := maphash.String(s.seed, credential); s.latest.Swap(hash) != hash {
		s.sharedUntil.Store(int64(time.Since(s.start) + sharedFor))
	}
}

// isShared reports whether a credential is not the only one that is using the node.
func (s *resources) isShared() bool { return time.Since(s.start) < time.Duration(s.sharedUntil.Load()) }

// enterCore waits for a lease of a core. The function that it returns ends the lease, and may be called again.
func (s *resources) enterCore(ctx context.Context, who admit.Caller) (_ func(), err error) {
	s.note(who.Credential)
	leaveShare := func() {}
	if s.isShared() {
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
	time.AfterFunc(coreLease, leave)
	return leave, nil
}

// nextSlice returns when the request may bring its work up to the given amount.
func (b *Budget) nextSlice(ctx context.Context, worked int64) (err error) {
	b.working.Lock()
	defer b.working.Unlock()
	if worked <= b.sliceEnd.Load() {
		return nil // Another goroutine of the request has waited for it.
	}
	b.endSlice()
	if err := b.beforeWait(ctx); err != nil {
		return err
	}
	if b.leaveCore, err = node.enterCore(ctx, b.Caller); err != nil {
		return err
	}
	slices.Inc()
	b.sliceEnd.Store(b.worked.Load() + sliceBytes)
	return nil
}

func (b *Budget) beforeWait(ctx context.Context) error {
	if b.BeforeWait == nil {
		return nil
	}
	return b.BeforeWait(ctx)
}

func (b *Budget) endSlice() {
	if b.leaveCore != nil {
		b.leaveCore()
		b.leaveCore = nil
	}
}
