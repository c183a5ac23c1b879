package push_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// onlyGateway is a catalog in which one node is the owner of every branch.
type onlyGateway struct {
	*Cluster
	addr string
	// deposed ends when the gateway is to give up on it.
	deposed context.Context
}

func (g onlyGateway) Leader(cluster.Slot) string { return g.addr }
func (onlyGateway) Doubt(cluster.Slot)           {}

func (g onlyGateway) UntilReplaced(ctx context.Context, _ cluster.Slot, _ string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(g.deposed, cancel)
	return ctx, cancel
}

func (g onlyGateway) State() *cluster.State {
	state := g.Cluster.State()
	state.Revision = 2
	state.Nodes = map[cluster.NodeID]cluster.Node{1: {ID: 1, Addr: g.addr, Roles: cluster.RoleGateway}}
	return state
}

// connect makes one gateway the owner of another's pushes, and returns functions that stop it, and that give up on it.
func connect(t *testing.T, gateway, host *Cluster) (stop, depose func()) {
	deposed, depose := context.WithCancel(t.Context())
	credentials, err := rpc.NewCredentials("a secret for this test")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr, server, client := listener.Addr().String(), rpc.NewServer(credentials), rpc.NewClient(credentials, "", nil)
	inner := rpc.NewServer(credentials) // It does not hear that a call was given up, as a paused process would not.
	server.Handle("push.apply", func(ctx context.Context, req []byte) ([]byte, error) {
		return rpc.NewClient(credentials, addr, inner).Call(context.WithoutCancel(ctx), addr, "push.apply", req)
	})
	go server.Serve(listener)
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	join := func(c *Cluster, self cluster.NodeID, server *rpc.Server) {
		only := onlyGateway{host, addr, deposed}
		forwarder := &forward.Forwarder{Catalog: only, Leaders: only, RefDB: c.Store.RefDB, Client: client, Server: server, Self: self}
		c.Pusher = push.New(c.Store, push.Config{ScratchDir: t.TempDir(), Forwarder: forwarder})
	}
	join(host, 1, inner)
	join(gateway, 2, rpc.NewServer(credentials))
	return server.Close, depose
}

func TestAGatewayTouchesNoPackOfAPushThatItsOwnerBuilds(t *testing.T) {
	owner, git, tip := start(t)
	blind := owner.Gateway(owner.Refs, packstore.NewMemory())
	connect(t, blind, owner)
	for range 3 {
		next := edits(git, tip, "src/a", 2)
		// The gateway cannot read trunk, so a try fails only if the owner was too slow to be waited for.
		for tries := 1; blind.Try(topic, next, git.Pack(next, tip)) != nil; tries++ {
			if tries == 50 {
				t.Fatal("the owner never built the push")
			}
		}
		tip = next
	}
	owner.Check(git, topic)
}

func TestAGatewayBuildsWhatItsOwnerCannot(t *testing.T) {
	owner, git, first := start(t)
	gateway := owner.Gateway(owner.Refs, owner.Packs)
	stop, _ := connect(t, gateway, owner)
	tip := edits(git, first, "src/a", 1)
	wantRefusal(t, gateway.Try(topic, tip, git.PackOf(tip)), push.Incomplete)
	stop()
	if err := gateway.Try(topic, tip, git.Pack(tip, first)); err != nil {
		t.Fatal(err)
	}
	owner.Check(git, topic)
}

// tally is a Quota that lets one pack be stored.
type tally struct{ bytes int64 }

var errOverQuota = errors.New("over quota")

func (q *tally) Stored(bytes int64) { q.bytes += bytes }

func (q *tally) MayStore() error {
	if q.bytes > 0 {
		return errOverQuota
	}
	return nil
}

func TestAQuotaCountsWhatAnOwnerStores(t *testing.T) {
	owner, git, first := start(t)
	gateway := owner.Gateway(owner.Refs, owner.Packs)
	connect(t, gateway, owner)
	var quota tally
	for i, want := range []error{nil, errOverQuota} {
		tip := edits(git, first, "src/a", 1)
		req := gateway.Request(fmt.Sprint(topic, i), zero, tip, git.Pack(tip, first))
		req.Quota = &quota
		if err := gateway.Pusher.Push(t.Context(), req)[0].Err; !errors.Is(err, want) {
			t.Errorf("push %d got %v", i, err)
		}
	}
	if stored := storedBytes(owner, topic+"0"); quota.bytes != stored {
		t.Errorf("%d bytes were stored, and %d counted", stored, quota.bytes)
	}
}

