package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// Releases before 0.5 exit when they meet one node of their cluster that is in a later format, and silence does not show that they
// have stopped. So a node whose copy of the catalog is from such a release changes nothing, and shows no cluster's id, until:
//
//   - a majority of the catalog's members answer with a release that can run beside it, so that the old cluster has no quorum;
//   - or some node shows the cluster's id with such a release, and so has passed this gate;
//   - or an operator runs `coppice recover`.

// othersAskedAtGate is how many nodes that are not members are asked in each round.
const othersAskedAtGate = 2

type upgradeGate struct {
	*node
	cached  *catalog.Catalog
	members []string
	// heard has the members that answered in the last round.
	heard      atomic.Pointer[[]string]
	overridden atomic.Bool
}

// findGate returns nil if the node's cluster is known to have been migrated, or it has none.
func (n *node) findGate() *upgradeGate {
	cached, _ := catalog.OpenCached(n.path(catalogFile), n.cfg.secrets) // The peers will do if it cannot be read.
	state := cached.State()
	g := &upgradeGate{node: n, cached: cached, members: state.CatalogMembers}
	isOld := max(state.Version.Format, state.Version.Target) < cluster.OldestServedFormat
	if state.ID == "" {
		g.members, isOld = n.cfg.Peers, n.foundFormat < cluster.OldestServedFormat
	}
	if !isOld {
		return nil
	}
	g.heard.Store(new([]string))
	return g
}

func (g *upgradeGate) await(ctx context.Context) error {
	g.front.awaited.Store(new(g.describe))
	g.front.handler.Store(new(http.Handler(g)))
	defer g.front.handler.Store(nil)
	for round := 0; !g.overridden.Load(); round++ {
		if mayPass, err := g.look(ctx); mayPass || err != nil {
			return err
		}
		if round == 0 {
			slog.Info("not migrating yet", "reason", g.describe())
		}
		if !wait.For(ctx, maxIdentifyPause/4) {
			return ctx.Err()
		}
	}
	return nil
}

// look makes one round of calls. It fails if it finds the old cluster running, and the folder is still one that the cluster can use.
func (g *upgradeGate) look(ctx context.Context) (mayPass bool, refusal error) {
	ctx, cancel := context.WithTimeout(ctx, maxPatienceProbes*timeouts.Probe)
	defer cancel()
	addrs, others := slices.Concat(g.members, g.cfg.Peers), 0
	for addr := range cluster.LiveAddrs(g.cached) {
		if others++; others <= othersAskedAtGate {
			addrs = append(addrs, addr)
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	var heard []string
	own := cmp.Or(g.identity.Cluster, g.cached.State().ID)
	note := func(addr string, peer rpc.Identity, err error) {
		mu.Lock()
		defer mu.Unlock()
		isOurs := peer.Cluster == "" || own == "" || peer.Cluster == own
		switch {
		case !isOurs:
		case errors.Is(err, rpc.ErrOlderRelease) && g.foundFormat < cluster.OldestServedFormat:
			refusal = refusedForRelease(addr, peer, rpc.ErrOlderRelease)
		case err == nil && slices.Contains(g.members, addr):
			heard = append(heard, addr)
		}
		hasPassed := err == nil && isOurs && peer.Cluster != ""
		if hasPassed || len(heard) > len(g.members)/2 || len(g.members) == 0 {
			mayPass = true
			cancel()
		}
	}
	note(g.cfg.Advertise, rpc.Identity{}, nil)
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(addrs))) {
		if addr != g.cfg.Advertise {
			asking.Go(func() {
				peer, err := g.client.Identify(ctx, addr)
				note(addr, peer, err)
			})
		}
	}
	asking.Wait()
	g.heard.Store(&heard)
	return mayPass, refusal
}

func (g *upgradeGate) describe() string {
	heard := *g.heard.Load()
	silent := slices.DeleteFunc(slices.Clone(g.members), func(addr string) bool { return slices.Contains(heard, addr) })
	return fmt.Sprintf("it has changed nothing, since its cluster may still be running an earlier release, and it waits for a majority "+
		"of the catalog group; start this release at %s, or if those are gone for good, run `coppice recover`", strings.Join(silent, " and "))
}

// ServeHTTP answers what `coppice status` and `coppice recover` ask, from the cached catalog.
func (g *upgradeGate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := func(status int, body any) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body) // It fails only if the client has gone.
	}
	refuse := func(status int, why string) {
		id := rand.Text()
		slog.Info("refused", "request", id, "reason", why)
		answer(status, api.Error{Status: status, Message: why, RequestID: id})
	}
	asksStatus := r.Method == http.MethodGet && r.URL.Path == "/api/v1/status"
	asksRecovery := r.Method == http.MethodPost && r.URL.Path == "/api/v1/groups/catalog/recover"
	switch {
	case asksStatus && g.isAdmin(r):
		advice := fmt.Sprintf("%s has yet to begin the upgrade: %s.", g.cfg.Name, g.describe())
		answer(http.StatusOK, catalog.StatusBeforeStart(g.cached.State(), *g.heard.Load(), advice))
	case asksRecovery && g.hasRecoveryKey(r):
		slog.Warn("an operator has had this node migrate its folder without a majority")
		g.overridden.Store(true)
		refuse(http.StatusConflict, "no group was recovered yet, but the nodes have stopped waiting, and are migrating their folders; "+
			"see `coppice status`, and then run this again")
	case asksRecovery:
		refuse(http.StatusForbidden, "this needs the cluster's secret: run `coppice recover` with --secret-file")
	default:
		g.refuseWhileStarting(w)
	}
}

func (g *upgradeGate) isAdmin(r *http.Request) bool {
	who, err := auth.NewChecker(g.cached).Check(r.Context(), "", strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	return err == nil && who.Access == auth.Admin
}

func (g *upgradeGate) hasRecoveryKey(r *http.Request) bool {
	const maxBodyBytes = 4 << 10
	var asked api.Recovery
	err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxBodyBytes)).Decode(&asked)
	return err == nil && g.cfg.secrets.HasRecoveryKey(asked.Key)
}
