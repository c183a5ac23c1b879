// Package watch is a change feed over all the shards: it implements refstore.Watcher by long-polling each shard's
// log.
//
// A watch yields each change once, and the changes to one key in order, even if the key's slot migrates meanwhile.
// Its cursor holds a place in every shard's log, so any node can resume it. The watches on one node share their
// polls through a multiplexer (mux.go), and no swap ever waits for a watcher.
package watch
