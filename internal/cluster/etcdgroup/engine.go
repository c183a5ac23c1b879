package etcdgroup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	maxRequestBytes = 4 << 20
	maxTxnOps       = 4096
	maxLearners     = 5
	// walSegmentBytes is allocated twice over, in advance, by each member.
	walSegmentBytes = 16 << 20
	// catchUpEntries is how far a member may fall behind before it needs a whole copy. They are
	// all in memory, and one entry of a busy shard holds hundreds of swaps. A trimmer bounds their bytes.
	catchUpEntries = 5000
	// etcd lets no one read or apply while it syncs its database, which by default is ten times a second. The log is what
	// makes a write durable, so the database is synced only after so long, or so many changes. But see syncDatabase.
	databaseSyncEvery, databaseSyncChanges = time.Second, 2000
)

// engine is one run of etcd, from a rejoin to its stop. Other packages see it as a Server.
type engine struct {
	*etcdserver.EtcdServer
	node      *lockedNode
	raft      raft.Node
	sender    *sender
	peers     http.Handler
	transport *transport
	public    *Server
	// unfit is set while the node could not do a leader's work.
	unfit atomic.Bool
	// building is set by Server.SetBuilding.
	building atomic.Bool
	store    *checkedStore
	keeper   *keeper
	dozer    *dozer
	spare    *spareFile
	trimmer  *trimmer
	// stopClock ends the ticks.
	stopClock func()
	// lineage does not change during a run, since a recovery stops its survivor and removes every other member.
	lineage Lineage
	reached *reachedFile
	commits *commits

	// refusedCopies has the sender of a damaged copy.
	refusedCopies chan uint64

	// changingMembers is held during a change of membership. Raft drops one that is proposed while another is
	// under way, and tells no one.
	changingMembers chan struct{}

	// inUse is held by long reads, which end once stopping is set.
	inUse    sync.RWMutex
	stopping atomic.Bool
}

// startOptions is the outcome of a rejoin: how the member is to start.
type startOptions struct {
	// addrs is the membership, for a member with no disk: of a group to found, or to join.
	addrs []string
	found bool
	// seat, if it is set, lets a member join without asking the others.
	seat *seat
	// alone makes the member the whole group, at an operator's command.
	alone bool
	// admitted means that the mark is from a leader, which has judged the disk.
	admitted bool
	mark     watermark
	lineage  Lineage
	// gaps are those that the member keeps in its log.
	gaps []gap
}

func (m *Member) startEngine(ctx context.Context, how startOptions) (e *engine, err error) {
	// etcd panics over files that it cannot make sense of.
	defer func() {
		if cause := recover(); cause != nil {
			e, err = nil, fmt.Errorf("starting etcd: %w", errorOf(cause))
		}
	}()
	cfg, err := m.engineConfig(ctx, how)
	if err != nil {
		return nil, err
	}
	if err := clearCopies(m.dir); err != nil {
		return nil, err
	}
	blockSpares(m.dir)
	server, err := newServer(cfg, how.seat)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("starting etcd: %w", err), removeSpares(m.dir))
	}
	e = &engine{
		EtcdServer: server, lineage: how.lineage, reached: m.reached,
		spare:         supplySpares(m.dir, walOf(server), m.host.affordsSpare),
		commits:       commitsOn(m.report().Progress),
		refusedCopies: make(chan uint64, 1), changingMembers: make(chan struct{}, 1),
	}
	if e.store, err = interceptDatabase(server, e.commits); err != nil {
		server.Cleanup()
		return nil, fmt.Errorf("reading the database: %w", err)
	}
	e.public = &Server{e: e, host: m.host}
	e.node = lockNode(*raftNodeOf(server), e.syncDatabase, m.patience, e.commits)
	e.interceptLog(e.node, m.host.Sideloads, m.holds, how.gaps, m.interrupt)
	e.interceptElections(how.mark)
	e.interceptMessages(m, how)
	e.interceptWrites()
	e.interceptApplier()
	e.randomizeRequestIDs()
	server.Start()
	e.peers = e.guardPeerHandler(etcdhttp.NewPeerHandler(cfg.Logger, server))
	return e, nil
}

// guardPeerHandler refuses two requests that etcd would answer badly.
func (e *engine) guardPeerHandler(peers http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/members": // One that joins believes the first list that it gets, so a follower that is behind could keep it out for ever.
			if !e.leads() {
				http.Error(w, errNotLeader.Error(), http.StatusServiceUnavailable)
				return
			}
		case "/version": // etcd reads that from its database, even one that it has closed.
			release, ok := e.public.KeepOpen()
			if !ok {
				http.Error(w, errNotRunning.Error(), http.StatusServiceUnavailable)
				return
			}
			defer release()
		}
		peers.ServeHTTP(w, r)
	})
}

