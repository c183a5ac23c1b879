package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// shunFor is how long a node does without a snapshot after it has failed to read a layer.
const shunFor = 30 * time.Second

// ErrSnapshot means that a snapshot could not be read. A request that is planned again will do without it.
var ErrSnapshot = fmt.Errorf("trunk's snapshot cannot be read: %w", packstore.ErrGone)

// openSnapshot is a snapshot, and the line that has it.
type openSnapshot struct {
	*snapshot.Reader
	of *line.Line
}

// Snapshot returns one that is likely to have much of the scope's newest trees, or nil. It may have other objects too.
func (s Scope) Snapshot(ctx context.Context) *snapshot.Reader {
	if open := s.snapshot(ctx); open != nil {
		return open.Reader
	}
	return nil
}

func (s Scope) snapshot(ctx context.Context) *openSnapshot {
	for _, span := range s {
		if open := span.Line.snapshot(ctx); open != nil {
			return open
		}
	}
	return nil
}

// snapshot returns the line's own or, for a line that trunk has left, that of trunk.
func (l *Line) snapshot(ctx context.Context) *openSnapshot {
	r := l.reader
	if r.shunned == nil || len(l.Snapshot.Layers) == 0 && !l.isLongTrunk() {
		return nil
	}
	if l.opened == nil && len(l.Snapshot.Layers) == 0 {
		l.openSnapshotOf(cmp.Or(r.trunkLine(ctx), l.Line))
	} else if l.opened == nil {
		l.openSnapshotOf(l.Line)
	}
	if !r.mayUse(l.opened.of) {
		return nil
	}
	return l.opened
}

// isLongTrunk reports whether the line is large, and is or was trunk's.
func (l *Line) isLongTrunk() bool {
	return l.Ref == l.reader.Repo.Trunk && line.Size(l.Packs) >= line.LargePackBytes
}

// trunkLine returns nil if no recent copy is to be had.
func (r *Reader) trunkLine(ctx context.Context) *line.Line {
	if trunk, err := r.RefDB.RecentTrunk(ctx, r.Repo); err == nil && trunk.Exists() {
		return trunk.Line
	}
	return nil
}

func (l *Line) openSnapshotOf(of *line.Line) {
	r := l.reader
	l.opened = &openSnapshot{snapshot.NewReader(layerStore{r.packs, r.Store, of.Name}, of.Snapshot.Layers), of}
	r.noteOpened(of)
}

// snapshotAt is snapshot for an object that is likely to be at some position.
func (l *Line) snapshotAt(ctx context.Context, at line.Position) *openSnapshot {
	if isNewer := len(l.Snapshot.Layers) > 0 && at > l.Snapshot.Last; isNewer {
		return nil
	}
	return l.snapshot(ctx)
}

// A snapshot knows the position of each object that it took from its own line, and so which pack to search. That is worth
// asking if a search has come to a large pack that it has yet to open, and there are more to come.
func (s Span) isWorthAsking(index int) bool {
	l := s.Line
	isCostly := l.Packs[index].Size >= line.LargePackBytes && l.packs[index] == nil
	return isCostly && len(l.Snapshot.Layers) > 0 && s.has(index-1)
}

// packOf returns the index of the pack that has an item of the line's snapshot, if that is known.
func (l *Line) packOf(item snapshot.Item) (index int, known bool) {
	return l.PackAt(item.BaseAt), item.BaseAt > 0 && l.opened.of == l.Line
}

// byPack returns, for each of the line's packs, those of some sorted ids that it may have.
func (s Span) byPack(ctx context.Context, ids []object.ID) [][]object.ID {
	l := s.Line
	var items map[object.ID]snapshot.Item
	if last := min(l.PackAt(s.Last), len(l.LargeTier())-1); last > 0 && s.isWorthAsking(last) {
		if open := l.snapshot(ctx); open != nil {
			items, _ = open.FindAll(ctx, ids) // Without them, every pack is searched.
		}
	}
	if len(items) == 0 {
		return slices.Repeat([][]object.ID{ids}, len(l.Packs))
	}
	mayHave := make([][]object.ID, len(l.Packs))
	for _, id := range ids {
		index, known := l.packOf(items[id])
		for i := range mayHave {
			if i == index || !known {
				mayHave[i] = append(mayHave[i], id)
			}
		}
	}
	return mayHave
}

