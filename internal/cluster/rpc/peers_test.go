package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

// peerName gives one server many names, which differ in the zeros before its port.
func peerName(port *rpctest.Port, i int) string {
	return strings.Replace(port.Addr, ":", ":"+strings.Repeat("0", i), 1)
}

func callPeers(t testing.TB, client *rpc.Client, port *rpctest.Port, peers, bytes int) {
	for i := range peers {
		if _, err := client.Call(t.Context(), peerName(port, i), "echo", make([]byte, bytes)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAClientKeepsNoMoreThanSoManyPeers(t *testing.T) {
	client, _, port := pair(t)
	callPeers(t, client, port, rpc.MaxPeers+100, 1)
	rpctest.Eventually(t, "the idlest connections are closed", func() bool { return rpc.Connections() == rpc.MaxPeers })
	// The first has had to make room, and is simply dialled again.
	before := port.Accepted.Load()
	callPeers(t, client, port, 1, 1)
	if port.Accepted.Load() != before+1 {
		t.Error("the idlest peer was kept")
	}
}

func TestPeersThatAreDownShareABudgetOfRedials(t *testing.T) {
	client, server, port := pair(t)
	server.Close()
	const peers = 300
	for i := range peers {
		client.Call(t.Context(), peerName(port, i), "echo", nil)
	}
	began, before := time.Now(), port.Accepted.Load()
	for range 5 {
		time.Sleep(110 * time.Millisecond)
		for i := range peers {
			client.Alive(peerName(port, i))
		}
	}
	if dials := port.Accepted.Load() - before; float64(dials) > 400+100*time.Since(began).Seconds() {
		t.Errorf("%d dials in %v", dials, time.Since(began))
	}
}

// A frozen server stands for cores that cannot finish so many handshakes in time.
func TestAHandshakeOutlastsTheCallThatWaitsForIt(t *testing.T) {
	client, _, port := pair(t)
	port.Freeze()
	if _, err := client.Call(t.Context(), port.Addr, "echo", nil); !errors.Is(err, rpc.ErrNotSent) {
		t.Fatalf("a call to a frozen peer ended in %v", err)
	}
	port.Thaw()
	if _, err := client.Call(t.Context(), port.Addr, "echo", nil); err != nil || port.Accepted.Load() != 1 {
		t.Errorf("the next ended in %v, after %d dials", err, port.Accepted.Load())
	}
}

func TestHandshakesThatHaveTimedOutAreNotAllBegunAgainAtOnce(t *testing.T) {
	const peers = 200
	client, _, port := pair(t)
	client.SetHandshakeTimeout(2 * time.Second)
	callAll := func() (answers, dials int64) {
		var calls sync.WaitGroup
		var answered atomic.Int64
		before := port.Accepted.Load()
		for i := range peers {
			calls.Go(func() {
				if _, err := client.Call(t.Context(), peerName(port, i), "echo", nil); err == nil {
					answered.Add(1)
				}
			})
		}
		calls.Wait()
		return answered.Load(), port.Accepted.Load() - before
	}
	port.Freeze()
	callAll()
	if _, dials := callAll(); dials > peers/2 {
		t.Errorf("of %d handshakes that had timed out, %d were begun again", peers, dials)
	}
	port.Thaw()
	rpctest.Eventually(t, "every peer answers", func() bool {
		answers, _ := callAll()
		return answers == peers
	})
}

// BenchmarkIdlePeers reports what both ends spend to connect and send one pack, and then hold.
func BenchmarkIdlePeers(b *testing.B) {
	const peers = 1000
	held := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // The first leaves what is in pools.
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	for b.Loop() {
		client, _, port := pair(b)
		memory, cpu := held(), cpuUsed()
		callPeers(b, client, port, peers, 30<<10)
		b.ReportMetric(float64(cpuUsed()-cpu)/1000/peers, "cpu-µs/peer")
		b.ReportMetric((held()-memory)/1024/peers, "KiB/peer")
	}
}

// BenchmarkPeersOrRelay reports what all concerned spend on a small call that goes straight to one of many peers,
// or through a relay. Each of 8 callers takes its peers in turn.
func BenchmarkPeersOrRelay(b *testing.B) {
	for _, c := range []struct {
		peers  int
		method rpc.Method
	}{{32, "echo"}, {1000, "echo"}, {32, "relay"}} {
		b.Run(fmt.Sprint(c.method, "/", c.peers), func(b *testing.B) {
			client, server, port := pair(b)
			relay, _, _ := pair(b)
			var turn, relayTurn atomic.Int64
			server.Handle("relay", func(ctx context.Context, req []byte) ([]byte, error) {
				return relay.Call(ctx, peerName(port, int(relayTurn.Add(1))%c.peers), "echo", req)
			})
			callPeers(b, client, port, c.peers, 1)
			callPeers(b, relay, port, c.peers, 1)
			req, before := make([]byte, 200), cpuUsed()
			var callers sync.WaitGroup
			for range 8 {
				callers.Go(func() {
					for i := int(turn.Add(1)); i <= b.N; i = int(turn.Add(1)) {
						if _, err := client.Call(b.Context(), peerName(port, i%c.peers), c.method, req); err != nil {
							b.Error(err)
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(cpuUsed()-before)/1000/float64(b.N), "cpu-µs/op")
		})
	}
}

func TestASlowDiskMakesAPeerSlowButLongWorkDoesNot(t *testing.T) {
	client, _, sound := pair(t)
	working, ailing := rpctest.NewPort(t), rpctest.NewPort(t)
	serve(t, working).Handle("echo", func(context.Context, []byte) ([]byte, error) {
		time.Sleep(300 * time.Millisecond)
		return nil, nil
	})
	sick, mended := serve(t, ailing), make(chan struct{})
	go func() {
		sick.TimeDisk(func() { <-mended })
		sick.TimeDisk(func() {})
	}()
	var longJobs atomic.Int64
	callAll := func() {
		client.Start(sound.Addr, "echo", nil, func([]byte, error) {})
		client.Start(working.Addr, "echo", nil, func([]byte, error) { longJobs.Add(1) })
	}
	rpctest.Eventually(t, "the one with the slow disk alone is slow", func() bool {
		callAll()
		client.Probe(ailing.Addr)
		return longJobs.Load() > 60 && client.Slow(ailing.Addr) && client.Alive(ailing.Addr) && client.Healthy(working.Addr)
	})
	close(mended)
	rpctest.Eventually(t, "it has recovered, with no call to it", func() bool {
		callAll()
		return client.Healthy(ailing.Addr)
	})
}
