package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
)

// These run three members and three gateways in one process. Give them a count: -benchtime=30000x.

const benchValueBytes, benchHeadBytes = 400, 42

func benchKey(i int) refstore.Key {
	return refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: fmt.Sprintf("refs/heads/agents/a%05d/task-%07d", i%45000, i)}
}

// benchRig is one shard of so many branches, and a gateway beside each member.
type benchRig struct {
	*rig
	branches int
	gateways []*shards.Client
}

func newBenchRig(b *testing.B, branches int) *benchRig {
	slog.SetLogLoggerLevel(slog.LevelError)
	r := &benchRig{rig: newRig(b, 1, 1, 3), branches: branches}
	for i := range 3 {
		r.gateways = append(r.gateways, r.Beside(1, i))
	}
	var writers sync.WaitGroup
	for w := range 500 {
		writers.Go(func() {
			for i := w; i < branches; i += 500 {
				r.update(r.gateways[i%3], benchKey(i))
			}
		})
	}
	writers.Wait()
	return r
}

// update is a push without its advertisement. Losing a race counts as an answer.
func (r *benchRig) update(c *shards.Client, key refstore.Key) error {
	read := c.Read(context.Background(), refstore.Query{Key: key})[0]
	txn := refstore.Txn{Steps: []refstore.Step{{Key: key, Expect: read.Version, Put: make([]byte, benchValueBytes)}}}
	err := refstore.ErrUnknown
	for errors.Is(err, refstore.ErrUnknown) {
		_, err = c.Swap(context.Background(), txn)
	}
	if _, lost := errors.AsType[*refstore.ConflictError](err); lost {
		err = nil
	}
	return cmp.Or(read.Err, err)
}

// push is the calls of one push: a listing in a small repository, and otherwise a view's tips.
func (r *benchRig) push(c *shards.Client) error {
	if r.branches <= 1000 {
		listing := refstore.Range{Kind: refstore.KindRef, Repo: 1, HeadBytes: benchHeadBytes, Limit: 1001, Cached: true}
		for _, err := range c.List(context.Background(), listing) {
			if err != nil {
				return err
			}
		}
	} else {
		queries := make([]refstore.Query, 17)
		for i := range queries {
			queries[i] = refstore.Query{Key: benchKey(rand.N(r.branches) * min(i, 1)), HeadBytes: benchHeadBytes}
		}
		if err := c.Read(context.Background(), queries...)[0].Err; err != nil {
			return err
		}
	}
	return r.update(c, benchKey(1+rand.N(r.branches-1)))
}

// offer makes b.N pushes at a rate, and times each from when it was due.
func (r *benchRig) offer(b *testing.B, rate int, gateways []*shards.Client) {
	waits, cpu, began := make([]time.Duration, b.N), cpuTime(), time.Now()
	var pushes sync.WaitGroup
	for i := range b.N {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		pushes.Go(func() {
			if err := r.push(gateways[rand.N(len(gateways))]); err != nil {
				b.Error(err)
			}
			waits[i] = time.Since(due)
		})
	}
	pushes.Wait()
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N), "cpu-us/push")
	for name, at := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "max-ms": b.N - 1} {
		b.ReportMetric(waits[at].Seconds()*1000, name)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkPush(b *testing.B) {
	for _, branches := range []int{1000, 100_000} {
		b.Run(fmt.Sprint("branches=", branches), func(b *testing.B) {
			r := newBenchRig(b, branches)
			for _, rate := range []int{3000, 10000} {
				b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) { r.offer(b, rate, r.gateways) })
			}
		})
	}
}

// among runs pushes at 3,000 a second while others do something again and again.
func (r *benchRig) among(b *testing.B, others int, do func(*shards.Client)) {
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	for i := range others {
		running.Go(func() {
			for ctx.Err() == nil {
				do(r.gateways[i%3])
			}
		})
	}
	r.offer(b, 3000, r.gateways)
	stop()
	running.Wait()
}

func BenchmarkBystanders(b *testing.B) {
	r := newBenchRig(b, 300_000)
	b.Run("quiet", func(b *testing.B) { r.offer(b, 3000, r.gateways) })
	b.Run("500-contenders", func(b *testing.B) { r.among(b, 500, func(c *shards.Client) { r.update(c, benchKey(0)) }) })
	b.Run("10-listings", func(b *testing.B) {
		r.among(b, 10, func(c *shards.Client) {
			all := refstore.Range{Kind: refstore.KindRef, Repo: 1, HeadBytes: benchHeadBytes}
			for range c.List(b.Context(), all) { // It is only load.
			}
		})
	})
	b.Run("compaction", func(b *testing.B) {
		time.AfterFunc(time.Second, func() { r.compact(1) })
		r.offer(b, 3000, r.gateways)
	})
}

// BenchmarkLeaderCutOff loses the leader a second into the run.
func BenchmarkLeaderCutOff(b *testing.B) {
	if b.N == 1 {
		return
	}
	r := newBenchRig(b, 10_000)
	leader := r.Groups[1].Leader()
	time.AfterFunc(time.Second, func() { r.Isolate(1, leader) })
	r.offer(b, 3000, slices.Delete(r.gateways, leader, leader+1))
}

// BenchmarkDistantReads has 21 gateways read one shard, over links with a round trip of 5 ms, at rates from that
// of an idle cluster to that of trunk's shard at the target. It reports the mean wait in round trips, and
// the calls that a read costs.
func BenchmarkDistantReads(b *testing.B) {
	const gateways, trip = 21, 5 * time.Millisecond
	for _, rate := range []float64{100, 1000, 6000} {
		b.Run(fmt.Sprint(rate, " a second"), func(b *testing.B) {
			r := newRig(b, 1, 1, 3)
			query := refstore.Query{Key: refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "refs/heads/x"}}
			clients := make([]*shards.Client, gateways)
			for i := range clients {
				clients[i] = r.NewClient()
				clients[i].Read(b.Context(), query)
			}
			var calls, waited atomic.Int64
			r.MeddleWith(func(ctx context.Context, _ rpc.Method, send shardtest.Sender) ([]byte, error) {
				calls.Add(1)
				time.Sleep(trip)
				return send(ctx)
			})
			var readers sync.WaitGroup
			for due := time.Now(); b.Loop(); {
				due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
				time.Sleep(time.Until(due))
				readers.Go(func() {
					began := time.Now()
					clients[rand.N(gateways)].Read(b.Context(), query)
					waited.Add(int64(time.Since(began)))
				})
			}
			readers.Wait()
			b.ReportMetric(float64(waited.Load())/float64(b.N)/float64(trip), "trips/op")
			b.ReportMetric(float64(calls.Load())/float64(b.N), "calls/op")
		})
	}
}
