package index_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

// traffic is all that pushes ask of three pack nodes, which are their gateways too.
type traffic struct {
	nodes   []*nodestest.Node
	entries []*index.Client
	data    []byte
	latest  [3000]atomic.Pointer[packstore.Location]

	mu    sync.Mutex
	waits []time.Duration
}

// push reads a user's view and the end of their last pack, then writes two entries beside a pack.
func (tr *traffic) push(b *testing.B, due time.Time) {
	ctx, via, user := context.Background(), rand.N(len(tr.nodes)), rand.N(len(tr.latest))
	packs, entries := tr.nodes[via].Packs, tr.entries[via]
	name := packstore.NewName(1, cluster.Slot(user%cluster.Slots), cluster.Epoch(due.Unix()/10))
	view := index.Key{Kind: index.KindPushed, Name: fmt.Sprint(user)}
	entries.Get(ctx, view, 64)
	if at := tr.latest[user].Load(); at != nil {
		packs.ReadBlocks(ctx, *at, at.Blocks()-1, 1)
	}
	saved := make(chan error)
	go func() {
		saved <- entries.Put(ctx, index.Entry{Key: view, Member: "refs/heads/topic", Stamp: due},
			index.Entry{Key: index.Key{Kind: index.KindRoot, Name: string(name.Nonce[:])}, Member: "a line", Stamp: due})
	}()
	w := packs.Create(ctx, name)
	w.Write(tr.data[:min(len(tr.data), 1+int(20<<10*math.Exp(0.8*rand.NormFloat64())))])
	at, err := w.Commit()
	if hintErr := <-saved; err != nil || hintErr != nil {
		b.Error(err, hintErr)
		return
	}
	tr.latest[user].Store(&at)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.waits = append(tr.waits, time.Since(due))
}

func cpuUsed() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(b *testing.B, drive func(*traffic, *sync.WaitGroup)) {
	tr := &traffic{data: storetest.Random(1 << 20)}
	tr.nodes = nodestest.Start(b, nodestest.Config{
		Zones: "abc", Replicas: 3, Merger: index.Merger,
		Also: func(c *nodestest.Cluster, n *nodestest.Node) func() {
			client := index.NewClient(n.Calls, c, n.ID)
			tr.entries = append(tr.entries, client)
			return index.Serve(n.Server, n.Disk.DB(), client, true).Close
		},
	}).Nodes
	ballast := make([]byte, 256<<20) // A node's caches make its collections as rare as this does.
	b.ReportAllocs()
	b.ResetTimer()
	before := cpuUsed()
	var pushes sync.WaitGroup
	drive(tr, &pushes)
	pushes.Wait()
	b.StopTimer()
	b.ReportMetric(float64((cpuUsed()-before).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(tr.waits)
	b.ReportMetric(tr.waits[len(tr.waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(tr.waits[len(tr.waits)*99/100].Seconds()*1000, "p99-ms")
	runtime.KeepAlive(ballast)
}

func BenchmarkPushes(b *testing.B) {
	b.Run("3000PerSecond", func(b *testing.B) {
		measure(b, func(tr *traffic, pushes *sync.WaitGroup) {
			for due, n := time.Now(), 0; n < b.N; n++ {
				due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / 3000))
				time.Sleep(time.Until(due))
				at := due
				pushes.Go(func() { tr.push(b, at) })
			}
		})
	})
	b.Run("64Clients", func(b *testing.B) {
		measure(b, func(tr *traffic, pushes *sync.WaitGroup) {
			var begun atomic.Int64
			for range 64 {
				pushes.Go(func() {
					for begun.Add(1) <= int64(b.N) {
						tr.push(b, time.Now())
					}
				})
			}
		})
	})
}
