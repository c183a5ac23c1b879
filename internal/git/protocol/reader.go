// Package protocol reads and writes the messages of Git's wire protocol, versions 0 and 2, from both
// ends. It knows nothing of transports or repositories. Whatever it reads from a client is bounded
// (I7), and it never reads ahead, so a pack can follow on the same stream.
package protocol

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	lengthBytes = 4
	// MaxPacketBytes is the size of the largest packet, its length included.
	MaxPacketBytes = 65520
)

// ErrMalformed is wrapped by every error that blames the peer's message and not its connection.
var ErrMalformed = errors.New("malformed Git message")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// RemoteError is a failure that the peer reported.
type RemoteError string

func (e RemoteError) Error() string { return "remote error: " + string(e) }

// Kind tells a packet of data from those that only punctuate.
type Kind uint8

// The kinds of packet.
const (
	Data  Kind = iota
	Flush      // ends a message
	Delim      // ends a section of a message
)

// Reader reads packets. It makes two reads for each, so give it a buffered stream.
type Reader struct {
	r   io.Reader
	buf []byte
	// first is where buf begins, which saves an allocation.
	first [128]byte
}

// NewReader reads packets from r.
func NewReader(r io.Reader) *Reader {
	packets := &Reader{r: r}
	packets.buf = packets.first[:]
	return packets
}

// Packet returns the next packet, whose payload is valid until the next call. It returns io.EOF only
// if the stream ends between packets.
func (r *Reader) Packet() (Kind, []byte, error) {
	digits := r.buf[:lengthBytes]
	if _, err := io.ReadFull(r.r, digits); err != nil {
		return 0, nil, err
	}
	var length [2]byte
	_, err := hex.Decode(length[:], digits)
	size := int(length[0])<<8 | int(length[1])
	inRange := size >= lengthBytes && size <= MaxPacketBytes
	switch {
	case err == nil && size == 0:
		return Flush, nil, nil
	case err == nil && size == 1:
		return Delim, nil, nil
	case err != nil || !inRange:
		return 0, nil, malformed("%q is not the length of a packet", digits)
	}
	r.buf = slices.Grow(r.buf[:0], size)
	payload := r.buf[:size-lengthBytes]
	if _, err := io.ReadFull(r.r, payload); err != nil {
		return 0, nil, unexpected(err)
	}
	return Data, payload, nil
}

// Line is Packet for text: it drops the final newline, and returns an "ERR" line as a RemoteError.
func (r *Reader) Line() (Kind, []byte, error) {
	kind, line, err := r.Packet()
	line = bytes.TrimSuffix(line, []byte("\n"))
	if text, ok := bytes.CutPrefix(line, []byte("ERR ")); ok {
		return 0, nil, RemoteError(text)
	}
	return kind, line, err
}

// Section passes each line to visit, up to the Flush or Delim that it returns. It returns io.EOF only
// if the stream ends before the section starts.
func (r *Reader) Section(visit func(line []byte) error) (Kind, error) {
	for started := false; ; started = true {
		kind, line, err := r.Line()
		if err != nil && started {
			return 0, unexpected(err)
		}
		if err != nil || kind != Data {
			return kind, err
		}
		if err := visit(line); err != nil {
			return 0, err
		}
	}
}

// message reads a section that must end with a Flush and hold at most maxBytes.
func (r *Reader) message(maxBytes int, visit func(line []byte) error) error {
	end, err := r.Section(bounded(maxBytes, visit))
	if err == nil && end != Flush {
		return malformed("a delimiter stands where the message should end")
	}
	return err
}

// bounded makes visit fail once its lines add up to more than maxBytes.
func bounded(maxBytes int, visit func(line []byte) error) func(line []byte) error {
	left := maxBytes
	return func(line []byte) error {
		left -= lengthBytes + len(line)
		if left < 0 {
			return malformed("the request is over %d KiB; ask for less at a time", maxBytes>>10)
		}
		return visit(line)
	}
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// cutWord splits a line at its first space.
func cutWord(line []byte) (word, rest []byte) {
	word, rest, _ = bytes.Cut(line, []byte(" "))
	return word, rest
}
