package shardtest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards"
)

const (
	loadKeys    = 24
	loadWorkers = 6
)

// LoadRange holds all the keys that a Load writes.
var LoadRange = refstore.Range{Kind: refstore.KindRef, Repo: 99}

func loadKey(i int) refstore.Key {
	return refstore.Key{Kind: LoadRange.Kind, Repo: LoadRange.Repo, Name: fmt.Sprintf("refs/heads/%02d", i)}
}

// act is one operation on one key, for the checker. Every value is written once, so it names a state.
type act struct {
	key        refstore.Key
	write      bool
	seen, next string
}

// register is the model: a read sees the state, and a write moves it from what it expected.
var register = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		for i := range loadKeys {
			var part []porcupine.Operation
			for _, op := range history {
				if op.Input.(act).key == loadKey(i) {
					part = append(part, op)
				}
			}
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		a := input.(act)
		if a.write {
			return state == a.seen, a.next
		}
		return state == a.seen, state
	},
}

// Load is gateways that read, swap, list, raise and scan at random, and a record of what they saw.
type Load struct {
	t       *testing.T
	cluster *Cluster
	began   time.Time
	Stop    func()
	// Applied counts acknowledged swaps, and watermark is the highest acknowledged watermark.
	Applied, watermark atomic.Int64

	mu      sync.Mutex
	history []porcupine.Operation
	unsure  []porcupine.Operation
	Failed  []error
}

