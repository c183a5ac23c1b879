package nodes

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
)

// read returns head, followed by checksummed blocks that it has checked.
func (d *Disk) read(head []byte, want Copy, first int64, count int) ([]byte, error) {
	checksummed, err := d.readBytes(head, want, first, count)
	if err == nil || !isDamage(err) {
		return checksummed, err
	}
	// The same errors come of a copy that is absent, or that came, went or moved while it was read.
	if c, err := d.stat(want.Name); err != nil {
		return nil, err
	} else if c.Size != want.Size {
		return nil, fmt.Errorf("%s has %d bytes, and not %d", c.Name, c.Size, want.Size)
	}
	return d.readOrMark(head, want, first, count)
}

// readOrMark reads once more, and records that the copy needs repair if that fails too. It holds off
// repairs meanwhile, or the mark could land on the sound copy that has replaced the one it read.
func (d *Disk) readOrMark(head []byte, want Copy, first int64, count int) ([]byte, error) {
	d.changing.Lock()
	defer d.changing.Unlock()
	checksummed, cause := d.readBytes(head, want, first, count)
	if cause == nil || !isDamage(cause) {
		return checksummed, cause
	}
	e, err := d.lookUp(want.Name)
	if errors.Is(err, packstore.ErrGone) {
		return nil, err
	}
	if err == nil && !e.Damaged {
		slog.Warn("found a damaged copy of a pack; it will be repaired from another",
			"pack", e.Name, "error", errors.Join(cause, d.markDamaged(e), d.db.LogData(nil, pebble.Sync)))
	}
	return nil, fmt.Errorf("%w: %w", packstore.ErrDamaged, cause)
}

func (d *Disk) markDamaged(e entry) error {
	e.Damaged = true
	damagedCopies.Inc()
	return d.setEntry(e)
}

func isDamage(err error) bool {
	return errors.Is(err, packstore.ErrDamaged) || pebble.IsCorruptionError(err) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || segments.BadFile(err)
}

func (d *Disk) readBytes(head []byte, c Copy, first int64, count int) (_ []byte, err error) {
	start, end := checksummedSpan(packstore.ChecksummedSize(c.Size), first, count)
	whole := make([]byte, len(head)+int(end-start))
	checksummed := whole[copy(whole, head):]
	if c.small() {
		err = d.readSmall(checksummed, c, start)
	} else {
		err = d.readLarge(checksummed, c.Name, start)
	}
	if err == nil {
		_, err = packstore.VerifyBlocks(c.Name, first, checksummed)
	}
	return whole, err
}

func (d *Disk) readSmall(checksummed []byte, c Copy, start int64) error {
	e, err := d.lookUp(c.Name)
	if err != nil {
		return err
	}
	if e.Size != c.Size {
		return io.EOF
	}
	return d.segments.ReadAt(checksummed, segments.Place{Segment: e.at.Segment, Offset: e.at.Offset + start})
}

func (d *Disk) readLarge(checksummed []byte, name packstore.Name, start int64) error {
	f, err := os.Open(d.filePath(name))
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(checksummed, start)
	return err
}

func checksummedSpan(checksummedSize, first int64, count int) (start, end int64) {
	start = first * packstore.ChecksummedBlockBytes
	return min(start, checksummedSize), min(start+int64(count)*packstore.ChecksummedBlockBytes, checksummedSize)
}

// filePath is where a large pack is. Files share a few folders, so that none grows huge.
func (d *Disk) filePath(name packstore.Name) string {
	return d.path(filesDir, fmt.Sprintf("%02x", name.Nonce[0]%64), name.String())
}
