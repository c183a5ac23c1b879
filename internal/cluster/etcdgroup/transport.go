package etcdgroup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	methodRaft rpc.Method = "group.raft"
	// deliveryBytes is about the most that is sent to a peer before it must show that it has received that.
	deliveryBytes = 2 << 20
	// maxBacklogBytes and maxBacklog bound the messages that wait for one peer, and maxUnhurried those that have come and may block (I7).
	maxBacklogBytes, maxBacklog, maxUnhurried = 128 << 20, 4096, 4096
)

var errToldOfRemoval = errors.New("another member says that this one was removed")

// transport carries a member's Raft messages as posts (see package rpc), in place of etcd's own streams.
type transport struct {
	// Transport is etcd's, which has been stopped. It still receives copies of the leader's database, and its Raft is the receiver
	// of every message.
	*rafthttp.Transport
	group  Group
	addr   string
	client *rpc.Client
	// unremovable is for the survivor of a recovery, which talks to its former peers as it replays its log. One whose history has
	// removed it says so. If it is removed later, it finds out by its log, or by isLeftBehind.
	unremovable bool
	unhurried   chan struct{}
	open        context.Context
	shut        context.CancelFunc

	mu    sync.Mutex
	peers map[uint64]*raftPeer
	// Tests drop the messages to and from one peer, or all.
	cut    map[uint64]bool
	paused bool
}

// raftPeer is another member, or one that has written to this one and may be a member by now.
type raftPeer struct {
	addr     string
	isMember bool
	// origin is the link by which its last small message came.
	origin rpc.Origin
	// backlog has the messages that could not be posted at once. A goroutine delivers them for as long as there are any.
	backlog      []queuedPost
	backlogBytes int
	open         context.Context
	shut         context.CancelFunc
}

type queuedPost struct {
	body []byte
	// isProposal posts are sent at most once. Raft knows any other message that comes twice, but would append this one again, and a
	// write that expects a key to be absent could then undo a deletion.
	isProposal bool
}

// envelope is the body of a post.
type envelope struct {
	group Group
	// groupID is etcd's, which differs for a group that was founded again.
	groupID uint64
	from    string
	// removed, in place of a message, is the ID of a member that has written though it was removed.
	removed uint64
	message []byte
}

func (e *envelope) fields(c *message.Codec) {
	message.Int(c, 1, &e.group)
	message.Int(c, 2, &e.groupID)
	message.Text(c, 3, &e.from)
	message.Int(c, 4, &e.removed)
	message.Bytes(c, messageField, &e.message)
}

const messageField = 5

// bodies holds the buffers in which messages are encoded.
var bodies = sync.Pool{New: func() any { return new([]byte) }}

// Send implements rafthttp.Transporter.
func (t *transport) Send(messages []*raftpb.Message) {
	body := bodies.Get().(*[]byte)
	defer bodies.Put(body)
	head := envelope{group: t.group, groupID: uint64(t.ClusterID), from: t.addr}
	for _, whole := range messages {
		for _, m := range split(whole) {
			*body = message.AppendHeader(message.Append((*body)[:0], head.fields), messageField, proto.Size(m))
			*body, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(*body, m) // It has no field that could fail.
			if !t.send(m, *body) {
				t.Raft.ReportUnreachable(m.GetTo())
			}
		}
	}
}

// split cuts an append into some of about deliveryBytes. Raft bounds its size, but knows nothing of its sideloads.
func split(m *raftpb.Message) []*raftpb.Message {
	bytes := 0
	for i, entry := range m.Entries {
		if bytes >= deliveryBytes && m.GetType() == raftpb.MsgApp {
			last := m.Entries[i-1]
			first := &raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, Commit: m.Commit}
			rest := proto.CloneOf(first)
			first.LogTerm, first.Index, first.Entries = m.LogTerm, m.Index, m.Entries[:i]
			rest.LogTerm, rest.Index, rest.Entries = last.Term, last.Index, m.Entries[i:]
			return append([]*raftpb.Message{first}, split(rest)...)
		}
		bytes += len(entry.GetData())
	}
	return []*raftpb.Message{m}
}

// send reports false if the peer's backlog is full. Only appends wait behind that, since only their order matters.
func (t *transport) send(m *raftpb.Message, body []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[m.GetTo()]
	if p == nil || t.drops(m.GetTo()) {
		return true
	}
	isAnswer := m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp
	isProposal := m.GetType() == raftpb.MsgProp
	mustWait := m.GetType() == raftpb.MsgApp && len(p.backlog) > 0
	switch {
	case isAnswer && p.origin.Post(methodRaft, body):
	case !mustWait && t.client.Post(p.addr, methodRaft, body):
	case isProposal && !rpc.IsBulk(body) && p.origin.Post(methodRaft, body): // postBack will not take it.
	case len(p.backlog) >= maxBacklog || p.backlogBytes >= maxBacklogBytes:
		return false
	default:
		p.backlog, p.backlogBytes = append(p.backlog, queuedPost{slices.Clone(body), isProposal}), p.backlogBytes+len(body)
		if len(p.backlog) == 1 {
			go t.deliverBacklog(m.GetTo(), p)
		}
	}
	return true
}

func (t *transport) drops(id uint64) bool { return t.paused || t.cut[id] }

