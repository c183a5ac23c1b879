package fetch

import (
	"cmp"
	"context"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/history"
)

const (
	// maxCachedEntryBytes is the size past which an entry that is stored whole is copied from its pack
	// each time, since the lookup is then the least of the cost.
	maxCachedEntryBytes = 256 << 10
	// encodingBytes bounds the objects that all fetches together are encoding (I7).
	encodingBytes = 128 << 20
)

// encoder makes the entries that cannot be copied, and keeps them for the next client.
type encoder struct {
	cache  *checkouts
	memory *semaphore.Weighted
	// turns make clients that ask for an entry at once wait for one of them to encode it.
	turns [256]sync.Mutex
}

func newEncoder(config Config) *encoder {
	return &encoder{
		cache:  newCheckouts(config.ScratchDir, cmp.Or(config.CheckoutBytes, DefaultCheckoutBytes)),
		memory: semaphore.NewWeighted(encodingBytes),
	}
}

var entryBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (n *encoder) write(ctx context.Context, w io.Writer, e *encoding) (err error) {
	buffer := entryBuffers.Get().(*[]byte)
	key := entryKey{e.scope[0].Line.Repo().ID, e.id, e.base}
	entry, cached := n.cache.get(key, *buffer)
	if !cached {
		stored, err := findEntry(ctx, e.scope, e.id)
		if err != nil {
			return err
		}
		if stored.Depth == 0 && stored.End-stored.Offset > maxCachedEntryBytes {
			return stored.Copy(ctx, w)
		}
		weight := min(stored.Size, encodingBytes)
		if err := n.memory.Acquire(ctx, weight); err != nil {
			return err
		}
		entry, err = n.encodeOnce(ctx, key, stored, e.scope, *buffer)
		if n.memory.Release(weight); err != nil {
			return err
		}
	}
	if _, err = w.Write(entry); cap(entry) <= maxCachedEntryBytes {
		*buffer = entry
		entryBuffers.Put(buffer)
	}
	return err
}

func (n *encoder) encodeOnce(
	ctx context.Context, key entryKey, stored history.Entry, scope history.Scope, buffer []byte,
) ([]byte, error) {
	turn := &n.turns[key.id[0]]
	turn.Lock()
	defer turn.Unlock()
	if entry, cached := n.cache.get(key, buffer); cached {
		return entry, nil
	}
	entry, err := encode(ctx, key, stored, scope, buffer[:0])
	if err == nil {
		n.cache.put(key, entry)
	}
	return entry, err
}

func encode(ctx context.Context, key entryKey, stored history.Entry, scope history.Scope, dst []byte) ([]byte, error) {
	if stored.Depth == 0 {
		entry, err := stored.Pack.Bytes(ctx, stored.Offset, stored.End)
		return append(dst, entry...), err
	}
	objectsEncoded.Inc()
	o, err := stored.Object(ctx)
	if err != nil {
		return nil, err
	}
	if !key.base.IsZero() && len(o.Data) <= history.MaxCachedObjectBytes {
		base, err := findEntry(ctx, scope, key.base)
		if err != nil {
			return nil, err
		}
		if base.Size <= history.MaxCachedObjectBytes {
			old, err := base.Object(ctx)
			if err != nil {
				return nil, err
			}
			if delta := packfile.Diff(old.Data, o.Data); delta != nil {
				return packfile.AppendDelta(dst, key.base, delta), nil
			}
		}
	}
	return packfile.AppendWhole(dst, o.Type, o.Data), nil
}
