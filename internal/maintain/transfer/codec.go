package transfer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"io"
	"math"

	"github.com/fxamacker/cbor/v2"
)

const (
	// maxMessageBytes bounds one message (I7).
	maxMessageBytes = 256 << 20
	bufferBytes     = 256 << 10
	// memoryPerMessageByte allows for a buffer that doubles as it grows, and for what is decoded from it.
	memoryPerMessageByte = 4
)

// Messages are CBOR. Strings go as bytes, so that none need be UTF-8.
var (
	encoding, _ = cbor.EncOptions{String: cbor.StringToByteString}.EncMode()
	decoding, _ = cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	}.DecMode()
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Encode returns plain data as CBOR.
func Encode(value any) []byte {
	encoded, err := encoding.Marshal(value)
	if err != nil {
		panic(err) // Only a channel or a function can fail.
	}
	return encoded
}

// Decode undoes Encode.
func Decode(encoded []byte, into any) error { return decoding.Unmarshal(encoded, into) }

// NewSum begins the checksum of a Slice.
func NewSum() hash.Hash32 { return crc32.New(castagnoli) }

// Writer writes chunks, each after its length. It leaves any error for Flush to report.
type Writer struct{ out *bufio.Writer }

// NewWriter returns a Writer that buffers.
func NewWriter(out io.Writer) *Writer { return &Writer{bufio.NewWriterSize(out, bufferBytes)} }

// Message writes a value as one chunk.
func (w *Writer) Message(value any) { _, _ = w.Write(Encode(value)) }

// Write adds a chunk to a run of them.
func (w *Writer) Write(chunk []byte) (int, error) {
	if len(chunk) > 0 {
		_, _ = w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(chunk))))
	}
	return w.out.Write(chunk)
}

// EndChunks ends a run of chunks, with an empty one.
func (w *Writer) EndChunks() { _ = w.out.WriteByte(0) }

// Flush sends what has been written.
func (w *Writer) Flush() error { return w.out.Flush() }

// Reader reads what a Writer wrote.
type Reader struct {
	*bufio.Reader
	// charge, if not nil, is told of a message's memory before that is read.
	charge func(bytes int64) error
}

// NewReader returns a Reader that buffers.
func NewReader(in io.Reader) *Reader { return &Reader{Reader: bufio.NewReaderSize(in, bufferBytes)} }

// Message reads one chunk into a value.
func (r *Reader) Message(into any) error {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return err
	}
	if size > maxMessageBytes {
		return refusef("a message has %d bytes, and may have %d", size, maxMessageBytes)
	}
	if r.charge != nil {
		if err := r.charge(memoryPerMessageByte * int64(size)); err != nil {
			return err
		}
	}
	var message bytes.Buffer
	if err := r.copyTo(&message, size); err != nil {
		return err
	}
	if err := Decode(message.Bytes(), into); err != nil {
		return errUnreadable(err)
	}
	return nil
}

func errUnreadable(cause error) error {
	return refusef("a message cannot be read; use the same release as the cluster: %.200v", cause)
}

// HasEnded reports whether nothing more can be read.
func (r *Reader) HasEnded() bool {
	_, err := r.Peek(1)
	return err != nil
}

// Chunks copies a run of chunks.
func (r *Reader) Chunks(to io.Writer) error {
	for {
		size, err := binary.ReadUvarint(r)
		if err != nil || size == 0 {
			return err
		}
		if err := r.copyTo(to, size); err != nil {
			return err
		}
	}
}

// copyTo is io.CopyN, with no buffer but the Reader's own.
func (r *Reader) copyTo(to io.Writer, size uint64) error {
	for size > 0 {
		if _, err := r.Peek(1); err != nil {
			return err
		}
		data, _ := r.Peek(int(min(size, uint64(r.Buffered()))))
		if _, err := to.Write(data); err != nil {
			return err
		}
		_, _ = r.Discard(len(data))
		size -= uint64(len(data))
	}
	return nil
}
