package index

import (
	"slices"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// Keys and hints travel in their stored forms.
const (
	methodPut     rpc.Method = "hints.put" // putRequest, putReply
	methodDemote  rpc.Method = "hints.demote"
	methodGet     rpc.Method = "hints.get"     // getRequest, getReply
	methodDigests rpc.Method = "hints.digests" // partitionList, digestList
	methodPage    rpc.Method = "hints.page"    // pageRequest, page
)

func (e *encodedSet) fields(c *message.Codec) {
	message.Bytes(c, 1, &e.key)
	message.Bytes(c, 2, &e.hints)
}

// decodeEntries decodes a message that has a list of entries, and checks their keys.
func decodeEntries(b []byte, fields message.Fields, entries *[]encodedSet) error {
	err := message.Decode(b, fields)
	if slices.ContainsFunc(*entries, func(e encodedSet) bool { return !validKey(e.key) }) {
		return message.ErrMalformed
	}
	return err
}

// putRequest adds entries. Requests can be joined, so a writer encodes each entry once, as a request of
// its own, and appends it to every call that carries it.
type putRequest struct {
	// catchUp tells the node that it has missed earlier ones.
	catchUp, sync bool
	entries       []encodedSet
}

func (r *putRequest) fields(c *message.Codec) {
	message.Bool(c, 1, &r.catchUp)
	message.Bool(c, 2, &r.sync)
	message.List(c, 3, &r.entries, (*encodedSet).fields)
}

// encode leaves room for so many bytes of entries.
func (r putRequest) encode(bytes int) []byte {
	return message.Append(make([]byte, 0, 4+bytes), r.fields)
}

type putReply struct{ demoted bool }

func (r *putReply) fields(c *message.Codec) { message.Bool(c, 1, &r.demoted) }

func storedFields(b *[]byte, c *message.Codec) { message.Bytes(c, 1, b) }

type getRequest struct {
	keys  [][]byte
	limit uint64
}

func (r *getRequest) fields(c *message.Codec) {
	message.List(c, 1, &r.keys, storedFields)
	message.Int(c, 2, &r.limit)
}

type getReply struct {
	// current is whether the node has caught up on the keys' shelf.
	current bool
	// sets has the hints of each key.
	sets [][]byte
}

func (r *getReply) fields(c *message.Codec) {
	message.Bool(c, 1, &r.current)
	message.List(c, 2, &r.sets, storedFields)
}

type partitionList []partition

func (l *partitionList) fields(c *message.Codec) {
	message.List(c, 1, (*[]partition)(l), func(s *partition, c *message.Codec) { message.Int(c, 1, s) })
}

// digestList has a digest for each shelf that was asked about.
type digestList []uint64

func (l *digestList) fields(c *message.Codec) {
	message.List(c, 1, (*[]uint64)(l), func(d *uint64, c *message.Codec) { message.Int(c, 1, d) })
}

// pageRequest asks for the entries after a key, on its shelf.
type pageRequest struct{ after []byte }

func (r *pageRequest) fields(c *message.Codec) { message.Bytes(c, 1, &r.after) }

type page struct {
	entries []encodedSet
	// more is set unless the page is known to end its shelf.
	more bool
}

func (p *page) fields(c *message.Codec) {
	message.List(c, 1, &p.entries, (*encodedSet).fields)
	message.Bool(c, 2, &p.more)
}