func TestALandingIsRememberedOnABranchThatHasAnOwner(t *testing.T) {
	owner, git, first := start(t)
	gateway := owner.Gateway(owner.Refs, owner.Packs)
	connect(t, gateway, owner)
	pushed, landed := edits(git, first, "README", 1), edits(git, first, "src/a", 1)
	req := gateway.Request(topic, zero, landed, git.Pack(landed, first))
	req.Landed = map[object.ID][]object.ID{landed: {pushed}}
	if err := gateway.Pusher.Push(t.Context(), req)[0].Err; err != nil {
		t.Fatal(err)
	}
	if root, err := owner.Store.NewReader(owner.Repo).TipRoot(t.Context(), owner.Record(topic)); !slices.Contains(root.Landed, pushed) {
		t.Errorf("the change would land again: the tip stands for %s, %v", root.Landed, err)
	}
}

func TestAnOwnerThatHasNotHeardOfARuleDoesNotLetAPushBreakIt(t *testing.T) {
	owner, git, first := start(t)
	gateway := owner.Gateway(owner.Refs, owner.Packs)
	connect(t, gateway, owner)
	tip, rival := edits(git, first, "src/a", 1), edits(git, first, "README", 1)
	owner.Push(topic, tip, git.Pack(tip, first))
	ruled := *owner.Repo
	ruled.Rules = []cluster.Rule{{Refs: topic, NoForce: true}}
	gateway.Repo = &ruled
	wantRefusal(t, gateway.Try(topic, rival, git.Pack(rival, first)), push.Policy)
}

func TestUpdatesThatAnOwnerBuildsAreLogged(t *testing.T) {
	const moves = 20
	owner, git, tip := start(t)
	owner.Repo.LogRetention = time.Hour
	gateway := owner.Gateway(owner.Refs, owner.Packs)
	connect(t, gateway, owner)
	for range moves {
		next := edits(git, tip, "src/a", 1)
		gateway.Push(topic, next, git.Pack(next, tip))
		tip = next
	}
	log, err := reflog.Read(t.Context(), gateway.Store, owner.Repo, topic, time.Now().Add(time.Minute), 2*moves)
	if len(log) != moves {
		t.Errorf("the log has %d of %d moves: %v", len(log), moves, err)
	}
}

func TestAnOwnerDoesNotBuildInAnotherRepositoryOfTheSameName(t *testing.T) {
	owner, git, _ := start(t)
	gateway := owner.Gateway(owner.Refs, owner.Packs)
	connect(t, gateway, owner)
	gateway.Repo = &cluster.Repo{ID: owner.Repo.ID + 1, Name: owner.Repo.Name, Trunk: Trunk}
	tip := git.Commit(Files{"unrelated": "history"})
	gateway.Push(topic, tip, git.Pack(tip))
	gateway.Check(git, topic)
}

// An owner's budget earns nothing and belongs to no credential, so only the gateway may let a small push store much.
func TestAnOwnerStoresLittleMoreThanItIsSent(t *testing.T) {
	shrink(t, push.MaxCopyBytes, 4<<10)
	owner, git, first := start(t)
	noise := make([]byte, 100<<10)
	rand.Read(noise)
	tree := git.Tree(Files{"large": string(noise)})
	stored := git.CommitTree(tree, first)
	owner.Push(Trunk, stored, git.Pack(stored, first))
	blind := owner.Gateway(owner.Refs, packstore.NewMemory()) // It cannot build, so a push succeeds only at the owner.
	connect(t, blind, owner)
	builds := func(ref string, tip object.ID) bool {
		for range 50 { // The owner may be too slow to be waited for.
			if blind.Try(ref, tip, git.PackOf(tip)) == nil {
				return true
			}
		}
		return false
	}
	if !builds(topic, git.CommitTree(tree, stored)) {
		t.Error("the owner did not build a commit that borrows the file")
	}
	if builds(topic+"2", git.CommitTree(tree)) {
		t.Error("the owner built a commit that has no parent, and so copies the file")
	}
}

