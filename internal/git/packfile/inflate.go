package packfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash"
	"hash/adler32"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

// maxInflateRatio is the most that deflate can expand: 258 bytes from two bits.
const maxInflateRatio = 1032

var (
	errBadStream = invalid("the pack is corrupt: an entry does not inflate")
	errWrongSize = invalid("the pack is corrupt: an entry does not inflate to its stated size")
)

// Inflate reads the zlib stream at the start of src, which must hold exactly size bytes.
func Inflate(src []byte, size int64) ([]byte, error) {
	if size < 0 || size > maxInflateRatio*int64(len(src)) {
		return nil, errWrongSize
	}
	z := inflaters.Get().(*inflater)
	defer z.release()
	z.memory.Reset(src)
	data := make([]byte, size)
	if err := z.inflate(&z.memory, size, data, nil); err != nil {
		return nil, err
	}
	return data, nil
}

// An inflater reads zlib streams, and not a byte past their ends.
type inflater struct {
	flate    io.Reader
	checksum hash.Hash32
	memory   bytes.Reader
	scratch  [4]byte
}

var inflaters = sync.Pool{New: func() any {
	return &inflater{flate: flate.NewReader(new(bytes.Reader)), checksum: adler32.New()}
}}

func (z *inflater) release() {
	z.memory.Reset(nil)
	inflaters.Put(z)
}

// inflate passes a stream of the given size through buf, calling visit, unless it is nil, whenever buf
// is full and at the end. Flate has fast paths for a *bytes.Reader and a *bufio.Reader.
func (z *inflater) inflate(src flate.Reader, size int64, buf []byte, visit func([]byte) error) error {
	if err := z.start(src); err != nil {
		return err
	}
	for size > 0 {
		chunk := buf[:min(size, int64(len(buf)))]
		if err := z.fill(chunk); err != nil {
			return err
		}
		if size -= int64(len(chunk)); visit != nil {
			if err := visit(chunk); err != nil {
				return err
			}
		}
	}
	return z.finish(src)
}

func (z *inflater) start(src flate.Reader) error {
	if _, err := io.ReadFull(src, z.scratch[:2]); err != nil {
		return errTruncated
	}
	const deflateMethod, maxWindowLog, presetDictionary = 8, 7, 0x20
	if header := binary.BigEndian.Uint16(z.scratch[:]); header%31 != 0 ||
		header>>8&0x0f != deflateMethod || header>>12 > maxWindowLog || header&presetDictionary != 0 {
		return errBadStream
	}
	z.checksum.Reset()
	return z.flate.(flate.Resetter).Reset(src, nil)
}

func (z *inflater) fill(chunk []byte) error {
	for rest := chunk; len(rest) > 0; {
		n, err := z.flate.Read(rest)
		if rest = rest[n:]; err != nil && len(rest) > 0 {
			return streamError(err)
		}
	}
	_, _ = z.checksum.Write(chunk)
	return nil
}

func (z *inflater) finish(src flate.Reader) error {
	if n, err := z.flate.Read(z.scratch[:1]); n > 0 {
		return errWrongSize
	} else if !errors.Is(err, io.EOF) {
		return streamError(err)
	}
	if _, err := io.ReadFull(src, z.scratch[:]); err != nil {
		return errTruncated
	}
	if binary.BigEndian.Uint32(z.scratch[:]) != z.checksum.Sum32() {
		return errBadStream
	}
	return nil
}

func streamError(err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return errWrongSize
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errTruncated
	default:
		return errBadStream
	}
}
