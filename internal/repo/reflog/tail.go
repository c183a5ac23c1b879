package reflog

import (
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

// A new format needs a new one of the record too, or an older program would start the log tail afresh.
const format = 1

// Once a record carries maxCarriedUpdates, the next update sends them to a pin (I7).
var maxCarriedUpdates = limit.Of(16, 3)

// The flags of an encoded entry. Most entries are a fast-forward by whoever made the last.
const (
	flagForced byte = 1 << iota
	flagDeleted
	flagNewPusher
)

// logTail is some consecutive updates, oldest first, in one incarnation of a ref: from a creation to a deletion.
type logTail struct {
	// born names the incarnation, by the time of its first entry in microseconds.
	born    int64
	entries []Entry
}

// kept reports whether a repository keeps a log. One that is nil has been deleted.
func kept(repo *cluster.Repo) bool { return repo != nil && repo.LogRetention > 0 }

// Of returns the Log of an update whose other fields are set. A deletion, or an update of a ref whose log tail is
// full, leaves that log tail in a pin. If the update lands several changes, via has the New and the Pusher of
// each but the last, and each gets an entry.
func Of(repo *cluster.Repo, u refdb.Update, via ...Entry) func(now time.Time) (carried, pinned []byte) {
	return func(now time.Time) (carried, pinned []byte) {
		if !kept(repo) {
			return nil, nil
		}
		t, _ := decodeLogTail(u.From.LogTail) // A log that cannot be read must not stop its ref.
		now = now.Truncate(time.Microsecond)
		if n := len(t.entries); n == 0 {
			t.born = now.UnixMicro()
		} else if last := t.entries[n-1].Time; !now.After(last) {
			now = last.Add(time.Microsecond)
		}
		if len(t.entries) >= maxCarriedUpdates && !u.Tip.IsZero() {
			pinned, t.entries = u.From.LogTail, nil
		}
		old := u.From.Tip
		for _, e := range via {
			t.entries = append(t.entries, Entry{now, old, e.New, false, e.Pusher})
			old, now = e.New, now.Add(time.Microsecond)
		}
		t.entries = append(t.entries, Entry{now, old, u.Tip, u.Forced, u.Pusher})
		if u.Tip.IsZero() {
			return nil, t.encode()
		}
		return t.encode(), pinned
	}
}

// PreviousTip returns where a ref was before its last update, or zero if it is new or has no log.
func PreviousTip(record *refdb.Record) object.ID {
	if entries := Carried(record); len(entries) > 0 {
		return entries[len(entries)-1].Old
	}
	return object.ID{}
}

// Carried returns the updates that a ref's record carries, oldest first.
func Carried(record *refdb.Record) []Entry {
	t, _ := decodeLogTail(record.LogTail) // A reader of the ref's log will report a bad one.
	return t.entries
}

// encode says nothing twice, and takes about 25 bytes an update.
func (t logTail) encode() []byte {
	w := make(wire.Writer, 0, 64+32*len(t.entries))
	f := object.FormatOf(t.entries[0].Old, t.entries[0].New)
	w.Byte(f.Mark(format))
	w.Len(len(t.entries))
	w.Int(t.born)
	last := Entry{Time: time.UnixMicro(t.born), New: t.entries[0].Old}
	w.Bool(!last.New.IsZero())
	if !last.New.IsZero() {
		w.Fixed(f.Bytes(&last.New))
	}
	for _, e := range t.entries {
		flags := flagIf(e.Forced, flagForced) | flagIf(e.New.IsZero(), flagDeleted) |
			flagIf(e.Pusher != last.Pusher, flagNewPusher)
		w.Byte(flags)
		w.Int(e.Time.UnixMicro() - last.Time.UnixMicro())
		if flags&flagDeleted == 0 {
			w.Fixed(f.Bytes(&e.New))
		}
		if flags&flagNewPusher != 0 {
			w.Text(e.Pusher)
		}
		last = e
	}
	return w
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func decodeLogTail(encoded []byte) (logTail, error) {
	if len(encoded) == 0 {
		return logTail{}, nil
	}
	r := wire.NewReader(encoded)
	v, f := object.Unmark(r.Byte())
	if v != format {
		return logTail{}, fmt.Errorf("a ref's log has format %d and this program reads format %d: upgrade it", v, format)
	}
	updates := r.Len()
	if updates == 0 {
		return logTail{}, r.Err()
	}
	born := r.Int()
	e := Entry{Time: time.UnixMicro(born)}
	if r.Bool() {
		r.Fixed(f.Bytes(&e.New))
	}
	entries := slices.Grow([]Entry(nil), updates+1) // with room for the next
	for range updates {
		flags := r.Byte()
		e.Time, e.Forced = time.UnixMicro(e.Time.UnixMicro()+r.Int()), flags&flagForced != 0
		e.Old, e.New = e.New, (object.ID{})
		if flags&flagDeleted == 0 {
			r.Fixed(f.Bytes(&e.New))
		}
		if flags&flagNewPusher != 0 {
			e.Pusher = r.Text()
		}
		entries = append(entries, e)
	}
	if err := r.Done(); err != nil {
		return logTail{}, fmt.Errorf("a ref's log: %w", err)
	}
	return logTail{born, entries}, nil
}
