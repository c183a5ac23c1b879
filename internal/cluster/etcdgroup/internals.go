package etcdgroup

// Every reach into etcd that its documented API does not cover is in one of these files, so read them when etcd is
// upgraded. Each says why the public way will not do and what it assumes. internals_test.go has a test for each
// assumption that the compiler cannot check.
//
//	internals.go            unexported fields
//	internals_node.go       Raft's node, without its goroutine
//	internals_raft.go       Raft's messages, elections and terms
//	internals_sideload.go   sideloads in entries and messages
//	internals_store.go      reads that bypass etcd's request path
//	internals_propose.go    transactions that bypass etcd's request path
//	internals_apply.go      transactions that bypass etcd's applier
//	internals_index.go      an index of keys in place of etcd's
//	internals_digest.go     summing up a database in one sequential read
//	internals_log.go        reading and editing a stopped member's log
//	internals_wal.go        writing zeros ahead of the log
//	internals_spare.go      the next file of the log
//	internals_trim.go       bounding the log by bytes
//	internals_database.go   inspecting a stopped member's database
//	internals_copy.go       sending and receiving a copy of the leader's database
//	internals_checksum.go   checksums beneath etcd's store
//	internals_room.go       writes that find the disk full
//	internals_idle.go       a loop that serves nothing here
//	internals_join.go       joining without asking every member
//	internals_start.go      a start that fails
//	internals_map_linux.go  how a database is mapped

import (
	"fmt"
	"net/http"
	"reflect"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
)

// Unexported fields.
//
// etcd does not export its Raft node, log or transport. Only the node has the leader's record of each follower's
// progress, which shows that a returning member has lost nothing; without it every restart would cost an election.
var (
	raftNodeOf  = raftField[raft.Node]("Node")
	raftLogOf   = raftField[*raft.MemoryStorage]("raftStorage")
	transportOf = raftField[rafthttp.Transporter]("transport")
	tickerOf    = raftField[*time.Ticker]("ticker")
	postsOf     = field[rafthttp.Transport, http.RoundTripper]("pipelineRt")
)

func raftField[T any](name string) func(*etcdserver.EtcdServer) *T {
	return field[etcdserver.EtcdServer, T]("r", name)
}

// field returns the way to a field of an S, through the structs that are named before it. It panics unless that field
// exists and is a T, so a program built with an etcd that differs does not start.
func field[S, T any](names ...string) func(*S) *T {
	at, path := reflect.TypeFor[S](), []int(nil)
	for _, name := range names {
		var found reflect.StructField
		if at.Kind() == reflect.Pointer {
			at = at.Elem()
		}
		if at.Kind() == reflect.Struct {
			found, _ = at.FieldByName(name)
		}
		if found.Type == nil {
			panic(fmt.Sprintf("etcdgroup: in this etcd %v has no field %s", at, name))
		}
		at, path = found.Type, append(path, found.Index...)
	}
	if want := reflect.TypeFor[T](); at != want {
		panic(fmt.Sprintf("etcdgroup: in this etcd the type of the field %v is %v, not %v", names, at, want))
	}
	return func(s *S) *T { return (*T)(reflect.ValueOf(s).Elem().FieldByIndex(path).Addr().UnsafePointer()) }
}

// hiddenField is field for a pointer to a type that etcd does not export. It panics in an etcd that differs.
func hiddenField[T any](of any, name string) *T {
	found := reflect.ValueOf(of).Elem().FieldByName(name)
	return reflect.NewAt(found.Type(), found.Addr().UnsafePointer()).Interface().(*T)
}

// lastEntry returns the end of the log, which etcd adds to after its fsync and before its acknowledgement.
func (e *engine) lastEntry() entryID {
	log := *raftLogOf(e.EtcdServer)
	for {
		index, _ := log.LastIndex()                   // It never fails.
		if term, err := log.Term(index); err == nil { // It does if the log has just been cut.
			return entryID{term, index}
		}
	}
}

// terms returns the Terms of the log up to its last entry, and the last that is known to be committed.
func (e *engine) terms(last entryID) (Terms, entryID) {
	terms, committed := e.commits.get()
	log := *raftLogOf(e.EtcdServer)
	for index := committed.Index + 1; index <= last.Index && terms.lastTerm() < last.Term; index++ {
		if term, err := log.Term(index); err == nil {
			terms = terms.With(entryID{term, index})
		}
	}
	return terms, committed
}

// Internals is for tests, which stall, cut off and damage a server in ways that nothing else should.
type Internals struct {
	*etcdserver.EtcdServer
	Raft      raft.Node
	Transport Cuttable
}

// Cuttable drops a member's Raft messages, in and out: all of them, or those of one peer.
type Cuttable interface {
	rafthttp.Pausable
	CutPeer(types.ID)
	MendPeer(types.ID)
}

// InternalsForTest returns what is behind a Server.
func (s *Server) InternalsForTest() Internals {
	return Internals{s.e.EtcdServer, s.e.raft, s.e.transport}
}
