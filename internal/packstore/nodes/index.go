package nodes

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/packstore"
	"coppice.dev/coppice/internal/wire"
)

// Every copy has an index entry, and exists from the moment that it does. The index is in order of
// slot, for listing. The bytes of small packs are in order of epoch, so that new writes never
// overlap old tables, and Pebble has no cause to copy them again.
const (
	dataPrefix  = 'd'
	indexPrefix = 'p'
)

func indexKey(name packstore.Name) []byte {
	key := name.Key()
	return append([]byte{indexPrefix}, key[:]...)
}

func epochKey(epoch cluster.Epoch) []byte {
	key := append(make([]byte, 0, 1+8+packstore.NameBytes), dataPrefix)
	return binary.BigEndian.AppendUint64(key, uint64(epoch))
}

func dataKey(name packstore.Name) []byte {
	key := name.Key()
	return append(epochKey(name.Epoch), key[:]...)
}

// nameIn returns the name that ends an index key or a data key.
func nameIn(key []byte) packstore.Name {
	return packstore.NameOfKey([packstore.NameBytes]byte(key[len(key)-packstore.NameBytes:]))
}

func (c Copy) small() bool { return c.Size <= chunkBytes }

func (c Copy) entry() []byte {
	var w wire.Writer
	w.Uint(uint64(c.Size))
	w.Bool(c.Damaged)
	return w
}

func parseEntry(name packstore.Name, entry []byte) Copy {
	r := wire.NewReader(entry)
	return Copy{Name: name, Size: int64(r.Uint()), Damaged: r.Bool()}
}

func (d *Disk) stat(name packstore.Name) (Copy, error) {
	entry, closer, err := d.db.Get(indexKey(name))
	if errors.Is(err, pebble.ErrNotFound) {
		err = packstore.ErrGone
	}
	if err != nil {
		return Copy{}, fmt.Errorf("%s: %w", name, err)
	}
	defer closer.Close()
	return parseEntry(name, entry), nil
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
		copies = append(copies, parseEntry(nameIn(iter.Key()), iter.Value()))
	}
	return copies, iter.Close()
}

// count adds the copies that were there at opening to the running totals.
func (d *Disk) count(ctx context.Context, atOpening *pebble.Snapshot) {
	defer atOpening.Close()
	iter, err := atOpening.NewIter(keysWith(indexPrefix))
	if err == nil {
		for iter.First(); iter.Valid() && ctx.Err() == nil; iter.Next() {
			d.account(1, parseEntry(packstore.Name{}, iter.Value()).Size)
		}
		err = iter.Close()
	}
	if err != nil {
		slog.Warn("cannot count the packs on this node", "error", err)
	}
}

func keysWith(prefix byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}}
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
	batch := d.db.NewBatch()
	defer batch.Close()
	_ = batch.Delete(indexKey(c.Name), nil) // Only an indexed batch can fail to grow.
	if c.small() {
		_ = batch.DeleteSized(dataKey(c.Name), uint32(packstore.SealedSize(c.Size)), nil)
		d.garbage.add(c)
	} else if err := os.Remove(d.filePath(c.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	d.account(-1, -c.Size)
	return nil
}
