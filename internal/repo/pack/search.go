package pack

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// FindEntry looks up an object.
func (r *Reader) FindEntry(ctx context.Context, id object.ID) (e Entry, found bool, err error) {
	found, err = r.search(ctx, r.entryIDsAt(), r.entries, id, id, func(number uint32) (bool, error) {
		e, err = r.Entry(ctx, number)
		return e.ID == id, err
	})
	return e, found, err
}

// FindEntries looks up many objects, whose ids are sorted. It goes through each table in order, so
// however many they are it costs about one reading of the index at most.
func (r *Reader) FindEntries(ctx context.Context, ids []object.ID) ([]Entry, error) {
	likely, err := lookUpAll(r, ids, func(r *Reader, id object.ID) (e Entry, found bool, err error) {
		found, err = r.search(ctx, r.entryIDsAt(), r.entries, id, id, func(number uint32) (bool, error) {
			e = Entry{ID: id, Number: number}
			return true, nil
		})
		return e, found, err
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(likely, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	return lookUpAll(r, likely, func(r *Reader, want Entry) (Entry, bool, error) {
		e, err := r.Entry(ctx, want.Number)
		if err == nil && e.ID != want.ID { // the two share a prefix
			return r.FindEntry(ctx, want.ID)
		}
		return e, true, err
	})
}

// Many lookups are shared among goroutines. Those in the bucket mostly wait, and those on the nodes mostly work.
const bucketSearchers, nodeSearchers, lookupsPerNodeSearcher = 32, 4, 64

// lookUpAll returns the entries that lookUp finds for some keys, in order. Each goroutine takes a share of the keys.
func lookUpAll[K any](r *Reader, keys []K, lookUp func(*Reader, K) (Entry, bool, error)) ([]Entry, error) {
	inTurn := func(r *Reader, keys []K) (found []Entry, _ error) {
		for _, key := range keys {
			if e, ok, err := lookUp(r, key); err != nil {
				return nil, err
			} else if ok {
				found = append(found, e)
			}
		}
		return found, nil
	}
	searchers := min(len(keys)/lookupsPerNodeSearcher, nodeSearchers)
	if r.at.InBucket() {
		searchers = min(len(keys), bucketSearchers)
	}
	searchers = min(searchers, int((r.at.Size-r.entriesAt())/packstore.BlockBytes))
	if searchers < 2 {
		return inTurn(r, keys)
	}
	var searches panics.Group
	found := make([][]Entry, searchers)
	for i := range searchers {
		searches.Go(func() (err error) {
			found[i], err = inTurn(r.Fork(), keys[i*len(keys)/searchers:(i+1)*len(keys)/searchers])
			return err
		})
	}
	err := searches.Wait()
	return slices.Concat(found...), err
}

// maxScannedEntries is how many rows are read more cheaply than an id is searched for.
var maxScannedEntries = limit.Of[uint32](256, 4)

// FindEntryAt is FindEntry for an object whose type is known, and whose position is. If either is
// wrong it may not be found.
func (r *Reader) FindEntryAt(ctx context.Context, id object.ID, t object.Type, p line.Position) (Entry, bool, error) {
	from, to, err := r.bounds(ctx, p-1, p)
	if err != nil {
		return Entry{}, false, err
	}
	first, stop := r.blobs+from.structure, r.blobs+to.structure
	if t == object.TypeBlob {
		first, stop = from.blobs, to.blobs
	}
	if stop-first > maxScannedEntries {
		return r.FindEntry(ctx, id)
	}
	for number := first; number < stop; number++ {
		if e, err := r.Entry(ctx, number); err != nil || e.ID == id {
			return e, err == nil, err
		}
	}
	return Entry{}, false, nil
}

// FindRoot looks up a root.
func (r *Reader) FindRoot(ctx context.Context, id object.ID) (Root, bool, error) {
	return r.findRoot(ctx, id, func(root Root) (bool, error) { return root.ID == id, nil })
}

// Expand returns the ids of the roots that an abbreviation matches. It may repeat one.
func (r *Reader) Expand(ctx context.Context, short object.Abbreviation) (ids []object.ID, _ error) {
	_, err := r.search(ctx, r.rootIDsAt(), r.rootIDs, short.First, short.Last, func(position uint32) (bool, error) {
		root, err := r.Root(ctx, line.Position(position))
		if short.Matches(root.ID) { // The row may be that of a commit which it landed.
			ids = append(ids, root.ID)
		}
		return false, err
	})
	return ids, err
}

// FindLanded offers accept the roots that the merge queue made from a pushed commit, until it takes one.
func (r *Reader) FindLanded(ctx context.Context, id object.ID, accept func(Root) (bool, error)) (Root, bool, error) {
	return r.findRoot(ctx, id, func(root Root) (bool, error) {
		if !slices.Contains(root.Landed, id) {
			return false, nil
		}
		return accept(root)
	})
}

func (r *Reader) findRoot(ctx context.Context, id object.ID, match func(Root) (bool, error)) (root Root, found bool, err error) {
	found, err = r.search(ctx, r.rootIDsAt(), r.rootIDs, id, id, func(position uint32) (bool, error) {
		if root, err = r.Root(ctx, line.Position(position)); err != nil {
			return false, err
		}
		return match(root)
	})
	return root, found, err
}

// interpolations is how many steps of a search interpolate. Ids are uniform, so that many reach the right
// row of any honest table, touching a block or two; ids mined to be uneven fall back on bisection.
const interpolations = 8

// search offers the rows of an id table whose prefixes lie between those of two ids to try, until it accepts one.
func (r *Reader) search(
	ctx context.Context, table int64, count uint32, first, last object.ID, try func(target uint32) (bool, error),
) (bool, error) {
	prefix, lastPrefix := prefixOf(first), prefixOf(last)
	low, high := uint32(0), count
	lowPrefix, highPrefix := uint64(0), uint64(math.MaxUint64)
	for step := 0; low < high; step++ {
		probe := low + (high-low)/2
		isBracketed := prefix < highPrefix && prefix >= lowPrefix
		if step < interpolations && isBracketed {
			hi, lo := bits.Mul64(prefix-lowPrefix, uint64(high-low))
			share, _ := bits.Div64(hi, lo, highPrefix-lowPrefix)
			probe = low + uint32(share)
		}
		row, err := r.idRow(ctx, table, probe)
		switch {
		case err != nil:
			return false, err
		case row.prefix < prefix:
			low, lowPrefix = probe+1, row.prefix
		default:
			high, highPrefix = probe, row.prefix
		}
		if row.prefix == prefix {
			if ok, err := try(row.target); ok || err != nil {
				return ok && err == nil, err
			}
		}
	}
	// Only a range of ids, or those that collide in their first 64 bits, come this far.
	for ; low < count && highPrefix <= lastPrefix; low++ {
		row, err := r.idRow(ctx, table, low)
		if err != nil || row.prefix > lastPrefix {
			return false, err
		}
		if ok, err := try(row.target); ok || err != nil {
			return ok && err == nil, err
		}
	}
	return false, nil
}

func (r *Reader) idRow(ctx context.Context, table int64, number uint32) (idRow, error) {
	b, err := r.rows(ctx, table, idRowBytes, number, 1)
	if err != nil {
		return idRow{}, err
	}
	return parseIDRow(b), nil
}
