package mergequeue

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

func TestAChangeLeavesAFrozenQueueBeforeItsTimeoutIsOver(t *testing.T) {
	rpctest.Eventually(t, "a change leaves in time", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		first.Freeze()
		defer first.Thaw()
		second.landsAs(object.ID{2}, 0)
		began := time.Now()
		return s.landsThrough(object.ID{2}) && time.Since(began) < timeouts.Queue
	})
}

// oneGateway is a catalog with a single gateway, at this address.
type oneGateway string

func (addr oneGateway) State() *cluster.State {
	return &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: cluster.RoleGateway, Addr: string(addr)}}}
}

// conflictAfter returns the error of a change that goes to one queue and then conflicts in its own node's.
func conflictAfter(t *testing.T, queue rpc.Handler) error {
	creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	defer server.Close()
	defer client.Close()
	server.Handle(methodLand, queue)
	go server.Serve(port.Listen())

	s := newSite(t, files{"a": "0"})
	s.land(s.git.Commit(files{"a": "1"}, s.first), Rebase)
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Catalog: oneGateway(port.Addr), Client: client})
	return s.try(s.git.Commit(files{"a": "2"}, s.first), Rebase).Err
}

func TestASlowQueueIsHeardBeforeAConflictIsReported(t *testing.T) {
	err := conflictAfter(t, func(context.Context, []byte) ([]byte, error) {
		time.Sleep(timeouts.Queue + time.Second)
		return encodeResult(push.Result{Err: &push.Refusal{Reason: push.Conflict, Message: "conflict in a"}}), nil
	})
	if push.ReasonOf(err) != push.Conflict {
		t.Errorf("got %v", err)
	}
}

func TestAQueueThatFailsWithAnUnknownErrorMayHaveLandedTheChange(t *testing.T) {
	err := conflictAfter(t, func(context.Context, []byte) ([]byte, error) { return nil, errors.New("news") })
	if !errors.Is(err, refstore.ErrUnknown) {
		t.Errorf("got %v", err)
	}
}

// gateways is a catalog with these gateways, and one repository.
type gateways struct {
	repo  *cluster.Repo
	addrs []string
}

func (g gateways) State() *cluster.State {
	state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{}, Repos: cluster.ReposOf(g.repo)}
	for i, addr := range g.addrs {
		id := cluster.NodeID(i + 1)
		state.Nodes[id] = cluster.Node{ID: id, Roles: cluster.RoleGateway, Addr: addr}
	}
	return state
}

// remoteQueue is another gateway, whose Lander says how its queue is. A test decides what becomes of each change.
type remoteQueue struct {
	*rpctest.Port
	server *rpc.Server
	lander *Lander
}

// sendToOthers gives the site two other gateways, and returns them in the order that they are tried.
func (s *site) sendToOthers() (first, second remoteQueue) {
	creds, catalog, byAddr := rpctest.Credentials(s.t), &gateways{repo: s.Repo}, map[string]remoteQueue{}
	for range 2 {
		q := remoteQueue{Port: rpctest.NewPort(s.t), server: rpc.NewServer(creds)}
		q.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Catalog: catalog, Server: q.server})
		s.t.Cleanup(q.server.Close)
		catalog.addrs, byAddr[q.Addr] = append(catalog.addrs, q.Addr), q
	}
	for _, q := range byAddr {
		go q.server.Serve(q.Listen())
	}
	client := rpc.NewClient(creds, "", nil)
	s.t.Cleanup(client.Close)
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Catalog: catalog, Client: client})
	nodes := s.lander.queueNodes(&change{repo: s.Repo, ref: pushtest.Trunk})
	return byAddr[nodes[0].Addr], byAddr[nodes[1].Addr]
}

// landsAs has a queue say, after a while, that each change became one commit.
func (q remoteQueue) landsAs(id object.ID, after time.Duration) {
	q.server.Handle(methodLand, func(ctx context.Context, _ []byte) ([]byte, error) {
		wait.For(ctx, after)
		return encodeResult(push.Result{New: id}), ctx.Err()
	})
}

