package fetch

import (
	"context"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/limit"
)

// encodingBytes bounds the objects that all fetches together are encoding (I7).
const encodingBytes = 128 << 20

// maxCachedEntryBytes is the size past which an entry that is stored whole is copied from its pack
// each time, since the lookup is then the least of the cost.
var maxCachedEntryBytes = limit.Of[int64](256<<10, 256)

// encoding is an object whose stored entry is of no use to the client, or has not been looked up.
type encoding struct {
	// scope holds both objects. The client will have base, unless it is zero.
	scope    history.Scope
	id, base object.ID
}

func (e *encoding) key() history.CheckoutKey {
	return history.CheckoutKey{Repo: e.scope[0].Line.Repo().ID, ID: e.id, Base: e.base}
}

// encoder makes the entries that cannot be copied, and keeps them for the next client.
type encoder struct {
	cache  *history.Checkouts
	memory *semaphore.Weighted
	// turns make clients that ask for an entry at once wait for one of them to encode it.
	turns [256]sync.Mutex

	// scouts bounds the goroutines that work ahead of fetches, and read through scoutStore.
	scouts     *semaphore.Weighted
	scoutStore *history.Store
}

func newEncoder(store *history.Store) *encoder {
	return &encoder{
		cache:      store.Checkouts,
		memory:     semaphore.NewWeighted(encodingBytes),
		scouts:     semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0), minScouts))),
		scoutStore: store.Aside(scoutCacheBytes),
	}
}

var entryBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (n *encoder) write(ctx context.Context, w io.Writer, e *encoding) error {
	buffer := entryBuffers.Get().(*[]byte)
	entry, stored, err := n.entry(ctx, e, *buffer)
	if err != nil {
		return err
	}
	if entry == nil {
		return stored.Copy(ctx, w)
	}
	if _, err = w.Write(entry); int64(cap(entry)) <= maxCachedEntryBytes {
		*buffer = entry
		entryBuffers.Put(buffer)
	}
	return err
}

// content returns an object that is to be sent whole.
func (n *encoder) content(ctx context.Context, e *encoding) ([]byte, error) {
	entry, stored, err := n.entry(ctx, e, nil)
	if err != nil {
		return nil, err
	}
	if entry == nil {
		o, err := stored.Object(ctx)
		return o.Data, err
	}
	header, length, err := packfile.ParseHeader(entry)
	if err != nil {
		return nil, err
	}
	return packfile.Inflate(entry[length:], header.Size)
}

// entry returns the bytes of an entry, in buffer if they fit; or else nil, and a large one to copy.
func (n *encoder) entry(ctx context.Context, e *encoding, buffer []byte) ([]byte, history.Entry, error) {
	key := e.key()
	if entry, cached := n.cache.Get(key, buffer); cached {
		return entry, history.Entry{}, nil
	}
	stored, err := findEntry(ctx, e.scope, e.id)
	if err != nil || stored.Depth == 0 && stored.End-stored.Offset > maxCachedEntryBytes {
		return nil, stored, err
	}
	weight := min(stored.Size, encodingBytes)
	if err := n.memory.Acquire(ctx, weight); err != nil {
		return nil, stored, err
	}
	defer n.memory.Release(weight)
	turn := &n.turns[e.id[0]]
	turn.Lock()
	defer turn.Unlock()
	entry, cached := n.cache.Get(key, buffer)
	if !cached {
		if entry, err = e.encode(ctx, stored, buffer[:0]); err == nil {
			n.cache.Put(key, entry)
		}
	}
	return entry, stored, err
}

func (e *encoding) encode(ctx context.Context, stored history.Entry, dst []byte) ([]byte, error) {
	if stored.Depth > 0 {
		objectsEncoded.Inc()
	}
	if stored.Depth > 0 && !e.base.IsZero() && stored.Size <= history.MaxCachedObjectBytes {
		base, err := findEntry(ctx, e.scope, e.base)
		if err != nil {
			return nil, err
		}
		if base.Size <= history.MaxCachedObjectBytes {
			old, err := base.Object(ctx)
			if err != nil {
				return nil, err
			}
			o, err := stored.Object(ctx)
			if err != nil {
				return nil, err
			}
			if delta := packfile.Diff(old.Data, o.Data); delta != nil {
				return packfile.AppendDelta(dst, e.base, delta), nil
			}
		}
	}
	return stored.AppendWhole(ctx, dst)
}
