// Package gateway is the front end for Git clients, over HTTP (http.go) or SSH (ssh.go). It owns authentication,
// admission control and the wording of errors, and stores nothing.
//
// Every request passes one wrapper (wrapper.go), the API's too (endpoint.go). All that follows is shared between
// transports, and starts in advertise.go for a listing, in receive.go for a push and in upload.go for a fetch.
//
// Every refusal reaches the user's terminal, and no client, however slow or greedy, can hold what others need (I7).
package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/activity"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/offload"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// Git's names for its two services.
const (
	servicePush  = "git-receive-pack"
	serviceFetch = "git-upload-pack"
)

// The words for what a call asks, in metrics and logs.
const (
	opAdvertisePush  = "advertise_push"
	opPush           = "push"
	opAdvertiseFetch = "advertise_fetch"
	opListRefs       = "list_refs"
	opFetch          = "fetch"
	opDownload       = "download"
)

// maxDiscardedBytes bounds what is read of a push that has been refused. It is well above the size
// limit of a pack, so that the author of an oversized one is told of that limit.
const maxDiscardedBytes = 64 << 30

// Config is what a Gateway stands on.
type Config struct {
	Catalog *catalog.Catalog
	Lister  *advertise.Lister
	Pusher  *push.Pusher
	Lander  *mergequeue.Lander
	Fetcher *fetch.Fetcher
	Quotas  *quota.Meter
	RefDB   *refdb.DB
	// Tokens, if not nil, is a checker that the gateway shares with the rest of its node.
	Tokens *auth.Checker
	// ObjectDB has the files of Git LFS. PublicURL is where a client that came over SSH is sent for them.
	ObjectDB  *objectdb.Store
	PublicURL string
	// ShardDown, if not nil, reports whether no member of a shard has answered for a while.
	ShardDown func(cluster.ShardID) bool
	// LateShards, if not nil, returns those that are keeping this node waiting, the latest first.
	LateShards func() []cluster.ShardID
	// PolicyWatermark, if not nil, is the oldest revision of the catalog that the shards are known to accept.
	PolicyWatermark func() int64
	// Touch, if not nil, fails unless a shard has lately been heard from, and so PolicyWatermark is recent.
	Touch func(context.Context) error
	// DiskFailed, if not nil, reports whether this node's disk has stopped taking writes.
	DiskFailed func() bool
	// Forwarder, if not nil, shares the work of fetches with other gateways.
	Forwarder *forward.Forwarder
	// Offloader, if not nil, has other gateways serve some requests while this one is the fuller.
	Offloader *offload.Offloader
	// Activity, if not nil, is told of each request, and each attempt to update a ref.
	Activity *activity.Monitor
	// SlowRequest, if not zero, is in place of DefaultSlowRequest.
	SlowRequest time.Duration
}

// Gateway serves Git clients. It holds nothing durable, and is safe for concurrent use.
type Gateway struct {
	Config
	admission  *admission
	contention *contention
	logs       *logs
	watcher    watcher
	// forwarding limits the rate of fetches that go to the leader of a branch's shard.
	forwarding *admit.Pacer
	recipes    *recipe.Server
	// offloaded counts the requests that other gateways are serving for this one.
	offloaded atomic.Int32
}

// New returns a Gateway.
func New(config Config) *Gateway {
	if config.Tokens == nil {
		config.Tokens = auth.NewChecker(config.Catalog)
	}
	g := &Gateway{
		Config: config, admission: newAdmission(), logs: newLogs(),
		contention: &contention{pacer: admit.NewPacer(cluster.Slots, contentionInterval, contentionBurst, maxContentionDelay)},
		forwarding: admit.NewPacer(cluster.Slots, time.Second/forwardedFetchRate, forwardedFetchBurst, 0),
	}
	if g.ObjectDB != nil {
		g.recipes = recipe.NewServer(g.ObjectDB.Packs, func() []byte { return g.Catalog.Keys().Links }, g.RefDB.Grace)
	}
	g.Forwarder.Serve(methodFetch, budget.Light, g.serveForwardedFetch)
	g.Offloader.Serve(g.serveOffloaded)
	return g
}

