package etcdgroup

import (
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// Bounding the log by bytes.
//
// etcd counts entries, whatever their size, both for those that it keeps in memory and for those that a start reads back.
// So after each step of the log a member takes a snapshot, and it keeps only the last few steps in memory (I7).
//
// This assumes that the goroutine which applies entries also takes snapshots, after Raft has let go of the entries that those cover.
const logStepBytes, keptLogSteps = 32 << 20, 4

var copiesInFlightOf = field[etcdserver.EtcdServer, atomic.Int64]("inflightSnapshots")

// trimmer is used only by that goroutine.
type trimmer struct {
	server *etcdserver.EtcdServer
	// stepBytes is logStepBytes, but in tests.
	stepBytes atomic.Int64
	// ends has the indexes at which the steps in memory ended, and bytes is the length of the next so far.
	ends  []uint64
	bytes int64
}

func newTrimmer(server *etcdserver.EtcdServer) *trimmer {
	t := &trimmer{server: server}
	t.stepBytes.Store(logStepBytes)
	return t
}

// applying is told the size of each entry.
func (t *trimmer) applying(bytes int) {
	if t.bytes += int64(bytes); t.bytes < t.stepBytes.Load() {
		return
	}
	t.bytes, t.ends = 0, append(t.ends, t.server.AppliedIndex())
	t.server.ForceSnapshot()
	// A member that is being sent a copy will need the entries after that.
	if excess := len(t.ends) - keptLogSteps; excess > 0 && copiesInFlightOf(t.server).Load() == 0 {
		log := *raftLogOf(t.server)
		snapshot, _ := log.Snapshot()                                             // It never fails.
		_ = log.Compact(min(t.ends[excess-1], snapshot.GetMetadata().GetIndex())) // They may be gone already.
		t.ends = t.ends[excess:]
	}
}
