package owners

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// sideBySide is how many owners are worked on at a time.
	sideBySide = 32
	// A pass takes on maxPassNotices at most, and reads the records of about noticesPerRead together (I7).
	maxPassNotices, noticesPerRead = 200_000, 512
	// noticesPerTxn leaves room for the rows, and for the wide notice.
	noticesPerTxn = refstore.MaxSteps - 2

	// A watermark passes many notices at once, on every shard. To settle them at full speed would take a core of each machine.
	// So a pass does workPerSecond, of which a notice is one and an owner workPerOwner. That is about a seventh of a core.
	workPerSecond, workPerOwner = 2000, 4
	// It goes faster if its shard's notices would take longer than settleWithin, so they never pile up, at any rate of pushes.
	settleWithin = 2 * time.Minute
)

// inbox is one owner's notices at a place.
type inbox struct {
	holding
	wide    notice
	notices []notice
	// watermark is that of the place's slot. Those of the refs' slots are about the same.
	watermark cluster.Epoch
}

// Settle turns a shard's notices into rows, as far as the watermarks allow, and hands on its spares' names.
// It reports whether it has left some for lack of room.
func Settle(ctx context.Context, db *refdb.DB, shard cluster.ShardID) (more bool, _ error) {
	rows := db.State().Rows
	if !slices.ContainsFunc(rows.Layouts, func(l cluster.RowLayout) bool { return l.Count > 0 }) {
		return false, nil
	}
	inboxes, count, err := scanNotices(ctx, db, shard)
	if err != nil {
		return false, err
	}
	p, narrow, pace := newPass(db), map[cluster.RepoID][]inbox{}, paceFor(count, len(inboxes))
	for _, in := range inboxes {
		layout := rows.Layout(in.layout)
		if layout == nil || in.layout > rows.Read { // It is for Sweep, or for Build.
			continue
		}
		switch homes := homesIn(layout, in.repo, in.name); {
		case !slices.Contains(homes[:], in.place):
			p.do(func() error { return p.handOff(ctx, in, homes) })
		case in.wide.exists():
			p.do(func() error { return p.settleWide(ctx, in) })
		default:
			in.notices = slices.DeleteFunc(in.notices, func(n notice) bool { return n.stamp >= in.watermark })
			narrow[in.repo] = append(narrow[in.repo], in)
		}
	}
	p.do(func() error { return sendNamesHome(ctx, db, shard, refstore.KindSpareNames) })
	for repo, inboxes := range narrow {
		p.settleNarrow(ctx, repo, inboxes, pace)
	}
	err = p.wait()
	return count > maxPassNotices && err == nil, err
}

// paceFor returns the time for each unit of work in a pass over so many notices and owners.
func paceFor(notices, owners int) time.Duration {
	return min(time.Second/workPerSecond, settleWithin/time.Duration(1+notices+workPerOwner*owners))
}

// scanNotices returns the first maxPassNotices, and counts them all.
func scanNotices(ctx context.Context, db *refdb.DB, shard cluster.ShardID) (inboxes []inbox, count int, _ error) {
	watermarks, err := db.Store().ScanShard(ctx, shard, refstore.KindNotice, func(e refstore.Entry) error {
		if count++; count > maxPassNotices {
			return nil
		}
		n, err := decodeNotice(e)
		if err != nil {
			return nil //nolint:nilerr // Whoever reads the owner's rows is told, and asks the tables.
		}
		if len(inboxes) == 0 || inboxes[len(inboxes)-1].holding != n.holding {
			inboxes = append(inboxes, inbox{holding: n.holding, wide: notice{holding: n.holding}})
		}
		if in := &inboxes[len(inboxes)-1]; n.ref == allRefs {
			in.wide = n
		} else {
			in.notices = append(in.notices, n)
		}
		return nil
	})
	for i, in := range inboxes {
		inboxes[i].watermark = watermarks[in.rowsKey().Slot()].Rows
	}
	return inboxes, count, err
}

