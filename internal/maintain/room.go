package maintain

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// makeRoomEvery is how often the disks are measured.
	makeRoomEvery = 10 * time.Second
	// collectTimeout keeps one shard from holding up the others' next turn for long.
	collectTimeout = time.Minute
	// outagePatience is how long a shard must be down before undo is forfeited without it. The heaviest garbage may be there.
	outagePatience = 2 * time.Minute
	// maxEarlyRounds bounds one early retirement. A stack of shared lines takes a round for each, and one more.
	maxEarlyRounds = 4
	// maxForfeitsShown bounds the accounts that status names (I7).
	maxForfeitsShown = 10
)

// roomMaker keeps garbage from filling the disks. It weighs that of all shards together, since a writer that uses one ref
// can fill every disk, and the other shards must not take their own writers for the cause.
type roomMaker struct {
	*Worker
	// retire asks for an early retirement.
	retire chan struct{}
	// littered asks for some nodes' orphans to go early.
	littered chan []cluster.NodeID
	// turns counts those that have ended.
	turns atomic.Int64
	// choseLast is whether the last turn chose any garbage.
	choseLast bool
	// outageBegan is when a turn first could not scan some shard, if every turn since has failed too.
	outageBegan time.Time

	mu sync.Mutex
	// given is the whole verdict, and retired the part of it that has been through an early retirement. Their maps
	// are replaced, and never changed. A new owner begins without them, and chooses again.
	given, retired verdict
	// borrowers have lost pins only because those kept a forfeited line. It is for status alone.
	borrowers forfeits
}

func (w *Worker) keepRoom(ctx context.Context) {
	m := &roomMaker{Worker: w, retire: make(chan struct{}, 1), littered: make(chan []cluster.NodeID), borrowers: forfeits{}}
	w.room.Store(m)
	defer w.room.CompareAndSwap(m, nil)
	var running sync.WaitGroup
	running.Go(func() { w.repeat(ctx, "retire", m.retireEarly) })
	running.Go(func() { w.repeat(ctx, "sweep", m.deleteOrphansEarly) })
	w.repeat(ctx, "make_room", m.makeRoom)
	running.Wait()
}

func (m *roomMaker) verdicts() (given, retired verdict) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.given, m.retired
}

// makeRoom has the shards remove what the last turn chose, and chooses from what they have left.
func (m *roomMaker) makeRoom(ctx context.Context) (time.Duration, error) {
	state, began, outageBegan := m.Catalog.State(), time.Now(), m.outageBegan
	m.outageBegan = time.Time{}
	defer m.turns.Add(1)
	if state.ReadGrace() == state.Grace {
		return time.Hour, nil // Nothing can go early.
	}
	var all []cluster.NodeID
	for _, n := range state.PackNodes() {
		all = append(all, n.ID)
	}
	request := collectRequest{Within: makeRoomEvery / 2}
	for id, disk := range m.Disks.Usage(ctx, all) {
		if shortfall(disk, disk.PackBytes) == 0 {
			continue
		}
		request.Tight = append(request.Tight, id)
		if disk.NearlyFull() {
			request.Within = 0
		}
	}
	if len(request.Tight) == 0 {
		return makeRoomEvery, nil
	}
	// What serves no undo goes unweighed, as no pin says which of its extents the line still has.
	m.forfeit(state, forfeits{noUndo: clock.Now().Add(-state.ReadGrace())})
	request.Verdict, request.Retired = m.verdicts()
	chosen, err := m.choose(ctx, state, request)
	if errors.Is(err, refstore.ErrUnavailable) {
		m.outageBegan = cmp.Or(outageBegan, began)
		if began.Sub(m.outageBegan) >= outagePatience {
			chosen = m.chooseInOutage(ctx, state, request)
		}
	}
	chose := len(chosen) > 0
	if chose || request.Within == 0 {
		m.askToRetire()
	}
	m.forfeit(state, chosen)
	took := time.Since(began)
	gaining := chose || m.choseLast // A burst may at once take the room that this turn has made.
	m.choseLast = chose
	if refusing := request.Within == 0; refusing && gaining {
		return max(took, time.Second), err
	}
	return max(makeRoomEvery-took, took-makeRoomEvery), err // A long scan earns a long rest.
}

