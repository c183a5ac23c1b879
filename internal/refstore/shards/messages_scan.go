package shards

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/wire"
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
}

func (s *scanRequest) encode() []byte {
	var w wire.Writer
	w.Bytes(s.start)
	w.Bytes(s.end)
	w.Int(s.rev)
	w.Int(s.since)
	w.Uint(s.era)
	w.Fixed(s.slots[:])
	w.Len(s.headBytes)
	w.Len(s.limit)
	w.Len(len(s.except))
	for _, keys := range s.except {
		w.Text(keys.Start)
		w.Text(keys.End)
	}
	return w
}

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

func readScanRequest(r *wire.Reader) *scanRequest {
	s := &scanRequest{span: span{r.Bytes(), r.Bytes()}, rev: r.Int(), since: r.Int(), era: r.Uint()}
	r.Fixed(s.slots[:])
	s.headBytes, s.limit = int(r.Uint()), int(min(max(r.Uint(), 1), maxPageEntries))
	s.except = make(refstore.Intervals, r.Len())
	for i := range s.except {
		s.except[i] = refstore.Interval{Start: r.Text(), End: r.Text()}
	}
	return s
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

func (p *page) write(w *wire.Writer) {
	w.Int(p.rev)
	w.Uint(p.era)
	w.Fixed(p.slots[:])
	writeEntries(w, p.entries)
	w.Bytes(p.next)
	w.Bool(p.delta)
	w.Bool(p.behind)
}

func readPage(r *wire.Reader) *page {
	p := &page{rev: r.Int(), era: r.Uint()}
	r.Fixed(p.slots[:])
	p.entries, p.next, p.delta, p.behind = readEntries(r), r.Bytes(), r.Bool(), r.Bool()
	return p
}

func (p *page) more() bool { return len(p.next) > 0 }

// report is a shard's table at a revision, and whether slots are on their way to it.
type report struct {
	rev       int64
	table     *table
	receiving bool
}

func (p report) write(w *wire.Writer) {
	w.Int(p.rev)
	w.Bool(p.receiving)
	w.Bytes(p.table.encode())
}

func decodeReport(r *wire.Reader) (p report, err error) {
	p.rev, p.receiving = r.Int(), r.Bool()
	p.table, err = decodeTable(r.Bytes())
	return p, err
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

func (q watchRequest) encode() []byte {
	var w wire.Writer
	w.Bytes(q.start)
	w.Bytes(q.end)
	w.Uint(uint64(q.from))
	w.Len(q.headBytes)
	return w
}

func readWatchRequest(r *wire.Reader) watchRequest {
	return watchRequest{span{r.Bytes(), r.Bytes()}, mark(r.Uint()), int(r.Uint())}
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

func (p *watchReply) write(w *wire.Writer) {
	w.Len(len(p.events))
	for _, e := range p.events {
		writeKey(w, e.after.Key)
		writeState(w, e.before)
		writeState(w, e.after)
		w.Uint(uint64(e.next))
	}
	w.Uint(uint64(p.next))
	w.Uint(uint64(p.source))
	w.Uint(uint64(p.sourceMark))
	w.Uint(p.era)
}

func readWatchReply(r *wire.Reader) *watchReply {
	p := &watchReply{events: make([]event, r.Len())}
	for i := range p.events {
		key := readKey(r)
		p.events[i] = event{readState(r, key), readState(r, key), mark(r.Uint())}
	}
	p.next, p.source, p.sourceMark = mark(r.Uint()), cluster.ShardID(r.Uint()), mark(r.Uint())
	p.era = r.Uint()
	return p
}
