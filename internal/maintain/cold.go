package maintain

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// maxColdPackBytes bounds the pack that is compressed, as about coldEntryBytes are held for each entry.
	maxColdPackBytes = 1 << 30
	coldEntryBytes   = 176
	coldCacheBytes   = 64 << 20
	// A pack's objects are seldom more than usualExpansion times its size.
	usualExpansion = 32
	// Entries smaller than minColdEntryBytes have too little to gain.
	minColdEntryBytes = 128

	// Compression rests for as long as it has worked, each time that it has worked for a stint.
	stint = 20 * time.Millisecond
)

var (
	// Objects larger than maxColdObjectBytes cost too much to compare.
	maxColdObjectBytes = limit.Of[int64](8<<20, 16<<10)
	// maxAnchorDepth leaves room for a chain after each anchor.
	maxAnchorDepth = pack.MaxDepth * 3 / 5
)

// compress rewrites one pack with better deltas. A push compares each object only with its previous
// version; here it is compared with whatever resembles it, which finds copies and renames, and
// spares the whole version that ends each chain.
//
// Bases are earlier entries of the same pack, so the result serves every fetch that the original did.
// Depths in it are exact. Deltas elsewhere that rest on it may end up deeper than they say, by at
// most pack.MaxDepth for each line that they lead through.
func (w *Worker) compress(
	ctx context.Context, r *refdb.Record, k line.Pack, to packstore.Store,
) (*refdb.Record, error) {
	repo := w.repo(r.Key.Repo)
	if repo == nil {
		return nil, refdb.ErrOutdated
	}
	// A cache of its own keeps old objects from pushing out the ones that pushes need.
	store := objectdb.NewStore(w.ObjectDB.RefDB, w.ObjectDB.Packs, coldCacheBytes)
	reader := store.NewReaderThrough(repo, packstore.Sequential(store.Packs))
	rewrite := refdb.Rewrite{Line: r.Line.Name, Run: []line.Pack{k}, Cold: true}
	return w.ObjectDB.Rewrite(ctx, rewrite, to, func(out io.Writer) (err error) {
		c := compressor{line: reader.Open(r.Line)}
		if c.from, err = c.line.Pack(ctx, c.line.PackAt(k.Last)); err != nil {
			return err
		}
		c.out = pack.NewWriter(c.from.Format(), out, k.After, w.ScratchDir)
		defer c.out.Discard()
		return c.run(ctx, k)
	})
}

type compressor struct {
	line *objectdb.Line
	from *pack.Reader
	out  *pack.Writer
	// written describes the entries so far, by their numbers in the old pack. Similar leads from contents to them.
	written []written
	similar *resemblance
	rested  time.Time
}

type written struct {
	id    object.ID
	at    line.Position
	depth uint8
	// baseAt is where its base is.
	baseAt line.Position
	// anchor is the entry that began this one's stretch of its chain, or -1 if that is in another pack.
	anchor int32
}

func (c *compressor) run(ctx context.Context, k line.Pack) error {
	all, err := c.from.Stretch(ctx, k.After, k.Last)
	if err != nil {
		return err
	}
	needed := min(coldCacheBytes, usualExpansion*k.Size) + coldEntryBytes*int64(all.Count())
	held := min(needed, budget.Push.MemoryBytes) // A small node could never give more, so the rest is only counted.
	if err := budget.Hold(ctx, held); err != nil {
		return err
	}
	defer budget.Release(ctx, held)
	leave := budget.Memory.Occupy(needed - held)
	defer leave()
	c.written, c.similar, c.rested = make([]written, all.Count()), newResemblance(int(all.Count())), time.Now()
	for at := k.After + 1; at <= k.Last; at++ {
		if err := c.writePosition(ctx, at); err != nil {
			return err
		}
	}
	return c.out.Close()
}

func (c *compressor) writePosition(ctx context.Context, at line.Position) error {
	root, err := c.from.Root(ctx, at)
	if err != nil {
		return err
	}
	c.out.StartRoot(root)
	x, err := c.from.Stretch(ctx, at-1, at)
	if err != nil {
		return err
	}
	for e, err := range c.from.Entries(ctx, x) {
		if err == nil {
			err = c.write(ctx, objectdb.Entry{Entry: e, Line: c.line, Pack: c.from})
		}
		if err != nil {
			return err
		}
		if time.Since(c.rested) > stint {
			wait.For(ctx, stint)
			c.rested = time.Now()
		}
	}
	return nil
}

