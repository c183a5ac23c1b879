package fetch

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/encoded"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

// lockTimeout is how long a fetch waits for another to encode an entry. That one may itself be waiting for a core.
const lockTimeout = 20 * time.Millisecond

// smallObjectBytes is the size of the largest object that a fetch has in memory while it waits for its client.
var smallObjectBytes = limit.Of[int64](1<<20, 1<<10)

// maxCachedEntryBytes is the size past which an entry that is stored whole is copied from its pack
// each time, since the lookup is then the least of the cost.
var maxCachedEntryBytes = limit.Of[int64](256<<10, 256)

// encoding is an object whose stored entry is of no use to the client, or has not been looked up.
type encoding struct {
	// scope holds both objects. The client will have base, unless it is zero.
	scope    objectdb.Scope
	id, base object.ID
}

func (e *encoding) key() encoded.Key {
	return encoded.Key{Repo: e.scope[0].Line.Repo().ID, ID: e.id, Base: e.base}
}

func (e *encoding) isLarge(stored objectdb.Entry) bool {
	if e.isCopied(stored) {
		return stored.End-stored.Offset > maxCachedEntryBytes
	}
	return stored.Size > smallObjectBytes
}

// isCopied reports whether the stored entry is the one to send, since it is whole and no delta will be tried.
func (e *encoding) isCopied(stored objectdb.Entry) bool {
	return stored.Depth == 0 && (e.base.IsZero() || stored.Size > objectdb.MaxCachedObjectBytes)
}

// encoder makes the entries that cannot be copied, and keeps them for the next client.
type encoder struct {
	cache      *encoded.Cache
	scratchDir string
	// locks are striped by object id. They make clients that ask for an entry at once wait for one to encode it.
	locks [256]chan struct{}

	// prefetchPermits bounds the goroutines that work ahead of fetches. They read through prefetchStore.
	prefetchPermits *semaphore.Weighted
	prefetchStore   *objectdb.Store
}

func newEncoder(store *objectdb.Store, scratchDir string) *encoder {
	n := &encoder{
		cache:           store.Encoded,
		scratchDir:      scratchDir,
		prefetchPermits: semaphore.NewWeighted(int64(max(cores.Count, minPrefetchers))),
		prefetchStore:   store.Aside(prefetchCacheBytes),
	}
	for i := range n.locks {
		n.locks[i] = make(chan struct{}, 1)
	}
	return n
}

var entryBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *sender) writeEncoded(ctx context.Context, e *encoding) error {
	buffer := entryBuffers.Get().(*[]byte)
	entry, stored, err := s.prefetcher.entry(ctx, e, *buffer)
	switch {
	case err != nil:
		return err
	case entry == nil && e.isCopied(stored) && s.recipe != nil:
		return s.recipe.Name(stored.Pack.Location(), stored.Offset, stored.End)
	case entry == nil && e.isCopied(stored):
		return stored.Copy(ctx, s.out)
	case entry == nil:
		return s.writeLarge(ctx, e, stored)
	}
	_, err = s.out.Write(entry)
	if int64(cap(entry)) <= maxCachedEntryBytes {
		*buffer = entry
		entryBuffers.Put(buffer)
	}
	return err
}

// writeLarge sends an entry from a file, so that a client that stalls keeps no memory from others.
func (s *sender) writeLarge(ctx context.Context, e *encoding, stored objectdb.Entry) error {
	if err := budget.KeepOnDisk(ctx, max(0, stored.Size-s.fileBytes)); err != nil {
		return err
	}
	s.fileBytes = max(s.fileBytes, stored.Size)
	var file *space.Scratch
	err := s.prefetcher.encodeLarge(ctx, e, stored, func(entry []byte) (err error) {
		if err := space.Check(cmp.Or(s.prefetcher.scratchDir, os.TempDir()), int64(len(entry))); err != nil {
			return err
		}
		if file, err = space.NewScratch(s.prefetcher.scratchDir); err == nil {
			_, err = file.Write(entry)
		}
		return err
	})
	if file != nil {
		defer file.Close()
	}
	if errors.Is(err, space.ErrFull) {
		return s.writeFromMemory(ctx, e, stored)
	} else if err == nil {
		_, err = file.WriteTo(s.out)
	}
	return err
}

