package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// The permits here bound the work that has passed the gate (gate.go), and waits for other nodes or for clients.
//
// A short request, whose client cannot keep us waiting, works with one of the node's permits. On its way there it
// passes the queue of its ref and the window of a shard (window.go), so that a hot ref or a late shard can take only some of
// those permits (promise 5). It keeps them however long a shard takes, or admission would not see the overload.
// A long transfer takes none of them, and has queues of its own.
const (
	// A node has nodePermits, and up to widePermits while requests stay quick. It is the gate that goes by the cores.
	nodePermits, widePermits = 256, 1024
	// One shard's requests may take shardSixteenths of the permits, and one ref's may take refPermits. Any two shards
	// must overfill the node, since an advertisement can be shed only while it waits.
	shardSixteenths = 9
	refPermits      = 4

	// An upload comes to have up to uploadBytes. If more began than fit, each would get a part, and wait for the others.
	uploadBytes     = 6 << 20
	uploadPermits   = 256
	downloadPermits = 512
	asidePermits    = 512
	apiPermits      = 64
	// One credential may have as many streamed requests open as can upload and download at once. Its pushes and its fetches
	// count apart, so that no push waits behind a clone.
	streamPermits = uploadPermits + downloadPermits

	maxWaiting    = 8192
	maxRefWaiting = 1024
	maxLanders    = 1024

	// Requests of up to maxBufferedBytes are read before they are admitted, into bufferBudgetBytes in all.
	// That is the most that Git sends without chunking. The smallest cost little more than their
	// connections, and do not count, so that slow clients cannot use up what they need.
	freeBufferedBytes = 64 << 10
	bufferBudgetBytes = 128 << 20
	// One connection can carry hundreds of the smallest, so one credential's have openBudgetBytes in all. Each counts as
	// openRequestBytes, and its body.
	openBudgetBytes, openRequestBytes = 512 << 20, 32 << 10
	// Once a trust has no more of that, its subjects have spareOpenBytes, and each of them subjectSpareOpenBytes.
	spareOpenBytes, subjectSpareOpenBytes = 64 << 20, 2 << 20
)

// maxBufferedBytes is the size of the largest request that is read whole before it gets a permit.
var maxBufferedBytes = limit.Of[int64](1<<20, 4<<10)

// InTurn runs the work of a call to the API with one of the API's permits. An administrator is never kept waiting, since
// they may be coming to end an overload.
func (c *Call) InTurn(ctx context.Context, work func() error) error {
	return c.inTurnAs(ctx, admit.New, work)
}

func (c *Call) inTurnAs(ctx context.Context, stage admit.Stage, work func() error) error {
	defer c.permits.end()
	c.isDocument = true
	if c.Who.Access != auth.Admin {
		if err := c.permits.beginShort(enter(ctx, &c.permits, c.permits.gateway.admission.api, struct{}{}, stage)); err != nil {
			return err
		}
	}
	return work()
}

// Hold sets how much memory the call keeps while it waits for its client. It fails if its credential or the node has too much.
func (c *Call) Hold(bytes int64) error {
	c.releaseMemory()
	if !budget.Memory.Take(c.Who.ID, bytes+openRequestBytes, budget.SizeOf(bytes)) {
		return admit.ErrOverloaded
	}
	c.heldBytes, c.holdsSpare = bytes+openRequestBytes, false
	within := c.countHeld(+1)
	if !within && c.Who.Subject != "" {
		c.countHeld(-1)
		c.holdsSpare = true
		within = c.countHeld(+1)
	}
	if !within {
		c.releaseMemory()
		return admit.ErrOverloaded
	}
	return nil
}

func (c *Call) countHeld(sign int64) (within bool) {
	a, bytes := c.permits.gateway.admission, sign*c.heldBytes
	if !c.holdsSpare {
		return a.open.Add(c.Who.ID, bytes)
	}
	within = a.subjectSpareOpen.Add(c.Who.ID+" "+c.Who.Subject, bytes)
	return a.spareOpen.Add(c.Who.ID, bytes) && within
}

