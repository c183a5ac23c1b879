package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wait"
)

// Every member keeps its tables (see package tables) from its own copy of the log, so a swap writes nothing more. A query first
// brings them up to its own snapshot, and so gets what a scan of that snapshot would (I4).
//
// The tables have every key that does not serve listings, even those of a slot that is arriving or has left. A query goes by the
// slot table, so a migration needs no code here.
//
//	What a member finds                          What it does
//	------------------------------------------   ------------------------------------------------------
//	A cursor in the log                          Replays the rest of the log.
//	A cursor that compaction has passed          Scans the keys, and takes in those of other revisions.
//	No tables, damage, or another history's      Begins with empty tables, and scans.

const (
	tablesDir = "tables"
	// tablesInterval is how often a member that no one asks brings its tables up to date, so that it is ready to lead.
	tablesInterval = time.Second
	// saveInterval bounds what a crash has a member replay. It is well within the history that a shard keeps.
	saveInterval = proto.History / 6
	// savePatience is how long a member that stops waits for its disk.
	savePatience = time.Second
	openPause    = 20 * time.Millisecond
	// Each rebuild scans the whole shard. So on a disk that goes on failing, those after rebuildsAtOnce are rebuildEvery apart.
	rebuildsAtOnce, rebuildEvery = 5, time.Minute
)

// A step takes in derivedKeys of a scan, or about derivedBytes (I7).
var derivedKeys, derivedBytes = limit.Of(1024, 7), limit.Of(4<<20, 32<<10)

var errDeriving = fmt.Errorf("%w: it is still reading its records", proto.ErrNotNow)

// derived is a replica's tables.
type derived struct {
	dir    string
	schema tables.Schema
	// open is held to use db, which is nil while the tables are closed. stepping is held to move their cursor.
	open     sync.RWMutex
	db       *tables.DB
	stepping sync.Mutex
	// built is set while no scan is under way, and every line that the last one found has been read.
	built atomic.Bool
	// wake asks for the queue of lines to be read now.
	wake chan struct{}
}

func newDerived(memberDir string, schema tables.Schema) *derived {
	return &derived{dir: filepath.Join(memberDir, tablesDir), schema: schema, wake: make(chan struct{}, 1)}
}

func (d *derived) set(db *tables.DB) {
	d.open.Lock()
	defer d.open.Unlock()
	d.db = db
}

func (r *replica) setBuilt(built bool) {
	r.derived.built.Store(built)
	r.etcd.SetBuilding(!built)
}

// keepTables runs until ctx ends. It begins again with empty tables whenever it cannot use those that it has.
func (r *replica) keepTables(ctx context.Context) {
	ctx = background.Duty(ctx)
	rebuilds := rate.NewLimiter(rate.Every(rebuildEvery), rebuildsAtOnce)
	for pause := time.Duration(0); wait.For(ctx, pause); {
		r.setBuilt(false)
		if r.withFreshSnapshot(ctx, brief, func(snapshot) error { return nil }) != nil { // Only then can it judge their cursor.
			pause = min(2*pause+openPause, tablesInterval/4)
			continue
		}
		err := r.runTables(ctx)
		if err != nil {
			r.log.Warn("this member's tables are built again", "reason", err)
			err = os.RemoveAll(r.derived.dir)
		}
		background.NoteOf(ctx, "tables", fmt.Sprint("shard ", r.id), err)
		pause = max(tablesInterval/4, rebuilds.Reserve().Delay())
	}
}

// runTables returns nil when ctx ends, or else why the tables must go.
func (r *replica) runTables(ctx context.Context) error {
	db, err := tables.Open(r.derived.dir, r.derived.schema)
	if err != nil {
		return err
	}
	defer db.Close()
	if !r.etcd.Holds(db.Cursor.Entry) {
		return errors.New("they are of another history")
	}
	r.derived.set(db)
	defer r.derived.set(nil)
	reading, stopReading := context.WithCancel(ctx)
	var reader sync.WaitGroup
	reader.Go(func() { r.readLines(reading, db) })
	defer reader.Wait()
	defer stopReading()
	var saving <-chan struct{}
	for saved := time.Now(); ctx.Err() == nil; wait.For(ctx, tablesInterval) {
		var oldest uint64
		var at tables.Cursor
		err := r.withTables(ctx, func(_ snapshot, view *tables.View) error {
			oldest, at = view.Oldest(), view.Cursor
			return nil
		})
		if db.IsDamaged() {
			r.setBuilt(false)
			return tables.ErrDamaged
		}
		if err != nil {
			r.log.Debug("the tables are behind", "err", r.explain(err))
		} else {
			r.setBuilt(oldest > at.Scanned)
		}
		if oldest <= at.Step {
			r.derived.wakeUp()
		}
		select {
		case <-saving:
			saving = nil
		default:
		}
		if saving == nil && time.Since(saved) > saveInterval { // Each takes a memtable until it ends, and there are few.
			saved, saving = time.Now(), db.Save()
		}
	}
	select {
	case <-db.Save():
	case <-time.After(savePatience):
	}
	return nil
}

// withTables calls see with the latest snapshot, and with complete tables that agree with it.
func (r *replica) withTables(ctx context.Context, see func(snapshot, *tables.View) error) error {
	return r.withTablesFrom(ctx, math.MaxInt64, see)
}

