package webhook

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// outboxesPerWebhook lets as many workers share one webhook's deliveries.
const outboxesPerWebhook = 12

// outboxesOf gives each kind of event outboxes of its own, so a receiver that fails on one kind gets the others at full speed.
// It is part of the stored format.
var outboxesOf = map[string]struct{ first, count uint32 }{
	cluster.EventPush: {0, 8}, eventGap: {0, 1}, cluster.EventMergeGroup: {8, 2}, cluster.EventQueue: {10, 2},
}

// pageBytes is about the most that is read, or written, at once.
var pageBytes = limit.Of(128<<10, 1<<10)

// outbox is the events that one webhook has yet to be sent, for the kind and the refs that have one number. Its records share a slot.
// Each is named by the webhook, the number, a NUL and one of these:
//
//	KindWebhook  (nothing)        the head, which has the next sequence number
//	KindWebhook  account          what has been delivered, and what has failed
//	KindOutbox   SEQUENCE RANDOM  a chunk of events
type outbox struct {
	db   *refdb.DB
	repo cluster.RepoID
	name string
}

func numberedOutbox(db *refdb.DB, repo cluster.RepoID, hook string, number uint32) outbox {
	return outbox{db, repo, hook + "/" + strconv.Itoa(int(number))}
}

func outboxFor(db *refdb.DB, repo cluster.RepoID, hook string, e event) outbox {
	boxes := outboxesOf[e.name]
	return numberedOutbox(db, repo, hook, boxes.first+crc32.ChecksumIEEE([]byte(e.ref))%boxes.count)
}

func (o outbox) hook() string {
	hook, _, _ := strings.Cut(o.name, "/")
	return hook
}

// firstWindow is how many first tries may be open at first. One push can make thousands of events, but a queue has only a
// few candidates, which are to be tested side by side.
func (o outbox) firstWindow() int {
	_, suffix, _ := strings.Cut(o.name, "/")
	if number, _ := strconv.Atoi(suffix); number < int(outboxesOf[cluster.EventPush].count) {
		return minWindow
	}
	return refsAtOnce
}

func (o outbox) key(kind refstore.Kind, suffix string) refstore.Key {
	return refstore.Key{Kind: kind, Repo: o.repo, Name: o.name + "\x00" + suffix}
}

func (o outbox) headKey() refstore.Key    { return o.key(refstore.KindWebhook, "") }
func (o outbox) accountKey() refstore.Key { return o.key(refstore.KindWebhook, "account") }

func (o outbox) chunkKey(sequence int, random string) refstore.Key {
	return o.key(refstore.KindOutbox, fmt.Sprintf("%016x%.12s", sequence, random))
}

func nextSequence(head *refdb.Record) int {
	sequence, _ := strconv.Atoi(string(head.Body)) // An absent head has none.
	return sequence
}

func (o outbox) chunks() refstore.Range {
	return refstore.Range{Kind: refstore.KindOutbox, Repo: o.repo, Prefix: o.name + "\x00"}
}

// append puts events after all those of the appends that have returned.
//
// Every shard appends, so none may have to win a race. Appends that overlap may share a number, which is harmless, since the
// feed never offers two changes of one ref at once. One that fails to advance the head knows that another has.
func (o outbox) append(ctx context.Context, events []event) error {
	for len(events) > 0 {
		count, bytes := 0, 0
		for ; count < len(events) && bytes < pageBytes; count++ {
			bytes += events[count].bytes()
		}
		heads, err := o.db.ReadNotes(ctx, o.headKey())
		if err != nil {
			return err
		}
		sequence := nextSequence(heads[0])
		chunk := &refdb.Record{Key: o.chunkKey(sequence, rand.Text())}
		write := put(chunk, encodeEvents(events[:count]))
		_, err = o.db.SwapNotes(ctx, nil, write, put(heads[0], []byte(strconv.Itoa(sequence+1))))
		if checks.IsConflict(err) {
			_, err = o.db.SwapNotes(ctx, nil, write)
		}
		if err != nil {
			return err
		}
		events = events[count:]
	}
	return nil
}

// page is some consecutive chunks.
type page struct {
	chunks []*refdb.Record
	events []event
	bytes  int
	// isLast says that no chunk came after them.
	isLast bool
}

// read returns the page that follows a chunk's name, or the first. It stops short of the name end.
func (o outbox) read(ctx context.Context, after, end string) (p page, _ error) {
	keys := o.chunks()
	keys.After, keys.Limit = after, refstore.MaxSteps-1
	for chunk, err := range o.db.Notes(ctx, keys) {
		if err != nil {
			return p, err
		}
		p.isLast = chunk.Key.Name >= end
		isFull := p.bytes > 0 && p.bytes+len(chunk.Body) > pageBytes
		if isFull || p.isLast {
			return p, nil
		}
		events, err := decodeEvents(chunk.Body)
		if err != nil {
			return p, err
		}
		p.chunks, p.events, p.bytes = append(p.chunks, chunk), append(p.events, events...), p.bytes+len(chunk.Body)
	}
	p.isLast = len(p.chunks) < keys.Limit
	return p, nil
}

// keeping returns the steps that leave only some of a page's events, in one chunk.
func (p page) keeping(events []event) (steps []refstore.Step) {
	if len(p.chunks) == 1 && slices.Equal(events, p.events) {
		return nil
	}
	for _, chunk := range p.chunks {
		steps = append(steps, remove(chunk))
	}
	if len(events) > 0 {
		steps[0] = put(p.chunks[0], encodeEvents(events))
	}
	return steps
}

// delete removes the head last, since it is by that that an outbox is found.
func (o outbox) delete(ctx context.Context) error {
	for {
		p, err := o.read(ctx, "", o.chunkKey(math.MaxInt, "").Name)
		if err != nil {
			return err
		}
		if len(p.chunks) == 0 {
			break
		}
		if _, err := o.db.SwapNotes(ctx, nil, p.keeping(nil)...); err != nil {
			return err
		}
	}
	last, err := o.db.ReadNotes(ctx, o.headKey(), o.accountKey())
	if err == nil {
		_, err = o.db.SwapNotes(ctx, nil, remove(last[0]), remove(last[1]))
	}
	return err
}

// put is the step that gives a record, as it was read, another body.
func put(r *refdb.Record, body []byte) refstore.Step {
	note := refdb.Record{Kind: refdb.Note, Time: clock.Now(), Body: body}
	return refstore.Step{Key: r.Key, Expect: r.Version, Put: note.Encode()}
}

func remove(r *refdb.Record) refstore.Step {
	return refstore.Step{Key: r.Key, Expect: r.Version, Delete: true}
}
