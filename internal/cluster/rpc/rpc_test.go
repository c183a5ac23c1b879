package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

var errSample = rpc.NewError("sample", "a sample error")

func echo(_ context.Context, req []byte) ([]byte, error) { return req, nil }

func serve(t testing.TB, port *rpctest.Port) *rpc.Server {
	server := rpc.NewServer(rpctest.Credentials(t))
	server.Handle("echo", echo)
	go server.Serve(port.Listen())
	t.Cleanup(server.Close)
	return server
}

func pair(t testing.TB) (*rpc.Client, *rpc.Server, *rpctest.Port) {
	port := rpctest.NewPort(t)
	client := rpc.NewClient(rpctest.Credentials(t), "", nil)
	t.Cleanup(client.Close)
	return client, serve(t, port), port
}

func TestConcurrentCallsShareOneConnectionAndGetTheirOwnReplies(t *testing.T) {
	client, _, port := pair(t)
	var calls sync.WaitGroup
	for i := range 500 {
		calls.Go(func() {
			req := bytes.Repeat(fmt.Append(nil, i), i*20)
			reply, err := client.Call(t.Context(), port.Addr, "echo", req)
			if err != nil || !bytes.Equal(reply, req) {
				t.Errorf("call %d: %d bytes came back for %d, %v", i, len(reply), len(req), err)
			}
		})
	}
	calls.Wait()
	if n := port.Accepted.Load(); n != 1 {
		t.Errorf("made %d connections, want 1", n)
	}
}

func TestARecycledReplyIsNeverAnotherCalls(t *testing.T) {
	client, server, port := pair(t)
	server.HandleRecycling("copy", func(_ context.Context, req []byte) ([]byte, error) {
		return append(rpc.ReplyBuffer(len(req)), req...), nil
	})
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() {
			req := bytes.Repeat([]byte{byte(i)}, 16<<10)
			if reply, err := client.Call(t.Context(), port.Addr, "copy", req); !bytes.Equal(reply, req) {
				t.Errorf("call %d got another reply, %v", i, err)
			}
		})
	}
	calls.Wait()
}

func TestRepliesThatWaitTogetherAreWrittenTogether(t *testing.T) {
	client, server, port := pair(t)
	const n = 200
	var arrived, calls sync.WaitGroup
	arrived.Add(n)
	release := make(chan struct{})
	server.Handle("gather", func(context.Context, []byte) ([]byte, error) {
		arrived.Done()
		<-release
		return nil, nil
	})
	for range n {
		calls.Go(func() { client.Call(t.Context(), port.Addr, "gather", nil) })
	}
	arrived.Wait()
	port.Freeze()
	before := port.Writes.Load()
	close(release)
	time.Sleep(200 * time.Millisecond)
	port.Thaw()
	calls.Wait()
	if writes := port.Writes.Load() - before; writes > n/4 {
		t.Errorf("%d replies took %d writes", n, writes)
	}
}

func TestLargeCallsTakeAConnectionOfTheirOwn(t *testing.T) {
	client, _, port := pair(t)
	for _, size := range []int{1, rpc.MaxMessageBytes, 1 << 20, 2} {
		if reply, err := client.Call(t.Context(), port.Addr, "echo", make([]byte, size)); len(reply) != size {
			t.Fatalf("%d bytes came back for %d: %v", len(reply), size, err)
		}
	}
	if n := port.Accepted.Load(); n != 2 {
		t.Errorf("made %d connections, want 2", n)
	}
	_, err := client.Call(t.Context(), port.Addr, "echo", make([]byte, rpc.MaxMessageBytes+1))
	if !errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("an oversized call gave %v", err)
	}
}