// releaseMemory gives back the memory that the call holds.
func (c *Call) releaseMemory() {
	if c.heldBytes > 0 {
		c.countHeld(-1)
		budget.Memory.Give(c.Who.ID, c.heldBytes)
		c.heldBytes = 0
	}
}

// Work that might keep the node's permits from everyone else has a bulkhead: permits of its own, by what it waits for.
const theBucket, theIndexer, theService, severalShards = "bucket", "indexer", "service", "shards"

// refQueue names a ref's queue. Pushes of several refs have a second one, since they keep its permit while they wait for the next ref's.
type refQueue struct {
	key       refstore.Key
	ofSeveral bool
}

type admission struct {
	overload *admit.Overload

	refs   *admit.Queues[refQueue]
	shards *admit.Queues[cluster.ShardID]
	aside  *admit.Queues[string]

	node, uploads, downloads, api *admit.Queues[struct{}]

	streams *admit.Queues[streamKey]
	buffers *semaphore.Weighted

	open, spareOpen, subjectSpareOpen admit.Shares
	// landers have lately had a change taken by the merge queue.
	landers *otter.Cache[admit.Caller, struct{}]
}

func newAdmission() *admission {
	overload := new(admit.Overload)
	node := admit.NewWideningQueues[struct{}]("node", nodePermits, widePermits, maxWaiting).NarrowIn(overload)
	return &admission{
		overload:  overload,
		refs:      admit.NewQueues[refQueue]("ref", refPermits, maxRefWaiting),
		shards:    admit.NewSubqueues[cluster.ShardID]("shard", node, shardSixteenths),
		node:      node,
		uploads:   admit.NewQueues[struct{}]("upload", budget.Memory.Fits(uploadBytes, uploadPermits), maxWaiting).WithSpares(),
		downloads: admit.NewQueues[struct{}]("download", downloadPermits, maxWaiting).WithSpares(),
		aside:     admit.NewQueues[string]("aside", asidePermits, maxWaiting),
		api:       admit.NewQueues[struct{}]("api", apiPermits, maxWaiting),
		streams:   admit.NewQueues[streamKey]("credential_stream", streamPermits, maxWaiting).WithSpares(),
		buffers:   semaphore.NewWeighted(bufferBudgetBytes),
		open:      admit.Shares{Most: openBudgetBytes},
		spareOpen: admit.Shares{Most: spareOpenBytes},

		subjectSpareOpen: admit.Shares{Most: subjectSpareOpenBytes},
		landers:          otter.Must(&otter.Options[admit.Caller, struct{}]{MaximumSize: maxLanders}),
	}
}

// permits are the places that one request holds in the queues. The usual request takes up to three, always in this order:
//
//	ref -> shard -> node
//
// The node's permits are for short work. So a request that turns out to be long, or that waits for the bucket or the indexer,
// gives back all that it has and joins the queue for such requests instead: see becomeLong and awaiting.
type permits struct {
	gateway *Gateway
	call    *Call
	// pushes is set, before any permit is taken, for a push and for its advertisement.
	pushes bool
	// working is set while it holds one of the node's permits.
	working atomic.Bool
	// short is set from then until it turns out to be long, even if it has stepped aside meanwhile.
	short atomic.Bool

	// mu guards leaves, since any goroutine that works for the request may find that it is long.
	mu     sync.Mutex
	leaves []func()
	// first is where leaves begins.
	first [4]func()
	// uncount is set while the request counts towards an overload. A long one does not, since those may pile up.
	uncount func()
}

func enter[K comparable](ctx context.Context, p *permits, queues *admit.Queues[K], key K, stage admit.Stage) error {
	leave, err := queues.Enter(ctx, key, p.call.caller(), stage)
	if err == nil {
		p.onEnd(leave)
	}
	return err
}

