package refdb

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/internal/support/wire"
)

// The grace period protects a reader for only so long, and a clone may take hours. So a slow reader takes a read
// lease on its packs. Workers then put off deleting those that compaction has replaced, and give up none for want of room.
// Dropped history must go on time, so a grace period after a line has lost its ref, its leases hold only for readers who
// keep within what other refs borrow. Those who do not give up the packs by themselves, if others keep them from being deleted.
//
// A lease is a note in the slot of its packs, beside the pins that it keeps. For each line it has those packs, and the *reach*:
// the last position that its reader gives out. It is no part of the fence, since its loss can only fail that reader, loudly.

// maxLeaseGraces is for how many grace periods one reader can keep space from being reclaimed (I7).
// A short grace period makes no clone quicker, so a reader may always have minLeaseSpan.
const maxLeaseGraces, minLeaseSpan = 24, 4 * time.Minute

// linesPerCheck bounds one read of the lines that a reader has open (I7).
const linesPerCheck = 256

// maxLeaseTTL bounds how long packs stay after their reader has gone.
const maxLeaseTTL = 10 * time.Minute

// A Reach is a line, and the last position of it that a reader may give out.
type Reach struct {
	Line     line.Name
	Position line.Position
}

// LeasedPacks yields packs, each with the reach in its line.
type LeasedPacks = iter.Seq2[packstore.Name, Reach]

// LeaseIfSlow has some packs of a repository kept until the caller ends the lease. It does nothing for a quarter of the
// readers' grace, or until the grace period changes or a node leaves, and then ranges over packs on another goroutine. The caller must read
// them in the context that it returns.
func (db *DB) LeaseIfSlow(ctx context.Context, repo cluster.RepoID, packs LeasedPacks) (reading context.Context, end func()) {
	grace := db.Grace()
	if grace == 0 {
		// Only tests have none. In a synctest bubble, timers that are due at once can crash the race detector (go.dev/issue/78156).
		return ctx, func() {}
	}
	l := &lease{db: db, id: newOp(), repo: repo, packs: packs, began: time.Now(), grace: grace}
	reading = l.withdrawn.From(ctx)
	ctx, cancel := context.WithCancel(ctx)
	timer := panics.AfterFunc(min(grace/4, time.Second), func() { l.hold(ctx) })
	return reading, func() {
		timer.Stop()
		cancel()
	}
}

// lease is that of one reader.
type lease struct {
	db    *DB
	id    Op
	repo  cluster.RepoID
	packs LeasedPacks
	began time.Time
	// grace is the period when it began.
	grace     time.Duration
	withdrawn packstore.Withdrawn
	// versions has those of the notes that it has written.
	versions sync.Map
}

// hold renews the lease until ctx ends. A renewal waits for nothing else: neither for the request's turn on a core, nor for the
// search for lapsed packs, which reads other shards. If renewals are slow, each lasts the longer.
func (l *lease) hold(ctx context.Context) {
	ctx = budget.Exempt(ctx)
	panics.Go(func() {
		l.repeat(ctx, func(grace time.Duration) {
			if time.Since(l.began) >= grace {
				l.db.ReadLeases().withdrawLapsed(ctx, l.repo, l.packs, &l.withdrawn)
			}
		})
	})
	var slowest time.Duration
	renew := func(grace time.Duration) {
		began := time.Now()
		if err := l.renew(ctx, min(2*grace+4*slowest, maxLeaseTTL)); err != nil {
			slog.DebugContext(ctx, "a read lease was not renewed, and will be later", "error", err)
		}
		slowest = max(slowest, time.Since(began))
	}
	if l.meetsRemoval(ctx) {
		renew(l.grace)
	}
	l.repeat(ctx, renew)
}

// untilFirst is how long the lease has yet to wait before it is written, as a rule.
func (l *lease) untilFirst() time.Duration {
	return cluster.Settings{Grace: l.grace}.ReadGrace()/4 - time.Since(l.began)
}

