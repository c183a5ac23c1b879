// Package forward sends the work on a branch to where the branch is. A gateway that a load balancer chose
// has neither its record nor its packs, and would ask for them one call after another. The branch's
// home is a gateway among the members of its shard, which has both on its own disk.
//
// A home only ever saves time. It writes no record, so the worst that a slow or paused one can do is
// leave an orphan; and if it fails for any reason, the gateway that asked does the work itself.
package forward

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// timeout is how long a gateway waits for a home before it does the work itself: less, if the home
	// is found to be slow or down.
	timeout, silentTimeout = 400 * time.Millisecond, 100 * time.Millisecond
	// A node works on this many of other gateways' requests at once, for each core. It hands back the rest.
	guestsPerCore = 32
)

// ErrDeclined is all that a home says of work that it did not do. The gateway, which knows what its
// caller was shown, finds the reason for itself.
var ErrDeclined = rpc.NewError("home.declined", "the branch's home did not take this request")

// Forwarder is one node's dealings with the homes of branches, itself among them. A nil Forwarder has none.
type Forwarder struct {
	Catalog cluster.Source
	RefDB   *refdb.DB
	Client  *rpc.Client
	Server  *rpc.Server
	Self    cluster.NodeID

	crews cluster.Memo[*cluster.AffinityGroups]
}

// Of returns the address of a ref's home, or "" if this node had better do the work.
func (h *Forwarder) Of(repo *cluster.Repo, ref string) string {
	// Every gateway keeps a shared line at hand, and a hot one would swamp its home.
	if h == nil || ref == repo.Trunk || h.RefDB.KnownShared(repo.ID, ref) {
		return ""
	}
	// Where every gateway has every pack on its own disk, the trip to a home costs what it saves.
	state := h.Catalog.State()
	if len(state.Nodes) <= state.Replicas {
		return ""
	}
	crews := h.crews.Of(state, (*cluster.State).AffinityGroups)
	healthy := func(n cluster.Node) bool { return h.Client.Healthy(n.Addr) }
	node, ok := crews.OwnerAmong(refstore.Key{Repo: repo.ID, Name: ref}.Slot(), ref, healthy)
	if !ok || node.ID == h.Self {
		return ""
	}
	return node.Addr
}

// Ask calls a home, and does not wait long for it.
func (h *Forwarder) Ask(ctx context.Context, addr string, m rpc.Method, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, stop := rpc.WhileHealthy(ctx, h.Client.Healthy, addr, silentTimeout)
	defer stop()
	return h.Client.Call(ctx, addr, m, request)
}

// Serve has this node do one kind of work for other gateways, a bounded amount at a time (I7).
func (h *Forwarder) Serve(m rpc.Method, work rpc.Handler) {
	if h == nil {
		return
	}
	guests := semaphore.NewWeighted(int64(guestsPerCore * runtime.GOMAXPROCS(0)))
	h.Server.Handle(m, func(ctx context.Context, request []byte) ([]byte, error) {
		if !guests.TryAcquire(1) {
			return nil, ErrDeclined
		}
		defer guests.Release(1)
		reply, err := work(ctx, request)
		if err != nil {
			return nil, ErrDeclined
		}
		return reply, nil
	})
}

// Branch is what a request to a home is about.
type Branch struct {
	repoName string
	repoID   cluster.RepoID
	Ref      string
}

// BranchOf names a ref for a request.
func BranchOf(repo *cluster.Repo, ref string) Branch { return Branch{repo.Name, repo.ID, ref} }

// Fields is the schema of a Branch.
func (b *Branch) Fields(c *message.Codec) {
	message.Text(c, 1, &b.repoName)
	message.Int(c, 2, &b.repoID)
	message.Text(c, 3, &b.Ref)
}

// Repo returns the repository of a branch, unless this node knows another by its name, or none.
func (h *Forwarder) Repo(b Branch) (*cluster.Repo, error) {
	repo := h.Catalog.State().Repos[b.repoName]
	if repo == nil || repo.ID != b.repoID {
		return nil, ErrDeclined
	}
	return repo, nil
}
