package maintain

import (
	"context"
	"errors"
	"maps"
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

// Holder is a ref that reaches or carries a commit of the history, a copy that the merge queue made of one, or the original of such a copy.
type Holder struct {
	Ref string `json:"ref"`
	// Former says that it is not the ref as it is now, but what it was before a force-push or a deletion.
	Former bool `json:"former,omitempty"`
}

var errHiddenEarlier = errors.New("some of it was hidden before this purge, by an earlier one or by its age, and that part was not sought")

// droppedHistory finds the holders of some lines' history. It says that there are none only after a whole search.
type droppedHistory struct {
	reader *objectdb.Reader
	// has is true of the history's commits, and also lists those from which the merge queue made any of them.
	has map[object.ID]bool
	// sought are those to look for by id. Whatever reaches any of the history reaches one of its oldest commits.
	sought map[object.ID]bool
	// behind is what every commit of the history reaches, and so holds no copy of one. It is nil until one has been read.
	behind line.Frontier
	// from is the first position of each line that has any of the history.
	from map[line.ID]line.Position
	// searched says how far some lines have been read for copies.
	searched map[line.ID]line.Position
	holders  Holders
}

func newDroppedHistory(reader *objectdb.Reader) *droppedHistory {
	return &droppedHistory{
		reader: reader, has: map[object.ID]bool{}, sought: map[object.ID]bool{},
		from: map[line.ID]line.Position{}, searched: map[line.ID]line.Position{},
	}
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
		if wasHidden := pin.Tip.IsZero(); wasHidden && pin.Discarded { // It has lost its bases, and perhaps its own packs.
			d.doubt(errHiddenEarlier)
		}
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
		d.add(root)
		originals, err := originalsOf(ctx, root)
		d.doubt(err)
		for _, id := range originals {
			if !d.has[id] {
				d.has[id], d.sought[id] = false, true
			}
		}
	}
	return nil
}

func (d *droppedHistory) add(root objectdb.Root) {
	d.mark(root.Mark())
	d.has[root.ID] = true
	if slices.ContainsFunc(root.Parents, func(id object.ID) bool { return d.has[id] }) {
		return
	}
	d.sought[root.ID] = true
	if d.behind == nil {
		d.behind = append(line.Frontier{}, root.Covers...)
	}
	for i, m := range d.behind {
		d.behind[i].Position = min(m.Position, root.Covers.At(m.Line))
	}
}

// findOnOtherLines marks the lines that have one of the sought commits itself.
func (d *droppedHistory) findOnOtherLines(ctx context.Context, onProgress func()) {
	for ids := range slices.Chunk(slices.SortedFunc(maps.Keys(d.sought), object.ID.Compare), idsPerSearch) {
		onProgress()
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
	for _, span := range closure {
		for i := 0; i < len(ids) && err == nil; i++ {
			var root objectdb.Root
			var found bool
			if root, found, err = (objectdb.Scope{span}).FindRoot(ctx, ids[i]); found {
				d.mark(root.Mark())
			}
		}
	}
	return err
}

// isHeldBy reports whether a record's line has some of the history. An expired pin counts only for its own line, since it keeps no base.
func (d *droppedHistory) isHeldBy(r *refdb.Record, expired bool) bool {
	return slices.ContainsFunc(r.Line.Needs(), func(m line.Mark) bool {
		first, marked := d.from[m.Line]
		return marked && m.Position >= first && (!expired || m.Line == r.Line.ID)
	})
}

func (d *droppedHistory) name(r *refdb.Record) {
	holder, all := Holder{Ref: r.Ref(), Former: !r.Exists()}, &d.holders
	switch {
	case r.Exists() && r.Ref() == d.reader.Repo.Trunk:
		all.Refs = slices.Insert(all.Refs, 0, holder)
	case len(all.Refs) >= maxHolders:
		all.More = true
	case !slices.Contains(all.Refs, holder):
		all.Refs = append(all.Refs, holder)
	}
}