// mayUse reports whether a line has a snapshot that is worth trying. One must not hide the loss of a pack.
func (s *Store) mayUse(l *line.Line) bool {
	isShunned := func(at packstore.Location) bool {
		_, shunned := s.shunned.Load(at.Name)
		return shunned
	}
	return len(l.Snapshot.Layers) > 0 && l.FirstLost() == nil && !slices.ContainsFunc(l.Snapshot.Layers, isShunned)
}

// find takes any failure for a miss, since the line has the object too. The snapshot may be nil.
func (s *openSnapshot) find(ctx context.Context, id object.ID) (item snapshot.Item, found bool) {
	if s != nil {
		item, found, _ = s.Find(ctx, id)
	}
	return item, found
}

// entry is find for a caller who needs the whole entry, which is nil unless the object has at most maxBytes.
func (s *openSnapshot) entry(ctx context.Context, id object.ID, maxBytes int64) (snapshot.Item, []byte) {
	if item, found := s.find(ctx, id); found && item.Size <= maxBytes {
		if entry, err := item.Bytes(ctx); err == nil {
			return item, entry
		}
	}
	return snapshot.Item{}, nil
}

// FromSnapshot returns an object that is not large, if the scope's snapshot has it. That shows only that the line which has
// the snapshot holds the object, or borrows it.
func (s Scope) FromSnapshot(ctx context.Context, id object.ID) (Object, bool) {
	open := s.snapshot(ctx)
	item, entry := open.entry(ctx, id, MaxCachedObjectBytes)
	if entry == nil || budget.Work(ctx, item.Size) != nil {
		return Object{}, false
	}
	data, _, err := inflate(id.Format(), entry)
	if err != nil {
		return Object{}, false
	}
	o := Object{Type: item.Type, Data: data, Line: open.of.ID, Depth: item.Depth, Position: item.BaseAt}
	if isBorrowed := item.BaseAt == 0; isBorrowed && len(open.of.Bases) == 0 {
		return Object{}, false // It was copied from the snapshot of a line that this one does not borrow.
	} else if isBorrowed {
		o.Line = open.of.Bases[len(open.of.Bases)-1].ID
	}
	s[0].Line.reader.Cache(id, o)
	return o, true
}

// layerStore reads the layers of a line's snapshot. Nothing repairs those, so it is their readers who notice a loss.
type layerStore struct {
	packstore.Store
	objects *Store
	line    line.Name
}

func (s layerStore) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	blocks, err := s.Store.ReadBlocks(ctx, at, first, count)
	if err == nil || ctx.Err() != nil {
		return blocks, err
	}
	if _, already := s.objects.shunned.LoadOrStore(at.Name, true); !already {
		panics.AfterFunc(shunFor, func() { s.objects.shunned.Delete(at.Name) })
		if packstore.NoCopy(err) || errors.Is(err, packstore.ErrGone) {
			panics.Go(func() { s.drop(at.Name) })
		}
	}
	return nil, fmt.Errorf("%w (%s)", ErrSnapshot, err.Error())
}

// drop has a worker make a layer again.
func (s layerStore) drop(layer packstore.Name) {
	ctx, cancel := context.WithTimeout(context.Background(), shunFor)
	defer cancel()
	if r, err := s.objects.RefDB.DropLayer(ctx, s.line, layer); err != nil {
		slog.Debug("a lost layer of a snapshot is left for its next reader to drop", "error", err)
	} else {
		s.objects.Tidy(ctx, r)
	}
}

// Sequential implements packstore.Caching.
func (s layerStore) Sequential() packstore.Store {
	return layerStore{packstore.Sequential(s.Store), s.objects, s.line}
}

// Uncached implements packstore.Caching.
func (s layerStore) Uncached() packstore.Store {
	return layerStore{packstore.Uncached(s.Store), s.objects, s.line}
}