// meetsRemoval reports whether a node is leaving before then. Its drain waits only for the readers that it knows of.
func (l *lease) meetsRemoval(ctx context.Context) bool {
	anyIsLeaving := func(s *cluster.State) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(s.Nodes)), func(n cluster.Node) bool { return n.Leaving })
	}
	for l.untilFirst() > 0 && l.db.Grace() == l.grace {
		if l.db.anyIsLeaving.Of(l.db.State(), anyIsLeaving) {
			return true
		}
		if !wait.For(ctx, min(l.untilFirst(), time.Second)) {
			break
		}
	}
	return false
}

// repeat gives a task the present grace period, four times in each, for as long as the lease may last.
func (l *lease) repeat(ctx context.Context, task func(grace time.Duration)) {
	grace := l.grace
	for rest := l.untilFirst(); cluster.Rest(ctx, l.db.catalog, grace, rest); rest = min(grace, maxLeaseTTL) / 4 {
		if grace = l.db.Grace(); time.Since(l.began) >= max(maxLeaseGraces*grace, minLeaseSpan) {
			return
		}
		task(grace)
	}
}

// A note ends with the line that takes it past leaseNoteBytes. Of one renewal's swaps, leaseNotesAtOnce are under way (I7).
const leaseNoteBytes, leaseNotesAtOnce = 128 << 10, 128

// renew goes on past a failure, so that a dead shard costs the reader no other shard's packs.
func (l *lease) renew(ctx context.Context, ttl time.Duration) error {
	var writing panics.Group
	writing.SetLimit(leaseNotesAtOnce)
	for key, leased := range l.notes() {
		var body wire.Writer
		body.Int(int64(ttl))
		body.Fixed(*leased)
		writing.Go(func() error {
			return l.db.leases.share(ctx, l.db.State().Owners[key.Slot()], contentOf(key, *leased), ttl, func() error {
				return l.write(ctx, Record{Key: key, Kind: Note, Time: clock.Now(), Body: body})
			})
		})
	}
	return writing.Wait()
}

// notes returns their bodies, past the time to live. There are few for each slot, however many lines the reader has open.
// Each is named for its first ref.
func (l *lease) notes() map[refstore.Key]*wire.Writer {
	notes, open := map[refstore.Key]*wire.Writer{}, map[cluster.Slot]*wire.Writer{}
	var last Reach
	var w *wire.Writer
	for name, reach := range l.packs {
		if w == nil || reach != last {
			slot := refKey(l.repo, reach.Line.Ref).Slot()
			if w = open[slot]; w == nil || len(*w) > leaseNoteBytes {
				w = new(wire.Writer)
				key := refstore.Key{Kind: refstore.KindLease, Repo: l.repo, Name: reach.Line.Ref + "\x00" + string(l.id[:]) + string(reach.Line.ID[:])}
				notes[key], open[slot] = w, w
			}
			w.Bool(true) // A line follows, and then its packs.
			w.Fixed(reach.Line.ID[:])
			w.Uint(uint64(reach.Position))
			last = reach
		}
		w.Bool(false)
		w.Fixed(name.Nonce[:])
	}
	return notes
}

// write tries again if a worker has removed the note, or the reply to its last renewal was lost.
func (l *lease) write(ctx context.Context, note Record) error {
	known, _ := l.versions.Load(note.Key)
	note.Version, _ = known.(refstore.Version)
	version, found, err := l.db.swap(ctx, refstore.Txn{Steps: []refstore.Step{note.put()}})
	if found != nil {
		note.Version = found[0].Version
		version, _, err = l.db.swap(ctx, refstore.Txn{Steps: []refstore.Step{note.put()}})
	}
	l.versions.Store(note.Key, version)
	return err
}

// leased is what the readers of one slot of a repository hold.
type leased struct {
	// packs has the line of each pack, by its nonce.
	packs map[[12]byte]line.ID
	// nearest has each line, with the least that any reader goes in it, or zero if no lease says.
	nearest map[line.ID]line.Position
}