// exchange is a Git request and its answer, as the services see them on any transport.
type exchange struct {
	// Call points at call, which saves an allocation.
	*Call
	call Call
	// in is what the client sends. If buffered is set it is all in memory, and cannot keep us waiting.
	in       io.Reader
	buffered bool
	// lateBytes is how much of a buffered body came after the credential had expired.
	lateBytes int
	// streamed is the body behind in, if that comes over HTTP and is not buffered.
	streamed *pacedReader
	// encoded is set if in is larger than what the client sent.
	encoded bool
	// body, until it is released, has a buffered request, for which bodyCharge is taken from the node's buffers.
	body       *bytes.Buffer
	bodyCharge int64
	// leaveStream is set if the request has a permit from admitStream.
	leaveStream func()
	out         output

	// stateless is set over HTTP, where each round of a negotiation is a request of its own.
	stateless bool
	// cacheRoom is what a distant cache has said that it can take of a recipe, if one has passed the request on.
	cacheRoom int64
	// request is set over HTTP.
	request *http.Request
	// packUnread is set while the client may still be sending a pack.
	packUnread bool
	// told is set once the client has been told how the exchange ended.
	told bool
}

func (g *Gateway) newExchange(ctx context.Context, op, from string) *exchange {
	x := new(exchange)
	x.Call = g.begin(&x.call, op, from)
	x.out = output{ctx: ctx, call: x.Call}
	return x
}

// serveExchange takes a Git request through the wrapper. What the answer still holds by then may be sent.
func (g *Gateway) serveExchange(ctx context.Context, x *exchange, identify func() error, work func(context.Context) error) *Problem {
	defer x.releaseShared()
	x.limits, x.proof = &budget.Fetch, OwnReads
	switch x.op {
	case opAdvertisePush:
		x.proof = InTouch // It does without any shard that is down.
	case opPush:
		x.MustTell()
		x.limits = &budget.Push
		if x.encoded { // It would earn a thousand times what it had sent.
			x.limits = new(budget.Push)
			x.limits.WorkRatio, x.limits.WrittenRatio = 0, 0
		}
	}
	return g.wrap(ctx, x.Call, identify, func(ctx context.Context) error {
		x.out.ctx = ctx
		err := panics.Guard(func() error { return work(ctx) })
		if err != nil {
			return cmp.Or(x.out.vet(x.vet), err)
		}
		return x.out.vet(x.vetPart)
	})
}

// releaseShared gives back the permits and memory that other requests may be waiting for.
func (x *exchange) releaseShared() {
	x.permits.end()
	if x.body != nil {
		x.body.Reset()
		bodyBuffers.Put(x.body)
		x.permits.gateway.admission.buffers.Release(x.bodyCharge)
		x.in, x.body = nil, nil
	}
}

func (x *exchange) close() {
	x.releaseShared()
	x.out.release()
	x.releaseMemory()
	if x.leaveStream != nil {
		x.leaveStream()
	}
}

// finishReading consumes the rest of an HTTP request. If it is answered sooner, Git sends what is
// left as a string of new, malformed requests, and the user never sees the answer.
func (x *exchange) finishReading() {
	if x.stateless && !x.buffered {
		_, _ = io.CopyN(io.Discard, x.in, maxDiscardedBytes) // A client that has gone needs no answer.
	}
}

// tell gives the client a problem as the end of a message in Git's protocol.
func (x *exchange) tell(problem *Problem) {
	if !x.told || x.out.err != nil { // A failed output has lost what it held, along with whatever that told.
		x.out.retract()
		_ = x.out.position.BreakOff(&x.out, x.quote(problem.Message)) // There is no one else to tell.
	}
}

// ignoreEOF is for a client that may hang up instead of asking for anything.
func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
