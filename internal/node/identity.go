package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/durable"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	identityFile = "identity"
	// identityCopies is how often that file repeats its one line, so that it outlives flipped bits.
	identityCopies = 16

	minIdentifyPause, maxIdentifyPause = 10 * time.Millisecond, 500 * time.Millisecond
	// maxPatienceProbes is the longest that a node waits for its peers to say who they are, in timeouts.Probe.
	maxPatienceProbes = 15
)

// identity says whose a folder is. The cluster is recorded before anything else is stored there, and
// the node once the cluster has accepted its name and address.
type identity struct {
	// Format is the format that a build must read to open the folder. The contents may have yet to reach it.
	Format  int
	Cluster string
	// Founding lasts until the node has joined. Without it, empty disks never found a catalog group.
	Founding   bool   `json:",omitempty"`
	Name, Addr string `json:",omitempty"`
}

// checkFolder refuses another node's folder, before anything in it is opened.
func (n *node) checkFolder(context.Context) (err error) {
	if n.identity, err = readIdentity(n.path(identityFile)); err != nil {
		return badKey("dir", "%w", err)
	}
	own := n.identity
	isAnothers := own.Name != n.cfg.Name || own.Addr != n.cfg.Advertise
	if own.Name != "" && isAnothers {
		return badKey("dir", "%s belongs to node %s at %s, and has not been touched: a node keeps its name and "+
			"address for life, so set name and advertise to those, or give %s another folder",
			n.cfg.Dir, own.Name, own.Addr, n.cfg.Name)
	}
	return nil
}

func (n *node) has(name string) bool {
	_, err := os.Stat(n.path(name))
	return err == nil
}

// hasData is has, but not for a folder that is empty or a new file system, such as an operator may have mounted there.
func (n *node) hasData(name string) bool {
	entries, err := os.ReadDir(n.path(name))
	if err != nil {
		return n.has(name)
	}
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" })
}

// checkAddress refuses to start a second copy of a running node, whose votes and copies of packs would count
// as the first's. This process does not listen yet, so whatever answers at its address is another.
func (n *node) checkAddress(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	other, err := n.client.Identify(ctx, n.cfg.Advertise)
	if own := n.identity.Cluster; err == nil && (own == "" || own == other.Cluster) {
		return badKey("advertise", "a node already runs at %s; stop that one first", n.cfg.Advertise)
	}
	return nil
}

// yieldAddress stops this node, with no drain, once it learns that a copy of it was started while it did not answer,
// or that its memory was taken back.
func (n *node) yieldAddress(ctx context.Context) {
	select {
	case <-n.client.Superseded():
		n.ready.Store(false)
		n.fail(rpc.ErrSuperseded)
	case <-n.creds.Forgotten():
		n.ready.Store(false)
		n.fail(rpc.ErrForgot)
	case <-ctx.Done():
	}
}

// identify finds out which cluster this node is of. Until then it makes no call and answers none.
func (n *node) identify(ctx context.Context) error {
	cached, err := catalog.Cached(n.path(catalogFile))
	if err != nil {
		return err
	}
	own := n.identity
	if own.Cluster == "" {
		own.Cluster = cached.ID
	}
	if len(cached.Nodes) > 1 && len(n.cfg.otherPeers()) == 0 {
		slog.Warn("peers lists no other node, so if this node lost its folder it would found a new cluster; " +
			"list other nodes of this one")
	}
	known := func(addr string) bool {
		for _, node := range cached.Nodes {
			if node.Addr == addr {
				return true
			}
		}
		return slices.Contains(cached.CatalogMembers, addr)
	}
	switch {
	case own.Cluster == "":
		own, err = n.awaitCluster(ctx)
	case !slices.ContainsFunc(n.cfg.otherPeers(), known):
		err = n.checkPeers(ctx, own.Cluster)
	}
	if err != nil {
		return err
	}
	return n.assume(own)
}

// checkPeers refuses to run one cluster's folder when the peers that were asked for are all of another.
func (n *node) checkPeers(ctx context.Context, own string) error {
	if counts := countClusters(n.askPeers(ctx, timeouts.Probe).answers); len(counts) > 0 && counts[own] == 0 {
		return badKey("peers", "they are of cluster %s, but %s holds the data of cluster %s: correct them, or to "+
			"join theirs, move that folder aside", slices.Min(slices.Collect(maps.Keys(counts))), n.cfg.Dir, own)
	}
	return nil
}

func (n *node) awaitCluster(ctx context.Context) (identity, error) {
	sometimes, patience := rate.Sometimes{Interval: 5 * time.Second}, timeouts.Probe
	for pause := time.Duration(0); wait.InCrowd(ctx, pause, n.cfg.Expect); pause = min(pause+minIdentifyPause, maxIdentifyPause) {
		poll := n.askPeers(ctx, patience)
		if poll.timedOut { // If every handshake is slow, the same wait would fail for ever.
			patience = min(4*patience, maxPatienceProbes*timeouts.Probe)
		}
		found, err := chooseCluster(n.cfg, poll.credible(n.cfg))
		if err == nil {
			n.front.await(catchingUp)
			return found, nil
		}
		if poll.otherRelease != nil {
			return identity{}, badKey("peers", "%w; %s", poll.otherRelease, runClustersRelease)
		}
		if n.cfg.listsItself() && !n.cfg.founder() {
			return identity{}, badKey("peers", "%w, and to found one the list must have 1, 3 or 5 addresses: one for "+
				"each replica; other nodes join by listing the founders", err)
		}
		reason := strings.Join(append([]string{err.Error()}, poll.failures...), "; ")
		n.front.await("it is looking for its cluster: " + reason)
		sometimes.Do(func() {
			slog.Info("waiting to learn which cluster this node is of", "reason", reason,
				"peers", n.cfg.Peers, "advertise", n.cfg.Advertise, "founder", n.cfg.founder())
		})
	}
	return identity{}, ctx.Err()
}