// write adds an entry to the new pack, in the smallest form that it finds.
func (c *compressor) write(ctx context.Context, e objectdb.Entry) error {
	as, err := c.asItIs(ctx, e)
	if err != nil {
		return err
	}
	var better []byte
	diffable := (e.Type == object.TypeTree || e.Type == object.TypeBlob) && e.Size <= maxColdObjectBytes
	if tooDeep := as.depth > pack.MaxDepth; tooDeep || diffable && e.Position > c.line.Cold {
		o, err := e.Glance(ctx)
		if err != nil {
			return err
		}
		toBeat := e.End - e.Offset
		if tooDeep {
			better = packfile.AppendWhole(nil, e.Type, o.Data)
			toBeat, as.depth, as.anchor = int64(len(better)), 0, int32(e.Number)
		}
		if diffable {
			if better, err = c.improve(ctx, int32(e.Number), o, toBeat, better, &as); err != nil {
				return err
			}
		}
	}
	c.written[e.Number] = as
	stored := e.Entry
	stored.Depth, stored.BaseAt, stored.OnPrevious = as.depth, as.baseAt, e.OnPrevious && better == nil
	c.out.StartEntry(stored)
	if better == nil {
		return e.Copy(ctx, c.out)
	}
	_, err = c.out.Write(better)
	return err
}

// asItIs describes the entry as it would be if it were copied.
func (c *compressor) asItIs(ctx context.Context, e objectdb.Entry) (written, error) {
	as := written{id: e.ID, at: e.Position, anchor: int32(e.Number)}
	id, err := e.Base(ctx)
	if err != nil || id.IsZero() {
		return as, err
	}
	base, err := e.FindBase(ctx, id)
	as.depth, as.anchor, as.baseAt = base.Depth+1, -1, base.Position
	if base.Pack == c.from {
		as.depth, as.anchor = c.written[base.Number].depth+1, c.written[base.Number].anchor
	}
	return as, err
}

// improve returns a delta entry well under toBeat bytes, and describes it in as; or else best.
func (c *compressor) improve(
	ctx context.Context, self int32, o objectdb.Object, toBeat int64, best []byte, as *written,
) ([]byte, error) {
	candidates := c.similar.add(o.Data, self)
	if toBeat < minColdEntryBytes {
		return best, nil
	}
	for _, i := range candidates {
		anchor := c.written[i].anchor
		if c.written[i].depth >= pack.MaxDepth {
			// The chain is full. A delta against its anchor spans the stretch, and begins another.
			if i, anchor = anchor, self; i < 0 || c.written[i].depth >= maxAnchorDepth {
				continue
			}
		}
		entry, err := c.delta(ctx, c.written[i].id, o)
		if err != nil {
			return nil, err
		}
		if entry != nil && int64(len(entry)) < toBeat*7/8 {
			best, toBeat = entry, int64(len(entry))
			as.depth, as.anchor, as.baseAt = c.written[i].depth+1, anchor, c.written[i].at
		}
	}
	return best, nil
}

// delta returns an entry that makes an object of an earlier one, or nil if they are too unlike.
func (c *compressor) delta(ctx context.Context, baseID object.ID, o objectdb.Object) ([]byte, error) {
	e, _, err := c.from.FindEntry(ctx, baseID)
	if err != nil || e.Type != o.Type || e.Size > maxColdObjectBytes {
		return nil, err
	}
	base, err := objectdb.Entry{Entry: e, Line: c.line, Pack: c.from}.Glance(ctx)
	if err != nil {
		return nil, err
	}
	delta := packfile.Diff(base.Data, o.Data)
	if delta == nil {
		return nil, nil
	}
	// The original is about to be deleted, so this is the last chance to notice a bad delta.
	if again, err := packfile.ApplyDelta(base.Data, delta); err != nil || !bytes.Equal(again, o.Data) {
		return nil, fmt.Errorf("a new delta against %s does not give back its object", baseID)
	}
	return packfile.AppendDelta(nil, baseID, delta), nil
}
