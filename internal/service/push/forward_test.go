package push_test

import (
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
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// onlyGateway is a catalog in which one node is the owner of every branch.
type onlyGateway struct {
	*Cluster
	addr string
}

func (g onlyGateway) State() *cluster.State {
	state := g.Cluster.State()
	state.Nodes = map[cluster.NodeID]cluster.Node{1: {ID: 1, Addr: g.addr, Roles: cluster.RoleGateway}}
	return state
}

// connect makes one gateway the owner of another's pushes, and returns the function that stops it.
func connect(t *testing.T, gateway, host *Cluster) (stop func()) {
	credentials, err := rpc.NewCredentials("a secret for this test")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr, server, client := listener.Addr().String(), rpc.NewServer(credentials), rpc.NewClient(credentials, "", nil)
	go server.Serve(listener)
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	join := func(c *Cluster, self cluster.NodeID, server *rpc.Server) {
		forwarder := &forward.Forwarder{Catalog: onlyGateway{host, addr}, RefDB: c.Store.RefDB, Client: client, Server: server, Self: self}
		c.Pusher = push.New(c.Store, push.Config{ScratchDir: t.TempDir(), Forwarder: forwarder})
	}
	join(host, 1, server)
	join(gateway, 2, rpc.NewServer(credentials))
	return server.Close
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
	stop := connect(t, gateway, owner)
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
