// Package webhook tells other systems of a repository's events, in GitHub's shape: at least once, and in order for each ref.
//
//	a shard's feed --feed.go--> an outbox in the ref store --sender.go--> requests.go, payload.go, relay.go, post.go --> the receiver
//
// No push knows of any of this. Each webhook has outboxes of its own (outbox.go), so one that fails delays no other.
package webhook

import (
	"fmt"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/wire"
)

// eventGap tells every receiver, asked or not, that it has missed some events for good.
const eventGap = "gap"

// event is what an outbox keeps. It is small, since the commits of a push are read only when it is sent.
type event struct {
	// id is the same however often the event is made or sent.
	id   [16]byte
	name string
	// ref orders events: each waits for the earlier ones that have the same. For a queue's it is the branch, a space and the commit
	// of the change or candidate, so that a busy branch's go side by side.
	ref      string
	time     time.Time
	old, new object.ID
	forced   bool
	// pusher and options are as in a refdb.Record.
	pusher, options string
	// detail is the JSON fields that an event has of its own, or for a push what borrowedBy returned.
	detail string
	// candidate is the ref of a merge_group's. It is not stored, and only says who is to hear of the event.
	candidate string
}

// delivery writes the id as a UUID.
func (e event) delivery() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", e.id[:4], e.id[4:6], e.id[6:8], e.id[8:10], e.id[10:])
}

// encodeEvents begins with the count and the first time, which is all that a report reads.
func encodeEvents(events []event) []byte {
	var w wire.Writer
	w.Uint(uint64(len(events)))
	for _, e := range events {
		w.Int(e.time.UnixMilli())
		w.Fixed(e.id[:])
		w.Text(e.name)
		w.Text(e.ref)
		f, forced := object.FormatOf(e.old, e.new), byte(0)
		if e.forced {
			forced = 1
		}
		w.Fixed(object.SHA1.Bytes(&e.old))
		w.Fixed(object.SHA1.Bytes(&e.new))
		w.Byte(f.Mark(forced))
		w.Fixed(f.Rest(&e.old))
		w.Fixed(f.Rest(&e.new))
		w.Text(e.pusher)
		w.Text(e.options)
		w.Text(e.detail)
	}
	return w
}

func decodeEvents(encoded []byte) (events []event, _ error) {
	in := wire.NewReader(encoded)
	for count := in.Uint(); count > 0 && in.Err() == nil; count-- {
		e := event{time: time.UnixMilli(in.Int())}
		in.Fixed(e.id[:])
		e.name, e.ref = in.Text(), in.Text()
		in.Fixed(object.SHA1.Bytes(&e.old))
		in.Fixed(object.SHA1.Bytes(&e.new))
		forced, f := object.Unmark(in.Byte())
		in.Fixed(f.Rest(&e.old))
		in.Fixed(f.Rest(&e.new))
		e.forced, e.pusher, e.options, e.detail = forced != 0, in.Text(), in.Text(), in.Text()
		events = append(events, e)
	}
	return events, in.Done()
}

// bytes is about the length of the event's encoding.
func (e event) bytes() int { return 80 + len(e.ref) + len(e.pusher) + len(e.options) + len(e.detail) }
