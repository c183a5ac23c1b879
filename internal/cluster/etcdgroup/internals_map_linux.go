package etcdgroup

import (
	"syscall"
	_ "unsafe" // For go:linkname.

	bolt "go.etcd.io/bbolt"
)

// How a database is mapped.
//
// etcd has the kernel fill the whole mapping at once. The file ends in a hole of 16 MiB, to which tmpfs then gives room, so
// a restart could fill a disk. readDatabaseAt has already brought the file into memory.

//go:linkname boltOpenOptions go.etcd.io/etcd/server/v3/storage/backend.boltOpenOptions
var boltOpenOptions *bolt.Options

func init() { boltOpenOptions.MmapFlags &^= syscall.MAP_POPULATE }
