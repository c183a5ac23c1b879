package packfile

import (
	"encoding/binary"
	"hash/adler32"
	"sync"

	"github.com/klauspost/compress/flate"
)

// minDeflateBytes is the size below which data is stored as it is. Most such data is a delta that
// holds a new object id, and would not shrink.
const minDeflateBytes = 64

type deflater struct {
	flate *flate.Writer
	out   []byte
}

func (d *deflater) Write(p []byte) (int, error) {
	d.out = append(d.out, p...)
	return len(p), nil
}

// compactLevel matches Git. The default is twice as fast or more, but leaves
// text with few repeats over a third larger.
const compactLevel = 7

// A tree of under minCompactTreeBytes is mostly ids. It gains less from that level than the level costs to start.
const minCompactTreeBytes = 4 << 10

var quickDeflaters, compactDeflaters = newDeflaters(flate.DefaultCompression), newDeflaters(compactLevel)

func newDeflaters(level int) *sync.Pool {
	return &sync.Pool{New: func() any {
		d := new(deflater)
		d.flate, _ = flate.NewWriter(d, level) // only a bad level fails
		return d
	}}
}

// Deflate appends data as a zlib stream.
func Deflate(dst, data []byte) []byte { return deflate(quickDeflaters, dst, data) }

func deflate(deflaters *sync.Pool, dst, data []byte) []byte {
	dst = append(dst, 0x78, 0x9c) // deflate, with a window of 32 KiB
	if len(data) < minDeflateBytes {
		size := byte(len(data))
		dst = append(append(dst, 1, size, 0, ^size, 0xff), data...) // one final, stored block
	} else {
		d := deflaters.Get().(*deflater)
		d.out = dst
		d.flate.Reset(d)
		_, _ = d.flate.Write(data) // writing to memory cannot fail
		_ = d.flate.Close()
		dst, d.out = d.out, nil
		deflaters.Put(d)
	}
	return binary.BigEndian.AppendUint32(dst, adler32.Checksum(data))
}
