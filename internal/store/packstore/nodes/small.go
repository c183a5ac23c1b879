package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/wire"
)

// A small pack is durable once it is in a segment. Its index entry follows with no fsync of its own,
// in one batch with indexedKey, which says where to look after a crash for packs that have none.
var indexedKey = []byte("s")

// put stores a small pack durably, once however often it is sent. Concurrent puts share an fsync.
func (d *Disk) put(name packstore.Name, size int64, checksummed []byte) error {
	key := indexKey(name)
	_, err, _ := d.putting.Do(string(key), func() (any, error) {
		value, closer, err := d.db.Get(key) // not stat, which spends a message on the usual miss
		if err != nil {
			return nil, d.appendSmall(name, size, checksummed)
		}
		held := parseEntry(key, value)
		closer.Close()
		if held.Damaged {
			return nil, d.replace(name, size, checksummed)
		}
		return nil, nil
	})
	return err
}

func (d *Disk) appendSmall(name packstore.Name, size int64, checksummed []byte) error {
	if size < 0 || size > chunkBytes || int64(len(checksummed)) != packstore.ChecksummedSize(size) {
		return fmt.Errorf("%s is not a small pack of %d bytes", name, size)
	}
	if err := d.roomForSmall(size); err != nil {
		return err
	}
	if err := d.segments.Append(segments.Record{Name: name, Size: size, Checksummed: checksummed}); err != nil {
		return err
	}
	d.account(1, size)
	return nil
}

// replace is put for a small pack whose copy is damaged.
func (d *Disk) replace(name packstore.Name, size int64, checksummed []byte) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	old, absent := d.stat(name)
	err := d.appendSmall(name, size, checksummed)
	if err == nil && !errors.Is(absent, packstore.ErrGone) {
		d.discard(Copy{Name: name, Size: cmp.Or(old.Size, size), Damaged: true})
	}
	return err
}

// indexRecords is the segments' Index.
func (d *Disk) indexRecords(records []segments.Record, end segments.Place) error {
	return d.editIndex(func(edit *indexEdit) {
		for _, r := range records {
			if !r.Moved {
				edit.set(entryOf(r))
			}
		}
		edit.setIndexed(end)
	})
}

func entryOf(r segments.Record) entry { return entry{Copy{Name: r.Name, Size: r.Size}, r.At} }

// openSegments indexes the packs that a crash kept from the index, and then audits it. If it cannot tell which
// those packs are, Pebble was damaged, and it leaves every segment to salvage.
func (d *Disk) openSegments() error {
	var indexed segments.Place
	known, err := d.readOwn(indexedKey, func(r *wire.Reader) { indexed = readPlace(r) })
	if err == nil {
		_, err = d.readOwn(fingerprintKey, func(r *wire.Reader) { d.fingerprint = r.Uint() })
	}
	if err != nil {
		return err
	}
	var end segments.Place
	if d.segments, end, err = segments.Open(d.path(segmentsDir), indexed, d.indexRecords); err != nil {
		return err
	}
	if !known {
		indexed = end
	}
	if _, err := os.Stat(d.path(lostFile)); err == nil || !known {
		if err := d.noteIndexLost(); err != nil {
			return err
		}
	}
	err = d.segments.Replay(context.Background(), indexed, end, func(r segments.Record) error {
		return d.setEntry(entryOf(r))
	})
	if err == nil {
		err = d.audit()
	}
	if err == nil {
		err = d.editIndex(func(edit *indexEdit) { edit.setIndexed(end) })
	}
	return cmp.Or(err, d.db.LogData(nil, pebble.Sync))
}

// readOwn reads one of the keys that describe the index, and reports whether Pebble still has it.
func (d *Disk) readOwn(key []byte, parse func(*wire.Reader)) (found bool, _ error) {
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) || isDamage(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	parse(wire.NewReader(value))
	return true, nil
}
