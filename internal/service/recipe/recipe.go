// Package recipe is how a cluster answers a distant cache (client/cache) without sending bytes that the cache may have.
//
// The cluster, which is the cache's home, judges and plans each fetch as it does any other. But where it would copy from a
// stored pack, it names a part: some ranges of that pack, which never change. The cache finds the part on its disk by its
// key, or else asks for it by its link. A recipe is Git's own answer, with one more sideband:
//
//	acknowledgments, "packfile" ...   as ever
//	band 4   start    the size of the checksum that ends the pack, which the cache computes
//	band 4   ticket   opens this recipe's links for a short time, and names the caller's credential
//	band 1   bytes    as ever: the pack's header, and entries that are stored nowhere
//	band 4   part     key, size, link
//	band 4   end
//	band 4   ticket   ... each second, until the cache hangs up
//
// Unless the recipe is short, its request stays open while the cache serves it, and the cache serves only while tickets
// keep coming. So its read lease lasts, and whatever would end a direct clone ends this one.
//
// A link opens exactly the bytes that its caller would have been sent. So a cache needs no trust, and has no credential.
//
// This file has what both ends know. writer.go makes a recipe, and server.go serves its parts.
package recipe

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// Header is on each request that a cache passes on. It holds the URL at which the client reached the cache. A later
	// format of recipe takes a header of another name, so ends that disagree fall back to plain answers.
	Header = "Coppice-Cache"
	// RoomHeader says how many bytes of a fetch's recipe the cache can take in ahead of its client.
	RoomHeader = "Coppice-Room"
	// LengthHeader takes the place of Content-Length if a file of Git LFS is sent as a recipe.
	LengthHeader = "Coppice-Length"

	// PartsPath takes a POST with a list of links as its body. The answer is each part, sealed.
	PartsPath = "/-/parts"
	// TicketHeader is the credential of that request.
	TicketHeader = "Coppice-Ticket"
	// MaxLinks bounds it (I7).
	MaxLinks = 256

	maxLinkBytes, maxPartBytes = 1 << 10, 256 << 10

	// Band is the sideband of steps.
	Band = 4
	// Heartbeat is how often an open request is sent a new ticket.
	Heartbeat = time.Second
)

// ShortBytes is about what the kernels hold of a direct answer once its server has finished. A recipe of no more is not kept open.
var ShortBytes = limit.Of[int64](4<<20, 16<<10)

// Kind is what a Step says.
type Kind byte

// The kinds of step.
const (
	Start Kind = iota
	Ticket
	Stored
	End
)

// Step is one packet on the Band.
type Step struct {
	Kind Kind
	// A Start says how many bytes of checksum follow the content, and whether the request stays open.
	ChecksumBytes int
	StaysOpen     bool
	Ticket        string
	Part          Part
}

// Part is some stored bytes.
type Part struct {
	Key   Key
	Bytes int
	Link  []byte
}

// Key is the same for the same ranges of the same pack, whoever asks and whenever.
type Key [20]byte

func (s Step) encode() []byte {
	w := wire.Writer{byte(s.Kind)}
	switch s.Kind {
	case Start:
		w.Byte(byte(s.ChecksumBytes))
		w.Bool(s.StaysOpen)
	case Ticket:
		w.Text(s.Ticket)
	case Stored:
		w.Fixed(s.Part.Key[:])
		w.Uint(uint64(s.Part.Bytes))
		w.Bytes(s.Part.Link)
	}
	return w
}

var errMalformed = errors.New("the recipe is malformed")

// ParseStep reads a packet, past its band. The link aliases it.
func ParseStep(payload []byte) (Step, error) {
	in := wire.NewReader(payload)
	s := Step{Kind: Kind(in.Byte())}
	switch s.Kind {
	case Start:
		s.ChecksumBytes, s.StaysOpen = int(in.Byte()), in.Bool()
	case Ticket:
		s.Ticket = in.Text()
	case Stored:
		in.Fixed(s.Part.Key[:])
		bytes := in.Uint()
		if bytes > maxPartBytes {
			return Step{}, errMalformed
		}
		s.Part.Bytes, s.Part.Link = int(bytes), in.Bytes()
	}
	if s.Kind > End || in.Done() != nil {
		return Step{}, errMalformed
	}
	return s, nil
}

// SealBytes is what Seal adds.
const SealBytes = crc32.Size

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (k Key) sum(data []byte) uint32 {
	return crc32.Update(crc32.Checksum(k[:], castagnoli), castagnoli, data)
}

// Seal appends a checksum of a part and its key. It is made at home, so it guards the wire as well as the cache's disk.
func (k Key) Seal(data []byte) []byte { return binary.BigEndian.AppendUint32(data, k.sum(data)) }

// Unseal returns the part's bytes, or nil if these are not they.
func (p Part) Unseal(sealed []byte) []byte {
	if len(sealed) != p.Bytes+SealBytes || binary.BigEndian.Uint32(sealed[p.Bytes:]) != p.Key.sum(sealed[:p.Bytes]) {
		return nil
	}
	return sealed[:p.Bytes]
}
