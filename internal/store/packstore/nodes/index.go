package nodes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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

// setEntry leaves the fsync to its caller.
func (d *Disk) setEntry(e entry) error {
	return d.editIndex(func(edit *indexEdit) { edit.set(e) })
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

// statAll visits the copies that there are of some packs, with their places among the names. It is quickest if those ascend.
func (d *Disk) statAll(count int, nameOf func(int) packstore.Name, visit func(int, Copy)) error {
	iter, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{indexPrefix}, UpperBound: []byte{indexPrefix + 1}})
	if err != nil {
		return err
	}
	for i := 0; i < count && iter.Error() == nil; i++ {
		if key := indexKey(nameOf(i)); iter.SeekGE(key) && bytes.Equal(iter.Key(), key) {
			visit(i, parseEntry(key, iter.Value()).Copy)
		}
	}
	return iter.Close()
}

// list returns the copies in a slot that come after a name.
func (d *Disk) list(slot cluster.Slot, after packstore.Name, limit int) (copies []Copy, _ error) {
	after.Slot = slot
	err := d.walk(append(indexKey(after), 0), indexKey(packstore.Name{Slot: slot + 1}), func(e entry) bool {
		if len(copies) < limit {
			copies = append(copies, e.Copy)
		}
		return len(copies) < limit
	})
	return copies, err
}

// eachEntry visits the whole index, or fails.
func (d *Disk) eachEntry(ctx context.Context, visit func(entry)) error {
	err := d.walk([]byte{indexPrefix}, []byte{indexPrefix + 1}, func(e entry) bool {
		visit(e)
		return ctx.Err() == nil
	})
	return errors.Join(err, ctx.Err())
}

// walk visits the entries from one key up to another, for as long as visit wants more.
func (d *Disk) walk(from, to []byte, visit func(entry) (more bool)) error {
	iter, err := d.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && visit(parseEntry(iter.Key(), iter.Value())); {
		iter.Next()
	}
	return iter.Close()
}

func (d *Disk) account(packs, bytes int64) {
	storedPacks.Set(float64(d.packs.Add(packs)))
	storedBytes.Set(float64(d.bytes.Add(bytes)))
}

// delete removes copies. A large pack's file goes first, so a crash leaves a damaged copy to be
// deleted again, and never a file that nothing lists. A sideload that is held stays, and goes later as an orphan.
func (d *Disk) delete(names []packstore.Name) error {
	if err := d.unlist(names); err != nil {
		return err
	}
	return d.db.LogData(nil, pebble.Sync)
}

func (d *Disk) unlist(names []packstore.Name) error {
	isHeld, err := d.heldSideloads()
	if err != nil {
		return err
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	for _, name := range names {
		c, err := d.stat(name)
		if errors.Is(err, packstore.ErrGone) || isHeld(name) {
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
		if err := os.Remove(d.filePath(c.Name)); err != nil && !isDamage(err) {
			return err
		}
	}
	if err := d.editIndex(func(edit *indexEdit) { edit.remove(c.Name) }); err != nil {
		return err
	}
	d.discard(c)
	return nil
}
