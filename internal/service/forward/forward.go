// Package forward is request affinity: it sends the work on a branch to where the branch is stored. A gateway that a
// load balancer chose has neither the branch's record nor its packs, and would ask for them one call after another.
// The leader of the branch's shard has both on its own disk. This package finds the leader, and
// bounds both the wait for it and the work that it takes on.
//
// A leader only ever saves time. If it declines, or falls silent, the gateway that asked does the work itself. One that is full has
// the gateway wait, since to do the work elsewhere would take more of the same three machines.
package forward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A node works on forwardedPerCore of other gateways' requests at once for each core, and up to widePerCore while they are quick.
	forwardedPerCore, widePerCore = 32, 128
	maxWaiting                    = 4096
	// A gateway asks a full leader up to maxAsks times, and at most once in each timeouts.Quorum.
	maxAsks = 30
)

// ErrDeclined is all that a leader says of work that it did not do. The gateway, which knows what its
// caller was shown, finds the reason for itself.
var ErrDeclined = rpc.NewError("forward.declined", "the shard's leader did not take this request")

var errFull = fmt.Errorf("%w: %w", ErrDeclined, admit.ErrOverloaded)

// Leaders is what a node knows of who leads the shard of each slot. *shards.Client is one.
type Leaders interface {
	// Leader returns an address, or "" if none is known. Doubt has that checked, in the background.
	Leader(cluster.Slot) string
	Doubt(cluster.Slot)
	// UntilReplaced returns a context that ends if another member takes over from a leader that has fallen silent.
	UntilReplaced(ctx context.Context, slot cluster.Slot, addr string) (context.Context, context.CancelFunc)
}

// Forwarder sends one node's requests to the leaders of branches, and serves those that are sent to it. A nil
// Forwarder does neither.
type Forwarder struct {
	Catalog cluster.Source
	RefDB   *refdb.DB
	Leaders Leaders
	Client  *rpc.Client
	Server  *rpc.Server
	Self    cluster.NodeID

	// others holds the addresses of the other gateways.
	others cluster.Memo[map[string]bool]
}

// LeaderOf returns the address of the leader of a ref's shard, or "" if this node had better do the work.
func (f *Forwarder) LeaderOf(repo *cluster.Repo, ref string) string {
	// Every gateway keeps a shared line at hand, and a hot one would swamp its leader.
	if f == nil || ref == repo.Trunk || f.RefDB.KnownShared(repo.ID, ref) {
		return ""
	}
	// Where every gateway has every pack on its own disk, the trip to a leader costs what it saves.
	state := f.Catalog.State()
	if len(state.Nodes) <= state.Replicas {
		return ""
	}
	addr := f.Leaders.Leader(BranchOf(repo, ref).slot())
	if !f.others.Of(state, f.otherGateways)[addr] || !f.Client.Alive(addr) { // To go round a slow leader would only give it more to do.
		return ""
	}
	return addr
}

func (f *Forwarder) otherGateways(state *cluster.State) map[string]bool {
	others := map[string]bool{}
	for _, n := range state.Working(cluster.RoleGateway) {
		others[n.Addr] = n.ID != f.Self
	}
	return others
}

// Entrust calls a leader for work that is costly to call off. It waits for as long as it would for a swap.
func (f *Forwarder) Entrust(ctx context.Context, addr string, b Branch, m rpc.Method, request []byte) ([]byte, error) {
	refstore.DeadlineOf(ctx).Begin()
	ctx, stop := f.Leaders.UntilReplaced(ctx, b.slot(), addr)
	defer stop()
	return f.callInTurn(ctx, addr, m, request)
}

