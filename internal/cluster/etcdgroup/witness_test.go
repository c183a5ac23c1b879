package etcdgroup

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestAMemberWhoseMemoryIsTakenBackPostsNoMessageToAWitness(t *testing.T) {
	port, witness, forgetful := rpctest.NewPort(t), rpctest.Credentials(t), rpctest.Credentials(t)
	if err := errors.Join(witness.Assume(rpc.Identity{Addr: port.Addr}), forgetful.Assume(rpc.Identity{Addr: "b"})); err != nil {
		t.Fatal(err)
	}
	var posted atomic.Int64
	server := rpc.NewServer(witness)
	defer server.Close()
	defer AnswerAsPeer(server, witness, port.Addr, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			posted.Add(1)
		}
	})()
	go server.Serve(port.Listen())
	client := http.Client{Transport: askingFirst{countedTransport{&http.Transport{TLSClientConfig: forgetful.TLSConfig()}, forgetful}}}
	post := func() error {
		response, err := client.Post(peerURL(port.Addr), "", strings.NewReader("a vote"))
		if err == nil {
			response.Body.Close()
		}
		return err
	}

	first := post()
	takeBack := forgetful.SnapshotForTest()
	if err := errors.Join(first, post(), post()); err != nil {
		t.Fatal(err)
	}
	takeBack()
	if err := post(); !errors.Is(err, rpc.ErrForgot) || posted.Load() != 3 {
		t.Errorf("%d messages have come, and the last ended with %v", posted.Load(), err)
	}
}
