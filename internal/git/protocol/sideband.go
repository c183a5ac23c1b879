package protocol

import (
	"io"
	"sync"
)

// Framing is the size of the largest sideband packet that a client takes.
type Framing int

// The framings that a client can ask for. Version 2 always uses Sideband64K.
const (
	NoSideband  Framing = 0 // data goes as it is, and messages are dropped
	Sideband1K  Framing = 1000
	Sideband64K Framing = MaxPacketBytes
)

const (
	bandData byte = 1 + iota
	bandProgress
	bandFatal

	bandHeaderBytes = lengthBytes + 1
)

// Sideband mixes data with messages for the user's terminal. It gathers data into full packets, and
// is safe for concurrent use. After a failure, every call returns that failure.
type Sideband struct {
	mu      sync.Mutex
	w       io.Writer
	framing Framing
	buf     *[MaxPacketBytes + lengthBytes]byte // a header, then the data not yet sent
	end     int
	hasData bool
	err     error
}

var sidebandBuffers = sync.Pool{New: func() any { return new([MaxPacketBytes + lengthBytes]byte) }}

// NewSideband writes to w. The last call must be Close or Fatal.
func NewSideband(w io.Writer, framing Framing) *Sideband {
	buf := sidebandBuffers.Get().(*[MaxPacketBytes + lengthBytes]byte)
	return &Sideband{w: w, framing: framing, buf: buf, end: bandHeaderBytes}
}

// Write adds data.
func (s *Sideband) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gather(bandData, p)
	s.hasData = s.hasData || len(p) > 0
	if s.err != nil {
		return 0, s.err
	}
	return len(p), nil
}

// Progress sends text for Git to print after "remote: ". The text brings its own line endings.
func (s *Sideband) Progress(text string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.say(bandProgress, text)
	return s.err
}

// Send sends one packet on a band that Git does not have, after the data so far. The payload must fit a packet.
func (s *Sideband) Send(band byte, payload []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.say(band, string(payload))
	return s.err
}

// KeepAlive sends a packet even if there is no data, so that a proxy does not hang up on slow work.
func (s *Sideband) KeepAlive() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.send(bandData, "")
	return s.err
}

// Fatal ends the stream with a message that makes Git give up.
func (s *Sideband) Fatal(message string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.say(bandFatal, clip(message)+"\n")
	return s.release()
}

// AbandonPack is Fatal for a stream that was to carry a pack. If none of the pack has come, Git follows the message with
// "protocol error: bad pack header", as if the server were corrupt. Given a header, it reports a transfer that ended early.
func (s *Sideband) AbandonPack(message string) error {
	const headerOfOneObject = "PACK\x00\x00\x00\x02\x00\x00\x00\x01"
	s.mu.Lock()
	if !s.hasData {
		s.gather(bandData, []byte(headerOfOneObject))
	}
	s.mu.Unlock()
	return s.Fatal(message)
}

// Close sends the rest of the data and ends the stream.
func (s *Sideband) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.end > bandHeaderBytes {
		s.send(bandData, "0000")
	} else if s.err == nil && s.framing != NoSideband {
		_, s.err = io.WriteString(s.w, "0000")
	}
	return s.release()
}

func (s *Sideband) say(band byte, text string) {
	if s.framing == NoSideband || text == "" {
		return
	}
	if s.end > bandHeaderBytes {
		s.send(bandData, "")
	}
	s.gather(band, []byte(text))
	s.send(band, "")
}

// gather sends a packet only when more follows, so that the last can share a write with the end.
func (s *Sideband) gather(band byte, p []byte) {
	limit := MaxPacketBytes
	if s.framing != NoSideband {
		limit = int(s.framing)
	}
	for len(p) > 0 && s.err == nil {
		if s.end == limit {
			s.send(band, "")
		}
		n := copy(s.buf[s.end:limit], p)
		s.end, p = s.end+n, p[n:]
	}
}

func (s *Sideband) send(band byte, trailer string) {
	switch {
	case s.err != nil:
	case s.framing == NoSideband:
		_, s.err = s.w.Write(s.buf[bandHeaderBytes:s.end])
	default:
		packet := s.buf[:s.end]
		putLength(packet)
		packet[lengthBytes] = band
		_, s.err = s.w.Write(append(packet, trailer...))
	}
	s.end = bandHeaderBytes
}

func (s *Sideband) release() error {
	err := s.err
	if s.buf != nil {
		sidebandBuffers.Put(s.buf)
	}
	s.buf, s.end, s.err = nil, bandHeaderBytes, io.ErrClosedPipe
	return err
}

// SidebandReader is the client's end of a Sideband.
type SidebandReader struct {
	r        *Reader
	progress io.Writer
	data     []byte
	err      error
}

// NewSidebandReader reads the data from r, and copies messages to progress.
func NewSidebandReader(r *Reader, progress io.Writer) *SidebandReader {
	return &SidebandReader{r: r, progress: progress}
}

// Read returns io.EOF at the end of the stream, and a RemoteError if the server gave up.
func (s *SidebandReader) Read(p []byte) (int, error) {
	for len(s.data) == 0 {
		if s.err != nil {
			return 0, s.err
		}
		s.err = s.next()
	}
	n := copy(p, s.data)
	s.data = s.data[n:]
	return n, nil
}

func (s *SidebandReader) next() error {
	kind, payload, err := s.r.Packet()
	switch {
	case err != nil:
		return unexpected(err)
	case kind == Flush:
		return io.EOF
	case len(payload) == 0:
		return malformed("a sideband packet is empty")
	case payload[0] == bandData:
		s.data = payload[1:]
	case payload[0] == bandProgress:
		_, err = s.progress.Write(payload[1:])
	case payload[0] == bandFatal:
		err = RemoteError(payload[1:])
	default:
		err = malformed("%.100q is in no sideband", payload)
	}
	return err
}
