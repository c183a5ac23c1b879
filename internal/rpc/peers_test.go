package rpc_test

import (
	"context"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/rpc/rpctest"
)

// callPeers calls one server by many names, which differ in the zeros before its port.
func callPeers(t testing.TB, client *rpc.Client, port *rpctest.Port, peers, bytes int) {
	for i := range peers {
		addr := strings.Replace(port.Addr, ":", ":"+strings.Repeat("0", i), 1)
		if _, err := client.Call(t.Context(), addr, "echo", make([]byte, bytes)); err != nil {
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
	if callPeers(t, client, port, 1, 1); port.Accepted.Load() != before+1 {
		t.Error("the idlest peer was kept")
	}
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
