package etcdgroup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// Sideloads, as etcd sees them.
//
// An entry's data begins with the names of its sideloads. On the wire, the sideloads come before those. This assumes that
// etcd passes over the fields of a request that it does not know, and that it acknowledges no entry before Save has returned.
const nameField, dataField protowire.Number = 20000, 20001

var storageOf = raftField[storage.Storage]("storage")

// walOf must be called before interceptLog.
func walOf(server *etcdserver.EtcdServer) *wal.WAL {
	return *hiddenField[*wal.WAL](*storageOf(server), "w")
}

// interceptLog must be called before interceptElections.
func (e *engine) interceptLog(node raft.Node, store Sideloads, held *holds, gaps []gap, interrupt func(error)) {
	applied, _ := schema.ReadConsistentIndex(e.Backend().ReadTx())
	e.keeper = &keeper{store: store, holds: held, applied: applied, gaps: slices.Clone(gaps), halt: func(why error) {
		node.Stop() // Or a leader would count its own log.
		interrupt(why)
	}}
	*raftNodeOf(e.EtcdServer) = node
	log := storageOf(e.EtcdServer)
	*log = &keptLog{Storage: *log, keeper: e.keeper, applied: e.AppliedIndex, ahead: zeroer{log: walOf(e.EtcdServer)}}
}

type keptLog struct {
	storage.Storage
	keeper  *keeper
	applied func() uint64
	// commit is the last commit index that was written. etcd syncs that only with entries.
	commit uint64
	ahead  zeroer
}

// Save implements storage.Storage.
func (l *keptLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	err := l.Storage.Save(state, entries)
	l.commit = max(l.commit, state.GetCommit())
	if synced := err == nil && len(entries) > 0; synced && !l.keeper.failed.Load() {
		l.keeper.holds.release(min(l.commit, l.applied())) // A member that is leaving is told of no more than is applied.
		l.ahead.saved(entries)
	}
	if err != nil && !errors.Is(err, syscall.EIO) { // etcd would end the process, perhaps for a disk that was full long ago.
		l.keeper.silence(fmt.Errorf("it cannot write its log: %w", err))
		err = nil
	}
	if len(entries) > 0 {
		l.keeper.await(0)
	} else {
		l.keeper.await(maxUnawaited)
	}
	return err
}

// leading returns the values of a field with which some data begins, and the rest.
func leading(field protowire.Number, data []byte) (values [][]byte, rest []byte) {
	for {
		number, _, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 || number != field {
			return values, data
		}
		value, n := protowire.ConsumeBytes(data[tagBytes:])
		if n < 0 {
			return values, data
		}
		values, data = append(values, value), data[tagBytes+n:]
	}
}

func namesIn(entry *raftpb.Entry) (names []string) {
	values, _ := leading(nameField, entry.Data)
	for _, name := range values {
		names = append(names, string(name))
	}
	return names
}

func hasSideloads(entry *raftpb.Entry) bool {
	number, _, _ := protowire.ConsumeTag(entry.GetData())
	return number == nameField
}

// enclosures maps entries to their forms on the wire, which the followers share.
type enclosures map[*raftpb.Entry]*raftpb.Entry

// enclose puts its entries' sideloads in an append that is about to leave.
func (k *keeper) enclose(m *raftpb.Message, made enclosures) (enclosedBytes int) {
	if !slices.ContainsFunc(m.Entries, hasSideloads) {
		return 0
	}
	m.Entries = slices.Clone(m.Entries) // They are the log's own.
	for i, entry := range m.Entries {
		// A committed entry can do without them. But a member that lags would then miss every one, for as long as it lags.
		needed := entry.GetIndex() > max(m.GetCommit(), k.applied)
		wanted := needed || enclosedBytes < maxCatchUpBytes
		if !wanted || !hasSideloads(entry) {
			continue
		}
		if made[entry] == nil {
			sideloads, err := k.find(namesIn(entry))
			if err != nil && needed && !k.hasGap(entry) {
				k.fail(err)
			}
			if err != nil {
				continue
			}
			made[entry] = enclosing(entry, sideloads)
		}
		m.Entries[i], enclosedBytes = made[entry], enclosedBytes+len(made[entry].Data)
	}
	return enclosedBytes
}

func enclosing(entry *raftpb.Entry, sideloads []Sideload) *raftpb.Entry {
	parts := make([][]byte, 0, 2*len(sideloads)+1)
	for _, blob := range sideloads {
		head := protowire.AppendTag(make([]byte, 0, 8), dataField, protowire.BytesType)
		parts = append(parts, protowire.AppendVarint(head, uint64(len(blob.Data))), blob.Data)
	}
	return &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: bytes.Join(append(parts, entry.Data), nil)}
}

// extract takes the sideloads out of a message that has come, and begins to store them.
func (k *keeper) extract(m *raftpb.Message) {
	var sideloads []Sideload
	previous := entryID{m.GetLogTerm(), m.GetIndex()}
	for _, entry := range m.Entries {
		blobs, rest := leading(dataField, entry.Data)
		lacksSome := hasSideloads(entry) || slices.ContainsFunc(blobs, isEmpty) // Its names would not come first, had it brought any.
		if lacksSome && entry.GetIndex() > m.GetCommit() {
			k.addGap(gap{idOf(entry), previous})
		}
		previous = idOf(entry)
		if blobs == nil {
			continue
		}
		entry.Data = bytes.Clone(rest) // The log stays in memory.
		for i, name := range namesIn(entry) {
			if !isEmpty(blobs[i]) {
				k.holds.add(name, entry.GetIndex())
				sideloads = append(sideloads, Sideload{name, blobs[i]})
			}
		}
	}
	if sideloads != nil {
		k.keep(sideloads)
	}
}

func isEmpty(blob []byte) bool { return len(blob) == 0 }
