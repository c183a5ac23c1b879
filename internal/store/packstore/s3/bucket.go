package s3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/batch"
)

const (
	// A node reads the marker every checkEvery, plus checkEveryPerNode so that a large cluster sends
	// no more requests than a small one.
	checkEvery, checkEveryPerNode = 2 * time.Second, 20 * time.Millisecond
	checkTimeout                  = 5 * time.Second
	// badWriteMemory ends the report of a bad upload on a node that has nothing more to upload.
	badWriteMemory = 10 * time.Minute
)

// ErrNone means that the cluster has no bucket.
var ErrNone = errors.New("the cluster's setting `bucket` is empty")

var errUnchecked = errors.New("it has not answered yet")

// Catalog is where the bucket's address and the marker's serial number are kept. *catalog.Catalog is one.
type Catalog interface {
	cluster.Source
	Changed() <-chan struct{}
	Sync(ctx context.Context) error
	RaiseBucketSerial(ctx context.Context, address string) (uint64, error)
}

// Bucket is the cluster's bucket, wherever its settings say that is. It writes and deletes only while
// the marker there is in order; see marker.go. It is safe for concurrent use.
type Bucket struct {
	catalog Catalog
	// renewals are shared by the uploads that are waiting.
	renewals batch.Shared[any]

	mu sync.Mutex
	// store is open at address, and problem is what the last check found there.
	address string
	store   *Store
	problem error
}

// NewBucket returns a Bucket that can read at once, and can write once Run has checked the marker.
func NewBucket(catalog Catalog) *Bucket {
	return &Bucket{catalog: catalog}
}

// openFor opens a folder named for the cluster. Workers delete whatever their own records do not name,
// so two clusters that were given one address must never see each other's packs.
func openFor(ctx context.Context, state *cluster.State, address string) (*Store, error) {
	a, err := ParseAddress(address)
	if err != nil {
		return nil, err
	}
	a.Prefix = path.Join(a.Prefix, state.ID)
	return Open(ctx, a)
}

// open returns the Store at the present address.
func (b *Bucket) open() (*Store, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	state := b.catalog.State()
	if state.Bucket == "" {
		return nil, unavailable(ErrNone)
	}
	if state.Bucket != b.address {
		store, err := openFor(context.Background(), state, state.Bucket)
		if err != nil {
			return nil, unavailable(err)
		}
		b.address, b.store, b.problem = state.Bucket, store, unavailable(errUnchecked)
	}
	return b.store, nil
}

// writable is open, but fails unless the last check found all in order.
func (b *Bucket) writable() (*Store, error) {
	if _, err := b.open(); err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.store, b.problem
}

// Problem returns why this node will not write to the bucket or delete from it, or nil if it will.
func (b *Bucket) Problem() error {
	_, err := b.writable()
	return err
}

// BadWrite returns how the bucket spoilt this node's last upload, if it did so lately. Writing goes on all
// the same, since only a sound upload can show that the bucket has been mended.
func (b *Bucket) BadWrite() error {
	store, err := b.open()
	if err != nil {
		return nil //nolint:nilerr // That is a Problem.
	}
	if last := store.badWrite.Load(); last != nil && time.Since(last.at) < badWriteMemory {
		return last.err
	}
	return nil
}

// Run keeps checking the marker until ctx ends.
func (b *Bucket) Run(ctx context.Context) {
	for ctx.Err() == nil {
		state := b.catalog.State()
		if state.Bucket != "" {
			b.check(ctx)
		}
		due := time.After(checkEvery + time.Duration(len(state.Nodes))*checkEveryPerNode)
		for waiting := true; waiting; {
			changed := b.catalog.Changed()
			if b.catalog.State().Bucket != state.Bucket {
				break
			}
			select {
			case <-changed:
			case <-due:
				waiting = false
			case <-ctx.Done():
				return
			}
		}
	}
}

// check reads the marker, or writes the cluster's first, and notes the outcome.
func (b *Bucket) check(ctx context.Context) {
	store, err := b.open()
	if err != nil {
		return
	}
	brief, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if b.catalog.State().BucketSerial == 0 {
		err = b.Renew(brief)
	} else {
		_, err = b.verify(brief, store)
	}
	if err != nil && !errors.Is(err, packstore.ErrBucket) {
		err = unavailable(err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.store != store || ctx.Err() != nil {
		return
	}
	isNews := b.problem == nil || errors.Is(b.problem, errUnchecked)
	if err != nil && isNews {
		slog.Warn("this node will not write to the bucket or delete from it", "error", err)
	}
	b.problem = err
	unusable.Set(0)
	if err != nil {
		unusable.Set(1)
	}
}

// Create implements packstore.Store.
func (b *Bucket) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	store, err := b.writable()
	if err != nil {
		return &writer{err: err}
	}
	return markedWriter{store.Create(ctx, name), ctx, b, store}
}

// markedWriter renews the marker before it commits a pack. Folders from before the upload are then older than the marker.
type markedWriter struct {
	packstore.Writer
	ctx    context.Context
	bucket *Bucket
	store  *Store
}

func (w markedWriter) Commit() (packstore.Location, error) {
	at, err := w.Writer.Commit()
	if err != nil {
		return at, err
	}
	renewal := w.bucket.renewals.Next(func() (any, error) { return nil, w.bucket.Renew(context.Background()) })
	if _, err := renewal.Wait(w.ctx); err != nil {
		// Its writer will try again, and no scan deletes an orphan while the catalog group is down.
		_ = w.store.Delete(w.ctx, at)
		return packstore.Location{}, unavailable(fmt.Errorf("renewing the marker after an upload: %w", err))
	}
	return at, nil
}

// ReadBlocks implements packstore.Store. Only a bucket with the marker can say that a pack is gone: any
// other is the wrong place to look.
func (b *Bucket) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	store, err := b.open()
	if err != nil {
		return nil, err
	}
	blocks, err := store.ReadBlocks(ctx, at, first, count)
	if errors.Is(err, packstore.ErrGone) {
		if _, err := store.readMarker(ctx, b.catalog.State().ID); err != nil {
			return nil, fmt.Errorf("%s: %w", at.Name, err)
		}
	}
	return blocks, store.blame(ctx, b.catalog.State().ID, at.Name, err)
}

// Delete implements packstore.Store.
func (b *Bucket) Delete(ctx context.Context, packs ...packstore.Location) error {
	store, err := b.writable()
	if err != nil {
		return err
	}
	return store.Delete(ctx, packs...)
}

// List is Store.List.
func (b *Bucket) List(
	ctx context.Context, slot cluster.Slot, after packstore.Name, limit int,
) ([]packstore.Location, error) {
	store, err := b.open()
	if err != nil {
		return nil, err
	}
	return store.List(ctx, slot, after, limit)
}

// AbortStale is Store.AbortStale.
func (b *Bucket) AbortStale(ctx context.Context, stale func(packstore.Name) bool) (int, error) {
	store, err := b.writable()
	if err != nil {
		return 0, err
	}
	return store.AbortStale(ctx, stale)
}
