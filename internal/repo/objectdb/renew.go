package objectdb

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/ahead"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	renewalCacheBytes = 32 << 20
	// One goroutine makes up to partObjects entries in a row, or partBytes of them.
	partObjects, partBytes = 64, 1 << 20
)

var (
	// A snapshot leaves out a blob that its line has whole in over maxWholeBytes, since that is as quickly read there.
	// It leaves out any of over maxBlobBytes.
	maxWholeBytes, maxBlobBytes = limit.Of[int64](1<<20, 512), limit.Of[int64](16<<20, 4<<10)

	// A renewal takes few cores from pushes, unless it has all of a bucket's chains to wait for.
	usualRenewal, firstRenewal = ahead.Window{Items: 3, Bytes: 32 << 20}, ahead.Window{Items: 32, Bytes: 32 << 20}
)

// RenewSnapshot brings the snapshot of a ref's line up to the tip of a record, with one new layer on the first so many of
// the old ones. The Store must take shortcuts.
func (s *Store) RenewSnapshot(ctx context.Context, repo *cluster.Repo, r *refdb.Record, kept int, scratchDir string) error {
	held := renewalCacheBytes + usualRenewal.Bytes
	if err := budget.Hold(ctx, held); err != nil {
		return err
	}
	defer budget.Release(ctx, held)
	reader := s.Aside(renewalCacheBytes).NewReader(repo)
	scope, err := reader.Open(r.Line).Closure(ctx)
	if err != nil || scope.Intact() != nil {
		return err
	}
	tip, err := reader.TipRoot(ctx, r)
	if err != nil {
		return err
	}
	source := renewal{reader: reader, scope: scope, window: usualRenewal}
	inBucket := func(span Span) bool { return slices.ContainsFunc(span.Line.Packs, line.Pack.InBucket) }
	if scope.snapshot(ctx) == nil && slices.ContainsFunc(scope, inBucket) {
		source.window = firstRenewal
	}
	pending := s.RefDB.NewPendingPack(ctx, s.Packs, repo.ID, r.Line.Ref).Spread(snapshot.MaxBlobsBytes)
	defer pending.Close()
	below := snapshot.NewReader(layerStore{packstore.Sequential(s.Packs), s, r.Line.Name}, r.Line.Snapshot.Layers[:kept])
	if err := below.WriteLayer(ctx, pending, tip.Tree, source.objects, scratchDir); err != nil {
		return err
	}
	if _, err := pending.Commit(); err != nil {
		return err
	}
	_, err = s.RefDB.AddLayer(ctx, r, kept, pending)
	return err
}

// renewal is the source of a new layer. It copies what the old snapshot has, and rebuilds the rest from the line.
type renewal struct {
	reader *Reader
	// scope is the line, and then its bases.
	scope  Scope
	window ahead.Window
}

func (n *renewal) objects(ctx context.Context, ids []object.ID) iter.Seq2[snapshot.Object, error] {
	return func(yield func(snapshot.Object, error) bool) {
		entries, err := n.find(ctx, ids)
		if err != nil {
			yield(snapshot.Object{}, err)
			return
		}
		for objects, err := range ahead.Load(ctx, n.window, inParts(entries), sizeOf, n.encode) {
			if err != nil {
				yield(snapshot.Object{}, err)
				return
			}
			for _, o := range objects {
				if !yield(o, nil) {
					return
				}
			}
		}
	}
}

// find returns an entry for each id. One with no Line is the old snapshot's.
func (n *renewal) find(ctx context.Context, ids []object.ID) (entries []Entry, err error) {
	var copies map[object.ID]snapshot.Item
	old := n.scope.snapshot(ctx)
	if old != nil {
		if copies, err = old.FindAll(ctx, ids); err != nil {
			return nil, err
		}
	}
	rest := slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return copies[id].Pack != nil })
	originals, err := n.scope.FindEntries(ctx, rest)
	for _, id := range ids {
		e, found := originals[id]
		if item, copied := copies[id]; copied {
			e = Entry{Entry: item.Entry, Pack: item.Pack}
			if old.of.ID != n.scope[0].Line.ID {
				e.BaseAt = 0
			}
		} else if !found {
			return nil, cmp.Or(err, n.scope.missing("object "+id.String()))
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func inParts(entries []Entry) (parts [][]Entry) {
	var first int
	var bytes int64
	for i, e := range entries {
		bytes += e.Size
		isFull := i+1-first == partObjects || bytes >= partBytes
		if isFull || i == len(entries)-1 {
			parts, first, bytes = append(parts, entries[first:i+1]), i+1, 0
		}
	}
	return parts
}

func sizeOf(part []Entry) (bytes int64) {
	for _, e := range part {
		bytes += e.Size
	}
	return bytes
}

// encode is safe for concurrent use.
func (n *renewal) encode(ctx context.Context, part []Entry) (objects []snapshot.Object, err error) {
	reader, layers := n.reader.NewReader(n.reader.Repo), map[*pack.Reader]*pack.Reader{}
	for _, e := range part {
		o := snapshot.Object{Entry: e.Entry}
		if e.Line == nil {
			if layers[e.Pack] == nil {
				layers[e.Pack] = e.Pack.Fork().Sequential()
			}
			o.Whole, err = layers[e.Pack].Bytes(ctx, e.Offset, e.End)
		} else {
			o, err = n.rebuild(ctx, reader, e)
		}
		if err != nil {
			return nil, err
		}
		objects = append(objects, o)
	}
	return objects, nil
}

func (n *renewal) rebuild(ctx context.Context, reader *Reader, e Entry) (o snapshot.Object, err error) {
	o.Entry = pack.Entry{ID: e.ID, Type: e.Type, Size: e.Size, Depth: e.Depth}
	if e.Line.ID == n.scope[0].Line.ID {
		o.BaseAt = e.Position
	}
	isLarge := e.Size > maxBlobBytes || e.Depth == 0 && e.End-e.Offset > maxWholeBytes
	if isLarge && e.Type == object.TypeBlob {
		return o, nil
	}
	if e, err = e.On(ctx, reader); err == nil {
		o.Whole, err = e.AppendWhole(ctx, nil)
	}
	return o, err
}
