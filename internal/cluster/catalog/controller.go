package catalog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	controlEvery = time.Second
	// announceEvery is how often the leader calls a node that does not poll it.
	announceEvery = 500 * time.Millisecond
	// foundingEvery replaces controlEvery while a shard is being founded.
	foundingEvery = 100 * time.Millisecond
	// balanceEvery is how often the slots are checked when nothing suggests that they should move.
	balanceEvery = time.Minute
	// rowsWait bounds how long slots wait for the rows to go ahead of them. A shard that is full can build none until slots leave it.
	rowsWait     = time.Minute
	compactEvery = 5 * time.Minute
	// maxFanOut bounds the calls in flight when every node or group is asked something (I7).
	maxFanOut = 64
)

// Storage is what the controller needs from the stores.
type Storage struct {
	// Migrate brings the replicated state to a format, and records that in the State.
	Migrate func(ctx context.Context, to int) error
	// Balance moves some slots towards an even spread over these shards, and returns who owns each. With no shards it moves none.
	Balance func(context.Context, []cluster.ShardID) (owners [cluster.Slots]cluster.ShardID, moved bool, err error)
	// Drained reports whether a leaving node's packs have all been moved.
	Drained func(context.Context, cluster.Node) bool
	// Fence keeps packs from before an epoch from being named, unless a pin names them already.
	Fence func(context.Context, cluster.Epoch) error
	// RepairNames follows a recovery. It returns the pairs of refs x and x/y that it could not part.
	RepairNames func(context.Context, *cluster.Repo) ([]cluster.Clash, error)
}

// controller keeps the cluster in shape during one term as leader of the catalog group. A leader that is cut off
// finds everyone else silent, and is the last to know that it has been deposed. So each change is fenced by the term.
type controller struct {
	*Agent
	storage Storage
	// met is when it first saw each node. No node has been silent for longer than that.
	met map[cluster.NodeID]time.Time
	// answered is when each node that does not poll last answered a ping.
	answered  map[cluster.NodeID]time.Time
	misplaced cluster.Memo[[]etcdgroup.Group]
}

// Control runs the controller whenever this node leads the catalog group, until ctx ends.
func (a *Agent) Control(ctx context.Context, storage Storage) {
	for ctx.Err() == nil {
		member := a.cfg.Host.Member(etcdgroup.Catalog)
		if member == nil {
			wait.For(ctx, controlEvery)
			continue
		}
		changed, led := member.Changed(), member.LeadingTerm()
		term, end := context.WithCancel(asLeaderOf(ctx, led))
		var running sync.WaitGroup
		if led != 0 {
			a.leader.followers.reset()
			c := &controller{Agent: a, storage: storage, answered: map[cluster.NodeID]time.Time{}}
			running.Go(func() { c.announceLeader(term) })
			running.Go(func() { c.run(term) })
		}
		select {
		case <-changed:
		case <-member.Done():
		case <-ctx.Done():
		}
		end()
		running.Wait()
	}
}

// run does the controller's jobs, once this node's copy is of the history that it leads. After a recovery it may be of one that
// has been given up, and what was decided from that would be written to the one that was kept.
func (c *controller) run(ctx context.Context) {
	for !c.hasLedHistory(ctx) {
		if !wait.For(ctx, foundingEvery) {
			return
		}
	}
	var running sync.WaitGroup
	for _, job := range []func(context.Context){c.steer, c.balance, c.fenceChecks, c.repairNames, c.compact, c.migrate} {
		running.Go(func() { job(ctx) })
	}
	running.Wait()
}

func (c *controller) hasLedHistory(ctx context.Context) bool {
	s, _, err := c.leader.store(ctx)
	if err != nil {
		return false
	}
	_, isOnTheWay, err := s.since(ctx, c.position())
	at, _, headErr := s.head(ctx, false)
	return errors.Join(err, headErr) == nil && (isOnTheWay || at == c.position())
}

// forEach calls do for every item, several at a time.
func forEach[T any](items []T, do func(i int, item T)) {
	var calls errgroup.Group
	calls.SetLimit(maxFanOut)
	for i, item := range items {
		calls.Go(func() error { do(i, item); return nil })
	}
	_ = calls.Wait()
}