func TestAPushAppliesOnceThoughItsLeaderIsPausedAndForcesRestoreItsOldTip(t *testing.T) {
	for _, paused := range []string{"before its swap", "after its swap", "until the pin has gone"} {
		t.Run(paused, func(t *testing.T) {
			c, git, first := start(t)
			c.Push(topic, first, git.PackOf())
			tip, rival := edits(git, first, "src/a", 1), edits(git, first, "README", 1)
			restore := func() {
				for range 10 { // more updates than a record lists
					c.Push(topic, rival, git.Pack(rival, first))
					c.Push(topic, first, git.PackOf())
				}
			}
			var depose func()
			resume, ended := make(chan struct{}), make(chan struct{})
			pause := func() { depose(); <-resume }
			leader := c.Gateway(pausedReads{swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
				defer close(ended)
				version, err := c.Refs.Swap(ctx, txn)
				if paused == "after its swap" {
					restore()
					pause()
				}
				return version, err
			}}, func() {
				if paused != "after its swap" {
					pause()
				}
			}}, c.Packs)
			gateway := c.Gateway(c.Refs, c.Packs)
			_, depose = connect(t, gateway, leader)
			if err := gateway.Try(topic, tip, git.Pack(tip, first)); err != nil {
				t.Fatal(err)
			}
			if paused != "after its swap" {
				restore()
			}
			if paused == "until the pin has gone" {
				c.Refs.Raise(t.Context(), refstore.Fence{Packs: c.Refs.Advance()})
				for pin := range c.Store.RefDB.Pins(t.Context(), c.Repo.ID, topic) {
					if pin.Kind == refdb.AbortedLine {
						c.Store.RefDB.Remove(t.Context(), pin)
					}
				}
			}
			close(resume)
			<-ended
			if now := c.Record(topic).Tip; now != first {
				t.Error("the push was applied again")
			}
		})
	}
}

func TestAPushWhoseClientLeavesIsCalledOffAtItsPausedLeader(t *testing.T) {
	c, git, first := start(t)
	c.Push(topic, first, git.PackOf())
	ctx, leave := context.WithCancel(t.Context())
	resume, ended := make(chan struct{}), make(chan struct{})
	leader := c.Gateway(pausedReads{swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
		defer close(ended)
		return c.Refs.Swap(ctx, txn)
	}}, func() { leave(); <-resume }}, c.Packs)
	gateway := c.Gateway(cancellable{c.Refs}, c.Packs)
	connect(t, gateway, leader)
	tip := edits(git, first, "src/a", 1)
	err := gateway.Pusher.Push(ctx, gateway.Request(topic, first, tip, git.Pack(tip, first)))[0].Err
	close(resume)
	if <-ended; c.Record(topic).Tip != first {
		t.Errorf("the push was applied after it had ended with %v", err)
	}
}

// cancellable is a store that sends nothing for a caller who has given up.
type cancellable struct{ refstore.Store }

func (s cancellable) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	return s.Store.Swap(ctx, txn)
}

// pausedReads is a replica that is slow to read.
type pausedReads struct {
	refstore.Store
	pause func()
}

func (s pausedReads) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	s.pause()
	return besideReplica{s.Store}.ReadLocal(key)
}

func TestALeaderDoesNotVouchForACredentialThatItsGatewayCheckedBeforeARevocation(t *testing.T) {
	leader, git, first := start(t)
	gateway := leader.Gateway(leader.Refs, leader.Packs)
	connect(t, gateway, leader)
	leader.Refs.Raise(t.Context(), refstore.Fence{Policy: 2})
	tip, errRevoked := edits(git, first, "src/a", 1), errors.New("revoked")
	req := gateway.Request(topic, zero, tip, git.Pack(tip, first))
	req.Recheck = func(_ context.Context, watermark int64) (*cluster.State, error) {
		if watermark > gateway.State().Revision {
			return nil, errRevoked
		}
		return gateway.State(), nil
	}
	if err := gateway.Pusher.Push(t.Context(), req)[0].Err; !errors.Is(err, errRevoked) || leader.Record(topic).Exists() {
		t.Errorf("the push gave %v", err)
	}
}
