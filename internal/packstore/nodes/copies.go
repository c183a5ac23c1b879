package nodes

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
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
		return ErrFull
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

// read returns sealed blocks that it has checked.
func (d *Disk) read(name packstore.Name, first int64, count int) ([]byte, error) {
	sealed, err := d.readSmall(name, first, count)
	if errors.Is(err, pebble.ErrNotFound) {
		sealed, err = d.readLarge(name, first, count)
	}
	if err == nil {
		_, err = packstore.Unseal(name, first, sealed)
	}
	if err == nil || !isDamage(err) {
		return sealed, err
	}
	// The same errors come of a copy that is deleted while it is read.
	if _, statErr := d.stat(name); statErr != nil {
		return nil, statErr
	}
	d.markDamaged(name, err)
	return nil, fmt.Errorf("%w: %w", packstore.ErrDamaged, err)
}

func isDamage(err error) bool {
	return errors.Is(err, packstore.ErrDamaged) || pebble.IsCorruptionError(err) ||
		errors.Is(err, pebble.ErrNotFound) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

func (d *Disk) readSmall(name packstore.Name, first int64, count int) ([]byte, error) {
	sealed, closer, err := d.db.Get(dataKey(name))
	if err != nil {
		return nil, err
	}
	start, end := sealedSpan(int64(len(sealed)), first, count)
	// Pebble reports a corrupt blob as an empty value, and gives the reason only here.
	return bytes.Clone(sealed[start:end]), closer.Close()
}

func (d *Disk) readLarge(name packstore.Name, first int64, count int) ([]byte, error) {
	c, err := d.stat(name)
	if err != nil {
		return nil, err
	}
	if c.small() { // It has arrived since it was first looked for.
		return d.readSmall(name, first, count)
	}
	f, err := os.Open(d.filePath(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	start, end := sealedSpan(packstore.SealedSize(c.Size), first, count)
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