// pass is some work on many owners. One that fails holds up no other.
type pass struct {
	db        *refdb.DB
	tasks     *panics.Group
	hasFailed atomic.Bool

	mu sync.Mutex
	// raised is a watermark that every slot has reached.
	raised cluster.Epoch
}

func newPass(db *refdb.DB) *pass {
	p := &pass{db: db, tasks: new(panics.Group)}
	p.tasks.SetLimit(sideBySide)
	return p
}

// do starts a task. It is no failure to lose a race, since the next pass finds what is left.
func (p *pass) do(task func() error) {
	p.tasks.Go(func() error {
		if err := task(); err != nil && !isOvertaken(err) {
			p.hasFailed.Store(true)
			return err
		}
		return nil
	})
}

func (p *pass) wait() error { return p.tasks.Wait() }

func isOvertaken(err error) bool {
	_, isConflict := errors.AsType[*refstore.ConflictError](err)
	_, isFenced := errors.AsType[*refstore.FencedError](err)
	return isConflict || isFenced
}

func (p *pass) swap(ctx context.Context, relies cluster.Epoch, steps ...refstore.Step) (refstore.Version, error) {
	return p.db.Store().Swap(ctx, refstore.Txn{Relies: refstore.Fence{Rows: relies}, Steps: steps})
}

// handOff moves a spare's notices to both homes.
func (p *pass) handOff(ctx context.Context, in inbox, homes [2]place) error {
	if in.wide.exists() {
		in.notices = append(in.notices, in.wide)
	}
	for some := range slices.Chunk(in.notices, noticesPerTxn) {
		var posts panics.Group
		var steps []refstore.Step
		for _, n := range some {
			for _, home := range homes {
				posts.Go(func() error {
					return post(ctx, p.db.Store(), notice{holding: holding{home, n.group}, ref: n.ref}, n.stamp)
				})
			}
			steps = append(steps, n.remove())
		}
		if err := posts.Wait(); err != nil {
			return err
		}
		if _, err := p.swap(ctx, 0, steps...); err != nil && !isOvertaken(err) {
			return err
		}
	}
	return nil
}

// settleNarrow reads the records and the rows of many owners together.
func (p *pass) settleNarrow(ctx context.Context, repo cluster.RepoID, inboxes []inbox, pace time.Duration) {
	inboxes = slices.DeleteFunc(inboxes, func(in inbox) bool { return len(in.notices) == 0 })
	for next := time.Now(); len(inboxes) > 0 && wait.Until(ctx, next); {
		var refs []string
		var queries []refstore.Query
		for _, in := range inboxes[:min(len(inboxes), sideBySide)] {
			for _, n := range in.notices {
				refs = append(refs, n.ref)
			}
			if queries = append(queries, refstore.Query{Key: in.rowsKey()}); len(refs) >= noticesPerRead {
				break
			}
		}
		next = time.Now().Add(pace * time.Duration(len(refs)+workPerOwner*len(queries)))
		records := readRefs(ctx, p.db, repo, refs, refstore.Query{Partial: true, WithWatermark: true})
		for _, stored := range p.db.Store().Read(ctx, queries...) {
			in, own := inboxes[0], records[:len(inboxes[0].notices)]
			inboxes, records = inboxes[1:], records[len(own):]
			p.do(func() error { return p.settleOwner(ctx, in, stored, own) })
		}
	}
}