// callInTurn repeats a call for as long as the leader says that it is full.
func (f *Forwarder) callInTurn(ctx context.Context, addr string, m rpc.Method, request []byte) (reply []byte, err error) {
	who := caller(budget.CallerOf(ctx))
	request = message.Append(request, who.fields)
	for range maxAsks {
		began := time.Now()
		call, cancel := timeouts.WithStretched(ctx, timeouts.ShardCall)
		reply, err = f.Client.Call(call, addr, m, request)
		cancel()
		if !errors.Is(err, admit.ErrOverloaded) {
			break
		}
		if !wait.For(ctx, timeouts.Quorum-time.Since(began)) {
			return nil, ErrDeclined
		}
	}
	return reply, err
}

// caller is whom a gateway asks for. Its fields follow those of any request.
type caller admit.Caller

func (who *caller) fields(c *message.Codec) {
	message.Text(c, 100, &who.Credential)
	message.Text(c, 101, &who.User)
}

// Undone reports whether the error of a call shows that the leader has done nothing, and never will.
func Undone(err error) bool { return errors.Is(err, rpc.ErrNotSent) || errors.Is(err, ErrDeclined) }

// Doubt has this node check who leads a branch's shard.
func (f *Forwarder) Doubt(b Branch) { f.Leaders.Doubt(b.slot()) }

// Ask calls a leader for work that the gateway can do instead. To leave one that is merely late is a second attempt.
func (f *Forwarder) Ask(ctx context.Context, addr string, m rpc.Method, request []byte) ([]byte, error) {
	ctx, cancel := timeouts.Watch(ctx, timeouts.Forward, func(context.Context) bool { return f.Client.Allowance.Spend(1) })
	defer cancel()
	ctx, stop := rpc.WhileHealthy(ctx, f.Client.Healthy, addr, timeouts.ForwardToSilent)
	defer stop()
	return f.callInTurn(ctx, addr, m, request)
}

// Serve has this node do one kind of work for other gateways, a bounded amount at a time and within limits (I7). The
// gateway that asks has admitted the caller, and will confirm their credential. The work keeps no part of its reply.
func (f *Forwarder) Serve(m rpc.Method, limits budget.Limits, work rpc.Handler) {
	if f == nil {
		return
	}
	permits := admit.NewWideningQueues[struct{}]("forwarded", forwardedPerCore*cores.Count, widePerCore*cores.Count, maxWaiting)
	f.Server.HandleRecycling(m, func(ctx context.Context, request []byte) ([]byte, error) {
		var who caller
		if err := message.Decode(request, who.fields); err != nil {
			return nil, ErrDeclined
		}
		// It begins no work that its gateway has too little time left to wait for.
		leave := permits.TryEnter(struct{}{}, admit.Caller(who), admit.Begun)
		if leave == nil {
			brief, cancel := context.WithTimeout(ctx, timeouts.Quorum)
			defer cancel()
			if leave, _ = permits.Enter(brief, struct{}{}, admit.Caller(who), admit.Begun); leave == nil {
				return nil, errFull
			}
		}
		defer leave()
		ctx, spent := budget.Start(ctx, budget.Request{Limits: limits})
		defer spent.End()
		reply, err := work(ctx, request)
		if err != nil {
			return nil, ErrDeclined
		}
		return reply, nil
	})
}

// Branch is what a request to a leader is about.
type Branch struct {
	repoName string
	repoID   cluster.RepoID
	Ref      string
}

// BranchOf names a ref for a request.
func BranchOf(repo *cluster.Repo, ref string) Branch { return Branch{repo.Name, repo.ID, ref} }

func (b Branch) slot() cluster.Slot { return refstore.Key{Repo: b.repoID, Name: b.Ref}.Slot() }

// Fields is the schema of a Branch.
func (b *Branch) Fields(c *message.Codec) {
	message.Text(c, 1, &b.repoName)
	message.Int(c, 2, &b.repoID)
	message.Text(c, 3, &b.Ref)
}

// Repo returns the repository of a branch, unless this node knows another by its name, or none.
func (f *Forwarder) Repo(b Branch) (*cluster.Repo, error) {
	repo := f.Catalog.State().Repos.Get(b.repoName)
	if repo == nil || repo.ID != b.repoID {
		return nil, ErrDeclined
	}
	return repo, nil
}
