package shards

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// Bounds on one page of a scan (I7).
const (
	pageEntries    = 1024
	maxPageEntries = 4096
	pageBytes      = 1 << 20
)

// scanRequest asks for a page of entries, or for the changes to some.
type scanRequest struct {
	span
	// except leaves out some keys of the span. It is in etcd's keys, not in names.
	except refstore.Intervals
	// rev is the revision to read at, or zero for the present.
	rev int64
	// since is a revision whose entries the caller already has, and era that of their page.
	since int64
	era   uint64
	// slots are those wanted. If there are none, they are all that the shard owns.
	slots     slotSet
	headBytes int
	limit     int
	// copyEnd is where the copy of a caller of methodMirror ends, if before the span does.
	copyEnd []byte
}

func (s *scanRequest) fields(c *message.Codec) {
	message.Bytes(c, 1, &s.start)
	message.Bytes(c, 2, &s.end)
	message.Int(c, 3, &s.rev)
	message.Int(c, 4, &s.since)
	message.Int(c, 5, &s.era)
	message.Fixed(c, 6, s.slots[:])
	message.Int(c, 7, &s.headBytes)
	message.Int(c, 8, &s.limit)
	message.List(c, 9, (*[]refstore.Interval)(&s.except), func(keys *refstore.Interval, c *message.Codec) {
		message.Text(c, 1, &keys.Start)
		message.Text(c, 2, &keys.End)
	})
	message.Bytes(c, 10, &s.copyEnd)
}

func (s *scanRequest) encode() []byte { return message.Encode(s.fields) }

func (s *scanRequest) contains(key []byte) bool {
	return s.span.contains(key) && !s.except.Contains(string(key))
}

// spans yields what is left of the span between its exceptions, in order.
func (s *scanRequest) spans(yield func(span) bool) {
	start := s.start
	for _, skipped := range s.except.From(string(start)) {
		if skipped.Start >= string(s.end) {
			break
		}
		if string(start) < skipped.Start && !yield(span{start, []byte(skipped.Start)}) {
			return
		}
		start = []byte(skipped.End)
	}
	if string(start) < string(s.end) {
		yield(span{start, s.end})
	}
}

func decodeScanRequest(body []byte) (*scanRequest, error) {
	s := new(scanRequest)
	err := message.Decode(body, s.fields)
	s.limit = min(max(s.limit, 1), maxPageEntries)
	return s, err
}

// page is entries of some slots at one revision, in key order. It is immutable once shared.
type page struct {
	rev     int64
	era     uint64
	slots   slotSet
	entries []refstore.Entry
	// next is the key at which the scan goes on, if it does.
	next []byte
	// delta says that the entries are instead changes, in the order made, that lead up to rev. If
	// behind is set as well, the shard has later ones.
	delta, behind bool
}

func (p *page) fields(c *message.Codec) {
	message.Int(c, 1, &p.rev)
	message.Int(c, 2, &p.era)
	message.Fixed(c, 3, p.slots[:])
	message.List(c, 4, &p.entries, entryFields)
	message.Bytes(c, 5, &p.next)
	message.Bool(c, 6, &p.delta)
	message.Bool(c, 7, &p.behind)
}

// entryOverheadBytes is room for all of an encoded entry but its name and its value.
const entryOverheadBytes = 48

// setPage is setBody for a page. It makes room first: a buffer that grew to a megabyte by appending
// would allocate five times that.
func (r *response) setPage(p *page) {
	size := len(p.slots) + len(p.next) + 2*entryOverheadBytes
	for _, e := range p.entries {
		size += entryOverheadBytes + len(e.Key.Name) + len(e.Value)
	}
	*r = slices.Grow(*r, size)
	r.setBody(p.fields)
}

func (p *page) more() bool { return len(p.next) > 0 }

// report is a shard's table at a revision, and whether slots are on their way to it.
type report struct {
	rev       int64
	table     *table
	receiving bool
}

// reportReply is a report, with its table in the stored form.
type reportReply struct {
	report
	stored []byte
}

func (p report) reply() *reportReply { return &reportReply{p, p.table.encode()} }

func (p *reportReply) fields(c *message.Codec) {
	message.Int(c, 1, &p.rev)
	message.Bool(c, 2, &p.receiving)
	message.Bytes(c, 3, &p.stored)
}

// mark is a place in a shard's log: a revision above the number of a change within it.
type mark uint64

const markBits = 20

func markAt(rev, change int64) mark { return mark(rev<<markBits | change) }
func (m mark) rev() int64           { return int64(m >> markBits) }

// watchRequest asks for the changes to a span from a mark on, or with no mark for the present one.
type watchRequest struct {
	span
	from      mark
	headBytes int
}

func (q *watchRequest) fields(c *message.Codec) {
	message.Bytes(c, 1, &q.start)
	message.Bytes(c, 2, &q.end)
	message.Int(c, 3, &q.from)
	message.Int(c, 4, &q.headBytes)
}

// event is a change, and the mark that follows it.
type event struct {
	before, after refstore.Entry
	next          mark
}

// watchReply is the events up to the mark next.
type watchReply struct {
	events []event
	next   mark
	// era is that of the log that the marks are in.
	era uint64
	// If source is set, slots arrived from that shard before the first event, and its log must be
	// read up to sourceMark first.
	source     cluster.ShardID
	sourceMark mark
}

func (p *watchReply) fields(c *message.Codec) {
	message.List(c, 1, &p.events, func(e *event, c *message.Codec) {
		message.Nested(c, 1, &e.before, stateFields) // Its key is that of after.
		message.Nested(c, 2, &e.after, entryFields)
		message.Int(c, 3, &e.next)
	})
	message.Int(c, 2, &p.next)
	message.Int(c, 3, &p.era)
	message.Int(c, 4, &p.source)
	message.Int(c, 5, &p.sourceMark)
}
