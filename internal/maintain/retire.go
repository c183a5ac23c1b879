package maintain

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// retirement reclaims what records in other slots may depend on: shared lines that have lost their
// ref (cut.go), and directory markers. A round scans every shard once. It removes what the last round
// marked, if the scan bears that out, and marks the next batch.
type retirement struct {
	*Worker
	// unused are the directory markers that were so in the last round. Only one that stays unused is marked, as a
	// directory is often empty for a moment between one branch and the next.
	unused map[refstore.Key]bool
	// marked were seen to be retiring before epoch began.
	marked []*refdb.Record
	epoch  cluster.Epoch
	// hidden is how many lines the last round began to hide.
	hidden int
	stroll stroll
	// forfeited is set in an early retirement, which leaves markers alone. It says which shared lines' grace is cut short.
	forfeited func(*refdb.Record) bool
	// removals are those of earlier rounds, which go on beside later ones.
	removals errgroup.Group
}

// maxRemovals bounds the rounds whose removals are under way (I7).
const maxRemovals = 4

// run does rounds until ctx ends.
func (t *retirement) run(ctx context.Context) {
	t.removals.SetLimit(maxRemovals)
	t.repeat(ctx, "retire", t.round)
	_ = t.removals.Wait() // They return no error.
}

// uses is what a scan of every slot found.
type uses struct {
	records    int
	watermarks map[cluster.Slot]refstore.Fence
	grace      time.Duration
	forfeited  func(*refdb.Record) bool
	// lines has an entry for each repository in which a line was seen.
	lines map[cluster.RepoID]lineUses
	// directories, kept as hashes, have a ref below them.
	directories map[uint64]bool
	// shared is every shared line; idle is the markers and former lines that are past their grace.
	shared []lineKey
	idle   []*refdb.Record
	copies copyUses
}

func newUses(grace time.Duration) *uses {
	return &uses{grace: grace, lines: map[cluster.RepoID]lineUses{}, directories: map[uint64]bool{}}
}

var directorySeed = maphash.MakeSeed()

// directoryHash may collide, which only keeps an empty marker for longer.
func directoryHash(repo cluster.RepoID, name string) uint64 {
	return maphash.String(directorySeed, name) + uint64(repo)
}

func (t *retirement) round(ctx context.Context) (time.Duration, error) {
	pace := t.pace()
	if t.stroll = newStroll(1); t.isBehind() {
		t.stroll = stroll{}
	}
	u, err := t.scan(ctx)
	// History must be hidden within two grace periods: a round to rebuild, one period, and a round to mark.
	rest := max(pace.rest(u.records, 1), pace.grace/4) - t.stroll.rested
	if err != nil {
		return rest, err
	}
	scanned := time.Now()
	err = t.actOn(ctx, u)
	if t.isBehind() {
		return 0, err
	}
	return rest - time.Since(scanned), err
}

func (t *retirement) isBehind() bool { return t.hidden > maxFindings/2 }

func (t *retirement) actOn(ctx context.Context, u *uses) error {
	if len(t.marked) > 0 && t.anyMayHaveForked(ctx) {
		t.marked = nil // They are marked again.
	}
	t.removeMarked(ctx, u)
	t.tendCopies(ctx, u)
	return errors.Join(t.rebuildStranded(ctx, u), t.markUnused(ctx, u))
}

func (t *retirement) scan(ctx context.Context) (u *uses, err error) {
	state := t.Catalog.State()
	u = newUses(state.Grace)
	u.forfeited = t.forfeited
	partial := map[cluster.RepoID]bool{}
	for repo := range state.Repos.All() {
		partial[repo.ID] = repo.Is(cluster.Restoring) || repo.Is(cluster.Purging)
	}
	u.watermarks, err = scanAllShards(ctx, t.Refs, state, func(r *refdb.Record) error {
		// A restore writes lenders long before their borrowers, and may have begun since the state was read.
		if !partial[r.Key.Repo] && r.Key.Repo <= state.LastRepo {
			u.add(r)
			u.copies.add(t.ObjectDB.RefDB, r)
			t.stroll.step(ctx)
		}
		return nil
	})
	for id, lines := range u.lines {
		if repo := state.RepoByID(id); repo != nil {
			lines.purges = repo.Purges
			u.lines[id] = lines
		}
	}
	return u, err
}