// landsThrough reports whether a new change became a certain commit. On a busy machine any node may seem silent, and
// then the change goes elsewhere.
func (s *site) landsThrough(id object.ID) bool {
	return s.try(s.git.Commit(files{rand.Text(): "1"}, s.first), Rebase).New == id
}

func TestAChangeStaysWithAQueueThatIsSlowButMoving(t *testing.T) {
	rpctest.Eventually(t, "a change stays", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		first.landsAs(object.ID{1}, 2*timeouts.Queue)
		second.landsAs(object.ID{2}, 0)
		return s.landsThrough(object.ID{1})
	})
}

func TestAChangeStaysWithAQueueThatIsSlowToSayThatItIsMoving(t *testing.T) {
	t.Parallel()
	rpctest.Eventually(t, "a change stays", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		first.server.Handle(methodMoving, func(ctx context.Context, _ []byte) ([]byte, error) {
			wait.For(ctx, timeouts.Queue*5/4)
			return nil, nil
		})
		first.landsAs(object.ID{1}, timeouts.Queue*5/2)
		second.landsAs(object.ID{2}, 0)
		return s.landsThrough(object.ID{1})
	})
}

// On full cores, a node is often silent for that long.
func TestAChangeStaysWithAQueueWhoseNodeIsSilentForAMoment(t *testing.T) {
	rpctest.Eventually(t, "a change stays", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		first.server.Handle(methodLand, func(context.Context, []byte) ([]byte, error) {
			first.Freeze()
			defer first.Thaw()
			time.Sleep(4 * timeouts.Silence)
			return encodeResult(push.Result{New: object.ID{1}}), nil
		})
		second.landsAs(object.ID{2}, 0)
		return s.landsThrough(object.ID{1})
	})
}

func TestAQueueThatFellSilentIsHeardBeforeAConflictIsReported(t *testing.T) {
	conflict := encodeResult(push.Result{Err: &push.Refusal{Reason: push.Conflict, Message: "conflict in a"}})
	rpctest.Eventually(t, "a conflict is reported as one", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		var freeze sync.Once
		var passedOver atomic.Bool
		defer first.Thaw()
		first.server.Handle(methodLand, func(context.Context, []byte) ([]byte, error) {
			freeze.Do(first.Freeze)
			return conflict, nil
		})
		second.server.Handle(methodLand, func(context.Context, []byte) ([]byte, error) {
			passedOver.Store(true)
			first.Thaw()
			return conflict, nil
		})
		return push.ReasonOf(s.try(s.git.Commit(files{"b": "1"}, s.first), Rebase).Err) == push.Conflict && passedOver.Load()
	})
}

func TestAQueueThatIsShuttingDownAnswersWhatItHasAndTakesNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, files{"a": "0"})
		gate := gated{s.Refs, new(atomic.Bool), make(chan struct{})}
		slow := s.Gateway(gate, s.Packs)
		queue := New(Config{Store: slow.Store, Pusher: slow.Pusher, Catalog: gateways{repo: s.Repo}})
		send := func(name string) error {
			req := s.request(s.git.Commit(files{name: "1"}, s.first))
			c := &change{repo: s.Repo, ref: pushtest.Trunk, tip: req.Commands[0].New}
			if err := queue.check(t.Context(), req, c); err != nil {
				return err
			}
			reply, err := queue.serve(t.Context(), c.encode())
			return cmp.Or(err, decodeResult(reply).Err)
		}
		early, over := make(chan error, 1), make(chan struct{})
		go func() { early <- send("early") }()
		synctest.Wait()
		go func() {
			defer close(over)
			queue.Shutdown(t.Context())
		}()
		time.Sleep(time.Second)
		select {
		case <-over:
			t.Error("the shutdown ended with a change unanswered")
		default:
		}
		if err := send("late"); isVerdict(err) || inDoubt(err) {
			t.Errorf("a late change cannot go on to the next queue in certainty: %v", err)
		}
		close(gate.open)
		<-over
		if err := <-early; err != nil {
			t.Error(err)
		}
	})
}

