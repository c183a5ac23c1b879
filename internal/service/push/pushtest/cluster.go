// Package pushtest is for tests of what lies above the stores: a cluster in memory, and a client
// that makes histories and pushes them as Git would.
package pushtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/encoded"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// Trunk is the trunk of a Cluster's repository.
const Trunk = "refs/heads/main"

// Cluster is the stores and the cache in memory, with one repository that has no rules, and one gateway.
type Cluster struct {
	Refs  *refstore.Memory
	Packs *packstore.Memory
	Cache *cache.Memory
	Repo  *cluster.Repo
	// Shards, if set, is how many the catalog spreads the slots over.
	Shards int

	Store     *objectdb.Store
	Pusher    *push.Pusher
	t         testing.TB
	keys      auth.Keys
	grace     *time.Duration
	recovered *cluster.Epoch
	followed  *atomic.Pointer[cluster.Source]
}

// NewCluster returns an empty Cluster.
func NewCluster(t testing.TB) *Cluster {
	c := &Cluster{
		Refs: refstore.NewMemory(), Packs: packstore.NewMemory(), Cache: cache.NewMemory(),
		Repo: &cluster.Repo{
			ID: 1, Name: "demo", Trunk: Trunk, LandingKey: cluster.LandingKey{Salt: rand.Text()}, Listing: cluster.NewRepo("").Listing,
		},
		t: t, grace: new(time.Duration), recovered: new(cluster.Epoch), followed: new(atomic.Pointer[cluster.Source]),
	}
	secrets := auth.Secrets{rand.Text()}
	c.keys = secrets.Keys(secrets.NewKeys())
	c.Repo.LandingKey.Trust(c.keys.Signer())
	c.Refs.Labeler, c.Refs.Holder = owners.Labels, refdb.Holdings
	c = c.Gateway(c.Refs, c.Packs)
	c.RunIndexer()
	return c
}

// RunIndexer has this gateway's Store fill the table of commits from now on.
func (c *Cluster) RunIndexer() { c.Refs.Roots = c.Store.RootReader() }

// Gateway returns the cluster as seen from a gateway with nothing cached, which reaches the records
// and the packs through the stores given. Tests wrap those to inject faults.
func (c *Cluster) Gateway(refs refstore.Store, packs packstore.Store) *Cluster {
	other := *c
	other.Store = objectdb.NewStore(refdb.New(refs, c.Cache, c), packs, 64<<20)
	other.Store.Keys = func() auth.Keys { return c.keys }
	other.Store.TakeShortcuts(encoded.New(c.t.TempDir(), encoded.DefaultBytes))
	other.Pusher = push.New(other.Store, push.Config{ScratchDir: c.t.TempDir()})
	return &other
}

// Snapshot renews that of trunk, as a worker does.
func (c *Cluster) Snapshot() {
	c.t.Helper()
	r := c.Record(Trunk)
	if err := c.Store.RenewSnapshot(c.t.Context(), c.Repo, r, snapshot.Keep(r.Line.Snapshot.Layers), c.t.TempDir()); err != nil {
		c.t.Fatal(err)
	}
}

// State makes the Cluster a cluster.Catalog.
func (c *Cluster) State() *cluster.State {
	state := &cluster.State{Revision: 1, Epoch: c.Refs.Epoch(), Repos: cluster.ReposOf(c.Repo)}
	state.Grace, state.Recovered, state.LastRepo = *c.grace, *c.recovered, c.Repo.ID
	for slot := 0; slot < cluster.Slots && c.Shards > 0; slot++ {
		state.Owners[slot] = cluster.ShardID(1 + slot%c.Shards)
	}
	if followed := c.followed.Load(); followed != nil {
		state.Revision = (*followed).State().Revision
	}
	return state
}

// Follow gives State the revisions of a catalog that a test has beside it, and enforces.
func (c *Cluster) Follow(catalog cluster.Source) { c.followed.Store(&catalog) }

// SetGrace sets the grace period, which is zero at first.
func (c *Cluster) SetGrace(grace time.Duration) { *c.grace = grace }