// announceLeader tells every node who leads, and then goes on telling those that do not poll, and those that were removed
// last. Such a node may know no member that is left. Or its address may have passed to one that is founding a cluster.
func (c *controller) announceLeader(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = announceEvery {
		state, news := c.State(), announcement{c.cfg.Self.Addr, c.position()}
		var silent []string
		for _, node := range state.Nodes {
			if pause == 0 || !c.leader.followers.inTouch(node.Addr) {
				silent = append(silent, node.Addr)
			}
		}
		for _, removed := range state.Removed[max(len(state.Removed)-maxFanOut, 0):] {
			silent = append(silent, removed.Addr)
		}
		forEach(silent, func(_ int, addr string) {
			ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
			defer cancel()
			if _, err := rpc.CallJSON[struct{}](ctx, c.cfg.Client, addr, methodAnnounce, news); err != nil && pause == 0 {
				c.leader.followers.lose(addr)
			}
		})
	}
}

func (c *controller) steer(ctx context.Context) {
	ctx = background.Duty(ctx)
	steps := []func(context.Context) error{
		c.markDead, c.noteReleases, c.dropUnfoundable, c.addShards, c.markFounded, c.moveMembers, c.release,
	}
	for ctx.Err() == nil {
		changed, pause := c.Changed(), controlEvery
		var err error
		for _, step := range steps {
			err = errors.Join(err, step(ctx))
		}
		background.Note(ctx, "controller", err)
		if len(c.State().FoundedShards()) < len(c.State().Shards) {
			pause = foundingEvery
		}
		if len(c.State().Shards) > 0 {
			changed = nil // Only a new cluster is in a hurry.
		}
		select {
		case <-changed:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (c *controller) noteReleases(ctx context.Context) error {
	if state := c.State(); c.leader.followers.oldestRelease(state) == state.OldestRelease {
		return nil
	}
	return c.Update(ctx, func(s *cluster.State) error {
		s.SetOldestRelease(c.leader.followers.oldestRelease(s))
		return nil
	})
}

func (c *controller) addShards(ctx context.Context) error {
	l := newLayout(c.State())
	if !l.wantsShard() {
		return nil
	}
	if takesSlots := len(l.state.Shards) > 0; takesSlots && c.AnyMayHaveForked(ctx) {
		return nil
	}
	// A shard is founded by all its members, so it must not be placed on a node that cannot be called.
	answering := c.answering(ctx, l.fit)
	if len(l.state.Shards) == 0 && len(l.state.Nodes)-len(l.fit)+len(answering) < l.state.Expect {
		return nil
	}
	room := map[cluster.NodeID]int{}
	if len(l.state.Shards) > 0 { // Nothing is served without the first ones.
		for i, reply := range c.pingAll(ctx, l.fit) {
			if reply != nil && reply.Room != nil {
				room[l.fit[i].ID] = *reply.Room
			}
		}
	}
	return c.Update(ctx, func(s *cluster.State) error {
		newLayout(s).only(func(id cluster.NodeID) bool { return answering[id] }).within(room).addShards()
		return nil
	})
}

// dropUnfoundable gives up on the shards that can never be founded, so that others are placed instead.
func (c *controller) dropUnfoundable(ctx context.Context) error {
	if len(unfoundable(c.State())) == 0 {
		return nil
	}
	return c.Update(ctx, func(s *cluster.State) error {
		for _, id := range unfoundable(s) {
			delete(s.Shards, id)
		}
		return nil
	})
}

func (c *controller) memberReports(ctx context.Context, g etcdgroup.Group) etcdgroup.Reports {
	return etcdgroup.Poll(ctx, c.wayTo(g), g, c.plan(c.State(), g).Addrs())
}

// wayTo returns how to call a group's members. What is found of a shard must not rest on this node's own links. But this node
// leads the catalog group, so a member of that which it cannot call is as good as absent.
func (c *controller) wayTo(g etcdgroup.Group) rpc.Caller {
	if g == etcdgroup.Catalog {
		return c.cfg.Client
	}
	return rpc.Detour{Client: c.cfg.Client, Relays: cluster.LiveAddrs(c)}
}

func (c *controller) markFounded(ctx context.Context) error {
	state := c.State()
	ids := slices.DeleteFunc(shardIDs(state), func(id cluster.ShardID) bool { return state.Shards[id].Founded })
	forEach(ids, func(i int, id cluster.ShardID) {
		if etcdgroup.FindLeader(ctx, c.wayTo(id), id, c.plan(state, id).Addrs()) == "" {
			ids[i] = 0
		}
	})
	if ids = slices.DeleteFunc(ids, func(id cluster.ShardID) bool { return id == 0 }); len(ids) == 0 {
		return nil
	}
	return c.Update(ctx, func(s *cluster.State) error {
		for _, id := range ids {
			if shard, placed := s.Shards[id]; placed {
				shard.Founded = true
				s.Shards[id] = shard
			}
		}
		return nil
	})
}

// moveMembers replaces at most one member of each group, all in one change.
func (c *controller) moveMembers(ctx context.Context) error {
	state := c.State()
	moves := c.dueMoves(ctx, state)
	if len(moves) == 0 {
		return nil
	}
	return c.Update(ctx, func(s *cluster.State) error {
		latest := newLayout(s)
		for _, m := range moves {
			unchanged := slices.Equal(membersOf(s, m.group), membersOf(state, m.group)) && s.Nodes[m.to.ID] == m.to
			if unchanged && latest.keepsSpread(m) {
				slog.Info("moving a member", "group", etcdgroup.Name(m.group), "from", m.from.Name, "to", m.to.Name)
				m.apply(s)
			}
		}
		return nil
	})
}

// dueMoves returns the moves that can begin now: in groups that allow them, and to nodes that answer and have room.
func (c *controller) dueMoves(ctx context.Context, state *cluster.State) []move {
	groups := c.misplaced.Of(state, misplacedGroups)
	if len(groups) == 0 {
		return nil
	}
	polled := make([]etcdgroup.Reports, len(groups))
	forEach(groups, func(i int, g etcdgroup.Group) { polled[i] = c.memberReports(ctx, g) })

	pinged, unable := map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}
	allowed := func(m move) bool {
		reports := polled[slices.Index(groups, m.group)]
		return !unable[m.to.ID] && mayBegin(state, m, c.plan(state, m.group), reports)
	}
	for {
		moves := newLayout(state).only(func(id cluster.NodeID) bool { return !unable[id] }).nextMoves(groups, allowed)
		var untried []cluster.Node
		for _, m := range moves {
			if !pinged[m.to.ID] {
				pinged[m.to.ID], untried = true, append(untried, m.to)
			}
		}
		if len(untried) == 0 {
			return moves
		}
		for i, pong := range c.pingAll(ctx, untried) {
			unable[untried[i].ID] = pong == nil || pong.Full
		}
	}
}

// mayBegin reports whether a group allows a move now. A member that may stay is moved only while the group is whole, one that may
// not while the others can spare it, and a dead one while there is a leader to admit its successor.
func mayBegin(state *cluster.State, m move, plan etcdgroup.Plan, reports etcdgroup.Reports) bool {
	switch leader := reports.Leader(); {
	case leader == "":
		return false
	case m.from.Dead:
		return !crowdsOnTheWay(state, m, reports[leader].Members.Voters())
	case !isFit(m.from):
		return reports.CanReplace(m.from.Addr, plan, unfitMembers(state, m.group)) && !crowdsOnTheWay(state, m, reports[leader].Members.Voters())
	}
	return reports.Matches(plan)
}

func unfitMembers(state *cluster.State, g etcdgroup.Group) (addrs []string) {
	for _, node := range membersOf(state, g) {
		if !isFit(node) {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}

// balance gives new shards their slots, and keeps the State's account of the owners true.
func (c *controller) balance(ctx context.Context) {
	var balanced []cluster.ShardID
	var checked, grown time.Time
	for wait.For(ctx, controlEvery) {
		active := c.State().FoundedShards()
		founding := len(active) < len(c.State().Shards) && len(balanced) == 0
		if founding || len(active) == 0 {
			continue // The first shards are still being founded.
		}
		if !slices.Equal(active, balanced) {
			grown = time.Now()
		}
		for again := !slices.Equal(active, balanced) || time.Since(checked) > balanceEvery; again; {
			takers, state := active, c.State()
			hasGrownAgain := !slices.Equal(active, state.FoundedShards())
			awaitsRows := time.Since(grown) < rowsWait && state.SlotsAwaitRows()
			if hasGrownAgain || awaitsRows || len(active) > 1 && c.AnyMayHaveForked(ctx) {
				takers = nil
			}
			owners, moved, err := c.storage.Balance(ctx, takers)
			if err == nil && owners != c.State().Owners {
				err = c.Update(ctx, func(s *cluster.State) error { s.Owners = owners; return nil })
			}
			if err != nil {
				slog.Debug("cannot balance the slots yet", "error", err)
				break
			}
			balanced, checked, again = active, time.Now(), moved
			if takers == nil && slotsToMove(c.State()) > 0 {
				checked = time.Time{} // The hold may end at any moment.
			}
		}
	}
}

// compact drops etcd's history of the catalog group, all but what a node may still be copying from.
func (c *controller) compact(ctx context.Context) {
	for previous := int64(0); wait.For(ctx, compactEvery); {
		if s, _, err := c.leader.store(ctx); err == nil {
			if previous > 0 {
				_ = s.etcd.Compact(ctx, previous) // The next will do.
			}
			_, previous, _ = s.head(ctx, false)
		}
	}
}
