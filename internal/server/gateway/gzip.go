package gateway

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
)

// gzipStream makes one gzip member out of pieces that were compressed beforehand. Deflate allows that,
// if each piece ends on a byte and refers to nothing before itself. What comes between them is stored
// as it is, so a request compresses nothing.
type gzipStream struct {
	checksum, size uint32
}

var (
	gzipHeader = []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}
	deflaters  = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.BestSpeed) // It fails only for a level that does not exist.
		return w
	}}
)

// deflate returns a piece for output.splice.
func deflate(plain []byte) []byte {
	w, _ := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	var piece bytes.Buffer
	w.Reset(&piece)
	_, _ = w.Write(plain) // A Buffer cannot fail.
	_ = w.Flush()
	return bytes.Clone(piece.Bytes())
}

func (z *gzipStream) count(plain []byte) {
	z.checksum, z.size = crc32.Update(z.checksum, crc32.IEEETable, plain), z.size+uint32(len(plain))
}

// storedBlock returns the header of a block that holds so many bytes, uncompressed.
func storedBlock(length int, last bool) []byte {
	header := []byte{0, byte(length), byte(length >> 8), ^byte(length), ^byte(length >> 8)}
	if last {
		header[0] = 1
	}
	return header
}

// acceptsGzip reads a request's Accept-Encoding.
func acceptsGzip(r *http.Request) bool {
	for coding := range strings.SplitSeq(field(r, "Accept-Encoding"), ",") {
		if name, weight, _ := strings.Cut(coding, ";"); strings.TrimSpace(name) == "gzip" {
			return weight == "" || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}

// compress makes the answer a gzip stream, if the client accepts one and nothing has been written.
func (o *output) compress() {
	isUntouched := len(o.held) == 0 && !o.begun
	if o.header != nil && isUntouched {
		o.header.Set("Content-Encoding", "gzip")
		o.gzip = new(gzipStream)
		o.put(gzipHeader)
	}
}

func (o *output) store(plain []byte) {
	o.gzip.count(plain)
	for block := range slices.Chunk(plain, math.MaxUint16) {
		o.put(storedBlock(len(block), false))
		o.put(block)
	}
}

// splice is Write for bytes that deflated can give in compressed form.
func (o *output) splice(plain []byte, deflated func() []byte) error {
	piece := plain
	if o.gzip != nil {
		piece = deflated()
	}
	if err := o.makeRoom(len(piece)); err != nil {
		return err
	}
	if o.gzip != nil {
		o.gzip.count(plain)
	}
	o.put(piece)
	return nil
}

// end follows the last of an answer.
func (o *output) end() {
	if z := o.gzip; z != nil {
		o.put(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(storedBlock(0, true), z.checksum), z.size))
	}
}
