package etcdgroup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	methodReport    rpc.Method = "group.report"
	methodCall      rpc.Method = "group.call"
	methodAdmit     rpc.Method = "group.admit"
	methodDigest    rpc.Method = "group.digest"
	methodSlow      rpc.Method = "group.slow"
	methodRefound   rpc.Method = "group.refound"
	methodResume    rpc.Method = "group.resume"
	methodReach     rpc.Method = "group.reach"
	methodGreet     rpc.Method = "group.greet"
	methodReinspect rpc.Method = "group.reinspect"
)

var errNotRunning = errors.New("that member is not running")

// Host is one node's members. They share the node's port: etcd's traffic is told apart from calls,
// and one group's from another's, by the server name in the TLS handshake.
type Host struct {
	// Sideloads must be set before Run, if any entry may have them.
	Sideloads Sideloads
	// Fail ends the process. It must be set before Run.
	Fail func(error)
	// DiskFailed reports whether the disk has stopped taking writes. It may be replaced before Run.
	DiskFailed func() bool
	// Load, if it is set before Run, moves shards off a machine that is too full.
	Load Load
	// NameWrite says what a key holds, and whether a user would miss a write of it. It may be replaced before Run.
	NameWrite func(g Group, key []byte) (_ Write, matters bool)

	dir    string
	addr   string
	client *rpc.Client
	creds  *rpc.Credentials
	certs  rpc.Files
	peers  *peerServer
	server *rpc.Server
	plan   func(Group) Plan
	shut   context.CancelFunc
	// withheldBytes of the disk do not count as free. Only tests set it.
	withheldBytes atomic.Uint64
	// holds maps each Group whose folder has been read to its *holds. They outlast its member.
	holds sync.Map

	mu      sync.Mutex
	members map[Group]*Member
	// called is when each group's members last called, by their addresses.
	called map[Group]map[string]time.Time
}

// NewHost returns a Host that alone keeps its groups under dir, and that others reach at addr.
func NewHost(dir, addr string, creds *rpc.Credentials, server *rpc.Server, client *rpc.Client) (*Host, error) {
	members, _ := os.ReadDir(dir)
	for _, member := range members {
		_ = removeSpares(filepath.Join(dir, member.Name())) // That may be all the room there is. A start tries again.
	}
	certs, err := creds.WriteFiles(filepath.Join(dir, "tls"))
	if err != nil {
		return nil, fmt.Errorf("writing credentials for etcd: %w", err)
	}
	h := &Host{
		dir: dir, addr: addr, client: client, server: server, creds: creds, certs: certs,
		DiskFailed: func() bool { return false },
		NameWrite:  func(_ Group, key []byte) (Write, bool) { return Write{Name: string(key)}, true },
		members:    map[Group]*Member{}, called: map[Group]map[string]time.Time{},
	}
	h.peers = servePeers(server, addr, h.peerHandler)
	server.Receive(methodRaft, h.receiveRaft)
	server.HandleInline(methodGreet, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	var open context.Context
	open, h.shut = context.WithCancel(context.Background())
	go h.keepWitnesses(open)
	handle(h, server, methodAdmit, (*Member).admit)
	handle(h, server, methodDigest, (*Member).digestNow)
	handle(h, server, methodSlow, (*Member).slowVoters)
	handle(h, server, methodRefound, (*Member).refound)
	handle(h, server, methodResume, (*Member).resume)
	handle(h, server, methodReach, (*Member).reach)
	handle(h, server, methodReinspect, (*Member).reinspect)
	return h, nil
}

// Follow says where to learn who should be in each group. Call it once, before Run. Until then the
// Host answers no one, since it cannot say which groups it knows to have been founded.
func (h *Host) Follow(plan func(Group) Plan) {
	h.plan = plan
	rpc.HandleJSON(h.server, methodReport, h.report)
	rpc.HandleJSON(h.server, methodCall, h.noteCaller)
}

// Run starts this node's member of a group in the background, unless it is running already.
func (h *Host) Run(g Group) *Member {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.members[g] == nil {
		h.members[g] = startMember(h, g)
	}
	return h.members[g]
}

// Member returns this node's member of a group, or nil.
func (h *Host) Member(g Group) *Member {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.members[g]
}

// Members returns all of this node's members.
func (h *Host) Members() []*Member {
	h.mu.Lock()
	defer h.mu.Unlock()
	members := make([]*Member, 0, len(h.members))
	for _, m := range h.members {
		members = append(members, m)
	}
	return members
}

// Stores reports whether this node has data of a group. It must then run the group even if the plan
// leaves it out, because the others may still need its vote.
func (h *Host) Stores(g Group) bool {
	_, err := os.Stat(h.groupDir(g))
	return !errors.Is(err, fs.ErrNotExist)
}

// LastShard returns the highest shard of which this node has data, or a note. It is zero if there is none.
func (h *Host) LastShard() (last Group, _ error) {
	files, err := os.ReadDir(h.dir)
	for _, file := range files {
		var shard Group
		if _, notShard := fmt.Sscanf(file.Name(), shardPrefix+"%d", &shard); notShard == nil {
			last = max(last, shard)
		}
	}
	return last, err
}

// IsFull reports whether the disk lacks the room that a member needs.
func (h *Host) IsFull() bool { return errors.Is(h.checkRoom(), errDiskFull) }

// Close stops every member, handing over the groups that it leads.
func (h *Host) Close() {
	var stopping sync.WaitGroup
	for _, m := range h.Members() {
		stopping.Go(m.Stop)
	}
	stopping.Wait()
	h.shut()
	h.peers.close()
}

func (h *Host) forget(g Group) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.members, g)
}

func (h *Host) groupDir(g Group) string { return filepath.Join(h.dir, Name(g)) }

// report answers for a group that this node has never heard of too: a node that lost its disk may
// not know which groups are waiting for it to say so. For one that it has left, it says who stayed.
func (h *Host) report(_ context.Context, g Group) (Report, error) {
	report := Report{Phase: Waiting}
	if m := h.Member(g); m != nil {
		report = m.report()
	} else if h.Stores(g) {
		report.Phase = Inspecting
	} else {
		known, exists := readNote(h.groupDir(g))
		report.Membership, report.Rebuilding = known.Membership, exists
	}
	report.Plan, report.Callers = h.plan(g), h.callers(g)
	report.Founded = !report.Plan.MayFound
	return report, nil
}

func serverName(g Group) string { return fmt.Sprintf("%d.%s", g, rpc.ServerName) }

func (h *Host) peerHandler(serverName string) http.Handler {
	label, _, _ := strings.Cut(serverName, ".")
	g, err := strconv.ParseUint(label, 10, 32)
	if m := h.Member(Group(g)); err == nil && m != nil {
		if e := m.engine.Load(); e != nil {
			return e.peers
		}
	}
	return nil
}

// addressed is a request to one group's member.
type addressed[T any] struct {
	Group Group
	Body  T
}

func handle[Req, Reply any](
	h *Host, server *rpc.Server, method rpc.Method, serve func(*Member, context.Context, Req) (Reply, error),
) {
	rpc.HandleJSON(server, method, func(ctx context.Context, req addressed[Req]) (Reply, error) {
		m := h.Member(req.Group)
		if m == nil {
			var none Reply
			return none, errNotRunning
		}
		return serve(m, ctx, req.Body)
	})
}

func ask[Reply, Req any](
	ctx context.Context, client rpc.Caller, addr string, g Group, method rpc.Method, req Req,
) (Reply, error) {
	return rpc.CallJSON[Reply](ctx, client, addr, method, addressed[Req]{g, req})
}
