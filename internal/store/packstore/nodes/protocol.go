// Package nodes keeps packs on the disks of pack nodes.
//
// A writer sends a pack to as many nodes as the cluster has replicas, and commits it once a majority
// of them have synced it, in more zones than a minority (I2). It picks the nodes itself and the
// pack's Location names them, or their shard, so a failed node costs no election.
// Blocks carry the writer's checksums all the way to the reader.
package nodes

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
)

const (
	// chunkBlocks is the most blocks in one call. A pack of at most one chunk is small: it is written
	// in one call and appended to a segment. Any other is streamed to a file.
	chunkBlocks = chunkBytes / packstore.BlockBytes
	chunkBytes  = segments.MaxPackBytes
)

const (
	methodPut    rpc.Method = "packs.put"    // request: size, ofRestore, checksummed
	methodRoom   rpc.Method = "packs.room"   // fails if the node is full
	methodAppend rpc.Method = "packs.append" // request: upload, first, ofRestore, checksummed
	methodFinish rpc.Method = "packs.finish" // request: upload, size
	methodAbort  rpc.Method = "packs.abort"  // request: upload
	methodRead   rpc.Method = "packs.read"   // request: size, first, count; readReply
	methodGather rpc.Method = "packs.gather" // copyList; gatherReply
	methodList   rpc.Method = "packs.list"   // listRequest; copyList
	methodStat   rpc.Method = "packs.stat"   // nameList; copyList
	methodDelete rpc.Method = "packs.delete" // nameList
)

// These are rare, and take JSON.
const (
	methodCopy   rpc.Method = "packs.copy"   // copyRequest
	methodVerify rpc.Method = "packs.verify" // packstore.Location
	methodShed   rpc.Method = "packs.shed"   // shedRequest; a ticket
	methodUsage  rpc.Method = "packs.usage"  // nothing; cluster.DiskUsage

	methodCopyAll   rpc.Method = "packs.copy_all"   // []packstore.Location; whether each was done
	methodVerifyAll rpc.Method = "packs.verify_all" // the same
)

type copyRequest struct {
	packstore.Location
	// Own says that the node is asking itself, as its replica rebuild does.
	Own bool
}

func init() {
	rpc.RegisterError("packs.gone", packstore.ErrGone)
	rpc.RegisterError("packs.damaged", packstore.ErrDamaged)
	rpc.RegisterError("packs.unavailable", packstore.ErrUnavailable)
	rpc.RegisterError("packs.full", packstore.ErrFull)
	rpc.RegisterError("packs.wanted", ErrWanted)
}

// Copy is one node's copy of a pack.
type Copy struct {
	Name packstore.Name
	Size int64
	// Damaged copies need repair. They are kept until then, because their good blocks may be the last.
	Damaged bool
}

// request is about the blocks of one pack. Each method reads the name, and the fields listed beside it.
type request struct {
	name        packstore.Name
	upload      uint64
	size        int64
	first       int64
	count       uint64
	checksummed []byte
	// ofRestore says that the pack is part of a restore.
	ofRestore bool
}

// blocksField is the number of the blocks in a request and in a readReply. They are large, so their
// senders make them in place.
const blocksField = 15

func (r *request) fields(c *message.Codec) {
	message.Nested(c, 1, &r.name, nameFields)
	message.Int(c, 2, &r.upload)
	message.Int(c, 3, &r.size)
	message.Int(c, 4, &r.first)
	message.Int(c, 5, &r.count)
	message.Bool(c, 6, &r.ofRestore)
	message.Bytes(c, blocksField, &r.checksummed)
}

func (r request) encode() []byte { return message.Encode(r.fields) }

// encodeWithBlocks returns the request with data as its blocks.
func (r request) encodeWithBlocks(data []byte) []byte {
	head := message.AppendHeader(r.encode(), blocksField, int(packstore.ChecksummedSize(int64(len(data)))))
	return packstore.AppendChecksummed(head, r.name, r.first, data)
}

type readReply struct{ checksummed []byte }

func (r *readReply) fields(c *message.Codec) { message.Bytes(c, blocksField, &r.checksummed) }

func nameFields(name *packstore.Name, c *message.Codec) {
	message.Int(c, 1, &name.Repo)
	message.Int(c, 2, &name.Slot)
	message.Int(c, 3, &name.Epoch)
	message.Fixed(c, 4, name.Nonce[:])
}

type listRequest struct {
	after packstore.Name
	limit uint64
	slots []cluster.Slot
}

func (r *listRequest) fields(c *message.Codec) {
	message.Nested(c, 1, &r.after, nameFields)
	message.Int(c, 2, &r.limit)
	message.List(c, 3, &r.slots, func(slot *cluster.Slot, c *message.Codec) { message.Int(c, 1, slot) })
}

type nameList []packstore.Name

func (l *nameList) fields(c *message.Codec) { message.List(c, 1, (*[]packstore.Name)(l), nameFields) }

func (l nameList) encode() []byte { return message.Encode(l.fields) }

type copyList []Copy

func (l *copyList) fields(c *message.Codec) {
	message.List(c, 1, (*[]Copy)(l), func(held *Copy, c *message.Codec) {
		message.Nested(c, 1, &held.Name, nameFields)
		message.Int(c, 2, &held.Size)
		message.Bool(c, 3, &held.Damaged)
	})
}
