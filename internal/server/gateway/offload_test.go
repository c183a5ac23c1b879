package gateway_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/offload"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
)

// fullGateway is one that hands all that it can to a taker.
type fullGateway struct {
	*pair
	port        *rpctest.Port
	full, taker *gateway.Gateway
	caller      admit.Caller
	// ownReads counts its reads of records.
	ownReads atomic.Int64
	// takerIsCutOff keeps the taker from vouching for a credential.
	takerIsCutOff atomic.Bool
}

func newFullGateway(t *testing.T) *fullGateway {
	c := pushtest.NewCluster(t)
	f := &fullGateway{pair: &pair{Gateway: gatewaytest.New(t, c), t: t}, port: rpctest.NewPort(t)}
	f.tip = f.First
	credentials := rpctest.Credentials(t)
	server, client := rpc.NewServer(credentials), rpc.NewClient(credentials, "", nil)
	go server.Serve(f.port.Listen())
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	f.stopOwner = server.Close

	node := func(c *pushtest.Cluster, server *rpc.Server, touch func(context.Context) error) *gateway.Gateway {
		config := f.Config
		config.Lister = advertise.New(c.Store, f.Catalog, func(cluster.ShardID) bool { return false })
		config.Fetcher, config.Touch = fetch.New(c.Store, fetch.Config{}), touch
		config.Offloader = &offload.Offloader{Config: offload.Config{
			Catalog: ownerCatalog{f.Catalog, f.port.Addr}, Client: client, Server: server, Self: net.JoinHostPort("full", "1"),
			Ready: func() bool { return true }, Load: func() (time.Duration, int) { return time.Second, 1000 },
		}}
		return gateway.New(config)
	}
	f.taker = node(c, server, func(context.Context) error {
		if f.takerIsCutOff.Load() {
			return refstore.ErrUnavailable
		}
		return nil
	})
	full := node(c.Gateway(watchedRefs{c.Refs, func(refstore.Key) { f.ownReads.Add(1) }, &f.replica}, c.Packs), rpc.NewServer(credentials), nil)
	go full.Offloader.Run(t.Context())
	rpctest.Eventually(t, "it has given every share away", full.Offloader.ClaimRelief)
	web := httptest.NewServer(full.Handler(http.NotFoundHandler()))
	t.Cleanup(web.Close)
	token := f.Token(auth.Write, func(c *auth.Credential) { f.caller = admit.Caller{Credential: c.ID, User: "ci"} })
	f.full, f.url = full, strings.Replace(web.URL, "//", "//ci:"+token+"@", 1)+"/demo.git"
	return f
}

// awaitOffloaded pushes and fetches until the taker has done all the reading. On a busy machine it may be too slow for that.
func (f *fullGateway) awaitOffloaded(clone *gittest.Repo) {
	rpctest.Eventually(f.t, "the taker serves a fetch and a push's advertisement", func() bool {
		f.push()
		f.fetch(clone)
		clone.Run("push", f.url, "topic:refs/heads/"+rand.Text()) // Tries that all came to nothing would be served by its own gateway.
		before := f.ownReads.Load()
		f.push()
		f.fetch(clone)
		clone.Run("push", "--dry-run", f.url, "topic:refs/heads/other")
		return f.ownReads.Load() == before
	})
}

func TestAFullGatewayHasAnotherServeItsShortReadsAndServesTheRestItself(t *testing.T) {
	f := newFullGateway(t)
	clone := f.clone()
	f.awaitOffloaded(clone)

	clone.Run("push", f.url, "topic:refs/heads/pushed")
	if got := f.Cluster.Record("refs/heads/pushed").Tip; got != f.tip {
		t.Errorf("the push left %s", got)
	}
	var long strings.Builder
	for long.Len() < 1<<20 {
		long.WriteString(rand.Text())
	}
	old := f.tip
	f.tip = f.Client.Commit(pushtest.Files{"long": long.String()}, old)
	f.Cluster.Push(topic, f.tip, f.Client.Pack(f.tip, old))
	f.fetch(clone)

	if out, err := clone.Try(nil, "ls-remote", strings.Replace(f.url, "demo.git", "absent.git", 1)); err == nil {
		t.Errorf("a repository that is absent lists %q", out)
	}
}