type leasesBySlot map[repoSlot]leased

type repoSlot struct {
	repo cluster.RepoID
	slot cluster.Slot
}

// add takes in a note's body, past its time to live.
func (s leased) add(in *wire.Reader) {
	var id line.ID
	for in.More() {
		if !in.Bool() {
			var nonce [12]byte
			in.Fixed(nonce[:])
			s.packs[nonce] = id
			continue
		}
		in.Fixed(id[:])
		reach, known := line.Position(in.Uint()), s.nearest[id]
		s.nearest[id] = min(cmp.Or(known, reach), cmp.Or(reach, known))
	}
}

// ReadLeases is the leases as one pass of a worker sees them. What it has read serves for a quarter of the readers' grace,
// in which no one who has yet to take a lease can have come to need one. It is for one goroutine.
type ReadLeases struct {
	// Outgrown reports whether a ref still has all the history of a private line that it has left, as after a fast-forward to trunk.
	// That takes reading packs, so the caller sets it. If it is nil, no line counts as outgrown.
	Outgrown func(ctx context.Context, pin *Record) bool

	db *DB
	// sets has the leases of the slots that have been read.
	sets leasesBySlot
	read cluster.SlotSet
	// lapsed has the notes that were met past their time.
	lapsed []*Record
	// dropped says of a line whether all its readers may be reading history of it that was dropped over a grace period ago.
	dropped map[LineKey]bool
	// since is when sets and dropped were last empty.
	since   time.Time
	failure error
}

// ReadLeases reads nothing until it is asked.
func (db *DB) ReadLeases() *ReadLeases {
	return &ReadLeases{db: db, sets: leasesBySlot{}, dropped: map[LineKey]bool{}, since: time.Now()}
}

// Keep reports whether a lease keeps a pin. After a failure it reads nothing more.
func (l *ReadLeases) Keep(ctx context.Context, pin *Record) (bool, error) {
	repo := pin.Key.Repo
	early := pin.Kind == FormerLine && clock.Since(pin.Time) < l.db.Grace()
	if pin.Kind != ReplacedPacks && !early && !l.mayBeOutgrown(pin) {
		return false, nil
	}
	if time.Since(l.since) > l.db.catalog.State().ReadGrace()/4 {
		clear(l.sets)
		clear(l.dropped)
		l.read, l.since = cluster.SlotSet{}, time.Now()
	}
	leased := l.in(ctx, repo, pin.Key.Slot())
	if pin.Kind == FormerLine { // The reader may have packs that the line has since replaced, and those go with it.
		_, isLeased := leased.nearest[pin.Line.ID]
		return isLeased && (early || l.Outgrown(ctx, pin)), l.failure
	}
	for _, at := range pin.Packs {
		if id, ok := leased.packs[at.Name.Nonce]; ok {
			kept := !l.isDropped(ctx, repo, line.Name{Ref: pin.Ref(), ID: id}, leased.nearest[id])
			return kept, l.failure
		}
	}
	return false, l.failure
}

func (l *ReadLeases) isDropped(ctx context.Context, repo cluster.RepoID, name line.Name, nearest line.Position) bool {
	key := LineKey{repo, name.ID}
	if _, known := l.dropped[key]; !known && l.failure == nil {
		r, err := l.db.Line(ctx, repo, name)
		if err != nil && !errors.Is(err, ErrNoLine) {
			l.failure = err
		}
		l.dropped[key] = err != nil || !l.mayBeRead(r, nearest)
		if err == nil && l.mayBeOutgrown(r) {
			l.dropped[key] = l.dropped[key] && !l.Outgrown(ctx, r)
		}
	}
	return l.dropped[key]
}

// mayBeOutgrown leaves out shared lines, which retirement reclaims whoever reads them.
func (l *ReadLeases) mayBeOutgrown(r *Record) bool {
	wasLeft := r.Kind == FormerLine && !r.Discarded
	return l.Outgrown != nil && wasLeft && !r.Line.Shared()
}