// choose first goes by an upper bound, which takes no scan of the refs. It chooses nothing if such a scan then fails.
//
// It weighs the pins, then all that is named, and then the disks. Garbage goes in that order too, so none that goes
// meanwhile passes for live data.
func (m *roomMaker) choose(ctx context.Context, state *cluster.State, request collectRequest) (_ forfeits, err error) {
	ripe, lots := clock.Now().Add(-state.ReadGrace()), m.collectAll(ctx, state, request)
	if len(chooseForfeits(m.Disks.Usage(ctx, request.Tight), lots, ripe)) == 0 {
		return forfeits{}, nil
	}
	if request.Borrowed, err = m.borrowed(ctx); err != nil {
		return forfeits{}, err
	}
	lots = m.collectAll(ctx, state, request)
	named, err := m.namedBytes(ctx, state)
	if err != nil {
		return forfeits{}, err
	}
	disks := m.measure(ctx, request.Tight, named)
	m.askToDeleteOrphans(disks, named)
	return chooseForfeits(disks, lots, ripe), nil
}

// chooseInOutage is choose without some shards. Their packs count as room, and so does every shared line that has lost its
// ref, since those may all be another's garbage. But the heaviest account is not spared for its own such lines: it must
// pay whether they are live or not. So no account loses more than it would have to whatever they are.
func (m *roomMaker) chooseInOutage(ctx context.Context, state *cluster.State, request collectRequest) forfeits {
	request.Borrowed = lenders{}
	ripe, lots := clock.Now().Add(-state.ReadGrace()), m.collectAll(ctx, state, request)
	named, withItsOwn, heaviest := newNamedPacks(state), newNamedPacks(state), heaviestOf(lots)
	for _, shard := range shardsOf(state) {
		_, err := scanShards(ctx, m.Refs, []cluster.ShardID{shard}, func(r *refdb.Record) error {
			if undecided := r.Kind == refdb.FormerLine && r.Line.Shared(); !undecided {
				named.add(r)
				withItsOwn.add(r)
			} else if a, _ := accountOf(state.RepoByID(r.Key.Repo), r); a == heaviest {
				withItsOwn.add(r)
			}
			return nil
		})
		if err != nil && !errors.Is(err, refstore.ErrUnavailable) {
			return forfeits{}
		}
	}
	chosen := chooseForfeits(m.measure(ctx, request.Tight, named.bytes), lots, ripe)
	chosen.extend(heaviest, chooseForfeits(m.measure(ctx, request.Tight, withItsOwn.bytes), lots, ripe)[heaviest])
	return chosen
}

// measure counts as temporary whatever some nodes' packs take beyond the bytes that are named.
func (m *roomMaker) measure(
	ctx context.Context, nodes []cluster.NodeID, named map[cluster.NodeID]int64,
) map[cluster.NodeID]cluster.DiskUsage {
	disks := m.Disks.Usage(ctx, nodes)
	for id, disk := range disks {
		disk.TemporaryBytes += max(0, disk.PackBytes-named[id])
		disks[id] = disk
	}
	return disks
}

// forfeit takes over some choices, and adds the earlier ones that the grace period has not overtaken.
func (m *roomMaker) forfeit(state *cluster.State, chosen forfeits) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for a, upTo := range m.given.Forfeited {
		if clock.Since(upTo) < state.Grace {
			chosen.extend(a, upTo)
		}
	}
	m.given.Forfeited = chosen
}

// collectAll leaves out the shards that fail, whose garbage cannot go anyway.
func (m *roomMaker) collectAll(ctx context.Context, state *cluster.State, request collectRequest) (all []lot) {
	var mu sync.Mutex
	workers := m.workerSet.Of(state, workerSetOf)
	each(ctx, "collect", shardsOf(state), func(ctx context.Context, shard cluster.ShardID) error {
		ctx, cancel := context.WithTimeout(ctx, collectTimeout)
		defer cancel()
		owner, ok := m.elect(ctx, shard, workers.ownerCandidates(shard), map[cluster.NodeID]*fitness{})
		if !ok {
			return errors.New("none of a shard's workers answers")
		}
		request := request
		request.Shard = shard
		lots, err := rpc.CallJSON[[]lot](ctx, m.Calls, owner.Addr, methodCollect, request)
		mu.Lock()
		defer mu.Unlock()
		all = append(all, lots...)
		return err
	})
	return all
}