func (p *permits) onEnd(leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leaves == nil {
		p.leaves = p.first[:0]
	}
	p.leaves = append(p.leaves, leave)
}

// enterNode takes one of the node's permits.
func (p *permits) enterNode(ctx context.Context) error {
	return p.beginShort(enter(ctx, p, p.gateway.admission.node, struct{}{}, p.call.stage()))
}

// beginShort marks a request that has got its last permit, so that it makes way if it turns out to be long.
func (p *permits) beginShort(err error) error {
	p.working.Store(err == nil)
	p.short.Store(err == nil)
	return err
}

// enterRefs is enterNode for a push. The refs must be in order, so that no two pushes wait for each other.
func (p *permits) enterRefs(ctx context.Context, refs []string) error {
	shards := make([]cluster.ShardID, len(refs))
	for i, ref := range refs {
		shards[i] = p.shardOf(ref)
	}
	ctx, stop := p.gateway.whileUp(ctx, timeouts.ShardCall, shards...)
	defer stop()
	for _, ref := range refs {
		if err := enter(ctx, p, p.gateway.admission.refs, refQueue{p.key(ref), len(refs) > 1}, admit.Begun); err != nil {
			return err
		}
	}
	if slices.Min(shards) == slices.Max(shards) {
		return p.enterShard(ctx, shards[0], p.needsOfUpdate)
	}
	return p.enterSpanning(ctx)
}

func (p *permits) needsOfUpdate() advertise.Needs {
	return p.gateway.Lister.NeedsOfUpdate(p.call.Caller)
}

// enterSpanning is enterNode for a push that needs several shards. A dead one would have it take a live one's permits.
func (p *permits) enterSpanning(ctx context.Context) error {
	return p.beginShort(enter(ctx, p, p.gateway.admission.aside, severalShards, admit.Begun))
}

func (p *permits) key(ref string) refstore.Key {
	return refstore.Key{Kind: refstore.KindRef, Repo: p.call.Repo.ID, Name: ref}
}

// upload admits a push that is long, or goes at the pace of its client.
func (p *permits) upload(ctx context.Context) error {
	p.mu.Lock()
	p.stopCounting()
	p.mu.Unlock()
	return enter(ctx, p, p.gateway.admission.uploads, struct{}{}, admit.Bulk)
}

// download admits a fetch that goes at the pace of its client, and gives up any permit that it had.
func (p *permits) download(ctx context.Context) error {
	p.end()
	return enter(ctx, p, p.gateway.admission.downloads, struct{}{}, admit.Download)
}

// becomeLong moves a request that has turned out to be long to the queue for such requests, if it was admitted as a
// short one. Pushes have their own, so that none waits behind a clone.
func (p *permits) becomeLong(ctx context.Context) error {
	if !p.short.Swap(false) {
		return nil
	}
	if p.call.Offloaded {
		return p.call.decline()
	}
	if !p.pushes {
		return p.download(ctx)
	}
	p.end()
	return p.upload(ctx)
}

// awaiting returns a function that moves a request to the queue of what keeps it waiting, if it has one of the node's permits.
// So a bucket that hangs delays only those who need it.
func (p *permits) awaiting(what string) func(context.Context) error {
	return func(ctx context.Context) error {
		if !p.stepAside() {
			return nil
		}
		return enter(ctx, p, p.gateway.admission.aside, what, admit.Begun)
	}
}

// stepAside gives back the permits of a request that has one of the node's, and reports whether it had.
func (p *permits) stepAside() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	working := p.working.Load()
	if working {
		p.leaveAll()
	}
	return working
}

func (p *permits) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.short.Store(false)
	p.leaveAll()
}

func (p *permits) stopCounting() {
	if p.uncount != nil {
		p.uncount()
		p.uncount = nil
	}
}

func (p *permits) leaveAll() {
	p.stopCounting()
	p.working.Store(false)
	for _, leave := range p.leaves {
		leave()
	}
	p.leaves = p.leaves[:0]
}
