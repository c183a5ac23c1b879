package maintain

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

const (
	// maxHolders bounds the refs that a purge names (I7).
	maxHolders = 1000
	// idsPerSearch is how many commits the shards are asked about at a time.
	idsPerSearch = 64
)

// Holders are the refs through which a fetch can still get some of a purged history.
type Holders struct {
	// Refs has trunk first, if that is one. More says that there are others.
	Refs []Holder `json:"holders"`
	More bool     `json:"more,omitempty"`
	// Unsure, if set, says why there may be holders that were not found.
	Unsure string `json:"unsure,omitempty"`
}

// Holder is a ref that reaches or carries a commit of the history, or a copy that the merge queue made of one on trunk.
type Holder struct {
	Ref string `json:"ref"`
	// Former says that it is not the ref as it is now, but what it was before a force-push or a deletion.
	Former bool `json:"former,omitempty"`
}

// droppedHistory finds the holders of some lines' history. Whatever reaches any of that reaches one of its oldest commits,
// so only those are sought on other lines.
type droppedHistory struct {
	reader *objectdb.Reader
	has    map[object.ID]bool
	// sought are the oldest commits, and the tips, for which a squash stands.
	sought []object.ID
	// from is the first position of each line that has any of the history.
	from    map[line.ID]line.Position
	holders Holders
}

func newDroppedHistory(reader *objectdb.Reader) *droppedHistory {
	return &droppedHistory{reader: reader, has: map[object.ID]bool{}, from: map[line.ID]line.Position{}, holders: Holders{Refs: []Holder{}}}
}

// doubt keeps the first failure. None stops the purge, since a secret must go even if a pack is lost.
func (d *droppedHistory) doubt(err error) {
	if err != nil && d.holders.Unsure == "" {
		d.holders.Unsure = err.Error()
	}
}

func (d *droppedHistory) mark(at line.Mark) {
	if first, known := d.from[at.Line]; !known || at.Position < first {
		d.from[at.Line] = at.Position
	}
}

// read takes in the history of a ref's pins: their own lines, and what they borrow other than from trunk, less what the ref keeps.
func (d *droppedHistory) read(ctx context.Context, ref string, keepsRef bool, pins []*refdb.Record) {
	var kept objectdb.Root
	var trunks line.Frontier
	records, errs := d.reader.RefDB.ReadAll(ctx, d.reader.Repo.ID, []string{ref, d.reader.Repo.Trunk})
	if d.doubt(errs[0]); errs[0] == nil && keepsRef && records[0].Exists() {
		var err error
		kept, err = d.reader.TipRoot(ctx, records[0])
		d.doubt(err)
	}
	if d.doubt(errs[1]); errs[1] == nil && records[1].Exists() {
		trunks = records[1].Line.Covers()
	}
	done := map[line.ID]line.Position{}
	for _, pin := range pins {
		closure, err := d.reader.Open(pin.Line).Closure(ctx)
		if d.doubt(err); err != nil {
			continue
		}
		closure[0].Last = pin.Line.Len() // An earlier purge may have hidden it.
		for i, span := range slices.Backward(closure) {
			id := span.Line.ID
			span.After = max(kept.Covers.At(id), done[id])
			if i > 0 {
				span.After = max(span.After, trunks.At(id))
			}
			d.doubt(d.readSpan(ctx, span, kept))
			if span.After <= max(kept.Covers.At(id), done[id]) {
				done[id] = max(done[id], span.Last)
			}
		}
	}
}

func (d *droppedHistory) readSpan(ctx context.Context, span objectdb.Span, kept objectdb.Root) error {
	for at := span.After + 1; at <= span.Last; at++ {
		root, err := span.Line.Root(ctx, at)
		isKept := false
		if err == nil && kept.Line != nil {
			isKept, err = kept.Reaches(ctx, root)
		}
		if err != nil {
			d.mark(line.Mark{Line: span.Line.ID, Position: at})
			return err
		}
		if isKept {
			continue
		}
		isOldest := !slices.ContainsFunc(root.Parents, func(id object.ID) bool { return d.has[id] })
		if (isOldest || at == span.Last) && !slices.Contains(d.sought, root.ID) {
			d.sought = append(d.sought, root.ID)
		}
		d.has[root.ID] = true
		d.mark(root.Mark())
	}
	return nil
}

// findCopies marks the other lines that hold the history, and the copies that the merge queue has made of it on trunk.
func (d *droppedHistory) findCopies(ctx context.Context) {
	for ids := range slices.Chunk(d.sought, idsPerSearch) {
		d.doubt(d.reader.Locate(ctx, objectdb.Search{
			IDs: ids, Lacks: func(object.ID) bool { return true },
			Try: func(ctx context.Context, records []*refdb.Record) error {
				for _, r := range records {
					d.doubt(d.findOn(ctx, r, ids))
				}
				return nil
			},
		}))
	}
}

func (d *droppedHistory) findOn(ctx context.Context, r *refdb.Record, ids []object.ID) error {
	closure, err := d.reader.SoundClosure(ctx, r)
	var trunk objectdb.Root
	if err == nil && r.Exists() && r.Ref() == d.reader.Repo.Trunk {
		trunk, err = d.reader.TipRoot(ctx, r)
	}
	for _, span := range closure {
		for i := 0; i < len(ids) && err == nil; i++ {
			var root objectdb.Root
			var found bool
			if root, found, err = (objectdb.Scope{span}).FindRoot(ctx, ids[i]); !found && err == nil && trunk.Line != nil {
				root, found, err = span.FindLanded(ctx, ids[i], trunk)
			}
			if found {
				d.mark(root.Mark())
			}
		}
	}
	return err
}

// note names a record's ref if its line has some of the history. An expired pin counts only for its own line, since it keeps no base.
func (d *droppedHistory) note(r *refdb.Record, expired bool) {
	holds := slices.ContainsFunc(r.Line.Needs(), func(m line.Mark) bool {
		first, marked := d.from[m.Line]
		return marked && m.Position >= first && (!expired || m.Line == r.Line.ID)
	})
	holder, all := Holder{Ref: r.Ref(), Former: !r.Exists()}, &d.holders
	switch {
	case !holds:
	case r.Exists() && r.Ref() == d.reader.Repo.Trunk:
		all.Refs = slices.Insert(all.Refs, 0, holder)
	case len(all.Refs) >= maxHolders:
		all.More = true
	case !slices.Contains(all.Refs, holder):
		all.Refs = append(all.Refs, holder)
	}
}