// withTablesFrom is withTables for a caller that can do with any snapshot from a revision on. Those who wait together then share
// one step. On a busy shard there is always more of the log, so otherwise each would take its own while the rest waited.
func (r *replica) withTablesFrom(ctx context.Context, rev int64, see func(snapshot, *tables.View) error) error {
	for ctx.Err() == nil {
		seen, err := r.stepTables(rev, see)
		switch {
		case errors.Is(err, tables.ErrDamaged):
			return fmt.Errorf("%w: %w", proto.ErrNotNow, err)
		case errors.Is(err, errDeriving):
			wait.For(ctx, openPause)
		case seen || err != nil:
			return err
		}
	}
	return errDeriving
}

// stepTables follows the log, or else takes in some more keys. If nothing is left to do, it calls see.
func (r *replica) stepTables(enough int64, see func(snapshot, *tables.View) error) (seen bool, _ error) {
	d := r.derived
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return false, errDeriving
	}
	d.stepping.Lock()
	endStep := sync.OnceFunc(d.stepping.Unlock)
	defer endStep()
	err := r.withSnapshot(lengthy, 0, func(v snapshot) (err error) {
		if at := d.db.Cursor; enough <= at.Rev && at.Rev < v.rev && len(at.Unscanned) == 0 {
			v.rev = at.Rev
			if v.table, err = r.tableAt(v); err != nil {
				return err
			}
		}
		if err := r.replay(d.db, v); err != nil || d.db.Cursor.Rev != v.rev {
			return err
		}
		if len(d.db.Cursor.Unscanned) > 0 {
			r.setBuilt(false)
			return scanSome(d.db, v)
		}
		view := d.db.View()
		endStep()
		seen = true
		err = see(v, view)
		return cmp.Or(view.Close(), err)
	})
	return seen, err
}

// replay takes the tables some way along the log, toward a snapshot. If the log is gone, it has them begin a scan there.
func (r *replica) replay(db *tables.DB, v snapshot) (err error) {
	next := db.Cursor
	if next.Rev == v.rev {
		return nil
	}
	next.Entry = r.etcd.Sighting()
	changed, size := map[refstore.Key]tables.State{}, 0
	switch {
	case next.Rev > v.rev:
		db.Distrust()
		return tables.ErrDamaged
	case next.Rev > 0:
		next.Rev, err = r.readLog(v, next.Rev, func(c change) error {
			if size >= derivedBytes && c.number == 0 {
				return errEnough
			} else if !c.isRecord() {
				return nil
			}
			e, err := c.entry(0)
			state := tables.State{Entry: e}
			if !c.deleted {
				state.Rev = c.rev
			}
			changed[e.Key], size = state, size+len(c.key)+len(c.value)
			return err
		})
	}
	if db.Cursor.Rev == 0 || errors.Is(err, etcdgroup.ErrCompacted) {
		next.Rev, next.Unscanned = v.rev, proto.AllEntries.Start
		return db.Update(nil, next)
	} else if err != nil {
		return err
	}
	tableEntries.Add(float64(len(changed)))
	return db.Update(slices.Collect(maps.Values(changed)), next)
}

// scanSome compares the next keys of a snapshot with those that the tables have, and takes in the differences. It reads no other
// value. In one history, a key and a revision name the same value for ever.
func scanSome(db *tables.DB, v snapshot) error {
	if db.IsFull() {
		return errDeriving
	}
	span, count := proto.Span{Start: db.Cursor.Unscanned, End: proto.AllEntries.End}, 0
	if kind := proto.KindOf(span.Start); kind.ServesListings() {
		span.Start = proto.SpanOfKind(kind).End
	}
	const outdated = 0 // in place of a revision, for a key that the tables have in another state
	differing := map[string]int64{}
	for found, err := range v.walk(span, false) {
		if err != nil {
			return err
		} else if len(differing) == derivedKeys || proto.KindOf(found.Key).ServesListings() {
			span.End = bytes.Clone(found.Key)
			break
		}
		differing[string(found.Key)] = found.ModRevision
	}
	view := db.View()
	for key, rev := range view.Sources(span) {
		if count++; count > derivedKeys {
			span.End = bytes.Clone(key)
			break
		} else if differing[string(key)] == rev {
			delete(differing, string(key))
		} else {
			differing[string(key)] = outdated
		}
	}
	if err := view.Close(); err != nil {
		return err
	}
	var states []tables.State
	size := 0
	for _, raw := range slices.Sorted(maps.Keys(differing)) {
		if size >= derivedBytes && span.Contains([]byte(raw)) {
			span.End = []byte(raw)
		}
		if !span.Contains([]byte(raw)) {
			break
		}
		key, _ := proto.DecodeKey([]byte(raw))
		e, rev, err := v.entry(key)
		if err != nil {
			return err
		}
		states, size = append(states, tables.State{Entry: e, Rev: rev, IsNew: differing[raw] != outdated}), size+len(e.Value)
	}
	next := db.Cursor
	next.Unscanned, next.Scanned = span.End, next.Step+1
	if bytes.Equal(span.End, proto.AllEntries.End) {
		next.Unscanned = nil
	}
	tableEntries.Add(float64(len(states)))
	return db.Update(states, next)
}

func (r *replica) serveRebuildTables(context.Context, []byte, *proto.Response) error {
	r.derived.open.RLock()
	defer r.derived.open.RUnlock()
	if r.derived.db != nil {
		r.derived.db.Distrust()
	}
	return nil
}

// Building counts this node's members whose tables are not complete.
func (s *Server) Building() (members int) {
	for _, hosted := range s.replicas.Range {
		if !hosted.(*replica).derived.built.Load() {
			members++
		}
	}
	return members
}
