package nodes

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/packstore"
)

// put stores a small pack durably. Concurrent puts share an fsync.
func (d *Disk) put(name packstore.Name, size int64, sealed []byte) error {
	if size > chunkBytes || int64(len(sealed)) != packstore.SealedSize(size) {
		return fmt.Errorf("%s is not a small pack of %d bytes", name, size)
	}
	if d.full.Load() {
		return packstore.ErrFull
	}
	batch := d.db.NewBatch()
	defer batch.Close()
	_ = batch.Set(dataKey(name), sealed, nil) // Only an indexed batch can fail to grow.
	_ = batch.Set(indexKey(name), Copy{Size: size}.entry(), nil)
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	d.account(1, size)
	return nil
}

// replace is put for a small pack whose copy is damaged.
func (d *Disk) replace(name packstore.Name, size int64, sealed []byte) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	err := d.put(name, size, sealed)
	if err == nil {
		d.account(-1, -size)
	}
	return err
}

// read returns sealed blocks that it has checked. The reader knows the pack's size, and so where it
// would be, which spares a look at the index.
func (d *Disk) read(want Copy, first int64, count int) ([]byte, error) {
	sealed, err := d.readBytes(want, first, count)
	if err == nil || !isDamage(err) {
		return sealed, err
	}
	// The same errors come of a copy that is absent, or that came or went while it was read.
	if c, err := d.stat(want.Name); err != nil {
		return nil, err
	} else if c.Size != want.Size {
		return nil, fmt.Errorf("%s has %d bytes, and not %d", c.Name, c.Size, want.Size)
	}
	return d.readOrMark(want, first, count)
}

// readOrMark reads once more, and records that the copy needs repair if that fails too. It holds off
// repairs meanwhile, or the mark could land on the sound copy that has replaced the one it read.
func (d *Disk) readOrMark(want Copy, first int64, count int) ([]byte, error) {
	d.changing.Lock()
	defer d.changing.Unlock()
	sealed, cause := d.readBytes(want, first, count)
	if cause == nil || !isDamage(cause) {
		return sealed, cause
	}
	c, err := d.stat(want.Name)
	if errors.Is(err, packstore.ErrGone) {
		return nil, err
	}
	if err == nil && !c.Damaged {
		c.Damaged = true
		damagedCopies.Inc()
		slog.Warn("found a damaged copy of a pack; it will be repaired from another",
			"pack", c.Name, "error", errors.Join(cause, d.db.Set(indexKey(c.Name), c.entry(), pebble.Sync)))
	}
	return nil, fmt.Errorf("%w: %w", packstore.ErrDamaged, cause)
}

func isDamage(err error) bool {
	return errors.Is(err, packstore.ErrDamaged) || errors.Is(err, pebble.ErrNotFound) ||
		pebble.IsCorruptionError(err) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

func (d *Disk) readBytes(c Copy, first int64, count int) (sealed []byte, err error) {
	start, end := sealedSpan(packstore.SealedSize(c.Size), first, count)
	if c.small() {
		sealed, err = d.readSmall(c.Name, start, end)
	} else {
		sealed, err = d.readLarge(c.Name, start, end)
	}
	if err == nil {
		_, err = packstore.Unseal(c.Name, first, sealed)
	}
	return sealed, err
}

func (d *Disk) readSmall(name packstore.Name, start, end int64) ([]byte, error) {
	sealed, closer, err := d.db.Get(dataKey(name))
	if err != nil {
		return nil, err
	}
	if int64(len(sealed)) < end {
		// Pebble reports a corrupt blob as an empty value, and gives the reason only on closing.
		return nil, cmp.Or(closer.Close(), io.EOF)
	}
	return bytes.Clone(sealed[start:end]), closer.Close()
}

func (d *Disk) readLarge(name packstore.Name, start, end int64) ([]byte, error) {
	f, err := os.Open(d.filePath(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	sealed := make([]byte, end-start)
	_, err = f.ReadAt(sealed, start)
	return sealed, err
}

func sealedSpan(sealedSize, first int64, count int) (start, end int64) {
	start = first * packstore.SealedBlockBytes
	return min(start, sealedSize), min(start+int64(count)*packstore.SealedBlockBytes, sealedSize)
}

// filePath is where a large pack is. Files share a few folders, so that none grows huge.
func (d *Disk) filePath(name packstore.Name) string {
	return d.path(filesDir, fmt.Sprintf("%02x", name.Nonce[0]%64), name.String())
}
