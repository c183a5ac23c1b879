package gateway_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

const topic = "refs/heads/topic"

// pair is a gateway that serves stock Git, and the leader of its every branch.
type pair struct {
	*gatewaytest.Gateway
	t   *testing.T
	url string
	// touched counts the gateway's own reads of topic's packs, and of its record but for the listing's.
	touched atomic.Int64
	// readByLeader counts the leader's reads of any record.
	readByLeader atomic.Int64
	// replica is what the leader's own copy of the shard says of topic, and watermark is its watermark of policy.
	replica   atomic.Pointer[refstore.Entry]
	watermark atomic.Int64
	stopOwner func()
	tip       object.ID
	// scatter has the gateway forget what it listed, as if each request reached another.
	scatter atomic.Bool
	// attachesNothing has the gateway learn only a tip's name from its listing.
	attachesNothing atomic.Bool
}

type ownerCatalog struct {
	cluster.Source
	addr string
}

func (c ownerCatalog) State() *cluster.State {
	state := *c.Source.State()
	state.Nodes = map[cluster.NodeID]cluster.Node{1: {ID: 1, Addr: c.addr, Roles: cluster.RoleGateway}}
	state.Replicas = 0
	return &state
}

type watchedRefs struct {
	refstore.Store
	read  func(refstore.Key)
	local *atomic.Pointer[refstore.Entry]
}

func (s watchedRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	for _, q := range queries {
		if q.Attach == "" {
			s.read(q.Key)
		}
	}
	return s.Store.Read(ctx, queries...)
}

func (s watchedRefs) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	if e := s.local.Load(); e != nil && e.Key == key {
		return *e, true
	}
	return s.Store.ReadLocal(key)
}

type watchedPacks struct {
	packstore.Store
	read func(packstore.Location)
}