func TestAChangePassesOverAQueueWhoseDiskHasFailed(t *testing.T) {
	rpctest.Eventually(t, "a change goes to the next queue", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		config := first.lander.config
		config.Server, config.DiskFailed = first.server, func() bool { return true }
		New(config)
		second.landsAs(object.ID{2}, 0)
		return s.landsThrough(object.ID{2})
	})
}

func TestAChangeLeavesAQueueThatHasStalled(t *testing.T) {
	rpctest.Eventually(t, "a change leaves", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		first.lander.queues.mu.Lock()
		first.lander.queues.byRef[refstore.Key{Repo: s.Repo.ID, Name: pushtest.Trunk}] = &queue{moved: time.Now().Add(-stalledAfter)}
		first.lander.queues.mu.Unlock()
		first.landsAs(object.ID{1}, time.Hour)
		second.landsAs(object.ID{2}, 0)
		return s.landsThrough(object.ID{2})
	})
}

// unreachableCatalog takes a while to fail.
type unreachableCatalog struct{ Policy }

func (unreachableCatalog) Reach(context.Context, int64) (*cluster.State, error) {
	time.Sleep(stalledAfter / 2)
	return nil, context.DeadlineExceeded
}

func TestAQueueWhoseEveryTryFailsHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, files{"a": "0"})
		s.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Policy: unreachableCatalog{}})
		var landing sync.WaitGroup
		defer landing.Wait()
		landing.Go(func() { s.try(s.git.Commit(files{"b": "1"}, s.first), Rebase) })
		time.Sleep(stalledAfter + time.Second)
		if !s.lander.queues.hasStalled(refstore.Key{Repo: s.Repo.ID, Name: pushtest.Trunk}) {
			t.Error("it would keep the changes that wait in it")
		}
	})
}

func TestUnderStrainASlowQueueHasNotStalled(t *testing.T) {
	timeouts.FollowStrain(func() timeouts.Strain { return timeouts.Strain{MachineLag: time.Second} })
	defer timeouts.FollowStrain(nil)
	for idle, want := range map[time.Duration]bool{2 * stalledAfter: false, 7 * stalledAfter: true} {
		synctest.Test(t, func(t *testing.T) {
			qs := queues{byRef: map[refstore.Key]*queue{{}: {moved: time.Now().Add(-idle)}}}
			if got := qs.hasStalled(refstore.Key{}); got != want {
				t.Errorf("after %v it has stalled: %v", idle, got)
			}
		})
	}
}

// The second queue stands for one that loses every race.
func TestAChangeThatIsKeptWaitingReturnsToTheFirstQueue(t *testing.T) {
	rpctest.Eventually(t, "a change returns", func() bool {
		s := newSite(t, files{"a": "0"})
		first, second := s.sendToOthers()
		first.Freeze()
		defer first.Thaw()
		first.landsAs(object.ID{1}, 0)
		second.server.Handle(methodLand, func(ctx context.Context, _ []byte) ([]byte, error) {
			first.Thaw()
			<-ctx.Done()
			return nil, ctx.Err()
		})
		return s.landsThrough(object.ID{1})
	})
}

// isHeldBack reports whether a plain push to a ref would be kept waiting for as long as its client cares to.
func (s *site) isHeldBack(l *Lander, ref string) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Millisecond)
	defer cancel()
	l.GiveWay(ctx, s.Repo, []protocol.Update{{Ref: "refs/heads/other"}, {Ref: ref}})
	return ctx.Err() != nil
}