// StartLoad starts a load through the given gateways, or through two new ones. It ends with the test at the latest.
func StartLoad(t *testing.T, r *Cluster, clients ...*shards.Client) *Load {
	l := &Load{t: t, cluster: r, began: time.Now()}
	var workers sync.WaitGroup
	var stopped atomic.Bool
	l.Stop = func() { stopped.Store(true); workers.Wait() }
	t.Cleanup(l.Stop)
	if len(clients) == 0 {
		clients = []*shards.Client{r.NewClient(), r.NewClient()}
	}
	for w := range loadWorkers {
		workers.Go(func() {
			client, random := clients[w%len(clients)], rand.New(rand.NewPCG(1, uint64(w)))
			for n := 0; !stopped.Load(); n++ {
				switch dice := random.IntN(40); {
				case dice < 3:
					l.list(client, dice)
				case dice == 3 && w == 0:
					l.raise(client)
				case dice == 4:
					l.scanShard(client, r.IDs()[random.IntN(len(r.Groups))])
				default:
					l.swap(client, loadKey(random.IntN(loadKeys)), fmt.Sprint(w, "/", n), dice == 5)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	return l
}

func (l *Load) now() int64 { return int64(time.Since(l.began)) }

func (l *Load) record(into *[]porcupine.Operation, began int64, a act) {
	op := porcupine.Operation{Input: a, Call: began, Return: l.now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	*into = append(*into, op)
}

func (l *Load) ok(err error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.Failed = append(l.Failed, err)
	}
	return err == nil
}

// swap reads a key and writes it or deletes it. It also tries a write that its slot's watermark must stop.
func (l *Load) swap(client *shards.Client, key refstore.Key, value string, remove bool) {
	ctx, began, watermark := context.Background(), l.now(), cluster.Epoch(l.watermark.Load())
	read := client.Read(ctx, refstore.Query{Key: key})[0]
	if !l.ok(read.Err) {
		return
	}
	l.record(&l.history, began, act{key: key, seen: string(read.Value)})
	txn := refstore.Txn{Steps: []refstore.Step{{Key: key, Expect: read.Version, Put: []byte(value)}}}
	if remove && read.Version != refstore.Absent {
		txn.Steps[0].Put, txn.Steps[0].Delete, value = nil, true, ""
	} else if watermark > 1 && len(value)%2 == 0 && read.Version%8 == 0 {
		txn.Relies.Packs = watermark - 1
	}
	began = l.now()
	version, err := client.Swap(ctx, txn)
	write := act{key, true, string(read.Value), value}
	conflict, lost := errors.AsType[*refstore.ConflictError](err)
	_, fenced := errors.AsType[*refstore.FencedError](err)
	switch {
	case err == nil:
		if version <= read.Version || txn.Relies.Packs != 0 {
			l.t.Errorf("%q went from version %d to %d, relying on %+v", key.Name, read.Version, version, txn.Relies)
		}
		l.Applied.Add(1)
		l.record(&l.history, began, write)
	case lost:
		if conflict.Current[0].Version == read.Version {
			l.t.Errorf("%q conflicts with the version that was expected", key.Name)
		}
		l.record(&l.history, began, act{key: key, seen: string(conflict.Current[0].Value)})
	case errors.Is(err, refstore.ErrUnknown):
		l.record(&l.unsure, began, write)
	case !fenced || txn.Relies.Packs == 0:
		l.ok(err)
	}
}

// list counts as a read of every key, present or not. It takes each of the three ways in turn.
func (l *Load) list(client *shards.Client, way int) {
	r, began, seen := LoadRange, l.now(), map[refstore.Key]string{}
	r.HeadBytes, r.Limit, r.Cached = 64*min(way, 1), []int{0, 100, loadKeys}[way], way > 0
	for e, err := range client.List(context.Background(), r) {
		if !l.ok(err) {
			return
		}
		if _, twice := seen[e.Key]; twice {
			l.t.Errorf("%q was listed twice", e.Key.Name)
		}
		seen[e.Key] = string(e.Value)
	}
	for i := range loadKeys {
		l.record(&l.history, began, act{key: loadKey(i), seen: seen[loadKey(i)]})
	}
}

func (l *Load) raise(client *shards.Client) {
	watermark := l.watermark.Load() + 1
	if l.ok(client.Raise(context.Background(), refstore.Fence{Packs: cluster.Epoch(watermark)})) {
		l.watermark.Store(watermark)
	}
}

// scanShard counts as a read of every key in the slots that it reports.
func (l *Load) scanShard(client *shards.Client, shard cluster.ShardID) {
	began, watermark, seen := l.now(), cluster.Epoch(l.watermark.Load()), map[refstore.Key]string{}
	watermarks, err := client.ScanShard(context.Background(), shard, refstore.KindRef, func(e refstore.Entry) error {
		seen[e.Key] = string(e.Value)
		return nil
	})
	if !l.ok(err) {
		return
	}
	for slot, fence := range watermarks {
		if fence.Packs < watermark {
			l.t.Errorf("slot %d has watermark %d after %d was acknowledged", slot, fence.Packs, watermark)
		}
	}
	for i := range loadKeys {
		if _, owned := watermarks[loadKey(i).Slot()]; owned {
			l.record(&l.history, began, act{key: loadKey(i), seen: seen[loadKey(i)]})
		}
	}
}

// Progress waits until n more swaps have been acknowledged.
func (l *Load) Progress(n int64) {
	l.t.Helper()
	goal := l.Applied.Load() + n
	grouptest.Await(l.t, strconv.Itoa(int(n))+" more swaps", func() bool { return l.Applied.Load() >= goal })
}

// Check stops the load, and fails unless nothing failed and all that was seen is linearizable.
func (l *Load) Check() {
	l.t.Helper()
	l.Stop()
	l.list(l.cluster.NewClient(), 0)
	if len(l.Failed) > 0 {
		l.t.Errorf("%d calls failed, the first with: %v", len(l.Failed), l.Failed[0])
	}
	// A write of unknown outcome may take effect at any later time. If the state is not what it
	// expects, it does nothing.
	model := register
	model.Step = func(state, input, output any) (bool, any) {
		ok, next := register.Step(state, input, output)
		if !ok && output == "unknown" {
			return true, state
		}
		return ok, next
	}
	seen := map[string]bool{"": true}
	for _, op := range slices.Concat(l.history, l.unsure) {
		seen[op.Input.(act).seen] = true
	}
	for _, op := range l.unsure {
		// One whose value nobody saw explains nothing, and would only slow the search.
		op.Output, op.Return = "unknown", math.MaxInt64
		if seen[op.Input.(act).next] {
			l.history = append(l.history, op)
		}
	}
	l.t.Logf("%d operations, %d swaps applied, %d unknown", len(l.history), l.Applied.Load(), len(l.unsure))
	if result := porcupine.CheckOperationsTimeout(model, l.history, time.Minute); result != porcupine.Ok {
		l.t.Errorf("the history is not linearizable: %v", result)
	}
}
