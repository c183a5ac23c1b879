package maintain

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// movesAtOnce is how many copies one shard moves at a time. They are few so that pushes come first. To shed one mostly waits.
	movesAtOnce, shedsAtOnce = 2, 8
	// moverPause is the pause between passes, and how often an idle mover looks whether there has been a scan or a join.
	moverPause = 500 * time.Millisecond
)

// mover evens out the disks with one shard's large parts. A move is a repair in which a healthy node departs, after which
// that node sheds its copy. It reads no records of its own, and goes by what the last shard scan saw.
type mover struct {
	*shardOwner
	// scanned is where the shard's scans leave what they find.
	scanned     *atomic.Pointer[movables]
	bytesToMove atomic.Int64
}

func newMover(s *shardOwner) *mover {
	return &mover{shardOwner: newShardOwner(s.Worker, s.shard), scanned: &s.movables}
}

// movables is what a scan has for the mover. It leaves out any part that needs repair.
type movables struct {
	parts findings[linePack]
	// leftOver has copies that are not needed, as a move leaves if it is cut short, a former keeper, or a node that was given up for dead.
	leftOver findings[move]
}

func (found *movables) add(scan *shardScan, r *refdb.Record) {
	l, replicas := r.Line, scan.state.Replicas
	for _, k := range l.Parts() {
		if moves := nodes.Movable(k.Location) || k.OnShard(); !moves || !lasting(r) {
			continue
		}
		stock, needed := scan.inventory.packs[k.Name], k.Resolve(scan.state).Nodes
		if len(needed) < replicas || !stock.soundOn(needed) {
			continue
		}
		if !k.OnShard() {
			needed = scan.neededAmong(needed)
		}
		for _, id := range slices.Concat(stock.sound, stock.damaged) {
			if !slices.Contains(needed, id) {
				found.leftOver.add(move{part: &linePack{line: l.Name, pack: k}, from: id})
			}
		}
		if len(k.Nodes) == replicas && !k.OnShard() {
			found.parts.add(linePack{line: l.Name, pack: k})
		}
	}
}

// neededAmong returns the listed nodes that are to keep a part. Departing nodes are listed last, so the surplus is taken from
// the end. But a copy that repair has added for the sake of its zone is there too, and stays.
func (c *copyCheck) neededAmong(listed []cluster.NodeID) []cluster.NodeID {
	if slices.ContainsFunc(listed, func(id cluster.NodeID) bool { return !c.state.Nodes[id].Works(cluster.RolePacks) }) {
		return listed // It is for repair to say which of these count.
	}
	zones := min(c.minZones, c.state.Zones(listed))
	for i := len(listed) - 1; i >= 0 && len(listed) > c.state.Replicas; i-- {
		if rest := slices.Concat(listed[:i], listed[i+1:]); c.state.Zones(rest) >= zones {
			listed = rest
		}
	}
	return listed
}

func (s *stock) soundOn(ids []cluster.NodeID) bool {
	return s != nil && !slices.ContainsFunc(ids, func(id cluster.NodeID) bool { return !slices.Contains(s.sound, id) })
}

func (m *mover) run(ctx context.Context) {
	m.movers.Store(m, nil)
	defer m.movers.Delete(m)
	var found *movables
	before, moved := m.Catalog.State(), 0
	for wait.For(ctx, moverPause) {
		latest, state := m.scanned.Load(), m.Catalog.State()
		changed := state.LastNode != before.LastNode || state.Redundancy.Done() != before.Redundancy.Done()
		due := moved > 0 || latest != found || changed
		if due && latest != nil {
			moved = m.pass(ctx, latest)
		}
		found, before = latest, state
	}
}

// pass makes some of the moves that are due, and returns how many. Other shards' movers fill the same disks, so it
// makes only its share before it looks at them again. It leaves the disks to repair while a redundancy check lasts.
func (m *mover) pass(ctx context.Context, found *movables) int {
	state := m.Catalog.State()
	moves := planMoves(state, m.measure(ctx, state, found.parts.items), found.parts.items)
	var bytes int64
	for _, due := range slices.Concat(moves, found.leftOver.items) {
		bytes += due.part.pack.Size
	}
	m.bytesToMove.Store(bytes)
	m.gauge("bytes_to_move", int(bytes))
	if !state.Redundancy.Done() {
		return 0
	}
	share := max(movesAtOnce, len(moves)/(2*max(m.shards(), 1)))
	taken := map[*linePack]bool{}
	moves = slices.DeleteFunc(moves, func(due move) bool { // Two moves of one part would overtake each other.
		again := taken[due.part]
		taken[due.part] = true
		return again
	})
	leftOver := found.leftOver.items
	found.leftOver.items = nil
	return eachAtMost(ctx, movesAtOnce, "move", moves[:min(share, len(moves))], m.move) + eachAtMost(ctx, shedsAtOnce, "move", leftOver, m.move)
}

// measure asks the nodes that have some parts, and a few others in turn, unless they are departing.
func (m *mover) measure(ctx context.Context, state *cluster.State, parts []linePack) map[cluster.NodeID]cluster.DiskUsage {
	if len(parts) == 0 {
		return nil
	}
	m.round.holders = map[cluster.NodeID]bool{}
	for _, part := range parts {
		for _, id := range part.pack.Nodes {
			m.round.holders[id] = true
		}
	}
	departing := func(id cluster.NodeID) bool { return !state.Nodes[id].Works(cluster.RolePacks) }
	return m.Disks.Usage(ctx, slices.DeleteFunc(m.round.next(state), departing))
}

// move makes a move, or with no node to go to finishes one, and notes in its part where that now is.
func (w *Worker) move(ctx context.Context, m move) error {
	admit.Yield(ctx)
	fix := &repair{line: lineKey{m.part.pack.Name.Repo, m.part.line}, pack: m.part.pack, departing: []cluster.NodeID{m.from}}
	if err := w.stillAsScanned(ctx, m.part); err != nil {
		return err
	}
	fix.sound = fix.staying()
	if m.to != 0 {
		if err := w.Disks.CopyTo(ctx, m.to, fix.pack.Location); err != nil {
			return err
		}
		fix.added = []cluster.NodeID{m.to}
	}
	w.relist(ctx, []*repair{fix}, 1)
	m.part.pack = fix.pack
	if fix.failure != nil || slices.Contains(fix.pack.Nodes, m.from) {
		return fix.failure
	}
	err := w.Disks.Shed(ctx, m.from, fix.pack.Location)
	if errors.Is(err, nodes.ErrWanted) {
		return refdb.ErrOutdated
	}
	return err
}

// stillAsScanned fails if a part has moved or gone, and then keeps it out of plans until the next scan.
func (w *Worker) stillAsScanned(ctx context.Context, part *linePack) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := w.ObjectDB.RefDB.Line(ctx, part.pack.Name.Repo, part.line)
	if err == nil {
		if now, _ := r.Line.Part(part.pack.Name); !now.Equal(part.pack.Location) {
			err = refdb.ErrOutdated
		}
	}
	if err != nil {
		part.pack.Nodes = nil
	}
	return err
}

// BytesToMove is how much this worker's movers would move to even out the disks.
func (w *Worker) BytesToMove() (bytes int64) {
	for m := range w.movers.Range {
		bytes += m.(*mover).bytesToMove.Load()
	}
	return bytes
}
