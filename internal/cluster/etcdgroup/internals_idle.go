package etcdgroup

import (
	"time"
	_ "unsafe" // for go:linkname
)

// Loops that serve nothing here.
//
// etcd looks for watchers that lag ten times a second, and we have no watchers. It also probes each peer twice in four
// seconds, only to log warnings that we drop. No option turns either off, and they were a quarter of an idle node's wake-ups.
// This assumes the names of their periods. If those change, the loops only run as often as before.

//go:linkname watchResyncPeriod go.etcd.io/etcd/server/v3/storage/mvcc.watchResyncPeriod
var watchResyncPeriod time.Duration

//go:linkname proberInterval go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp.proberInterval
var proberInterval time.Duration

// loopsFound says that both names are etcd's.
var loopsFound = watchResyncPeriod > 0 && proberInterval > 0

func init() {
	if loopsFound {
		watchResyncPeriod, proberInterval = time.Hour, time.Hour
	}
}
