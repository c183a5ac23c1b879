package proto

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// Bounds on one page of a scan (I7).
const (
	PageEntries    = 1024
	MaxPageEntries = 4096
	PageBytes      = 1 << 20
)

// ScanRequest asks for a page of entries, or for the changes to some.
type ScanRequest struct {
	Span
	// Except leaves out some keys of the span. It is in etcd's keys, not in names.
	Except refstore.Intervals
	// Rev is the revision to read at, or zero for the present.
	Rev int64
	// Since is a revision whose entries the caller already has, and RecoveryEpoch is that of their page.
	Since         int64
	RecoveryEpoch uint64
	// Slots are those wanted. If there are none, they are all that the shard owns.
	Slots     cluster.SlotSet
	HeadBytes int
	Limit     int
	// CopyEnd is where the copy of a caller of MethodRefresh ends, if before the span does.
	CopyEnd []byte
}

func (s *ScanRequest) fields(c *message.Codec) {
	message.Bytes(c, 1, &s.Start)
	message.Bytes(c, 2, &s.End)
	message.Int(c, 3, &s.Rev)
	message.Int(c, 4, &s.Since)
	message.Int(c, 5, &s.RecoveryEpoch)
	slotsField(c, 6, &s.Slots)
	message.Int(c, 7, &s.HeadBytes)
	message.Int(c, 8, &s.Limit)
	message.List(c, 9, (*[]refstore.Interval)(&s.Except), intervalFields)
	message.Bytes(c, 10, &s.CopyEnd)
}

// RangeFields is the schema of a range.
func RangeFields(r *refstore.Range, c *message.Codec) {
	var except refstore.Intervals
	if r.Except != nil {
		except = *r.Except
	}
	message.Int(c, 1, &r.Kind)
	message.Int(c, 2, &r.Repo)
	message.Text(c, 3, &r.Prefix)
	message.Text(c, 4, &r.After)
	message.List(c, 5, (*[]refstore.Interval)(&except), intervalFields)
	message.Int(c, 6, &r.HeadBytes)
	message.Int(c, 7, &r.Limit)
	message.Bool(c, 8, &r.Cached)
	message.Bool(c, 9, &r.Partial)
	if r.Except == nil && len(except) > 0 {
		r.Except = &except
	}
}

func intervalFields(keys *refstore.Interval, c *message.Codec) {
	message.Text(c, 1, &keys.Start)
	message.Text(c, 2, &keys.End)
}

// Encode returns the request as a call's body.
func (s *ScanRequest) Encode() []byte { return message.Encode(s.fields) }

// Contains reports whether the request covers an etcd key.
func (s *ScanRequest) Contains(key []byte) bool {
	return s.Span.Contains(key) && !s.Except.Contains(string(key))
}

// Spans yields what is left of the span between its exceptions, in order.
func (s *ScanRequest) Spans(yield func(Span) bool) {
	start := s.Start
	for _, skipped := range s.Except.From(string(start)) {
		if skipped.Start >= string(s.End) {
			break
		}
		if string(start) < skipped.Start && !yield(Span{start, []byte(skipped.Start)}) {
			return
		}
		start = []byte(skipped.End)
	}
	if string(start) < string(s.End) {
		yield(Span{start, s.End})
	}
}

// DecodeScanRequest undoes Encode, and bounds the limit.
func DecodeScanRequest(body []byte) (*ScanRequest, error) {
	s := new(ScanRequest)
	err := message.Decode(body, s.fields)
	s.Limit = min(max(s.Limit, 1), MaxPageEntries)
	return s, err
}

// Page is entries of some slots at one revision, in key order. It is immutable once shared.
type Page struct {
	Rev           int64
	RecoveryEpoch uint64
	Slots         cluster.SlotSet
	Entries       []refstore.Entry
	// Next is the key at which the scan goes on, if it does.
	Next []byte
	// Delta says that the entries are instead changes, in the order made, that lead up to Rev. If Behind is set as
	// well, the shard has later ones.
	Delta, Behind bool
	// Labelled answers each query of a LabelRequest. Digest is the sum of the hashes of a repository's rows of labels.
	Labelled [][]refstore.Labelled
	Digest   uint64
	// Census has rows for DecodeHolding.
	Census [][]byte
	// Roots answers a RootRequest, and Crowded says that it leaves out some matches.
	Roots   refstore.FoundRoots
	Crowded bool
}

// Fields is the message's schema.
func (p *Page) Fields(c *message.Codec) {
	message.Int(c, 1, &p.Rev)
	message.Int(c, 2, &p.RecoveryEpoch)
	slotsField(c, 3, &p.Slots)
	message.List(c, 4, &p.Entries, entryFields)
	message.Bytes(c, 5, &p.Next)
	message.Bool(c, 6, &p.Delta)
	message.Bool(c, 7, &p.Behind)
	message.List(c, 8, &p.Labelled, labelledFields)
	message.Int(c, 9, &p.Digest)
	message.Nested(c, 10, &p.Roots, foundFields)
	message.Bool(c, 11, &p.Crowded)
	message.List(c, 15, &p.Census, func(row *[]byte, c *message.Codec) { message.Bytes(c, 1, row) })
}

// entryOverheadBytes is room for all of an encoded entry but its name and its value.
const entryOverheadBytes = 48

// SetPage is SetBody for a page. It makes room first: a buffer that grew to a megabyte by appending
// would allocate five times that.
func (r *Response) SetPage(p *Page) {
	size := len(p.Slots) + len(p.Next) + 2*entryOverheadBytes
	for _, e := range p.Entries {
		size += entryOverheadBytes + len(e.Key.Name) + len(e.Value)
	}
	*r = slices.Grow(*r, size)
	r.SetBody(p.Fields)
}

// More reports whether the scan goes on after this page.
func (p *Page) More() bool { return len(p.Next) > 0 }

// Report is a shard's table at a revision, and whether slots are on their way to it.
type Report struct {
	Rev       int64
	Table     *Table
	Receiving bool
}

// ReportReply is a report, with its table in the stored form.
type ReportReply struct {
	Report
	Stored []byte
}

// Reply returns the report as it is sent.
func (p Report) Reply() *ReportReply { return &ReportReply{p, p.Table.Encode()} }

// Fields is the message's schema.
func (p *ReportReply) Fields(c *message.Codec) {
	message.Int(c, 1, &p.Rev)
	message.Bool(c, 2, &p.Receiving)
	message.Bytes(c, 3, &p.Stored)
}
