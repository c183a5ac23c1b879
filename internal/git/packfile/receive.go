package packfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"coppice.dev/coppice/internal/git/object"
)

// Receive reads one pack from r, checks its form and its checksum, and names its whole objects. It may
// consume bytes that follow the pack, but never waits for any. A large pack is kept in a nameless file
// in scratchDir. The caller must Resolve the result before it uses it, and Close it.
func Receive(f object.Format, r io.Reader, limits Limits, scratchDir string) (*Received, error) {
	limits.ObjectBytes = min(limits.ObjectBytes, math.MaxInt32) // as a record can hold
	if limits.Stored {
		limits.PackBytes, limits.Objects = math.MaxInt64, math.MaxInt32
		limits.InflatedBytes, limits.InflatedRatio = math.MaxInt64/2, 0
	}
	p := &Received{format: f, limits: limits, spool: newSpool(r, f.NewChecksum(), limits, scratchDir), index: index{exempt: limits.Stored}}
	p.cache.init()
	s := scanner{Received: p, in: bufferedReader(&p.spool)}
	err := s.scan()
	releaseReader(s.in)
	if err != nil {
		if p.spool.failure != nil {
			err = p.spool.failure
		}
		_ = p.Close() // nothing in the file matters
		return nil, err
	}
	p.index.makeTable()
	for n := number(1); n <= p.entries; n++ {
		if p.index.at(n).typ != 0 {
			p.index.publish(n)
		}
	}
	return p, nil
}

// A scanner makes the one pass over a pack as it arrives.
type scanner struct {
	*Received
	in     *bufio.Reader
	hasher object.Hasher
	// resultBytes is what the deltas so far will make, and countedBytes what the Meter's Count has been told of.
	resultBytes, countedBytes int64
}

func (s *scanner) position() int64 { return s.spool.size() - int64(s.in.Buffered()) }

func (s *scanner) scan() error {
	if err := s.readOpening(); err != nil {
		return err
	}
	for range s.entries {
		if err := s.readEntry(); err != nil {
			return err
		}
	}
	trailer, err := s.in.Peek(s.format.Size())
	if err != nil {
		return errTruncated
	}
	s.end = s.position()
	sum, err := s.spool.seal(s.end)
	if err == nil && !bytes.Equal(sum, trailer) {
		return invalid("the pack is corrupt: its checksum is wrong")
	}
	if err == nil && s.inflated > s.limits.allowance(s.Size()) {
		return errBomb // No delta's result has been built yet.
	}
	return err
}

func (s *scanner) readOpening() error {
	opening, err := s.in.Peek(openingBytes)
	if err != nil {
		return errTruncated
	}
	// Git reads a version 3 that is the same as 2.
	v := binary.BigEndian.Uint32(opening[4:])
	knownVersion := v == version || v == 3
	if string(opening[:4]) != signature || !knownVersion {
		return invalid("what was sent is not a Git pack")
	}
	s.entries = number(binary.BigEndian.Uint32(opening[8:]))
	if int64(s.entries) > int64(s.limits.Objects) {
		return invalid("the push has %d objects, and the limit is %d; push fewer commits at a time",
			s.entries, s.limits.Objects)
	}
	_, err = s.in.Discard(openingBytes)
	return err
}

func (s *scanner) readEntry() error {
	r := record{offset: s.position()}
	h, err := s.readHeader()
	if err != nil {
		return err
	}
	r.headerBytes = uint8(s.position() - r.offset)
	if s.limits.Meter != nil && s.index.records%pageRecords == pageRecords-1 {
		if err := s.limits.Meter.Keep(pageBytes); err != nil {
			return err
		}
	}
	n, err := s.index.add(r)
	if err != nil {
		return err
	}
	if h.Type == 0 {
		return s.readDelta(n, h)
	}
	return s.readWhole(n, h)
}

// readHeader asks for no more bytes than it is sure to need.
func (s *scanner) readHeader() (Header, error) {
	for want := max(1, min(s.in.Buffered(), MaxHeaderBytes)); ; want++ {
		b, err := s.in.Peek(want)
		if err != nil {
			return Header{}, errTruncated
		}
		if h, n, err := ParseHeader(s.format, b); !errors.Is(err, errTruncated) {
			_, _ = s.in.Discard(n)
			return h, err
		}
	}
}

