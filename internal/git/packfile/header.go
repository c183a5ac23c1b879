// Package packfile reads and writes Git's packs: their entries, their deltas, and the pack that comes
// with a push. Whatever Receive and Resolve accept is well formed and correctly named, and was checked
// in bounded memory and with bounded work (I7), however hostile its sender.
package packfile

import (
	"fmt"

	"coppice.dev/coppice/internal/git/object"
)

// MaxHeaderBytes bounds the length of an entry's header.
const MaxHeaderBytes = maxVarintBytes + object.MaxIDBytes

const (
	maxVarintBytes = 8 // enough for any real size or offset, and too few to overflow

	kindOffsetDelta = 6
	kindRefDelta    = 7
)

// InvalidError blames the pack and not the server. Its text is meant for the user who sent the pack.
type InvalidError struct{ Reason string }

func (e *InvalidError) Error() string { return e.Reason }

func invalid(format string, args ...any) error {
	return &InvalidError{Reason: fmt.Sprintf(format, args...)}
}

var (
	errTruncated = invalid("the pack is truncated")
	errBadHeader = invalid("the pack is corrupt: an entry has a malformed header")
)

// Header opens an entry. A zlib stream follows it.
type Header struct {
	// Type is zero for a delta.
	Type object.Type
	// Size is that of the stream once inflated. For a delta, it is not the size of the object.
	Size int64
	// A delta gives either its base's id, or how many bytes earlier its base's entry starts.
	Base     object.ID
	Distance int64
}

// ParseHeader reads the header at the start of b, and returns its length.
func ParseHeader(f object.Format, b []byte) (h Header, n int, err error) {
	if n, err = varintBytes(b); err != nil {
		return Header{}, 0, err
	}
	h.Size = int64(b[0] & 0x0f)
	for i, c := range b[1:n] {
		h.Size |= int64(c&0x7f) << (4 + 7*i)
	}
	switch kind := object.Type(b[0] >> 4 & 7); kind {
	case object.TypeCommit, object.TypeTree, object.TypeBlob, object.TypeTag:
		h.Type = kind
		return h, n, nil
	case kindRefDelta:
		if copy(f.Bytes(&h.Base), b[n:]) < f.Size() {
			return Header{}, 0, errTruncated
		}
		return h, n + f.Size(), nil
	case kindOffsetDelta:
		distance, more, err := parseDistance(b[n:])
		if err != nil {
			return Header{}, 0, err
		}
		h.Distance = distance
		return h, n + more, nil
	default:
		return Header{}, 0, errBadHeader
	}
}

// parseDistance reads a big-endian varint in which each longer form starts where the shorter ones end.
func parseDistance(b []byte) (distance int64, n int, err error) {
	if n, err = varintBytes(b); err != nil {
		return 0, 0, err
	}
	distance = -1
	for _, c := range b[:n] {
		distance = (distance+1)<<7 | int64(c&0x7f)
	}
	if distance == 0 {
		return 0, 0, errBadHeader
	}
	return distance, n, nil
}

func varintBytes(b []byte) (int, error) {
	for i := range maxVarintBytes {
		if i == len(b) {
			return 0, errTruncated
		}
		if b[i] < 0x80 {
			return i + 1, nil
		}
	}
	return 0, errBadHeader
}

// AppendHeader is the inverse of ParseHeader.
func AppendHeader(dst []byte, h Header) []byte {
	kind := byte(h.Type)
	if h.Type == 0 {
		kind = kindRefDelta
		if h.Distance > 0 {
			kind = kindOffsetDelta
		}
	}
	c := kind<<4 | byte(h.Size&0x0f)
	for size := h.Size >> 4; size > 0; size >>= 7 {
		dst, c = append(dst, c|0x80), byte(size&0x7f)
	}
	dst = append(dst, c)
	switch kind {
	case kindRefDelta:
		return h.Base.Format().Append(dst, h.Base)
	case kindOffsetDelta:
		return appendDistance(dst, h.Distance, 0)
	default:
		return dst
	}
}

func appendDistance(dst []byte, distance int64, more byte) []byte {
	if high := distance >> 7; high > 0 {
		dst = appendDistance(dst, high-1, 0x80)
	}
	return append(dst, byte(distance&0x7f)|more)
}
