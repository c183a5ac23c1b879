package push

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A small push looks objects up one at a time. On a line whose index is larger than the cache that is
// a read of every pack for every object, so a push of many looks them all up at once.
// manyObjects is the number of lookups from which that pays.
var manyObjects = limit.Of(256, 4)

// A small push reads parallelBases at once, of up to maxFewBaseBytes each. That is too little to need a memory permit.
const parallelBases, maxFewBaseBytes = 12, 96 << 10

// bulkCacheBytes is for the bases of one such push.
const bulkCacheBytes = 4 << 20

// resolveMany resolves, on several cores, the deltas of a pack that has many thin ones. It is only a
// head start: a base that it cannot find or read is left for get.
func (t *thinBases) resolveMany(ctx context.Context, sent *packfile.Received) error {
	if sent.Awaits() < manyObjects {
		t.cacheFew(ctx, sent.Awaited())
		return nil
	}
	var found map[object.ID]objectdb.Entry
	if stored, err := t.push.openStored(ctx, t.reader, t.own); err == nil {
		found, _ = stored.scope.FindEntries(ctx, sent.Awaited())
	}
	aside := t.push.store.Aside(bulkCacheBytes)
	return sent.ResolveAhead(ctx, func(ctx context.Context, id object.ID) (object.Type, []byte, error) {
		e, ok := found[id]
		if !ok || e.Size > objectdb.MaxCachedObjectBytes {
			return 0, nil, packfile.ErrNoBase
		}
		store := aside
		if e.Type == object.TypeTree { // which the connectivity check will want again
			store = t.push.store
		}
		var o objectdb.Object
		e, err := e.On(ctx, store.NewReader(t.push.Repo))
		if err == nil {
			o, err = e.Glance(ctx)
		}
		return o.Type, o.Data, err
	})
}

// cacheFew reads side by side the bases that are not cached, if they may be far away. It is only a head start too.
func (t *thinBases) cacheFew(ctx context.Context, ids []object.ID) {
	ids = slices.DeleteFunc(ids, func(id object.ID) bool {
		_, cached := t.cached(id)
		_, sent := t.push.incoming.find(id)
		return cached || sent
	})
	if len(ids) < 2 || t.open(ctx) != nil || !slices.ContainsFunc(t.stored.scope, isLong) {
		return
	}
	var reads panics.Group
	reads.SetLimit(parallelBases)
	for _, id := range ids {
		stored := t.stored.copyFor(t.push.store.NewReader(t.push.Repo))
		reads.Go(func() (err error) {
			o, found := stored.atTrunksTip(ctx, id)
			if !found {
				var e objectdb.Entry
				if e, found, err = stored.entryAtHand(ctx, id); !found || e.Size > maxFewBaseBytes {
					return err
				}
				o, err = e.Glance(ctx)
			}
			if err == nil {
				t.vouchFor(id, o)
			}
			return err
		})
	}
	_ = reads.Wait()
}

// isLong reports whether a span's line is too large to be sure to be cached.
func isLong(span objectdb.Span) bool { return len(span.Line.LargeTier()) > 0 }

// scopeOfSent returns where an object that was sent must be looked for, unless it is known. Once a
// fair part of the pack has been, it makes known all that the line has of the pack and its bases. It does that at once for a small
// pack whose every lookup might wait for the bucket.
func (ch *checker) scopeOfSent(ctx context.Context) (objectdb.Scope, error) {
	sent, own := ch.push.incoming.pack, ch.needed[:1]
	enough := max(manyObjects, sent.Len()/manyObjects)
	if sent.Len() < manyObjects && slices.ContainsFunc(own[0].Line.LargeTier(), line.Pack.InBucket) {
		enough = 1
	}
	ch.lookups++
	if ch.lookups < enough || ch.open.Len() == 0 {
		return own, nil
	} else if ch.lookups > enough {
		return nil, nil
	}
	ids := make([]object.ID, 0, sent.Len())
	for e := range sent.All() {
		ids = append(ids, e.ID)
		if e.Thin {
			ids = append(ids, e.Base)
		}
	}
	found, err := own.FindEntries(ctx, ids)
	for id, e := range found {
		if !ch.known[id].exists() {
			ch.known[id] = factOf(e)
		}
	}
	return nil, err
}
