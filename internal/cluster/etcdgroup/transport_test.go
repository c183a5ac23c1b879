package etcdgroup

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestALargeAppendIsSplitIntoOnesThatFollowEachOther(t *testing.T) {
	whole := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(9)), LogTerm: new(uint64(1)), Index: new(uint64(10)), Commit: new(uint64(8))}
	for i := range uint64(5) {
		whole.Entries = append(whole.Entries, &raftpb.Entry{Term: new(2 + i), Index: new(11 + i), Data: make([]byte, deliveryBytes/2)})
	}
	var got []string
	for _, m := range split(whole) {
		got = append(got, fmt.Sprintf("term %d, commit %d: %d after %d/%d", m.GetTerm(), m.GetCommit(), len(m.Entries), m.GetLogTerm(), m.GetIndex()))
	}
	want := []string{"term 9, commit 8: 2 after 1/10", "term 9, commit 8: 2 after 3/12", "term 9, commit 8: 1 after 5/14"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

type unwatched struct{ rafthttp.Raft }

func (unwatched) ReportUnreachable(uint64) {}

// A delivery that fails may have arrived. Here none can be made, and the peer's own link is open.
func TestAProposalIsNotSentAgainAfterAFailedDelivery(t *testing.T) {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	newEnd := func(addr string) (*rpc.Server, *rpc.Client) {
		creds := rpctest.Credentials(t)
		server := rpc.NewServer(creds)
		client := rpc.NewClient(creds, addr, server)
		t.Cleanup(func() { client.Close(); server.Close() })
		return server, client
	}
	listener, closed := listen(), listen()
	go func() {
		for conn, err := closed.Accept(); err == nil; conn, err = closed.Accept() {
			conn.Close()
		}
	}()
	server, client := newEnd(listener.Addr().String())
	peerServer, peerClient := newEnd(closed.Addr().String())
	origins, received := make(chan rpc.Origin, 1), make(chan raftpb.MessageType, 2)
	server.Receive(methodRaft, func(_ []byte, from rpc.Origin) { origins <- from })
	peerServer.Receive(methodRaft, func(body []byte, _ rpc.Origin) { received <- raftpb.MessageType(body[0]) })
	go server.Serve(listener)
	if err := peerClient.Deliver(t.Context(), listener.Addr().String(), methodRaft, []byte("hello")); err != nil {
		t.Fatal(err)
	}
	peer := &raftPeer{addr: closed.Addr().String(), origin: <-origins, open: t.Context()}
	sender := &transport{Transport: &rafthttp.Transport{Raft: unwatched{}}, client: client, peers: map[uint64]*raftPeer{0: peer}}

	large := []byte{byte(raftpb.MsgProp)}
	for !rpc.IsBulk(large) {
		large = append(large, large...)
	}
	sender.send(&raftpb.Message{Type: raftpb.MsgProp.Enum()}, large)
	sender.send(&raftpb.Message{Type: raftpb.MsgVote.Enum()}, []byte{byte(raftpb.MsgVote)})
	if first := <-received; first != raftpb.MsgVote {
		t.Errorf("the peer was sent %v", first)
	}
}
