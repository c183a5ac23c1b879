package etcdgroup

import (
	"context"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/acks"
)

// Raft's messages.
//
// etcd has no hook for them, so its transport is wrapped in both directions. This assumes that every vote and
// acknowledgement passes through Send, and every incoming message through Process. It also assumes that a
// message's commit index may be lowered, since Raft never moves its own back.
//
// etcd starts its transport before it can be wrapped. Messages come in by the peer handler, which is not served until
// then, and by the streams that the transport dials. So a stream is granted only if it is dialled with guardedHeader.
//
// witness.go assumes that a message leaves by a stream or by the transport's other RoundTripper, and in no third way.

// interceptMessages must be called before the server starts.
func (e *engine) interceptMessages(creds *rpc.Credentials, how startOptions, interrupt func(error)) {
	server, mark := e.EtcdServer, how.mark
	slot := transportOf(server)
	transport := (*slot).(*rafthttp.Transport)
	guard := &staleAckGuard{Raft: transport.Raft, mark: mark, interrupt: interrupt, keeper: e.keeper, commits: e.commits, mayTake: e.mayTake}
	if how.admitted {
		guard.admittedIn = mark.Term
	}
	guard.changed, _ = (*raftLogOf(server)).LastIndex() // It never fails.
	e.sender = &sender{Transporter: transport, guard: guard, mark: mark, applied: server.AppliedIndex, held: map[uint64]*raftpb.Message{}}
	e.sender.keeper, e.sender.dozer, e.sender.creds = e.keeper, e.dozer, creds
	// The transport has begun to dial, and each peer keeps the receiver that it began with. So they begin again.
	transport.RemoveAllPeers()
	transport.Raft = &copyGuard{Raft: guard, e: e, guard: guard}
	transport.Snapshotter = snap.New(e.Cfg.Logger, arrivals(e.Cfg.DataDir))
	*streamsOf(transport) = guardedDialer{countedTransport{delayingAcks(*streamsOf(transport)), creds}, creds}
	e.posts = (*postsOf(transport)).(*http.Transport)
	*postsOf(transport) = askingFirst{countedTransport{e.posts, creds}}
	if how.alone {
		*streamsOf(transport), *postsOf(transport) = unremovable{*streamsOf(transport)}, unremovable{*postsOf(transport)}
	}
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
	*slot = e.sender
}

// unremovable is for the survivor of a recovery, which dials its former peers as it replays its log. One whose history has removed it
// says so, and etcd would stop. If it is removed later, it finds out by its log, or by isLeftBehind.
type unremovable struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t unremovable) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(r)
	if err == nil && (response.StatusCode == http.StatusGone || response.StatusCode == http.StatusForbidden) {
		response.StatusCode = http.StatusServiceUnavailable
	}
	return response, err
}

// delayingAcks is for streams, whose messages go one way, and would each be acknowledged in a packet of its own.
func delayingAcks(streams http.RoundTripper) http.RoundTripper {
	delaying := streams.(*http.Transport).Clone()
	delaying.DialContext = func(_ context.Context, network, addr string) (net.Conn, error) {
		conn, err := delaying.Dial(network, addr) //nolint:staticcheck // It is the one that etcd has set.
		if err != nil {
			return nil, err
		}
		return acks.Stream{Conn: conn, Socket: *hiddenField[net.Conn](conn, "Conn")}, nil
	}
	return delaying
}

// guardedDialer dials the streams of a member whose guard is posted. A stream ends if its process is superseded.
type guardedDialer struct {
	http.RoundTripper
	creds *rpc.Credentials
}

// RoundTrip implements http.RoundTripper.
func (d guardedDialer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(guardedHeader, "true")
	response, err := d.RoundTripper.RoundTrip(r)
	if err == nil {
		response.Body = d.creds.Vet(*response.TLS, response.Body)
	}
	return response, err
}

// interceptElections must be called before interceptMessages. It assumes that Raft stands only at a Tick, in Campaign,
// or at the word of a leader that has brought it up to date.
func (e *engine) interceptElections(mark watermark) {
	slot := raftNodeOf(e.EtcdServer)
	e.dozer = &dozer{Node: *slot, self: uint64(e.MemberID()), leader: e.Lead}
	e.raft = &loneVoterGuard{Node: e.dozer, caughtUp: func() bool { return e.lastEntry().compare(mark.Log) >= 0 }}
	*slot = e.raft

	ticker, ticks := tickerOf(e.EtcdServer), make(chan time.Time, 1)
	(*ticker).Stop()
	*ticker = &time.Ticker{C: ticks}
	var running context.Context
	running, e.stopClock = context.WithCancel(context.Background())
	go e.dozer.keepTime(running, ticks)
}

// Process implements rafthttp.Raft.
func (g *staleAckGuard) Process(ctx context.Context, m *raftpb.Message) error {
	if g.mark.forbids(m) || m.GetFrom() == g.ignored.Load() || !g.accept(m) {
		return nil
	}
	if m.GetType() == raftpb.MsgHeartbeat {
		m.Commit = new(g.mayCommit(m))
	}
	if index := max(lastChangeIn(m.GetEntries()).Index, m.GetSnapshot().GetMetadata().GetIndex()); index > 0 {
		g.noteChange(index)
	}
	g.keeper.extract(m)
	return g.Raft.Process(ctx, m)
}

// Pause implements rafthttp.Pausable, which etcd expects of its transport when a test calls PauseSending.
func (c *sender) Pause() { c.Transporter.(rafthttp.Pausable).Pause() }

// Resume implements rafthttp.Pausable.
func (c *sender) Resume() { c.Transporter.(rafthttp.Pausable).Resume() }

// The two terms.
//
// etcd's public Term is not Raft's: it is the term of the last entry applied. A follower can elect a new leader
// and still report the old term, so confirming a leader by it would give stale reads.

// Term returns the term of the latest message that this member sent, without waiting for Raft. The member has
// cast no vote and acknowledged no entry in any later term, since those are messages too.
func (s *Server) Term() uint64 { return s.e.sender.term.Load() }

// appliedTerm returns the term of the last entry applied. Leadership relies on its rising no sooner.
// A copy of the leader's data does not count as an entry, so a follower that serves may still have zero.
func (e *engine) appliedTerm() uint64 { return e.Term() }
