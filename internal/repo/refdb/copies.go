package refdb

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wire"
)

// A dead shard must stop only its own refs, but other refs borrow from its shared lines, and are created below its directory
// markers. So each of those records has a *standby copy*: a note on another shard, which is read only while the record's own is slow.
//
// A copy may be old or missing. It says in which epoch its record was seen, so the fence judges it as it does a node's own cache.
// The record's writer also writes the copy, and a worker renews every copy before it raises the watermarks.

const (
	// A copy's name begins with the first of so many salts that puts it on other nodes, or else on another shard.
	firstSalt, salts = 'A', 32
	// copiesAtOnce bounds the swaps of one renewal that are under way.
	copiesAtOnce = 32
)

// NeedsCopy reports whether other shards' refs depend on the record.
func (r *Record) NeedsCopy() bool { return r.shared() || r.Kind == DirMarker && !r.Retiring }

// copyKey returns the place of a key's copy. A cluster of one shard has none.
func copyKey(state *cluster.State, of refstore.Key) (key refstore.Key, ok bool) {
	ref, home := refOf(of), state.Owners[of.Slot()]
	for salt := range byte(salts) {
		next := refstore.Key{Kind: refstore.KindCopy, Repo: of.Repo, Name: string(firstSalt+salt) + ref + "\x00" + string(of.Kind) + of.Name[len(ref):]}
		shard := state.Owners[next.Slot()]
		if shard != home && !failTogether(state.Shards[home], state.Shards[shard]) {
			return next, true
		}
		if salt == 0 || state.Owners[key.Slot()] == home {
			key = next
		}
	}
	return key, len(state.Shards) != 1
}

// failTogether reports whether two shards share a majority of their members.
func failTogether(a, b cluster.Shard) bool {
	shared := 0
	for _, member := range a.Members {
		if slices.Contains(b.Members, member) {
			shared++
		}
	}
	return shared > len(b.Members)/2
}

// Original returns the key that a record of refstore.KindCopy stands for, and whether the copy is where readers look for it.
// It is not once slots have moved.
func (db *DB) Original(note *Record) (of refstore.Key, inPlace bool) {
	salted, rest, _ := strings.Cut(note.Key.Name, "\x00")
	if salted == "" || rest == "" {
		return of, false
	}
	of = refstore.Key{Kind: refstore.Kind(rest[0]), Repo: note.Key.Repo, Name: salted[1:] + rest[1:]}
	key, ok := copyKey(db.catalog.State(), of)
	return of, ok && key == note.Key
}

// noteOf returns the note that is to replace another as a record's copy.
func noteOf(r, old *Record) *Record {
	var w wire.Writer
	w.Uint(uint64(r.Seen))
	w.Uint(uint64(r.Version))
	w.Fixed(r.Encode())
	return &Record{Key: old.Key, Version: old.Version, Kind: Note, Time: clock.Now(), Body: w}
}

// copyIn returns the copy that a note holds, which is Absent if there is none.
func copyIn(note *Record, of refstore.Key) *Record {
	in := wire.NewReader(note.Body)
	seen := cluster.Epoch(in.Uint())
	r, err := Decode(refstore.Entry{Key: of, Version: refstore.Version(in.Uint()), Value: in.Rest()})
	if err != nil || in.Err() != nil {
		return &Record{Key: of}
	}
	r.Seen = seen
	return r
}

// readCopies returns the copy of each key, which is Absent if there is none, or an error.
func (db *DB) readCopies(ctx context.Context, keys ...refstore.Key) (copies, notes []*Record, errs []error) {
	state, places := db.catalog.State(), make([]refstore.Key, len(keys))
	for i, key := range keys {
		places[i], _ = copyKey(state, key)
	}
	notes, errs = db.ReadEachNote(ctx, places...)
	copies = make([]*Record, len(keys))
	for i, note := range notes {
		if errs[i] != nil {
			note = new(Record)
		}
		copies[i] = copyIn(note, keys[i])
	}
	return copies, notes, errs
}

// standbys returns those copies of some keys that can be had soon, for a reader whom the keys' own shards have failed.
func (db *DB) standbys(ctx context.Context, keys ...refstore.Key) []*Record {
	if len(keys) == 0 || len(db.catalog.State().Shards) == 1 {
		return nil
	}
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.Probe)
	defer cancel()
	copies, _, _ := db.readCopies(ctx, keys...)
	return slices.DeleteFunc(copies, func(r *Record) bool { return r.Kind == Absent || db.void(r) })
}

