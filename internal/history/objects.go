package history

import (
	"context"
	"fmt"
	"io"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/pack"
)

const (
	// MaxCachedObjectBytes is the size of the largest object that is kept inflated.
	MaxCachedObjectBytes = 2 << 20
	// cacheOverheadBytes is what the cache spends on each object besides its content.
	cacheOverheadBytes = 160
)

// Object is the content of a stored object, which no one may change.
type Object struct {
	Type object.Type
	Data []byte
	// Depth is that of the entry it was read from or written to. Another line's copy may differ.
	Depth uint8
}

type objectKey struct {
	repo cluster.RepoID
	id   object.ID
}

func newObjectCache(bytes int64) *otter.Cache[objectKey, Object] {
	return otter.Must(&otter.Options[objectKey, Object]{
		MaximumWeight: uint64(bytes),
		Weigher:       func(_ objectKey, o Object) uint32 { return uint32(cap(o.Data)) + cacheOverheadBytes },
	})
}

// Cached returns an object if it is at hand. That says nothing of which lines hold it.
func (r *Reader) Cached(id object.ID) (Object, bool) {
	return r.objects.GetIfPresent(objectKey{r.Repo.ID, id})
}

// Cache keeps an object that has been checked and stored, for the next push to build on.
func (r *Reader) Cache(id object.ID, o Object) {
	if len(o.Data) <= MaxCachedObjectBytes {
		r.objects.Set(objectKey{r.Repo.ID, id}, o)
	}
}

// Entry is a stored entry, and where it was found.
type Entry struct {
	pack.Entry
	Line *Line
	Pack *pack.Reader
}

// Copy writes the entry as it is stored, which is as a packfile would hold it.
func (e Entry) Copy(ctx context.Context, w io.Writer) error {
	return e.Pack.Copy(ctx, w, e.Offset, e.End)
}

// Base returns the id of the object that the entry is a delta against, or zero if it is whole.
func (e Entry) Base(ctx context.Context) (object.ID, error) {
	if e.Depth == 0 {
		return object.ID{}, nil
	}
	start, err := e.Pack.Bytes(ctx, e.Offset, min(e.End, e.Offset+packfile.MaxHeaderBytes))
	if err != nil {
		return object.ID{}, err
	}
	header, _, err := packfile.ParseHeader(start)
	return header.Base, err
}

// FindBase returns the entry of the object that e is a delta against. A line may repeat an object of
// its bases, even as a delta against e, so only what was written before e will do.
func (e Entry) FindBase(ctx context.Context, id object.ID) (Entry, error) {
	base, found, err := Scope{{Line: e.Line, Last: e.Position}}.FindEntry(ctx, id)
	if err != nil || found && (base.Position < e.Position || base.Offset < e.Offset) {
		return base, err
	}
	scope, err := e.Line.Closure(ctx)
	if err != nil {
		return Entry{}, err
	}
	if base, found, err = scope[1:].FindEntry(ctx, id); err == nil && !found {
		err = fmt.Errorf("%w: base %s of %s is missing", pack.ErrDamaged, id, e.ID)
	}
	return base, err
}

// Inflate returns the entry's content or delta, and its base if it is a delta.
func (e Entry) Inflate(ctx context.Context) ([]byte, object.ID, error) {
	stored, err := e.Pack.Bytes(ctx, e.Offset, e.End)
	if err != nil {
		return nil, object.ID{}, err
	}
	header, n, err := packfile.ParseHeader(stored)
	if err == nil {
		stored, err = packfile.Inflate(stored[n:], header.Size)
	}
	if err != nil {
		return nil, object.ID{}, fmt.Errorf("%w: entry %s: %s", pack.ErrDamaged, e.ID, err.Error())
	}
	return stored, header.Base, nil
}

// Object returns the content of the entry, following its deltas as far as the cache lacks them.
func (e Entry) Object(ctx context.Context) (Object, error) {
	reader := e.Line.reader
	type step struct {
		pack.Entry
		delta []byte
	}
	var chain []step
	o, ok := reader.Cached(e.ID)
	for !ok {
		data, base, err := e.Inflate(ctx)
		if err != nil {
			return Object{}, err
		}
		if base.IsZero() {
			o = Object{Type: e.Type, Data: data}
			reader.Cache(e.ID, o)
			break
		}
		chain = append(chain, step{e.Entry, data})
		if o, ok = reader.Cached(base); !ok {
			if e, err = e.FindBase(ctx, base); err != nil {
				return Object{}, err
			}
		}
	}
	for i := len(chain) - 1; i >= 0; i-- {
		data, err := packfile.ApplyDelta(o.Data, chain[i].delta)
		if err != nil {
			return Object{}, fmt.Errorf("%w: entry %s: %s", pack.ErrDamaged, chain[i].ID, err.Error())
		}
		o = Object{Type: chain[i].Type, Data: data, Depth: chain[i].Depth}
		reader.Cache(chain[i].ID, o)
	}
	return o, nil
}

// Object returns the content of an object that the caller knows the scope to hold. It does not prove
// that it does: the answer may come from the cache.
func (s Scope) Object(ctx context.Context, id object.ID) (Object, error) {
	if len(s) > 0 {
		if o, ok := s[0].Line.reader.Cached(id); ok {
			return o, nil
		}
	}
	e, found, err := s.FindEntry(ctx, id)
	if err != nil {
		return Object{}, err
	}
	if !found {
		return Object{}, fmt.Errorf("%w: object %s is missing", pack.ErrDamaged, id)
	}
	return e.Object(ctx)
}
