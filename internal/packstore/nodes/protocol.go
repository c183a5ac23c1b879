// Package nodes keeps packs on the disks of pack nodes.
//
// A writer sends a pack to as many nodes as the cluster has replicas, and commits it once a majority
// of them have synced it, in more zones than a minority (I2). It picks the nodes itself and the
// pack's Location names them, so a failed node costs no election and a new one no rebalancing.
// Blocks carry the writer's checksums all the way to the reader.
package nodes

import (
	"coppice.dev/coppice/internal/packstore"
	"coppice.dev/coppice/internal/packstore/segments"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

const (
	// chunkBlocks is the most blocks in one call. A pack of at most one chunk is small: it is written
	// in one call and appended to a segment. Any other is streamed to a file.
	chunkBlocks = chunkBytes / packstore.BlockBytes
	chunkBytes  = segments.MaxPackBytes
)

// Each of these requests begins with a pack's name.
const (
	methodPut    rpc.Method = "packs.put"    // size, sealed blocks
	methodAppend rpc.Method = "packs.append" // upload, first block, sealed blocks
	methodFinish rpc.Method = "packs.finish" // upload, size
	methodAbort  rpc.Method = "packs.abort"  // upload
	methodRead   rpc.Method = "packs.read"   // size, first block, count; the reply is sealed blocks
	methodList   rpc.Method = "packs.list"   // limit, slots; the reply is copies
	methodStat   rpc.Method = "packs.stat"   // more names; the reply is copies
	methodDelete rpc.Method = "packs.delete" // more names
)

// These are rare, and take a Location as JSON.
const (
	methodCopy   rpc.Method = "packs.copy"
	methodVerify rpc.Method = "packs.verify"
)

func init() {
	rpc.RegisterError("packs.gone", packstore.ErrGone)
	rpc.RegisterError("packs.damaged", packstore.ErrDamaged)
	rpc.RegisterError("packs.unavailable", packstore.ErrUnavailable)
	rpc.RegisterError("packs.full", packstore.ErrFull)
}

// Copy is one node's copy of a pack.
type Copy struct {
	Name packstore.Name
	Size int64
	// Damaged copies need repair. They are kept until then, because their good blocks may be the last.
	Damaged bool
}

func request(name packstore.Name, numbers ...uint64) wire.Writer {
	key := name.Key()
	w := append(make(wire.Writer, 0, 2*len(key)), key[:]...)
	for _, n := range numbers {
		w.Uint(n)
	}
	return w
}

func readName(r *wire.Reader) packstore.Name {
	var key [packstore.NameBytes]byte
	r.Fixed(key[:])
	return packstore.NameOfKey(key)
}

func encodeNames(names []packstore.Name) []byte {
	var w wire.Writer
	for _, name := range names {
		w.Fixed(request(name))
	}
	return w
}

func decodeNames(b []byte) ([]packstore.Name, error) {
	r, names := wire.NewReader(b), make([]packstore.Name, len(b)/packstore.NameBytes)
	for i := range names {
		names[i] = readName(r)
	}
	return names, r.Done()
}

func encodeCopies(copies []Copy) []byte {
	var w wire.Writer
	w.Len(len(copies))
	for _, c := range copies {
		w.Fixed(request(c.Name, uint64(c.Size)))
		w.Bool(c.Damaged)
	}
	return w
}

func decodeCopies(b []byte) ([]Copy, error) {
	r := wire.NewReader(b)
	copies := make([]Copy, r.Len())
	for i := range copies {
		copies[i] = Copy{Name: readName(r), Size: int64(r.Uint()), Damaged: r.Bool()}
	}
	return copies, r.Done()
}