// settleOwner swaps an owner's notices for rows. The records are those of the notices, and were read after them.
func (p *pass) settleOwner(ctx context.Context, in inbox, stored refstore.Result, records []refstore.Result) error {
	rows, err := decodeRows(stored.Value)
	if err := cmp.Or(stored.Err, err); err != nil {
		return err
	}
	version := stored.Version
	for first := 0; first < len(records); first += noticesPerTxn {
		steps := []refstore.Step{{}, {Key: in.wide.key()}}
		var relies cluster.Epoch
		for i, result := range records[first:min(first+noticesPerTxn, len(records))] {
			n, passed := in.notices[first+i], result.Watermark.Rows
			if r, err := recordOf(result); err == nil && passed > n.stamp { // Any other stays in doubt.
				rows, steps, relies = in.withRowOf(rows, r), append(steps, n.remove()), min(cmp.Or(relies, passed), passed)
			}
		}
		if relies == 0 {
			continue
		}
		var fits bool
		if steps[0], fits = in.putRows(version, rows); !fits {
			steps[1] = in.wide.put() // The next pass counts the owner's refs.
			_, err := p.swap(ctx, relies, steps[1])
			return err
		}
		if version, err = p.swap(ctx, relies, steps...); err != nil {
			return err
		}
		settled.Add(float64(len(steps) - 2))
		if steps[0].Delete {
			version = refstore.Absent
		}
	}
	return nil
}

// withRowOf returns some rows, which are in order, as a record leaves them.
func (h holding) withRowOf(rows []row, r *refdb.Record) []row {
	at, found := slices.BinarySearchFunc(rows, rowOf(r), byRef)
	if found {
		rows = slices.Delete(rows, at, at+1)
	}
	if slices.ContainsFunc(labelsOf(r), h.isFor) {
		rows = slices.Insert(rows, at, rowOf(r))
	}
	return rows
}

func (h holding) isFor(label refstore.Label) bool {
	return label.Name == h.name && label.Group == h.group
}

// settleWide counts the refs of an owner that has a wide notice. A large one's other notices are folded into that.
func (p *pass) settleWide(ctx context.Context, in inbox) (err error) {
	wide := in.wide
	if wide.size > small && wide.stamp == 0 && len(in.notices) == 0 {
		return nil // Nothing has changed since it was counted.
	}
	if wide, err = p.recount(ctx, wide, in.watermark); err != nil || wide.size == small {
		return err
	}
	for some := range slices.Chunk(in.notices, noticesPerTxn) {
		var steps []refstore.Step
		for _, n := range some {
			wide.stamp, steps = max(wide.stamp, n.stamp), append(steps, n.remove())
		}
		if wide.version, err = p.swap(ctx, 0, append(steps, wide.put())...); err != nil {
			return err
		}
	}
	return nil
}

// recount swaps a wide notice for rows from the owner tables, if a watermark has passed it and they fit. Otherwise it notes whether
// they would. It returns the notice as it has left it.
func (p *pass) recount(ctx context.Context, wide notice, watermark cluster.Epoch) (next notice, err error) {
	next = wide
	if 0 < wide.stamp && wide.stamp < watermark {
		next.stamp, err = 0, p.raise(ctx, watermark)
	}
	stored := p.db.Store().Read(ctx, refstore.Query{Key: wide.rowsKey(), HeadBytes: 1})[0]
	if err := cmp.Or(err, stored.Err); err != nil {
		return wide, err
	}
	rows, err := wide.listRows(ctx, p.db, max(MaxRows, MaxOthers)+1)
	if err != nil {
		return wide, err
	}
	step, fits := wide.putRows(stored.Version, rows)
	next.size = sizeOf(rows, fits)
	switch {
	case fits && next.stamp == 0:
		_, err = p.swap(ctx, 0, step, wide.remove())
	case next == wide:
	case fits:
		next.version, err = p.swap(ctx, 0, next.put())
	default:
		next.version, err = p.swap(ctx, 0, step, next.put())
	}
	return next, err
}

func sizeOf(rows []row, fit bool) size {
	switch {
	case fit:
		return small
	case len(rows) <= MaxOthers:
		return large
	}
	return huge
}

// raise lifts every slot's watermark to one that some slot has reached.
func (p *pass) raise(ctx context.Context, watermark cluster.Epoch) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.raised < watermark {
		if err = p.db.Store().Raise(ctx, refstore.Fence{Rows: watermark}); err == nil {
			p.raised = watermark
		}
	}
	return err
}