func (m *Member) engineConfig(ctx context.Context, how startOptions) (config.ServerConfig, error) {
	urls := types.URLsMap{}
	for _, addr := range append(how.addrs, m.host.addr) {
		var err error
		if urls[addr], err = types.NewURLs([]string{peerURL(addr)}); err != nil {
			return config.ServerConfig{}, fmt.Errorf("address %q: %w", addr, err)
		}
	}
	hook := m.newFatalHook(ctx)
	logger := zap.New(slogCore{m.log}, zap.WithFatalHook(hook), zap.WithPanicHook(hook))
	return config.ServerConfig{
		Name:                m.host.addr,
		DataDir:             m.dir,
		PeerURLs:            urls[m.host.addr],
		InitialPeerURLsMap:  urls,
		InitialClusterToken: Name(m.group),
		NewCluster:          how.found,
		ForceNewCluster:     how.alone,
		PeerTLSInfo: etcdtransport.TLSInfo{
			CertFile: m.host.certs.Cert, KeyFile: m.host.certs.Key, TrustedCAFile: m.host.certs.CA,
			ServerName: serverName(m.group), MinVersion: tls.VersionTLS13,
		},

		TickMs:        uint(timeouts.Tick.Milliseconds()),
		ElectionTicks: timeouts.ElectionTicks,
		PreVote:       true,
		MaxLearners:   maxLearners,

		SnapshotCatchUpEntries: catchUpEntries,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,
		BackendBatchInterval:   databaseSyncEvery,
		BackendBatchLimit:      databaseSyncChanges,
		BackendFreelistType:    bolt.FreelistMapType,
		QuotaBackendBytes:      QuotaBytes,
		MaxRequestBytes:        maxRequestBytes,
		MaxTxnOps:              maxTxnOps,

		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		Logger:                      logger,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(m.host.addr, logger),
	}, nil
}

func peerURL(addr string) string { return "https://" + addr }

func (e *engine) stop() {
	e.stopping.Store(true)
	e.inUse.Lock()
	e.HardStop()
	e.stopClock()
	e.keeper.await(0)
}

// syncDatabase returns once the database on disk has all that is committed now. A rejoin reads the membership there, so
// this comes before a member serves, and with each change of members.
func (e *engine) syncDatabase() {
	release, ok := e.public.KeepOpen()
	if !ok {
		return
	}
	defer release()
	committed := e.CommittedIndex()
	select {
	case <-e.ApplyWait(committed):
		e.KV().Commit()
		e.keeper.forgetGaps(committed)
	case <-e.StoppingNotify():
	}
}

func (e *engine) leads() bool { return e.leader() == uint64(e.MemberID()) }

// leader is etcd's Lead, unless a later term's heartbeat has yet to be answered. etcd learns of a new leader
// in the loop that writes its log, so while the disk hangs it would go on naming the old one.
func (e *engine) leader() uint64 {
	if e.sender.guard.heard.Load() > e.sender.term.Load() {
		return e.raft.Status().Lead
	}
	return e.Lead()
}

// mayTake is Reached.MayTake. It asks Raft only about a term that is far from any in which this member has sent a message.
func (e *engine) mayTake(term uint64) bool {
	if !isJump(e.sender.term.Load(), term) {
		return true
	}
	return e.reached.get().MayTake(max(e.raft.Status().GetTerm(), e.sender.mark.Term), term)
}

func (e *engine) isOnlyVoter() bool { return e.members().hasOnlyVoter(uint64(e.MemberID())) }

func (e *engine) members() Members { return membersOf(e.Cluster().Members()) }

func (e *engine) membership() Membership {
	return Membership{recoveryEpoch(e.raft.Status().GetTerm()), e.AppliedIndex(), e.members(), e.lineage, e.reached.get()}
}

func (e *engine) progress() Progress {
	p := Progress{
		MemberID: uint64(e.MemberID()), Term: e.raft.Status().GetTerm(), Last: e.lastEntry(), LastChange: e.sender.guard.lastChange(),
		Membership: e.membership(), Gaps: e.keeper.currentGaps(), Openings: e.commits.opened(),
	}
	p.Terms, p.Committed = e.terms(p.Last)
	return p
}

func membersOf(etcds []*membership.Member) Members {
	members := make(Members, len(etcds))
	for i, member := range etcds {
		members[i] = MemberInfo{ID: uint64(member.ID), Addr: member.Name, Learner: member.IsLearner}
	}
	return members
}

// slogCore passes etcd's errors to our log. It drops warnings, which repeat many times a second
// while a peer is down.
type slogCore struct{ log *slog.Logger }

func (slogCore) Enabled(level zapcore.Level) bool    { return level >= zapcore.ErrorLevel }
func (c slogCore) With([]zapcore.Field) zapcore.Core { return c }
func (slogCore) Sync() error                         { return nil }

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	details := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(details)
	}
	c.log.Warn("etcd: "+entry.Message, "details", details.Fields)
	return nil
}
