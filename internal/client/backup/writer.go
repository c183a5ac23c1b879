package backup

import (
	"cmp"
	"context"
	"sync"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/support/limit"
)

const uploadsAtOnce = 16

var bundleBytes = limit.Of(8<<20, 8<<10)

// spareBundles saves a quarter of the time of a bulk backup (journal/backups.md).
var spareBundles = sync.Pool{New: func() any { return new(make([]byte, 0, bundleBytes)) }}

// writer packs bytes into bundles, and stores files in the background. It is for one goroutine.
type writer struct {
	// ctx outlasts an interruption, so that a last checkpoint can be written.
	ctx   context.Context
	store Store
	// bundle is being filled, and will have that name. From start on, it is part of the run that spans began.
	name   string
	bundle []byte
	start  int
	spans  []span

	uploads errgroup.Group
	mu      sync.Mutex
	// files are those in the store that a manifest may name.
	files   map[string]file
	failure error
}

func newWriter(ctx context.Context, store Store) *writer {
	w := &writer{ctx: context.WithoutCancel(ctx), store: store, files: map[string]file{}}
	w.uploads.SetLimit(uploadsAtOnce)
	return w
}

// Write adds to a run of bytes.
func (w *writer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if w.bundle == nil {
			w.name, w.bundle = newName(dataDir), *spareBundles.Get().(*[]byte)
		}
		n := min(len(rest), bundleBytes-len(w.bundle))
		w.bundle, rest = append(w.bundle, rest[:n]...), rest[n:]
		if len(w.bundle) == bundleBytes {
			w.closeBundle()
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(data), backoff.Permanent(w.failure)
}

// endRun returns where the bytes are that were written since it was last called.
func (w *writer) endRun() (spans []span) {
	w.endSpan()
	spans, w.spans = w.spans, nil
	return spans
}

func (w *writer) endSpan() {
	if data := w.bundle[w.start:]; len(data) > 0 {
		w.spans = append(w.spans, span{w.name, int64(w.start), int64(len(data)), checksum(data)})
		w.start = len(w.bundle)
	}
}

func checksum(data []byte) uint32 {
	sum := transfer.NewSum()
	sum.Write(data)
	return sum.Sum32()
}

func (w *writer) closeBundle() {
	if bundle := w.bundle; bundle != nil {
		w.endSpan()
		w.upload(w.name, bundle, func() { spareBundles.Put(new(bundle[:0])) })
		w.bundle, w.start = nil, 0
	}
}

// put begins to store a file, and returns its name.
func (w *writer) put(data []byte) string {
	name := newName(dataDir)
	w.upload(name, data, func() {})
	return name
}

func (w *writer) upload(name string, data []byte, release func()) {
	w.uploads.Go(func() error {
		defer release()
		stored, err := file{Name: name, Size: int64(len(data)), SHA256: digest(data)}, w.store.Put(w.ctx, name, data)
		stored.Used = stored.Size
		w.mu.Lock()
		defer w.mu.Unlock()
		w.files[name], w.failure = stored, cmp.Or(w.failure, err)
		return err
	})
}

// flush returns once all that was written is durable.
func (w *writer) flush() error {
	w.closeBundle()
	return w.uploads.Wait()
}

func (w *writer) file(name string) (f file, stored bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f, stored = w.files[name]
	return f, stored
}