func TestEveryNodeHoldsBackPlainPushesDuringATurn(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	first, second := s.sendToOthers()
	for _, l := range []*Lander{s.lander, first.lander, second.lander} {
		turn, end := context.WithCancel(t.Context())
		rpctest.Eventually(t, "a turn begins", func() bool {
			s.lander.takeTurn(turn, &change{repo: s.Repo, ref: pushtest.Trunk})
			return s.isHeldBack(l, pushtest.Trunk) && !s.isHeldBack(l, "refs/heads/topic")
		})
		end()
		rpctest.Eventually(t, "it ends", func() bool { return !s.isHeldBack(l, pushtest.Trunk) })
	}
}

func TestAPushWaitsForOneTurnAtMostThoughItsQueuesHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, repo := New(Config{}), &cluster.Repo{}
		updates := []protocol.Update{{Ref: "refs/heads/a"}, {Ref: "refs/heads/b"}}
		l.takeTurn(t.Context(), &change{repo: repo, ref: updates[0].Ref})
		time.AfterFunc(maxTurn/2, func() { l.takeTurn(t.Context(), &change{repo: repo, ref: updates[1].Ref}) })
		synctest.Wait()
		start := time.Now()
		for _, want := range []time.Duration{maxTurn, maxTurn * 3 / 2, maxTurn * 3 / 2} {
			l.GiveWay(t.Context(), repo, updates)
			if time.Since(start) != want {
				t.Errorf("a push went on after %v, not %v", time.Since(start), want)
			}
		}
	})
}

func TestATurnOutlastsARivalQueuesThatBeganLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, files{"a": "0"})
		var ends []context.CancelFunc
		for range 2 {
			turn, end := context.WithCancel(t.Context())
			s.lander.takeTurn(turn, &change{repo: s.Repo, ref: pushtest.Trunk})
			synctest.Wait()
			ends = append(ends, end)
		}
		for left, end := range slices.Backward(ends) {
			end()
			synctest.Wait()
			if held := s.isHeldBack(s.lander, pushtest.Trunk); held != (left > 0) {
				t.Errorf("with %d turns left, plain pushes are held back: %t", left, held)
			}
		}
	})
}

// One of the two nodes has yet to hear that the repository was deleted, and made again.
func TestAChangeDoesNotLandInAnotherRepositoryOfTheSameName(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	queue := New(Config{Store: s.Store, Pusher: s.Pusher, Catalog: gateways{repo: s.Repo}})
	namesake := *s.Repo
	namesake.ID++
	for _, tip := range []object.ID{s.git.Commit(files{"b": "1"}, s.first), s.first} {
		c := &change{repo: s.Repo, ref: pushtest.Trunk, tip: tip}
		if err := queue.check(t.Context(), s.request(tip), c); err != nil {
			t.Fatal(err)
		}
		c.repo = &namesake
		reply, err := queue.serve(t.Context(), c.encode())
		if err = cmp.Or(err, decodeResult(reply).Err); isVerdict(err) || inDoubt(err) {
			t.Errorf("the change cannot go on to the next queue: %v", err)
		}
	}
	s.want(1, files{"a": "0"})
}

// A node that has been silent for a moment is not Alive, but its queue would still be chosen.
func TestAQueueThatFailsIsPassedOverThoughItsNodeIsSilentForAMoment(t *testing.T) {
	rpctest.Eventually(t, "it is passed over", func() bool {
		s := newSite(t, files{"a": "0"})
		first, _ := s.sendToOthers()
		client, node := s.lander.config.Client, s.lander.queueNodes(&change{repo: s.Repo, ref: pushtest.Trunk})[0]
		ask := func() { _, _ = client.Call(t.Context(), node.Addr, methodMoving, nil) }
		ask()
		first.Freeze()
		defer first.Thaw()
		go ask()
		rpctest.Eventually(t, "it is silent", func() bool { return !client.Alive(node.Addr) })
		s.lander.distrust(node)
		return !s.lander.trusts(node) && s.lander.answers(node)
	})
}