// chooseCluster returns the cluster that most of the peers are of. If every founder says that it has
// none, then the founder with the lowest address names a new one, and the others learn it from there.
func chooseCluster(cfg *Config, answers []rpc.Identity) (identity, error) {
	counts := countClusters(answers)
	ranked := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return counts[b] - counts[a] })
	switch {
	case len(ranked) > 1 && counts[ranked[0]] == counts[ranked[1]]:
		return identity{}, fmt.Errorf("the peers are of different clusters: %+v", answers)
	case len(ranked) > 0:
		founded := func(peer rpc.Identity) bool { return peer.Cluster == ranked[0] && !peer.Founding }
		return identity{Cluster: ranked[0], Founding: !slices.ContainsFunc(answers, founded)}, nil
	case cfg.founder() && cfg.Advertise == slices.Min(cfg.Peers) && len(answers) == len(cfg.otherPeers()):
		return identity{Cluster: rand.Text(), Founding: true}, nil
	case cfg.founder():
		return identity{}, fmt.Errorf("no peer that answers has a cluster yet, and a new one is founded only once "+
			"all %d founders answer each other; so far %d do", len(cfg.Peers), len(answers)+1)
	}
	return identity{}, errors.New("no peer that answers has a cluster yet")
}

func countClusters(peers []rpc.Identity) map[string]int {
	counts := map[string]int{}
	for _, peer := range peers {
		counts[peer.Cluster]++
	}
	delete(counts, "")
	return counts
}

// peerPoll is who answered at the peers' addresses.
type peerPoll struct {
	// answers are from nodes that advertise the address that was called, and aliases from nodes that do not.
	answers, aliases []rpc.Identity
	failures         []string
	timedOut         bool
	// otherRelease is set if a node that has a cluster was refused for its release.
	otherRelease error
}

// credible returns the answers to go by. One alias may be a stale address that leads into another cluster,
// but if most of a joiner's list are aliases, then that is how its operator spells them.
func (p peerPoll) credible(cfg *Config) []rpc.Identity {
	if len(p.answers) == 0 && !cfg.founder() && len(p.aliases) > len(cfg.otherPeers())/2 {
		return p.aliases
	}
	return p.answers
}

func (n *node) askPeers(ctx context.Context, patience time.Duration) (poll peerPoll) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, addr := range n.cfg.otherPeers() {
		asking.Go(func() {
			answer, err := n.client.Identify(ctx, addr)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case answer.Withheld: // It must not pass for a founder that has no cluster.
				poll.failures = append(poll.failures, addr+": it is waiting to be upgraded")
			case err == nil:
				poll.answers = append(poll.answers, answer)
				if answer.Cluster != "" { // A peer that is gone is not worth all of a long patience.
					time.AfterFunc(timeouts.Probe, cancel)
				}
			case errors.Is(err, rpc.ErrMisdirected):
				poll.aliases = append(poll.aliases, answer)
				poll.failures = append(poll.failures, fmt.Sprintf("the node at %s advertises %s", addr, answer.Addr))
			case rpc.IsOtherRelease(err) && answer.Cluster != "":
				poll.otherRelease = refusedForRelease(addr, answer, err)
			default:
				poll.failures = append(poll.failures, fmt.Sprintf("%s: %v", addr, err))
			}
		})
	}
	asking.Wait()
	poll.timedOut = ctx.Err() != nil
	return poll
}

// assume records an identity in the folder, and only then proves it to other nodes.
func (n *node) assume(own identity) error {
	own.Format = max(own.Format, n.folderFormat())
	if own != n.identity {
		if err := writeIdentity(n.path(identityFile), own); err != nil {
			return fmt.Errorf("recording the node's identity: %w", err)
		}
		n.identity = own
	}
	return n.prove()
}

// prove makes every later connection show who this node is.
func (n *node) prove() error {
	shown := rpc.Identity{
		Cluster: n.identity.Cluster, Founding: n.identity.Founding, Addr: n.cfg.Advertise,
		Format: max(n.identity.Format, n.folderFormat()), NewestFormat: cluster.NewestFormat,
	}
	if n.gate != nil {
		shown.Cluster, shown.Withheld = "", true
	}
	return n.creds.Assume(shown)
}

func identityLine(body []byte) []byte {
	return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(body), body)
}

// readIdentity returns the first copy that is intact, or the zero identity if none is.
func readIdentity(path string) (own identity, err error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return own, err
	}
	for line := range bytes.Lines(text) {
		if _, body, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" ")); bytes.Equal(line, identityLine(body)) {
			err = json.Unmarshal(body, &own)
			return own, err
		}
	}
	return own, nil
}

func writeIdentity(path string, own identity) error {
	body, err := json.Marshal(own)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, bytes.Repeat(identityLine(body), identityCopies))
}
