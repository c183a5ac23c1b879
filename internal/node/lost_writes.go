package node

import (
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// nameWrite is etcdgroup.Host.NameWrite. The kinds that it leaves out are derived, or are written beside one of these.
func nameWrite(g etcdgroup.Group, stored []byte) (_ etcdgroup.Write, matters bool) {
	if g == etcdgroup.Catalog {
		return catalog.NameWrite(stored)
	}
	key, _ := proto.DecodeKey(stored)
	write := etcdgroup.Write{Repo: uint32(key.Repo)}
	switch key.Kind {
	case refstore.KindRef:
		write.Name = key.Name
	case refstore.KindLFS:
		write.Name = "files of Git LFS"
	case refstore.KindStatus:
		write.Name = "statuses"
	case refstore.KindQueued:
		write.Name = "waiting changes"
	default:
		return write, false
	}
	return write, true
}
