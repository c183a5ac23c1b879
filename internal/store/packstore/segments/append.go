package segments

import (
	"fmt"
	"os"
	"time"

	"coppice.dev/coppice/internal/support/durable"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// writeBytes is the most that is gathered for one write.
	writeBytes = 256 << 10
	// minSyncInterval gathers the packs of a busy node into fewer fsyncs.
	minSyncInterval = 500 * time.Microsecond
)

var maxSegmentBytes = limit.Of[int64](64<<20, 256<<10)

// A batch is the records that share one write and one fsync. Whoever begins it writes it.
type batch struct {
	records []Record
	written chan struct{}
	err     error
}

// Append returns once some records are durable, and the Index has been told of them.
func (l *Log) Append(records ...Record) error {
	l.mu.Lock()
	b, leads := l.next, l.next == nil
	if leads {
		b = &batch{written: make(chan struct{})}
		l.next = b
	}
	first := len(b.records)
	b.records = append(b.records, records...)
	l.mu.Unlock()

	if leads {
		l.commit(b)
	}
	<-b.written
	copy(records, b.records[first:])
	return b.err
}

func (l *Log) commit(b *batch) {
	defer close(b.written)
	l.writing.Lock()
	defer l.writing.Unlock()
	time.Sleep(minSyncInterval - time.Since(l.began))
	l.began = time.Now()
	l.mu.Lock()
	l.next = nil
	l.mu.Unlock()

	b.err = l.write(b.records)
	if b.err == nil {
		b.err = l.index(b.records, l.end)
	}
	// After a failure nothing is known of the file's end, and a second fsync could wrongly succeed.
	if b.err != nil || l.end.Offset >= l.segmentBytes {
		l.finishSegment()
	}
}

func (l *Log) write(records []Record) error {
	if l.file == nil {
		if err := l.beginSegment(); err != nil {
			return fmt.Errorf("beginning a segment: %w", err)
		}
	}
	from := l.end
	for i := range records {
		r := &records[i]
		r.At = Place{l.end.Segment, l.end.Offset + headerBytes}
		l.end.Offset += Bytes(r.Size)
		// Flush reports any error.
		_, _ = l.out.Write(r.appendHeader(l.out.AvailableBuffer()))
		_, _ = l.out.Write(r.Checksummed)
	}
	if err := l.out.Flush(); err != nil {
		return err
	}
	for _, old := range l.cached.add(run{from, l.end.Offset - from.Offset, l.began}) {
		go l.uncache(old)
	}
	return syncData(l.file)
}

func (l *Log) beginSegment() (err error) {
	if l.file, err = os.OpenFile(l.path(l.end.Segment), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	l.out.Reset(l.file)
	return durable.Sync(l.dir)
}

func (l *Log) finishSegment() {
	if l.file != nil {
		l.file.Close() // What it held that matters was synced.
	}
	l.file, l.end = nil, Place{Segment: l.end.Segment + 1}
}
