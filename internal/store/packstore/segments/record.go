package segments

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/durable"
)

const (
	// A record is a header, then the pack's checksummed blocks. The header is the pack's name, its size and a
	// checksum of those.
	headerBytes = packstore.NameBytes + 4 + 4
	// MaxPackBytes is the size of the largest pack that a record holds.
	MaxPackBytes = packstore.SmallBytes
)

// Record is one pack in a Log.
type Record struct {
	Name        packstore.Name
	Size        int64
	Checksummed []byte
	// These are for the Index alone, and are not stored. Moved says that the Log had this pack already, and New that the Index has not.
	Moved, New bool
	// At is where Checksummed begins. Append sets it.
	At Place
}

// Bytes is the room that the record of a pack takes.
func Bytes(packSize int64) int64 { return headerBytes + packstore.ChecksummedSize(packSize) }

func (r *Record) appendHeader(b []byte) []byte {
	start, key := len(b), r.Name.Key()
	b = binary.BigEndian.AppendUint32(append(b, key[:]...), uint32(r.Size))
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

// read replaces the record with the next, reusing its memory. Without a sound header there is none.
func (r *Record) read(in io.Reader) error {
	var header [headerBytes]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return err
	}
	fields, sum := header[:headerBytes-4], binary.BigEndian.Uint32(header[headerBytes-4:])
	r.Name = packstore.NameOfKey([packstore.NameBytes]byte(fields))
	r.Size = int64(binary.BigEndian.Uint32(fields[packstore.NameBytes:]))
	if sum != crc32.ChecksumIEEE(fields) || r.Size > MaxPackBytes {
		return io.EOF
	}
	checksummedBytes := int(packstore.ChecksummedSize(r.Size))
	r.Checksummed = slices.Grow(r.Checksummed[:0], checksummedBytes)[:checksummedBytes]
	_, err := io.ReadFull(in, r.Checksummed)
	return err
}

// Replay shows found each sound record from one Place up to the segment of another, having made it
// durable. A damaged header hides the rest of its segment: what looks like one further on may be a
// pusher's data.
func (l *Log) Replay(ctx context.Context, from, to Place, found func(Record) error) error {
	all, err := l.list()
	for _, s := range all {
		isWithin := s.Number >= from.Segment && s.Number < to.Segment
		if err != nil || !isWithin {
			continue
		}
		if s.Number > from.Segment {
			from = Place{Segment: s.Number}
		}
		if err = ctx.Err(); err == nil && from.Offset < s.Bytes {
			err = l.replaySegment(from, s.Bytes, found)
		}
	}
	return err
}

// makeDurable is for the records that only the kernel's memory has, since their process was killed or their sync failed.
func makeDurable(segment *os.File) error {
	err := durable.Resync(segment)
	if failed, ok := errors.AsType[*os.PathError](err); ok && failed.Op == "read" && BadFile(err) {
		return segment.Sync() // The records before the damage are still wanted.
	}
	return err
}

func (l *Log) replaySegment(at Place, size int64, found func(Record) error) error {
	f, err := os.OpenFile(l.path(at.Segment), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := makeDurable(f); err != nil {
		return err
	}
	in := bufio.NewReaderSize(io.NewSectionReader(f, at.Offset, size-at.Offset), MaxPackBytes)
	for r := new(Record); ; at.Offset += Bytes(r.Size) {
		switch err := r.read(in); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), BadFile(err):
			return nil
		case err != nil:
			return err
		}
		r.At = Place{at.Segment, at.Offset + headerBytes}
		if _, damage := packstore.VerifyBlocks(r.Name, 0, r.Checksummed); damage == nil {
			if err := found(*r); err != nil {
				return err
			}
		}
	}
}