func TestHandlersErrorsLookTheSameFromNearAndFar(t *testing.T) {
	far, server, port := pair(t)
	near := rpc.NewClient(rpctest.Credentials(t), port.Addr, server)
	server.Handle("fail", func(context.Context, []byte) ([]byte, error) {
		return nil, fmt.Errorf("half done: %w, %w", errSample, rpc.ErrNotSent)
	})
	for connections, client := range []*rpc.Client{near, far} {
		_, err := client.Call(t.Context(), port.Addr, "fail", nil)
		if _, ok := errors.AsType[*rpc.HandlerError](err); !ok || !errors.Is(err, errSample) {
			t.Errorf("the handler's error became %v", err)
		}
		if errors.Is(err, rpc.ErrNotSent) {
			t.Error("a call that ran claims not to have been sent")
		}
		if _, err := client.Call(t.Context(), port.Addr, "absent", nil); !errors.Is(err, rpc.ErrNotSent) {
			t.Errorf("an unknown method gave %v", err)
		}
		if n := port.Accepted.Load(); n != int64(connections) {
			t.Errorf("made %d connections, want %d", n, connections)
		}
	}
}

func TestDeadlinesAndCancellationReachTheHandler(t *testing.T) {
	client, server, port := pair(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	left := make(chan time.Duration)
	server.Handle("wait", func(ctx context.Context, _ []byte) ([]byte, error) {
		port.Freeze() // So that the caller is not answered first.
		cancel()
		time.Sleep(50 * time.Millisecond)
		port.Thaw()
		<-ctx.Done()
		deadline, _ := ctx.Deadline()
		left <- time.Until(deadline)
		return nil, nil
	})
	_, err := client.Call(ctx, port.Addr, "wait", nil)
	if !errors.Is(err, rpc.ErrNoReply) || !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled call gave %v", err)
	}
	if d := <-left; d < 50*time.Minute || d > time.Hour {
		t.Errorf("the handler had %v left of an hour", d)
	}
}

func TestAKilledPeerIsAvoidedUntilItReturns(t *testing.T) {
	client, server, port := pair(t)
	server.Handle("die", func(ctx context.Context, _ []byte) ([]byte, error) {
		go server.Close()
		<-ctx.Done()
		return nil, nil
	})
	if _, err := client.Call(t.Context(), port.Addr, "die", nil); !errors.Is(err, rpc.ErrNoReply) {
		t.Errorf("a call that was running gave %v", err)
	}
	if _, err := client.Call(t.Context(), port.Addr, "echo", nil); !errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("a call to a dead peer gave %v", err)
	}
	if client.Healthy(port.Addr) {
		t.Error("a dead peer is healthy")
	}
	serve(t, port)
	rpctest.Eventually(t, "the peer is healthy with no call made", func() bool { return client.Healthy(port.Addr) })
}

func TestAFrozenPeerIsNoticedAndItsCallsFail(t *testing.T) {
	t.Parallel()
	client, _, port := pair(t)
	client.Call(t.Context(), port.Addr, "echo", nil)
	port.Freeze()
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	client.Call(brief, port.Addr, "echo", nil)
	rpctest.Eventually(t, "the peer is unhealthy", func() bool { return !client.Healthy(port.Addr) })
	if _, err := client.Call(t.Context(), port.Addr, "echo", nil); err == nil {
		t.Error("a frozen peer answered")
	}
	port.Thaw()
	rpctest.Eventually(t, "the peer is healthy", func() bool { return client.Healthy(port.Addr) })
}

func TestASlowHandlerIsNotADeadPeer(t *testing.T) {
	t.Parallel()
	client, server, port := pair(t)
	server.Handle("slow", func(context.Context, []byte) ([]byte, error) {
		time.Sleep(5 * time.Second)
		return nil, nil
	})
	if _, err := client.Call(t.Context(), port.Addr, "slow", nil); err != nil {
		t.Error(err)
	}
}

func TestEveryErrandEndsOnceThoughItsPeerComesAndGoes(t *testing.T) {
	client, server, port := pair(t)
	near := rpc.NewClient(rpctest.Credentials(t), port.Addr, server)
	var calls sync.WaitGroup
	var answered atomic.Int64
	for i := range 4000 {
		calls.Add(1)
		req := fmt.Append(nil, i)
		[]*rpc.Client{client, near}[i%2].Start(port.Addr, "echo", req, func(reply []byte, err error) {
			defer calls.Done()
			if err == nil && bytes.Equal(reply, req) {
				answered.Add(1)
			} else if !errors.Is(err, rpc.ErrNotSent) && !errors.Is(err, rpc.ErrNoReply) {
				t.Errorf("call %d ended with %q, %v", i, reply, err)
			}
		})
		switch i % 1000 {
		case 500:
			calls.Wait()
		case 700:
			server.Close()
			server = serve(t, port)
		}
	}
	calls.Wait()
	if answered.Load() < 501 {
		t.Errorf("only %d calls were answered", answered.Load())
	}
}