func (s *scanner) readWhole(n number, h Header) error {
	if h.Type != object.TypeBlob && h.Size > s.limits.ObjectBytes {
		return invalid("the push has a %v of %d MiB, and the limit is %d MiB",
			h.Type, h.Size>>20, s.limits.ObjectBytes>>20)
	}
	s.hasher.Reset(s.format, h.Type, h.Size)
	err := s.readStream(n, h, func(chunk []byte) error {
		_, err := s.hasher.Write(chunk)
		return err
	})
	if err != nil {
		return err
	}
	r := s.index.at(n)
	r.typ, r.size = h.Type, h.Size
	if r.id, err = s.hasher.Sum(); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func (s *scanner) readDelta(n number, h Header) error {
	if h.Size < minDeltaBytes {
		return errBadDelta
	}
	if err := s.limits.checkDelta(h.Size); err != nil {
		return err
	}
	r := s.index.at(n)
	r.deltaBytes = uint32(h.Size)
	opened := false
	err := s.readStream(n, h, func(chunk []byte) (err error) {
		if opened {
			return nil
		}
		var baseSize int64
		if baseSize, r.size, _, err = openDelta(chunk); err != nil {
			return err
		}
		opened = true
		s.resultBytes += min(r.size, freeCacheBytes)
		if staysOnDisk := baseSize > s.limits.ObjectBytes && baseSize <= s.limits.BaseBytes; staysOnDisk {
			baseSize = 0
		}
		s.largest = max(s.largest, baseSize, r.size, h.Size)
		if err := s.limits.checkDelta(baseSize, r.size); err != nil {
			return err
		}
		return s.charge(r.size)
	})
	if err != nil {
		return err
	}
	return s.enlist(n, h)
}

// enlist puts a delta on the list of those that wait for its base.
func (s *scanner) enlist(n number, h Header) error {
	r := s.index.at(n)
	if h.Distance > 0 {
		base := s.index.startingAt(r.offset - h.Distance)
		if base == 0 {
			return invalid("the pack is corrupt: a delta's base is not at the start of an entry")
		}
		r.nextDelta, s.index.at(base).firstDelta = s.index.at(base).firstDelta, n
		return nil
	}
	if s.waiting == nil {
		s.waiting = make(map[object.ID]number)
	}
	r.nextDelta = s.waiting[h.Base]
	if r.nextDelta == 0 {
		s.awaited = append(s.awaited, h.Base)
	}
	s.waiting[h.Base] = n
	return nil
}

// readStream shows visit an entry's inflated bytes. It keeps them if it can, so that a small pack is
// inflated only once. Blobs get little of the cache, because they are seldom read again.
func (s *scanner) readStream(n number, h Header, visit func(chunk []byte) error) error {
	charged := func(chunk []byte) error {
		if err := s.charge(int64(len(chunk))); err != nil {
			return err
		}
		if err := s.limits.work(int64(len(chunk))); err != nil {
			return err
		}
		if err := visit(chunk); err != nil {
			return err
		}
		return s.count(0)
	}
	share, largest := int64(maxCacheBytes/2), smallObjectBytes
	switch h.Type {
	case object.TypeBlob:
		share, largest = freeCacheBytes/2, keptBlobBytes
	case object.TypeTree: // Every new one is read again, however wide.
		largest = share
	default:
	}
	if h.Size > largest || !s.cache.hasRoom(h.Size, share) {
		return inflateFrom(s.in, h.Size, nil, charged)
	}
	if err := s.count(h.Size); err != nil {
		return err
	}
	data := make([]byte, h.Size)
	s.cache.put(n, data)
	return inflateFrom(s.in, h.Size, data, charged)
}

// count tells the Meter of the spool's memory and the cache's, with so many more bytes in that and the results that it will take.
func (s *scanner) count(moreBytes int64) error {
	cached := s.cache.used + moreBytes
	unpaid := int64(len(*s.spool.tail)) + max(cached, min(cached+s.resultBytes, freeCacheBytes)) - s.countedBytes
	if s.limits.Meter == nil || unpaid < readBytes {
		return nil
	}
	s.countedBytes += unpaid
	return s.limits.Meter.Count(unpaid)
}

// charge adds to what the pack expands to. Bytes that are yet to come may pay for that, so it refuses only what no pack could.
func (s *scanner) charge(inflatedBytes int64) error {
	s.inflated += inflatedBytes
	if s.inflated > s.limits.allowance(s.limits.PackBytes) {
		return errBomb
	}
	return nil
}