// writeFromMemory is writeLarge for a disk that is nearly full. The entry then counts in full as memory that is kept.
func (s *sender) writeFromMemory(ctx context.Context, e *encoding, stored objectdb.Entry) error {
	if err := budget.Keep(ctx, max(0, stored.Size-s.keptBytes)); err != nil {
		return err
	}
	s.keptBytes = max(s.keptBytes, stored.Size)
	var kept []byte
	err := s.prefetcher.encodeLarge(ctx, e, stored, func(entry []byte) error {
		kept = entry
		return nil
	})
	if err == nil {
		_, err = s.out.Write(kept)
	}
	return err
}

// encodeLarge passes an entry to use, which must not wait for the client.
func (n *encoder) encodeLarge(ctx context.Context, e *encoding, stored objectdb.Entry, use func(entry []byte) error) error {
	if err := budget.Hold(ctx, stored.Size); err != nil {
		return err
	}
	defer budget.Release(ctx, stored.Size)
	entry, err := n.cachedOrEncoded(ctx, e, stored, nil)
	if err == nil {
		err = budget.Work(ctx, len(entry))
	}
	if err == nil {
		err = use(entry)
	}
	return err
}

// entry returns the bytes of a small entry, in buffer if they fit; or else nil, and where a large one is stored.
func (n *encoder) entry(ctx context.Context, e *encoding, buffer []byte) ([]byte, objectdb.Entry, error) {
	if entry, cached := n.cache.Get(e.key(), buffer, smallObjectBytes); cached {
		return entry, objectdb.Entry{}, nil
	}
	stored, err := e.scope.Entry(ctx, e.id)
	if err != nil || e.isLarge(stored) {
		return nil, stored, err
	}
	select {
	case n.locks[e.id[0]] <- struct{}{}:
		defer func() { <-n.locks[e.id[0]] }()
	case <-time.After(lockTimeout):
	}
	entry, err := n.cachedOrEncoded(ctx, e, stored, buffer)
	return entry, stored, err
}

func (n *encoder) cachedOrEncoded(ctx context.Context, e *encoding, stored objectdb.Entry, buffer []byte) ([]byte, error) {
	if entry, cached := n.cache.Get(e.key(), buffer, encoded.MaxEntryBytes); cached {
		return entry, nil
	}
	entry, err := e.encode(ctx, stored, buffer[:0])
	if err == nil {
		n.cache.Put(e.key(), entry)
	}
	return entry, err
}

func (e *encoding) encode(ctx context.Context, stored objectdb.Entry, dst []byte) ([]byte, error) {
	if !e.isCopied(stored) {
		objectsEncoded.Inc()
	}
	if !e.base.IsZero() && stored.Size <= objectdb.MaxCachedObjectBytes {
		if delta, err := e.delta(ctx, stored); delta != nil {
			return packfile.AppendDelta(dst, e.base, delta), nil
		} else if err != nil && !objectdb.NoCopy(err) { // The client may have a base that the server has lost.
			return nil, err
		}
	}
	return stored.AppendWhole(ctx, dst)
}

// delta returns nil if none is worth sending.
func (e *encoding) delta(ctx context.Context, stored objectdb.Entry) ([]byte, error) {
	base, err := e.scope.Entry(ctx, e.base)
	if err != nil || base.Size > objectdb.MaxCachedObjectBytes {
		return nil, err
	}
	old, err := base.Glance(ctx)
	if err != nil {
		return nil, err
	}
	o, err := stored.Glance(ctx)
	if err != nil {
		return nil, err
	}
	return packfile.Diff(old.Data, o.Data), nil
}