func (s watchedPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	s.read(at)
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func newPair(t *testing.T) *pair {
	c := pushtest.NewCluster(t)
	c.SetGrace(time.Hour)
	p := &pair{Gateway: gatewaytest.New(t, c), t: t}
	p.tip = p.First
	credentials, err := rpc.NewCredentials("a secret for this test")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, client := rpc.NewServer(credentials), rpc.NewClient(credentials, "", nil)
	go server.Serve(listener)
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	p.stopOwner = server.Close

	node := func(c *pushtest.Cluster, self cluster.NodeID, server *rpc.Server, watermark func() int64) http.Handler {
		config := p.Config
		config.Lister = advertise.New(c.Store, p.Catalog, func(cluster.ShardID) bool { return false })
		config.Fetcher = fetch.New(c.Store, fetch.Config{})
		if self == 1 {
			p.Cluster.Refs.Attacher = func(ctx context.Context, e refstore.Entry, held string) []byte {
				if p.attachesNothing.Load() {
					return nil
				}
				return config.Fetcher.AttachLastPush(ctx, e, held)
			}
		}
		config.PolicyWatermark = watermark
		owner := ownerCatalog{p.Catalog, listener.Addr().String()}
		config.Forwarder = &forward.Forwarder{
			Catalog: owner, Leaders: owner, RefDB: c.Store.RefDB, Client: client, Server: server, Self: self,
		}
		return gateway.New(config).Handler(http.NotFoundHandler())
	}
	node(c.Gateway(watchedRefs{c.Refs, func(refstore.Key) { p.readByLeader.Add(1) }, &p.replica}, c.Packs), 1, server, p.watermark.Load)
	forwarding := c.Gateway(watchedRefs{c.Refs, func(key refstore.Key) {
		if key.Name == topic {
			p.touched.Add(1)
		}
	}, &p.replica}, watchedPacks{c.Packs, func(at packstore.Location) {
		if at.Name != c.Record(pushtest.Trunk).Line.Packs[0].Name {
			p.touched.Add(1)
		}
	}})
	sticky := node(forwarding, 2, rpc.NewServer(credentials), nil)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.scatter.Load() {
			node(forwarding, 2, rpc.NewServer(credentials), nil).ServeHTTP(w, r)
		} else {
			sticky.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(web.Close)
	p.url = strings.Replace(web.URL, "//", "//ci:"+p.Token(auth.Write)+"@", 1) + "/demo.git"
	return p
}

func (p *pair) push() {
	old := p.tip
	p.tip = p.Client.Commit(pushtest.Files{"f": fmt.Sprint(old)}, old)
	p.Cluster.Push(topic, p.tip, p.Client.Pack(p.tip, old))
}

// fetch has a clone fetch topic, and reports whether the leader did all the work.
func (p *pair) fetch(clone *gittest.Repo) bool {
	p.t.Helper()
	before := p.touched.Load()
	clone.Run("-c", "fetch.fsckObjects=true", "fetch", "--no-tags", p.url, "+topic:topic")
	if got := clone.Run("rev-parse", "topic"); got != p.tip.String() {
		p.t.Fatalf("fetched %s, and the tip is %s", got, p.tip)
	}
	return p.touched.Load() == before
}

// fetchAtLeader pushes and fetches until the leader has done all the work. On a busy machine it may be too slow for that.
func (p *pair) fetchAtLeader(clone *gittest.Repo, pushes int) {
	p.t.Helper()
	for range 30 {
		for range pushes {
			p.push()
		}
		if p.fetch(clone) {
			return
		}
	}
	p.t.Fatal("the gateway always read the record or the packs itself")
}

func (p *pair) clone() *gittest.Repo {
	clone := gittest.New(p.t)
	clone.Run("fetch", p.url, "main:trunk")
	return clone
}

func TestAnOwnerServesTheFetchOfABranch(t *testing.T) {
	p := newPair(t)
	clone := p.clone()
	p.fetchAtLeader(clone, 1) // from the bundle
	p.fetchAtLeader(clone, 2) // The bundle does not fit.
	p.scatter.Store(true)
	p.fetchAtLeader(clone, 1)

	p.stopOwner()
	p.push()
	p.fetch(clone)
}

func TestAnOwnerAnswersAFetchByIDFromItsBundle(t *testing.T) {
	p := newPair(t)
	clone := p.clone()
	p.scatter.Store(true)
	for range 30 { // On a busy machine the bundle may expire.
		before := p.readByLeader.Load()
		if p.push(); p.fetch(clone) && p.readByLeader.Load() == before {
			return
		}
	}
	t.Error("the leader always read the record again")
}

func TestAGatewayReadsTheTagsWhileAnOwnerAnswersFromItsBundle(t *testing.T) {
	p := newPair(t)
	p.attachesNothing.Store(true)
	ahead, behind := p.clone(), p.clone()
	// A clone of one branch does not go back for a tag that its pack lacks.
	cloneTopic := func() (tags string) {
		dir := filepath.Join(t.TempDir(), "topic")
		behind.Run("clone", "--bare", "--reference", ".", "--single-branch", "--branch", "topic", p.url, dir)
		return behind.Run("-C", dir, "tag")
	}
	for try := 0; ; try++ { // On a busy machine the bundle may expire.
		p.push()
		p.replica.Store(&p.Cluster.Refs.Read(t.Context(), refstore.Query{Key: p.Cluster.Record(topic).Key})[0].Entry)
		p.fetch(ahead)
		before := p.readByLeader.Load() + p.touched.Load()
		if cloneTopic(); p.readByLeader.Load()+p.touched.Load() == before {
			break
		} else if try == 30 {
			t.Fatal("the leader always read the seal, or the gateway the branch")
		}
		p.fetch(behind)
	}
	tag := p.Client.Tag("v1", p.tip)
	p.Cluster.Push("refs/tags/v1", tag, p.Client.Pack(tag, p.tip))
	if got := cloneTopic(); got != "v1" {
		t.Errorf("the clone has the tags %q", got)
	}
}

func TestAnOwnerDoesNotListFromItsOwnReplica(t *testing.T) {
	p := newPair(t)
	clone := p.clone()
	p.push()
	behind := p.Cluster.Refs.Read(t.Context(), refstore.Query{Key: p.Cluster.Record(topic).Key})[0].Entry
	p.replica.Store(&behind)
	p.fetchAtLeader(clone, 1)
}

func TestAnOwnerAnswersNoFetchForAGatewayThatMayHaveMissedARevocation(t *testing.T) {
	p := newPair(t)
	clone := p.clone()
	p.fetchAtLeader(clone, 2)
	p.watermark.Store(p.Catalog.State().Revision + 1)
	p.push()
	before := p.touched.Load()
	clone.Run("fetch", "--no-tags", p.url, p.tip.String()) // which needs no listing of the branch
	if p.touched.Load() == before {
		t.Error("the leader answered for it")
	}
}

func (c ownerCatalog) Leader(cluster.Slot) string { return c.addr }
func (ownerCatalog) Doubt(cluster.Slot)           {}

func (ownerCatalog) UntilReplaced(ctx context.Context, _ cluster.Slot, _ string) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}