func TestOnlyAClientsOwnGatewayTakesItForARacer(t *testing.T) {
	f := newFullGateway(t)
	clone := f.clone()
	f.push()
	f.fetch(clone)
	for i := range 6 {
		clone.Run("push", f.url, fmt.Sprint("topic:refs/heads/pushed", i))
	}
	if at := f.taker.Fruitless(f.caller) + f.full.Fruitless(f.caller); at > 0 {
		t.Errorf("%d tries count as fruitless, though each was a push that landed", at)
	}
	rpctest.Eventually(t, "its own gateway counts those that come to nothing", func() bool {
		clone.Run("push", "--dry-run", f.url, "topic:refs/heads/other")
		return f.full.Fruitless(f.caller) > 1
	})
}

// stalledClient times out at each read of its body.
type stalledClient struct {
	*httptest.ResponseRecorder
	reads    int
	deadline time.Time
}

func (c *stalledClient) Read([]byte) (int, error) {
	c.reads++
	return 0, os.ErrDeadlineExceeded
}

func (c *stalledClient) SetReadDeadline(t time.Time) error {
	c.deadline = t
	return nil
}

func TestAFullGatewayWaitsOnlyOnceForABodyThatHasStalled(t *testing.T) {
	f := newFullGateway(t)
	rpctest.Eventually(t, "a request that is to be offloaded leaves no wait for its rest", func() bool {
		client := &stalledClient{ResponseRecorder: httptest.NewRecorder()}
		r := httptest.NewRequest(http.MethodPost, uploadPack, client)
		r.ContentLength = 100
		r.SetBasicAuth("ci", f.Token(auth.Read))
		f.full.Handler(nil).ServeHTTP(client, r)
		if !strings.Contains(client.Body.String(), "stalled") || client.reads != 1 {
			t.Fatalf("after %d waits it was told %q", client.reads, client.Body)
		}
		return !client.deadline.After(time.Now())
	})
}

func TestNoClientSeesTheTroubleOfATaker(t *testing.T) {
	f := newFullGateway(t)
	clone := f.clone()
	for _, trouble := range []struct{ begin, end func() }{
		{func() { f.takerIsCutOff.Store(true) }, func() { f.takerIsCutOff.Store(false) }},
		{f.port.Freeze, f.port.Thaw},
		{f.stopOwner, func() {}},
	} {
		f.awaitOffloaded(clone)
		trouble.begin()
		clone.Run("push", "--dry-run", f.url, "topic:refs/heads/other")
		f.push()
		f.fetch(clone)
		trouble.end()
	}
}

func TestAFullGatewayStillTellsAFetchWhatItsListingCouldNotKeep(t *testing.T) {
	const glob = "refs/heads/agents/a/*:refs/remotes/a/*"
	for name, arrange := range map[string]func(*fullGateway, *gittest.Repo) (refspec string){
		"the pack is too long for the taker": func(f *fullGateway, _ *gittest.Repo) string {
			long := make([]byte, 1<<20)
			rand.Read(long)
			tip := f.Client.Commit(pushtest.Files{"long": string(long)}, f.First)
			f.Cluster.Push("refs/heads/agents/a/long", tip, f.Client.Pack(tip, f.First))
			return glob
		},
		"the taker has declined the listing": func(f *fullGateway, clone *gittest.Repo) string {
			f.takerIsCutOff.Store(true)
			clone.Run("fetch", "--no-tags", f.url, glob) // It needs no pack, so it cannot be told.
			f.takerIsCutOff.Store(false)
			f.push()
			return "+topic:topic"
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFullGateway(t)
			clone := f.clone()
			f.awaitOffloaded(clone)
			f.Catalog.UpdateRepo(t.Context(), "demo", func(repo *cluster.Repo) error {
				repo.Listing.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"})
				return nil
			})
			for i := range 1001 {
				f.Cluster.Push(fmt.Sprint("refs/heads/agents/a/", i), f.First, nil)
			}
			said, err := clone.Command("fetch", "--no-tags", f.url, arrange(f, clone)).CombinedOutput()
			if err != nil || !strings.Contains(string(said), "too many unlisted refs") {
				t.Errorf("the fetch ended in %v, and began %.300q", err, said)
			}
		})
	}
}