func (t *transport) deliverBacklog(id uint64, p *raftPeer) {
	for more := true; more; {
		t.mu.Lock()
		count, bytes, client := 0, 0, t.client
		for ; count < len(p.backlog) && bytes < deliveryBytes; count++ {
			bytes += len(p.backlog[count].body)
		}
		batch := p.backlog[:count]
		t.mu.Unlock()

		for len(batch) > 0 && client.Post(p.addr, methodRaft, batch[0].body) {
			batch = batch[1:]
		}
		bodies := make([][]byte, len(batch))
		for i, post := range batch {
			bodies[i] = post.body
		}
		if len(batch) > 0 && client.Deliver(p.open, p.addr, methodRaft, bodies...) != nil && !t.postBack(p, batch) {
			t.Raft.ReportUnreachable(id)
		}

		t.mu.Lock()
		p.backlog, p.backlogBytes = slices.Delete(p.backlog, 0, count), p.backlogBytes-bytes
		more = len(p.backlog) > 0
		t.mu.Unlock()
	}
}

// postBack is for a peer that can dial this node, though this node cannot dial it. A delivery that has failed may have arrived.
func (t *transport) postBack(p *raftPeer, batch []queuedPost) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	fails := func(post queuedPost) bool { return !post.isProposal && !p.origin.Post(methodRaft, post.body) }
	return p.open.Err() == nil && !slices.ContainsFunc(batch, fails)
}

// receiveRaft is the Host's rpc.Receiver. A member has no engine until it has rejoined, and so hears nothing.
func (h *Host) receiveRaft(body []byte, from rpc.Origin) {
	var post envelope
	if message.Decode(body, post.fields) != nil {
		return
	}
	if m := h.Member(post.group); m != nil {
		if e := m.engine.Load(); e != nil {
			e.transport.receive(post, from)
		}
	}
}

func (t *transport) receive(post envelope, from rpc.Origin) {
	if post.groupID != uint64(t.ClusterID) {
		return
	}
	if post.removed == uint64(t.ID) && !t.unremovable {
		select {
		case t.ErrorC <- errToldOfRemoval:
		default: // It is stopping already.
		}
	}
	m := new(raftpb.Message)
	if proto.Unmarshal(post.message, m) != nil || m.GetTo() != uint64(t.ID) || m.GetType() == raftpb.MsgSnap {
		return
	}
	t.mu.Lock()
	p, dropped := t.peers[m.GetFrom()], t.drops(m.GetFrom())
	isMembers := p != nil && p.isMember
	if isMembers && !rpc.IsBulk(post.message) {
		p.origin = from
	}
	t.mu.Unlock()
	switch {
	case dropped:
	case isMembers && m.GetType() != raftpb.MsgProp:
		_ = t.Raft.Process(t.open, m) // It fails only once the member has stopped.
	default:
		select {
		case t.unhurried <- struct{}{}:
			go t.receiveUnhurried(m, post.from, from)
		default:
		}
	}
}

// receiveUnhurried is for a proposal, which waits until there is a leader, and for a stranger's message. Whether that one
// was removed is behind a lock that can wait for the disk.
func (t *transport) receiveUnhurried(m *raftpb.Message, addr string, from rpc.Origin) {
	defer func() { <-t.unhurried }()
	if t.Raft.IsIDRemoved(m.GetFrom()) {
		from.Post(methodRaft, message.Encode((&envelope{group: t.group, groupID: uint64(t.ClusterID), removed: m.GetFrom()}).fields))
		return
	}
	if m.GetType() != raftpb.MsgProp { // That may have been passed on, and then names another sender.
		t.add(m.GetFrom(), addr, false)
	}
	_ = t.Raft.Process(t.open, m)
}

func (t *transport) isMember(id uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers[id] != nil && t.peers[id].isMember
}

func (t *transport) add(id uint64, addr string, isMember bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers[id] == nil {
		p := &raftPeer{addr: addr}
		p.open, p.shut = context.WithCancel(t.open)
		t.peers[id] = p
	}
	if isMember {
		t.peers[id].isMember = true
	}
}

// AddPeer implements rafthttp.Transporter.
func (t *transport) AddPeer(id types.ID, urls []string) {
	t.add(uint64(id), strings.TrimPrefix(urls[0], peerURL("")), true)
}

// UpdatePeer implements rafthttp.Transporter.
func (t *transport) UpdatePeer(id types.ID, urls []string) {
	t.RemovePeer(id)
	t.AddPeer(id, urls)
}

// RemovePeer implements rafthttp.Transporter.
func (t *transport) RemovePeer(id types.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[uint64(id)]; p != nil {
		p.shut()
		delete(t.peers, uint64(id))
	}
}

// RemoveAllPeers implements rafthttp.Transporter.
func (t *transport) RemoveAllPeers() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		p.shut()
	}
	clear(t.peers)
}

// Stop implements rafthttp.Transporter.
func (t *transport) Stop() {
	t.shut()
	t.Pause()
}

// Pause drops every message, in and out, until Resume. With that it implements rafthttp.Pausable.
func (t *transport) Pause() { t.change(func() { t.paused = true }) }

// Resume undoes Pause.
func (t *transport) Resume() { t.change(func() { t.paused = false }) }

// CutPeer is Pause for one peer.
func (t *transport) CutPeer(id types.ID) { t.change(func() { t.cut[uint64(id)] = true }) }

// MendPeer undoes CutPeer.
func (t *transport) MendPeer(id types.ID) { t.change(func() { delete(t.cut, uint64(id)) }) }

func (t *transport) change(do func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	do()
}
