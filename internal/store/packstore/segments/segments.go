// Package segments keeps the bytes of a node's small packs, end to end in files that are written once.
//
// A record that Append has returned is durable, and one that a crash tore is never taken for whole.
// The package does not know which records are still wanted: its user keeps the index, and may keep
// it lazily, since Replay finds again whatever came after a Place. See journal/segments.md.
package segments

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/space"
)

// Place is a position in a Log.
type Place struct {
	Segment uint64
	Offset  int64
}

// Segment is one of a Log's files.
type Segment struct {
	Number uint64
	Bytes  int64
}

// Index is told of each run of records once it is durable, in order, and of the Place after it.
type Index func(records []Record, end Place) error

// Log is a folder of segments, the last of which is appended to. It is safe for concurrent use.
type Log struct {
	dir     string
	index   Index
	readers [openSegments]reader
	// segmentBytes is the size from which a segment is finished. A full disk must have room to copy one, as it cleans.
	segmentBytes int64

	mu sync.Mutex
	// next gathers the records that arrive while the batch before is written.
	next *batch

	// writing guards the rest.
	writing sync.Mutex
	file    *os.File // nil until the segment has a record
	out     *bufio.Writer
	end     Place
	cached  cached
	began   time.Time // the last write
}

// Open returns the Log in a folder, and the Place where it will go on: in a new segment, beyond both
// those that exist and indexed. So nothing is ever written after a torn record.
func Open(dir string, indexed Place, index Index) (*Log, Place, error) {
	l := &Log{dir: dir, index: index, out: bufio.NewWriterSize(nil, writeBytes), segmentBytes: maxSegmentBytes}
	if disk, err := space.Measure(dir); err == nil {
		l.segmentBytes = min(maxSegmentBytes, disk.Reserve()/8)
	}
	l.end.Segment = indexed.Segment + 1
	all, err := l.list()
	for _, s := range all {
		l.end.Segment = max(l.end.Segment, s.Number+1)
	}
	return l, l.end, err
}

func (l *Log) path(segment uint64) string { return filepath.Join(l.dir, fmt.Sprintf("%012d", segment)) }

// list returns the segments in order, but for those that the file system has lost track of.
func (l *Log) list() (all []Segment, _ error) {
	entries, err := os.ReadDir(l.dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		number, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		info, err := entry.Info()
		if BadFile(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		all = append(all, Segment{number, info.Size()})
	}
	return all, nil
}

// Finish ends the segment that is being written, and returns all the finished ones in order. The Index
// has been told of everything in them that Append returned.
func (l *Log) Finish() ([]Segment, error) {
	l.writing.Lock()
	l.finishSegment()
	open := l.end.Segment
	l.writing.Unlock()
	all, err := l.list()
	return slices.DeleteFunc(all, func(s Segment) bool { return s.Number >= open }), err
}

// Remove deletes a finished segment.
func (l *Log) Remove(segment uint64) error {
	defer l.readerOf(segment).close() // An open file would keep its space.
	if err := os.Remove(l.path(segment)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close must follow the end of every other call.
func (l *Log) Close() {
	l.finishSegment()
	for i := range l.readers {
		l.readers[i].close()
	}
}