// withdrawLapsed finds those of one reader's packs that only other readers' leases keep.
func (l *ReadLeases) withdrawLapsed(ctx context.Context, repo cluster.RepoID, packs LeasedPacks, from *packstore.Withdrawn) {
	names, scans := map[Reach][]packstore.Name{}, map[cluster.ShardID]leasesBySlot{}
	for name, reach := range packs {
		names[reach] = append(names[reach], name)
	}
	for reaches := range slices.Chunk(slices.Collect(maps.Keys(names)), linesPerCheck) {
		lines := make([]line.Name, len(reaches))
		for i, reach := range reaches {
			lines[i] = reach.Line
		}
		records, errs := l.db.Lines(ctx, repo, lines)
		for i, reach := range reaches {
			if errs[i] != nil || !l.hasLapsedAlone(ctx, records[i], reach, scans) {
				continue
			}
			for _, name := range names[reach] {
				if !slices.ContainsFunc(records[i].Locations(), func(at packstore.Location) bool { return at.Name == name }) {
					from.Add(name)
				}
			}
		}
	}
}

// hasLapsedAlone reports whether a reach goes into its line's dropped history, and another reader stops short of that reach.
// The second takes a scan of every reader's leases. After a recovery the first holds for most readers, so a node's share those.
func (l *ReadLeases) hasLapsedAlone(ctx context.Context, r *Record, reach Reach, scans map[cluster.ShardID]leasesBySlot) bool {
	if l.mayBeRead(r, reach.Position) {
		return false
	}
	slot := refKey(r.Key.Repo, reach.Line.Ref).Slot()
	shard := l.db.catalog.State().Owners[slot]
	if _, asked := scans[shard]; !asked {
		scans[shard] = l.db.leases.scan(ctx, l.db, shard)
	}
	nearest := scans[shard][repoSlot{r.Key.Repo, slot}].nearest[reach.Line.ID]
	return nearest != 0 && nearest < reach.Position
}

// mayBeRead relies on retirement, which hides in time all of a shared line that nothing borrows.
func (l *ReadLeases) mayBeRead(r *Record, upTo line.Position) bool {
	lends := r.Line.Shared() && upTo > 0 && upTo <= r.Line.Visible()
	return r.Exists() || clock.Since(r.Time) < l.db.Grace() || lends
}

// in returns the leases of a slot. It reads those of the slot's whole shard at once.
func (l *ReadLeases) in(ctx context.Context, repo cluster.RepoID, slot cluster.Slot) leased {
	if !l.read.Has(slot) && l.failure == nil {
		l.failure = l.scan(ctx, l.db.catalog.State().Owners[slot])
	}
	if !l.read.Has(slot) && l.failure == nil {
		l.failure = ErrOutdated // The slot has just moved.
	}
	return l.sets[repoSlot{repo, slot}]
}

func (l *ReadLeases) scan(ctx context.Context, shard cluster.ShardID) error {
	slots, err := l.db.store.ScanShard(ctx, shard, refstore.KindLease, func(e refstore.Entry) error {
		note, err := Decode(e)
		if err != nil {
			return err
		}
		in, at := wire.NewReader(note.Body), repoSlot{e.Key.Repo, e.Key.Slot()}
		if clock.Earliest().Sub(note.Time) >= time.Duration(in.Int()) {
			l.lapsed = append(l.lapsed, note)
			return nil
		}
		if l.sets[at].packs == nil {
			l.sets[at] = leased{map[[12]byte]line.ID{}, map[line.ID]line.Position{}}
		}
		l.sets[at].add(in)
		return nil
	})
	for slot := range slots {
		l.read.Add(slot)
	}
	return err
}

// LapsedLeases returns the notes of a shard whose readers have gone, for a worker to remove.
func (db *DB) LapsedLeases(ctx context.Context, shard cluster.ShardID) ([]*Record, error) {
	leases := db.ReadLeases()
	err := leases.scan(ctx, shard)
	return leases.lapsed, err
}
