package tables

import (
	"context"
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// A branch of the benchmark has a pack for each push. Its entry's value is its number, and the count of those.
func branchOf(e refstore.Entry) (number, pushes uint32) {
	return binary.BigEndian.Uint32(e.Value), binary.BigEndian.Uint32(e.Value[4:])
}

func hashOf(numbers ...uint32) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, numbers)
	return new(sha1.Sum(encoded))[:]
}

type branches struct{}

func (branches) LineOf(e refstore.Entry) (refstore.LineID, uint32, bool) {
	number, pushes := branchOf(e)
	return refstore.LineID(hashOf(number)), pushes, true
}

func (branches) ReadRoots(_ context.Context, e refstore.Entry, after uint32, visit func(refstore.Root) error) (_ uint32, err error) {
	number, pushes := branchOf(e)
	for at := after + 1; at <= pushes && err == nil; at++ {
		err = visit(refstore.Root{Position: at, ID: hashOf(number, at), Tree: hashOf(number, at, 0)})
	}
	return pushes, err
}

func (branches) labels(e refstore.Entry) []refstore.Label {
	number, pushes := branchOf(e)
	return []refstore.Label{{Name: binary.BigEndian.Uint64(hashOf(number % 45000)), Time: uint64(pushes)}}
}

func (branches) holdings(e refstore.Entry) (holdings []refstore.Holding) {
	number, pushes := branchOf(e)
	for at := range pushes {
		name := packstore.Name{Repo: 1, Slot: cluster.Slot(number % 43), Epoch: cluster.Epoch(at)}
		copy(name.Nonce[:], hashOf(number, at, 1))
		owner := append(hashOf(number)[:len(refstore.LineID{})], e.Key.Name...)
		holdings = append(holdings, refstore.Holding{Location: packstore.Location{Name: name, Size: 20000}, Owner: owner})
	}
	return holdings
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHalfAMinuteOfTheTarget is one member's, of 24 shards that have 3 million branches. Run it with -benchtime 48x.
func BenchmarkHalfAMinuteOfTheTarget(b *testing.B) {
	const idle, active, pushesPerStep, stepsPerSave = 125_000, 2000, 125, 30
	db, err := Open(b.TempDir(), Schema{Labels: branches{}.labels, Holdings: branches{}.holdings, Roots: branches{}})
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	check(err)
	defer db.Close()
	pushes := map[uint32]uint32{}
	step := func(next func() uint32) {
		states, entries := []State{}, map[string]refstore.Entry{}
		for range pushesPerStep {
			number := next()
			pushes[number]++
			key := refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: fmt.Sprintf("refs/heads/agents/user-%d/%d", number%45000, number)}
			entries[key.Name] = refstore.Entry{Key: key, Value: binary.BigEndian.AppendUint64(nil, uint64(number)<<32|uint64(pushes[number]))}
		}
		for _, e := range entries {
			states = append(states, State{Entry: e, Rev: db.Cursor.Rev + 1})
		}
		check(db.Update(states, Cursor{Rev: db.Cursor.Rev + 1}))
		view, holders := db.View(), db.View()
		view.Oldest()
		for q := range view.Queue(nil) {
			holder, _ := holders.Holder(q, func(key refstore.Key) (refstore.Entry, error) { return entries[key.Name], nil })
			check(db.Read(b.Context(), []Queued{q}, holder))
		}
		check(view.Close())
		check(holders.Close())
	}
	save := func() {
		<-db.Save()
		for db.pebble.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(time.Millisecond)
		}
	}
	var last uint32
	for last < idle {
		step(func() uint32 { last++; return last })
	}
	save()

	began, before, worst := cpuTime(), db.pebble.Metrics().Total(), time.Duration(0)
	for b.Loop() {
		for range stepsPerSave {
			last += pushesPerStep / 10
			step(func() uint32 { return last - rand.Uint32N(active) })
		}
		saving := cpuTime()
		save()
		worst = max(worst, cpuTime()-saving)
	}
	count, after := float64(b.N*stepsPerSave*pushesPerStep), db.pebble.Metrics().Total()
	b.ReportMetric(float64((cpuTime()-began).Microseconds())/count, "cpu-µs/push")
	b.ReportMetric(float64(after.TableBytesCompacted-before.TableBytesCompacted)/count, "compacted-B/push")
	b.ReportMetric(float64(worst.Milliseconds()), "worst-save-ms")
}
