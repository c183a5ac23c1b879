package etcdgroup

import (
	"time"
	_ "unsafe" // for go:linkname
)

// A loop that serves nothing here.
//
// etcd looks for watchers that lag ten times a second, and we have no watchers. No option turns that off.
// This assumes the name of its period. If that changes, the loop only runs as often as before.

//go:linkname watchResyncPeriod go.etcd.io/etcd/server/v3/storage/mvcc.watchResyncPeriod
var watchResyncPeriod time.Duration

// loopFound says that the name is etcd's.
var loopFound = watchResyncPeriod > 0

func init() {
	if loopFound {
		watchResyncPeriod = time.Hour
	}
}
