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
	d.lockToPut(name)
	defer d.putting.Unlock(name)
	switch held, ok := d.find(name); {
	case !ok:
		return d.appendSmall(segments.Record{Name: name, Size: size, Checksummed: checksummed})
	case held.Damaged:
		return d.replace(name, size, checksummed)
	default:
		return nil
	}
}

func (d *Disk) lockToPut(name packstore.Name) {
	for unlocked, ok := d.putting.TryLock(name); !ok; unlocked, ok = d.putting.TryLock(name) {
		<-unlocked
	}
}

// putAll is put for many packs, in one write. It returns the names of those that it has stored. It passes over any
// that the disk has a copy of, even a damaged one, or that another call is putting.
func (d *Disk) putAll(packs []segments.Record) (stored []packstore.Name) {
	var absent []segments.Record
	for _, r := range packs {
		if _, ok := d.putting.TryLock(r.Name); !ok {
			continue
		}
		defer d.putting.Unlock(r.Name)
		if _, held := d.find(r.Name); !held {
			absent, stored = append(absent, r), append(stored, r.Name)
		}
	}
	if len(absent) == 0 || d.appendSmall(absent...) != nil {
		return nil
	}
	return stored
}

// find is stat without the cost of a message for the usual miss. An entry that cannot be read counts as absent.
func (d *Disk) find(name packstore.Name) (held Copy, ok bool) {
	if d.newest.rulesOut(name) {
		return Copy{}, false
	}
	key := indexKey(name)
	value, closer, err := d.db.Get(key)
	if err != nil {
		return Copy{}, false
	}
	defer closer.Close()
	return parseEntry(key, value).Copy, true
}

func (d *Disk) appendSmall(packs ...segments.Record) error {
	var bytes int64
	for _, r := range packs {
		isSmall := r.Size >= 0 && r.Size <= chunkBytes
		if !isSmall || int64(len(r.Checksummed)) != packstore.ChecksummedSize(r.Size) {
			return fmt.Errorf("%s is not a small pack of %d bytes", r.Name, r.Size)
		}
		bytes += r.Size
	}
	d.unwritten.Add(bytes)
	defer d.unwritten.Add(-bytes)
	if err := d.roomForSmall(bytes); err != nil {
		return err
	}
	return d.appendRecords(packs)
}

// appendRecords is appendSmall, whether or not there is room.
func (d *Disk) appendRecords(packs []segments.Record) error {
	if err := d.segments.Append(packs...); err != nil {
		return err
	}
	for _, r := range packs {
		d.account(1, r.Size)
		d.appended.Add(r.Size)
	}
	return nil
}

// replace is put for a small pack whose copy is damaged.
func (d *Disk) replace(name packstore.Name, size int64, checksummed []byte) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	old, absent := d.stat(name)
	err := d.appendSmall(segments.Record{Name: name, Size: size, Checksummed: checksummed})
	if err == nil && !errors.Is(absent, packstore.ErrGone) {
		d.discard(Copy{Name: name, Size: cmp.Or(old.Size, size), Damaged: true})
	}
	return err
}

// indexRecords is the segments' Index.
func (d *Disk) indexRecords(records []segments.Record, end segments.Place) error {
	return d.editIndex(func(edit *indexEdit) {
		for _, r := range records {
			if r.New {
				edit.add(entryOf(r))
			} else if !r.Moved {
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
	hasSegments := end.Segment > 1 // A new disk's salvage would only bring back the first packs to be deleted.
	if _, err := os.Stat(d.path(lostFile)); err == nil || !known && hasSegments {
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