// putCopy writes a record's copy, unless that is as new already. The note is a guess at what is stored.
func (db *DB) putCopy(ctx context.Context, r, note *Record) error {
	for range maxAttempts {
		old := copyIn(note, r.Key)
		if isAsNew := cmp.Or(cmp.Compare(old.Version, r.Version), cmp.Compare(old.Seen, r.Seen)) >= 0; isAsNew && !db.void(old) {
			return nil
		}
		next := noteOf(r, note)
		version, found, err := db.swap(ctx, refstore.Txn{Steps: []refstore.Step{next.put()}})
		if err == nil && r.shared() {
			next.Version = version
			db.lastCopies.Set(next.Key, next)
		}
		if found == nil {
			return err
		}
		note = found[0]
	}
	return refstore.ErrBusy
}

// copyWritten writes the copy of a record that this node has just swapped. It waits only as long as a healthy shard takes.
func (db *DB) copyWritten(ctx context.Context, r *Record) {
	key, ok := copyKey(db.catalog.State(), r.Key)
	if !ok {
		return
	}
	note, ok := db.lastCopies.GetIfPresent(key)
	if !ok {
		note = &Record{Key: key}
	}
	r, done := new(*r), make(chan struct{})
	panics.Go(func() {
		defer close(done)
		ctx, cancel := timeouts.WithStretched(budget.Exempt(context.WithoutCancel(ctx)), timeouts.ShardCall)
		defer cancel()
		if err := db.putCopy(ctx, r, note); err != nil {
			slog.DebugContext(ctx, "a record's standby copy is left to a worker", "error", err)
		}
	})
	select {
	case <-done:
	case <-time.After(db.usualWait()):
	}
}

// RenewCopies makes the copies of some keys match their records, so that they outlast a rise of the watermarks to a fence.
// It removes those that are no longer needed.
func (db *DB) RenewCopies(ctx context.Context, keys []refstore.Key, outlast refstore.Fence) error {
	if len(db.catalog.State().Shards) == 1 {
		return nil
	}
	for range maxAttempts { // Another may remove or write a copy between its reading and its removal.
		if err := db.renewCopiesOnce(ctx, keys, outlast); !isConflict(err) {
			return err
		}
	}
	return refstore.ErrBusy
}

func (db *DB) renewCopiesOnce(ctx context.Context, keys []refstore.Key, outlast refstore.Fence) error {
	copies, notes, unread := db.readCopies(ctx, keys...) // first, so that no copy is newer than its record here
	records, errs := db.ReadEachNote(ctx, keys...)
	var writing panics.Group
	writing.SetLimit(copiesAtOnce)
	for i, r := range records {
		if errs[i] = cmp.Or(errs[i], unread[i]); errs[i] != nil {
			continue
		}
		since := outlast.Lines
		if r.Kind == DirMarker {
			since = outlast.Names
		}
		switch {
		case r.NeedsCopy() && (copies[i].Version < r.Version || copies[i].Seen < since):
			writing.Go(func() error { return db.putCopy(ctx, r, notes[i]) })
		case !r.NeedsCopy() && notes[i].Kind != Absent:
			writing.Go(func() error { return db.Remove(ctx, notes[i]) })
		}
	}
	return errors.Join(writing.Wait(), cmp.Or(errs...))
}

// CopiesBefore returns the keys of the refs whose copies are older than some of their pins, and so may name the packs of those.
func (db *DB) CopiesBefore(ctx context.Context, pins []*Record) (stale []refstore.Key, _ error) {
	if len(db.catalog.State().Shards) == 1 {
		return nil, nil
	}
	keys := make([]refstore.Key, len(pins))
	for i, pin := range pins {
		keys[i] = refKey(pin.Key.Repo, pin.Ref())
	}
	copies, _, errs := db.readCopies(ctx, keys...)
	for i, r := range copies {
		if r.Kind != Absent && r.Version < pins[i].Version {
			stale = append(stale, r.Key)
		}
	}
	return stale, cmp.Or(errs...)
}
