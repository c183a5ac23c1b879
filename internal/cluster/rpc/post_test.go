package rpc_test

import (
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestPostsComeInOrderAndAreAnsweredOnTheirOwnLink(t *testing.T) {
	a, b := startCounted(t, rpctest.NewPort(t)), startCounted(t, rpctest.NewPort(t))
	sizes := make(chan int, 4)
	a.server.Receive("size", func(body []byte, _ rpc.Origin) { sizes <- len(body) })
	b.server.Receive("echo", func(body []byte, from rpc.Origin) { from.Post("size", body) })
	b.Close() // It can dial no one.

	if a.Post(b.addr, "echo", nil) {
		t.Error("a post went with no link")
	}
	large := make([]byte, 1<<20)
	err := errors.Join(a.Deliver(t.Context(), b.addr, "echo", large, large[:1]), a.Deliver(t.Context(), b.addr, "echo", large[:2]))
	if err != nil || a.Post(b.addr, "echo", large) || !a.Post(b.addr, "echo", large[:3]) {
		t.Fatalf("only a small post may go at once, on a link that has been used: %v", err)
	}
	for _, want := range []int{len(large), 1, 2, 3} {
		if got := <-sizes; got != want {
			t.Errorf("got %d bytes, want %d", got, want)
		}
	}
}

func TestAProcessWhoseMemoryIsTakenBackPostsNothingToAWitness(t *testing.T) {
	forgetful, witness := startCounted(t, rpctest.NewPort(t)), startCounted(t, rpctest.NewPort(t))
	witness.server.Receive("vote", func([]byte, rpc.Origin) { t.Error("a vote has come") })
	first := forgetful.ask(t, witness)
	takeBack := forgetful.creds.SnapshotForTest()
	if err := errors.Join(first, forgetful.ask(t, witness), forgetful.ask(t, witness)); err != nil {
		t.Fatal(err)
	}
	takeBack()
	resumed := rpc.NewClient(forgetful.creds, forgetful.addr, forgetful.server) // TLS ends the links that were used since.
	defer resumed.Close()
	if resumed.Post(witness.addr, "vote", nil) || resumed.Deliver(t.Context(), witness.addr, "vote", nil) == nil || !forgetful.creds.HasForgotten() {
		t.Error("it has not noticed")
	}
}

func TestTheAnswersOfASupersededProcessAreDropped(t *testing.T) {
	port, leader := rpctest.NewPort(t), startCounted(t, rpctest.NewPort(t))
	leader.server.Receive("ack", func([]byte, rpc.Origin) { t.Error("an acknowledgement has come") })
	first := startCounted(t, port)
	first.server.Receive("append", func(_ []byte, from rpc.Origin) {
		if err := startCounted(t, port).ask(t, leader); err != nil {
			t.Error(err)
		}
		from.Post("ack", nil)
	})
	if leader.Deliver(t.Context(), first.addr, "append", nil) == nil {
		t.Error("the first process was heard after the second")
	}
}

func TestThePostsOfASupersededProcessAreDropped(t *testing.T) {
	port, peer := rpctest.NewPort(t), startCounted(t, rpctest.NewPort(t))
	peer.server.Receive("vote", func([]byte, rpc.Origin) { t.Error("a vote has come") })
	first, second := startCounted(t, port), startCounted(t, port)
	if err := errors.Join(first.ask(t, peer), second.ask(t, peer)); err != nil {
		t.Fatal(err)
	}
	if err := first.Deliver(t.Context(), peer.addr, "vote", nil); !errors.Is(err, rpc.ErrSuperseded) {
		t.Errorf("its delivery ended with %v", err)
	}
}
