package protocol

import (
	"encoding/hex"
	"fmt"
	"io"
	"sync"

	"coppice.dev/coppice/internal/git/object"
)

// sendBytes is how much a Writer gathers before it writes unasked.
const sendBytes = 32 << 10

// Writer gathers packets, so that a short message costs one write. Nothing is sure to have been
// written until Send, which also reports the first failure.
type Writer struct {
	w     io.Writer
	buf   []byte
	start int // of the open packet in buf
	err   error
	// first is where buf begins, which saves an allocation. Once that is half full, buf is in large until the next Send.
	first [256]byte
	large *largeBuffer
}

type largeBuffer [sendBytes + 4<<10]byte

var largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}

// NewWriter writes packets to w.
func NewWriter(w io.Writer) *Writer {
	packets := &Writer{w: w}
	packets.buf = packets.first[:0]
	return packets
}

// Line adds a packet that holds the parts and a newline.
func (w *Writer) Line(parts ...string) { w.open().text(parts...).closeLine() }

// IDLine adds a line such as "ACK id common", from "ACK", id and "common".
func (w *Writer) IDLine(key string, id object.ID, words ...string) {
	w.open().text(key, " ").id(id)
	for _, word := range words {
		w.text(" ", word)
	}
	w.closeLine()
}

// BoundaryLine adds "shallow id" or "unshallow id". Git's server ends these with no newline, and libgit2 takes none.
func (w *Writer) BoundaryLine(key string, id object.ID) { w.open().text(key, " ").id(id).close() }

// Error adds a line that makes Git print the message and give up.
func (w *Writer) Error(message string) { w.Line("ERR ", clip(message)) }

// Flush adds the packet that ends a message. It does not Send.
func (w *Writer) Flush() { w.text("0000") }

// Delim adds the packet that ends a section.
func (w *Writer) Delim() { w.text("0001") }

// Send writes what has been gathered.
func (w *Writer) Send() error {
	if w.err == nil && len(w.buf) > 0 {
		_, w.err = w.w.Write(w.buf)
	}
	if w.large != nil {
		largeBuffers.Put(w.large)
	}
	w.buf, w.large = w.first[:0], nil
	return w.err
}

// Err returns the first failure so far, which lets a long listing stop early.
func (w *Writer) Err() error { return w.err }

func (w *Writer) open() *Writer {
	if w.large == nil && len(w.buf) > len(w.first)/2 {
		w.large = largeBuffers.Get().(*largeBuffer)
		w.buf = append(w.large[:0], w.buf...)
	}
	w.start = len(w.buf)
	return w.text("....")
}

func (w *Writer) text(parts ...string) *Writer {
	for _, part := range parts {
		w.buf = append(w.buf, part...)
	}
	return w
}

func (w *Writer) id(id object.ID) *Writer { return w.idOf(id.Format(), id) }

// idOf is for an id that may be zero.
func (w *Writer) idOf(f object.Format, id object.ID) *Writer {
	w.buf = hex.AppendEncode(w.buf, f.Bytes(&id))
	return w
}

func (w *Writer) closeLine() { w.text("\n").close() }

func (w *Writer) close() {
	packet := w.buf[w.start:]
	if len(packet) > MaxPacketBytes && w.err == nil {
		w.err = fmt.Errorf("a line of %d bytes does not fit in a packet", len(packet))
	}
	putLength(packet)
	if len(w.buf) >= sendBytes {
		_ = w.Send() // the next Send reports it
	}
}

// putLength fills in the first four bytes of a packet.
func putLength(packet []byte) {
	hex.Encode(packet, []byte{byte(len(packet) >> 8), byte(len(packet))})
}

// clip shortens a message meant for a person, so that it always fits in a packet.
func clip(message string) string {
	const maxMessageBytes = 4096
	return message[:min(len(message), maxMessageBytes)]
}