// shardsScannedAtOnce keeps a scan of the whole cluster from waiting for every page in turn.
const shardsScannedAtOnce = 4

// scanAllShards visits every record of every slot, one at a time, or fails. It returns each slot's watermark as it was when
// its records were seen.
func scanAllShards(
	ctx context.Context, refs refstore.Store, state *cluster.State, visit func(*refdb.Record) error,
) (map[cluster.Slot]refstore.Fence, error) {
	all, err := scanShards(ctx, refs, shardsOf(state), visit)
	if err == nil && len(all) < cluster.Slots {
		return nil, errSlotsMigrated
	}
	return all, err
}

var errSlotsMigrated = fmt.Errorf("slots migrated during the scan: %w", refdb.ErrOutdated)

// scanShards is scanAllShards for the slots that some shards own when each is scanned, or for only some of those.
func scanShards(
	ctx context.Context, refs refstore.Store, shards []cluster.ShardID, visit func(*refdb.Record) error, only ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	all := make(map[cluster.Slot]refstore.Fence, cluster.Slots)
	var mu sync.Mutex
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(shardsScannedAtOnce)
	for _, shard := range shards {
		scans.Go(func() error {
			watermarks, err := refs.ScanShard(ctx, shard, refstore.AnyKind, func(e refstore.Entry) error {
				r, err := refdb.Decode(e)
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				return visit(r)
			}, only...)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(all, watermarks)
			return err
		})
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	return all, nil
}

func (u *uses) add(r *refdb.Record) {
	u.records++
	pace, age := pace{u.grace}, clock.Since(r.Time)
	shared, early := r.Line != nil && r.Line.Shared(), u.forfeited != nil
	if early && r.Kind == refdb.DirMarker {
		return
	}
	if cutShort := early && shared && u.forfeited(r); cutShort {
		age = max(age, pace.grace)
	}
	if r.Line != nil {
		if _, seen := u.lines[r.Key.Repo]; !seen {
			u.lines[r.Key.Repo] = newLineUses(u.grace)
		}
		u.lines[r.Key.Repo].addLine(r, age >= pace.grace)
	}
	if shared {
		u.shared = append(u.shared, lineKey{r.Key.Repo, r.Line.Name})
	}
	isRetirable := shared || r.Kind == refdb.DirMarker
	switch {
	case r.Exists():
		for name := r.Ref(); strings.Contains(name, "/"); {
			name = name[:strings.LastIndexByte(name, '/')]
			u.directories[directoryHash(r.Key.Repo, name)] = true
		}
	case isRetirable && age >= pace.grace:
		u.idle = append(u.idle, r)
	case r.Kind == refdb.FormerLine && age >= pace.grace+pace.tick() && !r.Retiring:
		u.idle = append(u.idle, r) // its pin should have expired by now, so it is hidden meanwhile
	}
}

// include reports whether something uses a marker, or the hidden part of a line.
func (u *uses) include(r *refdb.Record) bool {
	if r.Kind == refdb.DirMarker {
		return u.directories[directoryHash(r.Key.Repo, r.Key.Name)]
	}
	return u.lines[r.Key.Repo].borrowed[r.Line.ID] > r.Line.Visible()
}

// removeMarked removes or cuts the marked records that nothing uses. A writer that saw one before it was
// marked is stopped by the watermarks that the scan itself saw. One that saw it since has left a line's
// hidden part alone, or has taken a marker's mark off, which makes the removal fail (I5).
func (t *retirement) removeMarked(ctx context.Context, u *uses) {
	linesFenced, namesFenced := true, true
	for _, watermark := range u.watermarks {
		linesFenced, namesFenced = linesFenced && watermark.Lines >= t.epoch, namesFenced && watermark.Names >= t.epoch
	}
	var groups [][]*refdb.Record
	var cuts []*refdb.Record
	removing := map[refstore.Key]bool{}
	for _, r := range t.marked {
		fenced := namesFenced
		if r.Kind != refdb.DirMarker {
			fenced = linesFenced
		}
		switch {
		case !fenced || u.include(r):
		case r.Line != nil && r.Line.Visible() > 0:
			cuts, removing[r.Key] = append(cuts, r), true
		case unrepeatable(r, u.watermarks[r.Key.Slot()]):
			groups, removing[r.Key] = append(groups, []*refdb.Record{r}), true
		}
	}
	t.marked = nil
	u.idle = slices.DeleteFunc(u.idle, func(r *refdb.Record) bool { return removing[r.Key] })
	if len(removing) == 0 {
		return
	}
	// Hiding must not wait for the deletion of many packs. To a later round, this is
	// like another worker that is slow.
	grace := u.grace
	t.removals.Go(func() error {
		t.reclaim(ctx, grace, groups)
		each(ctx, "cut", cuts, t.cut)
		return nil
	})
}

// markUnused marks the next batch, and fences the writers that have not seen the marks.
func (t *retirement) markUnused(ctx context.Context, u *uses) (err error) {
	marked := t.mark(ctx, u)
	if len(marked) == 0 {
		return nil
	}
	if t.epoch, err = t.Catalog.AdvanceEpoch(ctx); err != nil {
		return err
	}
	var watermark refstore.Fence
	for _, r := range marked {
		if r.Kind == refdb.DirMarker {
			watermark.Names = t.epoch
		} else {
			watermark.Lines = t.epoch
		}
	}
	// Meanwhile gateways read their shared lines again, in the new epoch.
	if !wait.For(ctx, t.fenceDelay()) {
		return ctx.Err()
	}
	// A push must be able to borrow trunk even if trunk's shard fails just after this.
	if watermark.Lines > 0 && !t.renewCopies(ctx, u.copies.lines, watermark) {
		return errors.New("shared lines are not retired while a copy of one cannot be renewed")
	}
	if watermark.Names > 0 {
		t.renewCopies(ctx, u.copies.markers.items, watermark)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	t.marked = marked
	return t.Refs.Raise(ctx, watermark)
}

// fenceDelay only spares pushes a second attempt. Each line of a stack takes one, and a disk that is filling cannot wait for that.
func (t *retirement) fenceDelay() time.Duration {
	if isEarly := t.forfeited != nil; isEarly {
		return eager.tick()
	}
	return t.pace().tick()
}

func (t *retirement) mark(ctx context.Context, u *uses) (marked []*refdb.Record) {
	var unused findings[*refdb.Record]
	before := t.unused
	t.unused, t.hidden = map[refstore.Key]bool{}, 0
	// Lines that are still shown go first, or hidden ones that cannot be removed yet could fill every batch.
	shown := slices.DeleteFunc(slices.Clone(u.idle), func(r *refdb.Record) bool { return !isShown(r) })
	for _, r := range append(shown, slices.DeleteFunc(slices.Clone(u.idle), isShown)...) {
		if r.Kind != refdb.DirMarker {
			if _, due := u.lines[r.Key.Repo].keeps(r); due {
				unused.add(r)
			}
		} else if !u.include(r) {
			t.unused[r.Key] = true
			if before[r.Key] {
				unused.add(r)
			}
		}
	}
	var mu sync.Mutex
	each(ctx, "mark", unused.items, func(ctx context.Context, r *refdb.Record) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		var err error
		wasShown := isShown(r)
		if r.Kind == refdb.DirMarker {
			r, err = t.ObjectDB.RefDB.MarkRetiring(ctx, r)
		} else {
			r, err = t.hide(ctx, r, u.lines[r.Key.Repo])
		}
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if wasShown {
			t.hidden++
		}
		if r.Line == nil || r.Line.Shared() { // a private line needs no fence
			marked = append(marked, r)
		}
		return nil
	})
	return marked
}

func isShown(r *refdb.Record) bool { return r.Line != nil && !r.Retiring }