func TestWorkInFlightIsBounded(t *testing.T) {
	client, server, port := pair(t)
	release := make(chan struct{})
	defer close(release)
	var running, refused atomic.Int64
	server.Handle("hold", func(context.Context, []byte) ([]byte, error) {
		running.Add(1)
		<-release
		return nil, nil
	})
	const calls = 24
	req := make([]byte, 4<<20)
	for range calls {
		go func() {
			if _, err := client.Call(t.Context(), port.Addr, "hold", req); errors.Is(err, rpc.ErrNotSent) {
				refused.Add(1)
			}
		}()
	}
	rpctest.Eventually(t, "every call runs or is refused", func() bool {
		return running.Load()+refused.Load() == calls
	})
	if n := running.Load(); n == 0 || n > 16 {
		t.Errorf("%d calls of 4 MiB are running at once", n)
	}
}

func TestStrangersAreTurnedAway(t *testing.T) {
	_, _, port := pair(t)
	other, err := rpc.NewCredentials("the secret of some other cluster")
	if err != nil {
		t.Fatal(err)
	}
	_, err = rpc.NewClient(other, "", nil).Call(t.Context(), port.Addr, "echo", nil)
	if !errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("a node of another cluster got %v", err)
	}
	foreign, _ := other.TLSConfig().GetCertificate(nil)
	for _, certificates := range [][]tls.Certificate{nil, {*foreign}} {
		conn, err := tls.Dial("tcp", port.Addr, &tls.Config{InsecureSkipVerify: true, Certificates: certificates})
		if err != nil {
			continue
		}
		const ping = "\x00\x00\x00\x04\x03\x00\x00\x00"
		conn.Write([]byte(ping))
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Error("a stranger was answered")
		}
		conn.Close()
	}
}

func TestCertificatesHoldWhateverTheClockSays(t *testing.T) {
	_, _, port := pair(t)
	for _, year := range []int{1970, 2500} {
		config := rpctest.Credentials(t).TLSConfig()
		config.Time = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
		conn, err := tls.Dial("tcp", port.Addr, config)
		if err != nil {
			t.Fatalf("in %d: %v", year, err)
		}
		conn.Close()
	}
}

func TestJSONCalls(t *testing.T) {
	client, server, port := pair(t)
	rpc.HandleJSON(server, "count", func(_ context.Context, words []string) (int, error) { return len(words), nil })
	if n, err := rpc.CallJSON[int](t.Context(), client, port.Addr, "count", []string{"a", "b"}); n != 2 {
		t.Errorf("got %d, %v", n, err)
	}
}

func TestACallThatCanBeDoneWithoutLeavesAFrozenPeerAndWaitsForASlowOne(t *testing.T) {
	t.Parallel()
	client, server, port := pair(t)
	server.Handle("slow", func(context.Context, []byte) ([]byte, error) {
		time.Sleep(500 * time.Millisecond)
		return nil, nil
	})
	call := func() error {
		ctx, stop := rpc.WhileHealthy(t.Context(), client.Healthy, port.Addr, 0)
		defer stop()
		_, err := client.Call(ctx, port.Addr, "slow", nil)
		return err
	}
	rpctest.Eventually(t, "a slow call is answered", func() bool { return call() == nil })
	port.Freeze()
	defer port.Thaw()
	if err := call(); !errors.Is(err, context.Canceled) {
		t.Errorf("a call to a frozen peer gave %v", err)
	}
}

func TestAHandshakeIsWeighedAndWhatFollowsIsNot(t *testing.T) {
	for allowance, want := range map[int64]error{1000: rpc.ErrNotSent, 1 << 20: nil} {
		client, server, port := pair(t)
		server.AllowHandshakes(allowance)
		if _, err := client.Call(t.Context(), port.Addr, "echo", make([]byte, 200_000)); !errors.Is(err, want) {
			t.Errorf("with %d bytes for handshakes, a call ended in %v", allowance, err)
		}
	}
}
