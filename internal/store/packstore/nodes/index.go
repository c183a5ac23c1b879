package nodes

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/wire"
)

// Every copy has an index entry, and exists from the moment that it does. The index is in order of
// slot, for listing.
const indexPrefix = 'p'

func indexKey(name packstore.Name) []byte {
	key := name.Key()
	return append([]byte{indexPrefix}, key[:]...)
}

func (c Copy) small() bool { return c.Size <= chunkBytes }

// entry is what the index knows of a copy.
type entry struct {
	Copy
	// at is zero for a large pack, which has a file of its own.
	at segments.Place
}

func (e entry) encode() []byte {
	w := make(wire.Writer, 0, 24)
	w.Uint(uint64(e.Size))
	w.Bool(e.Damaged)
	return appendPlace(w, e.at)
}

func parseEntry(key, value []byte) entry {
	name, r := packstore.NameOfKey([packstore.NameBytes]byte(key[1:])), wire.NewReader(value)
	return entry{Copy{Name: name, Size: int64(r.Uint()), Damaged: r.Bool()}, readPlace(r)}
}

func appendPlace(w wire.Writer, at segments.Place) []byte {
	w.Uint(at.Segment)
	w.Uint(uint64(at.Offset))
	return w
}

func readPlace(r *wire.Reader) segments.Place {
	return segments.Place{Segment: r.Uint(), Offset: int64(r.Uint())}
}

func (d *Disk) setEntry(e entry, sync *pebble.WriteOptions) error {
	return d.db.Set(indexKey(e.Name), e.encode(), sync)
}

func (d *Disk) lookUp(name packstore.Name) (entry, error) {
	key := indexKey(name)
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		err = packstore.ErrGone
	}
	if err != nil {
		return entry{}, fmt.Errorf("%s: %w", name, err)
	}
	defer closer.Close()
	return parseEntry(key, value), nil
}

func (d *Disk) stat(name packstore.Name) (Copy, error) {
	e, err := d.lookUp(name)
	return e.Copy, err
}

// list returns the copies in a slot that come after a name.
func (d *Disk) list(slot cluster.Slot, after packstore.Name, limit int) ([]Copy, error) {
	after.Slot = slot
	iter, err := d.db.NewIter(&pebble.IterOptions{
		LowerBound: append(indexKey(after), 0),
		UpperBound: indexKey(packstore.Name{Slot: slot + 1}),
	})
	if err != nil {
		return nil, err
	}
	var copies []Copy
	for iter.First(); iter.Valid() && len(copies) < limit; iter.Next() {
		copies = append(copies, parseEntry(iter.Key(), iter.Value()).Copy)
	}
	return copies, iter.Close()
}

// count adds the copies that were there at opening to the running totals.
func (d *Disk) count(ctx context.Context, atOpening *pebble.Snapshot) {
	defer atOpening.Close()
	if err := eachEntry(ctx, atOpening, func(e entry) { d.account(1, e.Size) }); err != nil && ctx.Err() == nil {
		slog.Warn("cannot count the packs on this node", "error", err)
	}
}

// eachEntry visits the whole index, or fails.
func eachEntry(ctx context.Context, db pebble.Reader, visit func(entry)) error {
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{indexPrefix}, UpperBound: []byte{indexPrefix + 1}})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && ctx.Err() == nil; iter.Next() {
		visit(parseEntry(iter.Key(), iter.Value()))
	}
	return errors.Join(iter.Close(), ctx.Err())
}

func (d *Disk) account(packs, bytes int64) {
	storedPacks.Set(float64(d.packs.Add(packs)))
	storedBytes.Set(float64(d.bytes.Add(bytes)))
}

// delete removes copies. A large pack's file goes first, so a crash leaves a damaged copy to be
// deleted again, and never a file that nothing lists.
func (d *Disk) delete(names []packstore.Name) error {
	if err := d.unlist(names); err != nil {
		return err
	}
	return d.db.LogData(nil, pebble.Sync)
}

func (d *Disk) unlist(names []packstore.Name) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	for _, name := range names {
		c, err := d.stat(name)
		if errors.Is(err, packstore.ErrGone) {
			continue
		}
		if err == nil {
			err = d.remove(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) remove(c Copy) error {
	if !c.small() {
		if err := os.Remove(d.filePath(c.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := d.db.Delete(indexKey(c.Name), pebble.NoSync); err != nil {
		return err
	}
	d.discard(c)
	return nil
}