// Recover puts back some earlier entries, and then fences as a recovered shard does. It restores no markers.
func (c *Cluster) Recover(earlier ...refstore.Entry) {
	c.t.Helper()
	ctx := context.Background()
	for _, e := range earlier {
		now := c.Refs.Read(ctx, refstore.Query{Key: e.Key})[0]
		step := refstore.Step{Key: e.Key, Expect: now.Version, Put: e.Value, Delete: e.Value == nil}
		if _, err := c.Refs.Swap(ctx, refstore.Txn{Steps: []refstore.Step{step}}); err != nil {
			c.t.Fatal(err)
		}
	}
	epoch := c.Refs.Advance()
	*c.recovered = epoch
	if err := c.Refs.Raise(ctx, refstore.Fence{Packs: epoch, Lines: epoch, Names: epoch, Tags: epoch}); err != nil {
		c.t.Fatal(err)
	}
}

// AdvanceEpoch makes the Cluster a cluster.Catalog.
func (c *Cluster) AdvanceEpoch(context.Context) (cluster.Epoch, error) { return c.Refs.Advance(), nil }

// NextEpoch makes the Cluster a cluster.Catalog.
func (c *Cluster) NextEpoch(ctx context.Context) (cluster.Epoch, error) { return c.AdvanceEpoch(ctx) }

// Record returns the current record of a ref.
func (c *Cluster) Record(ref string) *refdb.Record {
	c.t.Helper()
	record, err := c.Store.RefDB.Read(context.Background(), c.Repo.ID, ref)
	if err != nil {
		c.t.Fatal(err)
	}
	return record
}

// CopyRecord gives another repository a ref's record, with the same line, as a restore does. It returns both entries.
func (c *Cluster) CopyRecord(ref string, to cluster.RepoID) []refstore.Entry {
	c.t.Helper()
	ctx := context.Background()
	original := c.Refs.Read(ctx, refstore.Query{Key: c.Record(ref).Key})[0].Entry
	copied := original
	copied.Key.Repo = to
	step := refstore.Step{Key: copied.Key, Expect: refstore.Absent, Put: copied.Value}
	if _, err := c.Refs.Swap(ctx, refstore.Txn{Steps: []refstore.Step{step}}); err != nil {
		c.t.Fatal(err)
	}
	return []refstore.Entry{original, copied}
}

// Request returns the request that moves one ref.
func (c *Cluster) Request(ref string, from, to object.ID, pack []byte) push.Request {
	return push.Request{Repo: c.Repo, Commands: []protocol.Update{{Ref: ref, Old: from, New: to}}, Pack: pack}
}

// Try pushes a ref from wherever it is, and returns the error.
func (c *Cluster) Try(ref string, to object.ID, pack []byte) error {
	return c.Pusher.Push(context.Background(), c.Request(ref, c.Record(ref).Tip, to, pack))[0].Err
}

// Push is Try for a push that must work. It returns the ref's new record.
func (c *Cluster) Push(ref string, to object.ID, pack []byte) *refdb.Record {
	c.t.Helper()
	if err := c.Try(ref, to, pack); err != nil {
		c.t.Fatalf("push to %s: %v", ref, err)
	}
	return c.Record(ref)
}

// Check fails the test unless all that the client reaches from a ref's tip can be read, through a
// gateway with nothing cached, from the ref's line and bases (I1).
func (c *Cluster) Check(client *Client, ref string) {
	c.t.Helper()
	ctx, record := context.Background(), c.Record(ref)
	scope, err := c.Gateway(c.Refs, c.Packs).Store.NewReader(c.Repo).Open(record.Line).Closure(ctx)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, id := range client.Reachable(record.Tip) {
		e, found, err := scope.FindEntry(ctx, id)
		if !found {
			c.t.Fatalf("%s lacks %s %s (%v)", ref, client.objects[id].Type, id, err)
		}
		if got, err := e.Object(ctx); err != nil || !bytes.Equal(got.Data, client.objects[id].Data) {
			c.t.Fatalf("%s has the wrong content for %s (%v)", ref, id, err)
		}
	}
}
