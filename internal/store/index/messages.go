package index

import (
	"slices"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// Keys and entries travel in their stored forms.
const (
	methodPut     rpc.Method = "index.put"     // putRequest; the reply lists the partitions whose roster the node disputes
	methodGet     rpc.Method = "index.get"     // getRequest, getReply
	methodDigests rpc.Method = "index.digests" // partitionList, digestReply
	methodSummary rpc.Method = "index.summary" // partitionList, a summary
	methodPage    rpc.Method = "index.page"    // pageRequest, page
)

func (e *encodedSet) fields(c *message.Codec) {
	message.Bytes(c, 1, &e.key)
	message.Bytes(c, 2, &e.entries)
}

// decodeSets decodes a message that has a list of sets, and checks their keys.
func decodeSets(b []byte, fields message.Fields, sets *[]encodedSet) error {
	err := message.Decode(b, fields)
	if slices.ContainsFunc(*sets, func(e encodedSet) bool { return !validKey(e.key) }) {
		return message.ErrMalformed
	}
	return err
}

// putRequest adds entries to sets. Requests can be joined, so a writer encodes each entry once, as a request of
// its own, and appends it to every call that carries it.
type putRequest struct {
	// resync tells the node that it has missed earlier ones.
	resync, sync bool
	// whole says that each set is all that its sender had, so the node may well have the same.
	whole bool
	sets  []encodedSet
	// rosters are the writer's, for its Strict entries.
	rosters []claim
}

// claim is the roster that a writer has for one partition.
type claim struct {
	on     partition
	roster uint64
}

func (r *claim) fields(c *message.Codec) {
	message.Int(c, 1, &r.on)
	message.Int(c, 2, &r.roster)
}

func (r *putRequest) fields(c *message.Codec) {
	message.Bool(c, 1, &r.resync)
	r.syncField(c)
	message.List(c, 3, &r.sets, (*encodedSet).fields)
	message.Bool(c, 4, &r.whole)
	message.List(c, 5, &r.rosters, (*claim).fields)
}

func (r *putRequest) syncField(c *message.Codec) { message.Bool(c, 2, &r.sync) }

// encode leaves room for so many bytes of entries.
func (r putRequest) encode(bytes int) []byte {
	return message.Append(make([]byte, 0, 4+bytes), r.fields)
}

func storedFields(b *[]byte, c *message.Codec) { message.Bytes(c, 1, b) }

type getRequest struct {
	keys          [][]byte
	limit, roster uint64
}

func (r *getRequest) fields(c *message.Codec) {
	message.List(c, 1, &r.keys, storedFields)
	message.Int(c, 2, &r.limit)
	message.Int(c, 3, &r.roster)
}

type getReply struct {
	// synced is whether the node has synced the keys' partition, and has the reader's roster for it.
	synced bool
	// sets has the entries of each key.
	sets [][]byte
}

func (r *getReply) fields(c *message.Codec) {
	message.Bool(c, 1, &r.synced)
	message.List(c, 2, &r.sets, storedFields)
}

type partitionList []partition

func (l *partitionList) fields(c *message.Codec) {
	message.List(c, 1, (*[]partition)(l), func(s *partition, c *message.Codec) { message.Int(c, 1, s) })
}

func (l *partitionList) valid() bool {
	return !slices.ContainsFunc(*l, func(i partition) bool { return i >= partitions })
}

// digestReply has a digest for each partition that was asked about, and those of them from which the node may have lost entries.
type digestReply struct {
	digests []uint64
	suspect partitionList
	roster  uint64
	// inheriting are those that it has come to own, and has yet to sync.
	inheriting partitionList
}

func (r *digestReply) fields(c *message.Codec) {
	message.List(c, 1, &r.digests, func(d *uint64, c *message.Codec) { message.Int(c, 1, d) })
	message.Embed(c, 2, r.suspect.fields)
	message.Int(c, 3, &r.roster)
	message.Embed(c, 4, r.inheriting.fields)
}

// pageRequest asks for the sets after a key, on its partition and then on some others.
type pageRequest struct {
	after []byte
	then  partitionList
	// only, if set, leaves out the sets of other kinds.
	only Kind
	// except is a summary of sets to leave out.
	except []byte
}

func firstPage(of []partition) pageRequest { return pageRequest{after: of[0].firstKey(), then: of[1:]} }

func (r *pageRequest) fields(c *message.Codec) {
	message.Bytes(c, 1, &r.after)
	message.Embed(c, 2, r.then.fields)
	message.Int(c, 3, &r.only)
	message.Bytes(c, 4, &r.except)
}

// advance makes r the request that follows a page, and reports whether there is one.
func (r *pageRequest) advance(past page) bool {
	left := r.then[past.further:]
	switch {
	case past.more:
		r.after, r.then = past.sets[len(past.sets)-1].key, left
	case len(left) > 0:
		r.after, r.then = left[0].firstKey(), left[1:]
	default:
		return false
	}
	return true
}

type page struct {
	sets []encodedSet
	// more is set unless the page is known to end its last partition.
	more bool
	// further is how many partitions it has gone on to after its first.
	further uint16
}

func (p *page) fields(c *message.Codec) {
	message.List(c, 1, &p.sets, (*encodedSet).fields)
	message.Bool(c, 2, &p.more)
	message.Int(c, 3, &p.further)
}