// retireEarly waits for a choice, and takes its shared lines through the fence without the usual rests between rounds.
func (m *roomMaker) retireEarly(ctx context.Context) (_ time.Duration, err error) {
	select {
	case <-m.retire:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	m.awaitCollection(ctx) // The private lines that borrow from them go first.
	given, _ := m.verdicts()
	t, found, records := &retirement{Worker: m.Worker}, lenders{}, 0
	for range maxEarlyRounds {
		leases := m.readLeases()
		t.forfeited = func(pin *refdb.Record) bool {
			a, forfeitable := accountOf(m.repo(pin.Key.Repo), pin)
			return forfeitable && given.takes(a, pin) && !isBeingRead(ctx, leases, pin)
		}
		var u *uses
		if u, err = t.scan(ctx); err == nil {
			found.addFrom(u)
			err = t.actOn(ctx, u)
		}
		records = u.records
		_ = t.removals.Wait() // They return no error.
		if err != nil || len(t.marked) == 0 {
			break
		}
	}
	if len(found) > 0 {
		err = errors.Join(err, m.noteBorrowers(ctx, found))
	}
	if len(found) > 0 || len(t.marked) > 0 {
		m.askToRetire()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.given.Lenders, m.retired = found, given
	return eager.rest(records, 1), err
}

// awaitCollection waits for the turn that is under way, if any, and for the next, which removes what that one chose.
func (m *roomMaker) awaitCollection(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*makeRoomEvery)
	defer cancel()
	for until := m.turns.Load() + 2; m.turns.Load() < until && wait.For(ctx, minRepairPause); {
	}
}

// noteBorrowers finds whose pins are about to go with some lenders.
func (m *roomMaker) noteBorrowers(ctx context.Context, going lenders) error {
	state := m.Catalog.State()
	m.mu.Lock()
	maps.DeleteFunc(m.borrowers, func(_ account, upTo time.Time) bool { return clock.Since(upTo) >= state.Grace })
	m.mu.Unlock()
	_, err := scanAllShards(ctx, m.Refs, state, func(pin *refdb.Record) error {
		if !going.keptBy(pin) {
			return nil
		}
		if a, forfeitable := accountOf(state.RepoByID(pin.Key.Repo), pin); forfeitable {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.borrowers.extend(a, pin.Time)
		}
		return nil
	})
	return err
}

func (m *roomMaker) askToRetire() {
	select {
	case m.retire <- struct{}{}:
	default:
	}
}

// addFrom takes the scan of an early retirement, in which a line is idle within its grace period only if it is forfeited.
func (l lenders) addFrom(u *uses) {
	for _, r := range u.idle {
		id, lines := r.Line.ID, u.lines[r.Key.Repo]
		chosen := servesUndo(r) && clock.Since(r.Time) < u.grace
		if needed := max(lines.reached[id], lines.carried[id]); chosen && lines.kept[id] > needed && len(l) < maxFindings {
			l[lenderKey(r.Key.Repo, id)] = needed
		}
	}
}

// Forfeits returns whose undo this worker has given up within the grace period, those that have least left first.
func (w *Worker) Forfeits() (list []cluster.Forfeit) {
	m := w.room.Load()
	if m == nil {
		return nil
	}
	m.mu.Lock()
	all := maps.Clone(m.borrowers)
	for a, upTo := range m.given.Forfeited {
		all.extend(a, upTo)
	}
	m.mu.Unlock()
	for a, upTo := range all {
		if a != noUndo && clock.Since(upTo) < w.pace().grace {
			list = append(list, cluster.Forfeit{Credentials: string(a), UpTo: upTo.UTC()})
		}
	}
	slices.SortFunc(list, func(a, b cluster.Forfeit) int {
		return cmp.Or(b.UpTo.Compare(a.UpTo), cmp.Compare(a.Credentials, b.Credentials))
	})
	return list[:min(len(list), maxForfeitsShown)]
}
