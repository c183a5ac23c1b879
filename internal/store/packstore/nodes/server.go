package nodes

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/keylock"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/space"
)

// maxListCopies bounds one page of a listing, and the names in one call.
const maxListCopies = 1 << 16

// Only repair asks about minRepairNames at once.
const minRepairNames = 1024

// maxPackBytes is as much as 32 bits can number the blocks of.
const maxPackBytes = packstore.BlockBytes << 32

var (
	errLeaving   = errors.New("it is leaving the cluster, and takes no new packs")
	errRefilling = errors.New("it has lost its disk, and is fetching its own packs")
)

type server struct {
	disk  *Disk
	peers *Client
	// copyReads wait in line behind hundreds of others, so the usual hedges would fetch each from every node.
	copyReads *rpc.Timing
	// copying is locked for each pack that is being copied here. A replica rebuild and repair ask for the same ones.
	copying *keylock.Locks[packstore.Name]
	// tickets has, by name, those of the copies that may be shed.
	tickets *sync.Map
	pace    *admit.RepairPace
}

// Serve answers calls about the packs on disk. It fetches copies from other nodes through peers.
func Serve(calls *rpc.Server, disk *Disk, peers *Client) {
	s := server{disk, peers, &rpc.Timing{Patience: streamHedgeAfter}, &keylock.Locks[packstore.Name]{}, &sync.Map{}, admit.NewRepairPace()}
	peers.own = s
	calls.Handle(methodPut, decoded(s.put))
	calls.HandleInline(methodRoom, s.room)
	calls.Handle(methodAppend, decoded(s.append))
	calls.Handle(methodFinish, decoded(s.finish))
	calls.Handle(methodAbort, decoded(s.abort))
	calls.Handle(methodRead, decoded(s.read))
	calls.Handle(methodGather, s.gather)
	calls.Handle(methodList, s.list)
	calls.Handle(methodStat, s.stat)
	calls.Handle(methodDelete, s.delete)
	rpc.HandleJSON(calls, methodCopy, func(ctx context.Context, req copyRequest) (struct{}, error) {
		if !req.Own && s.leaving() {
			return struct{}{}, errLeaving
		}
		err := s.copy(ctx, req.Location, s.readToCopy)
		if errors.Is(err, errSomeSilent) {
			// Repair is wanted just when copies are lost, so here a majority's word is not enough.
			err = unavailable("no copy of pack "+req.Name.String()+" can be read", []error{errSomeSilent})
		}
		return struct{}{}, err
	})
	rpc.HandleJSON(calls, methodCopyAll, s.copyAll)
	rpc.HandleJSON(calls, methodVerifyAll, s.verifyAll)
	rpc.HandleJSON(calls, methodShed, s.shed)
	rpc.HandleJSON(calls, methodUsage, func(context.Context, struct{}) (cluster.DiskUsage, error) { return disk.Usage() })
	rpc.HandleJSON(calls, methodVerify, func(ctx context.Context, at packstore.Location) (struct{}, error) {
		return struct{}{}, s.verify(ctx, at)
	})
}

// decoded makes a handler of a function that serves a request.
func decoded(serve func(request) ([]byte, error)) rpc.Handler {
	return func(_ context.Context, body []byte) ([]byte, error) {
		var req request
		if err := message.Decode(body, req.fields); err != nil {
			return nil, err
		}
		validSize := req.size >= 0 && req.size <= maxPackBytes
		validStart := req.first >= 0 && req.first <= math.MaxUint32
		if !validSize || !validStart {
			return nil, message.ErrMalformed
		}
		return serve(req)
	}
}

// leaving reports whether this node knows that it is being removed. From then on it takes no pack from another node,
// whose catalog may be old. So whatever it did take was begun before the fence of its drain (I2).
func (s server) leaving() bool { return s.peers.catalog.State().Nodes[s.peers.self].Leaving }

// crowdsOutPushes reports whether a request is for a restore, and would take the room that those must leave.
func (s server) crowdsOutPushes(req request) bool {
	return req.ofRestore && space.CheckRestore(s.disk.dir, int64(len(req.checksummed))) != nil
}

func (s server) put(req request) ([]byte, error) {
	if s.leaving() {
		return nil, errLeaving
	}
	if s.crowdsOutPushes(req) {
		return nil, packstore.ErrFull
	}
	return nil, s.disk.put(req.name, req.size, req.checksummed)
}

func (s server) room(context.Context, []byte) ([]byte, error) {
	if s.disk.full.Load() {
		return nil, packstore.ErrFull
	}
	return nil, nil
}

func (s server) append(req request) ([]byte, error) {
	beginsPack := req.first == 0 && len(req.checksummed) > 0
	if beginsPack && s.leaving() {
		return nil, errLeaving
	}
	if s.crowdsOutPushes(req) {
		return nil, packstore.ErrFull
	}
	return nil, s.disk.append(upload{name: req.name, id: req.upload}, req.first, req.checksummed)
}

func (s server) finish(req request) ([]byte, error) {
	return nil, s.disk.finish(upload{name: req.name, id: req.upload}, req.size)
}

func (s server) abort(req request) ([]byte, error) {
	s.disk.abort(upload{name: req.name, id: req.upload})
	return nil, nil
}

func (s server) read(req request) ([]byte, error) {
	count := int(min(req.count, chunkBlocks))
	start, end := checksummedSpan(packstore.ChecksummedSize(req.size), req.first, count)
	head := message.AppendHeader(nil, blocksField, int(end-start))
	return s.disk.read(head, Copy{Name: req.name, Size: req.size}, req.first, count)
}

func (s server) list(_ context.Context, body []byte) ([]byte, error) {
	if s.disk.refilling.Load() {
		return nil, errRefilling
	}
	var req listRequest
	if err := message.Decode(body, req.fields); err != nil {
		return nil, err
	}
	after, limit := req.after, int(min(req.limit, maxListCopies))
	var copies copyList
	for _, slot := range req.slots {
		slot, from := slot%cluster.Slots, packstore.Name{}
		if slot < after.Slot || len(copies) == limit {
			continue
		}
		if slot == after.Slot {
			from = after
		}
		page, err := s.disk.list(slot, from, limit-len(copies))
		if err != nil {
			return nil, err
		}
		copies = append(copies, page...)
	}
	return message.Encode(copies.fields), nil
}

func (s server) stat(ctx context.Context, req []byte) ([]byte, error) {
	var names nameList
	if err := message.Decode(req, names.fields); err != nil {
		return nil, err
	}
	if s.disk.refilling.Load() {
		return nil, errRefilling
	}
	copies := make(copyList, 0, len(names))
	var err error
	look := func() {
		err = s.disk.statAll(len(names), func(i int) packstore.Name { return names[i] }, func(_ int, c Copy) { copies = append(copies, c) })
	}
	if len(names) < minRepairNames {
		look()
	} else if err := s.pace.Step(ctx, look); err != nil {
		return nil, err
	}
	return message.Encode(copies.fields), err
}

func (s server) delete(_ context.Context, req []byte) ([]byte, error) {
	var names nameList
	if err := message.Decode(req, names.fields); err != nil {
		return nil, err
	}
	return nil, s.disk.delete(names)
}

func (s server) verify(ctx context.Context, at packstore.Location) error {
	c, err := s.disk.stat(at.Name)
	if err != nil {
		return err
	}
	if c.Size != at.Size {
		return packstore.ErrDamaged
	}
	return s.disk.verify(ctx, c, unpaced())
}

// chunkReader returns the chunk of a pack that begins at a block, checked and with its checksums.
type chunkReader func(ctx context.Context, at packstore.Location, first int64) (checksummed []byte, _ error)

func (s server) readToCopy(ctx context.Context, at packstore.Location, first int64) ([]byte, error) {
	admit.Yield(ctx)
	checksummed, _, err := s.peers.readChunk(ctx, s.copyReads, at, first, int(min(chunkBlocks, at.Blocks()-first)))
	return checksummed, err
}

// copy makes sure of a sound copy here, taking each chunk from any node that has it intact. It never
// removes a copy first: a record may be counting on it.
func (s server) copy(ctx context.Context, at packstore.Location, read chunkReader) error {
	for unlocked, ok := s.copying.TryLock(at.Name); !ok; unlocked, ok = s.copying.TryLock(at.Name) {
		select {
		case <-unlocked:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer s.copying.Unlock(at.Name)
	s.tickets.Delete(at.Name)
	held := s.verify(ctx, at)
	if held == nil {
		// The write that put it here may still be waiting for its fsync.
		return s.disk.flush(Copy{Name: at.Name, Size: at.Size})
	}
	if at.Size > chunkBytes {
		return s.copyLarge(ctx, at, read)
	}
	checksummed, err := read(ctx, at, 0)
	if err != nil {
		return err
	}
	if errors.Is(held, packstore.ErrDamaged) {
		return s.disk.replace(at.Name, at.Size, checksummed)
	}
	return s.disk.put(at.Name, at.Size, checksummed)
}

func (s server) copyLarge(ctx context.Context, at packstore.Location, read chunkReader) error {
	if err := s.disk.roomForLarge(at.Size); err != nil {
		return err
	}
	u := upload{name: at.Name, id: rand.Uint64()}
	defer s.disk.abort(u)
	chunks, ctx := panics.WithContext(ctx)
	chunks.SetLimit(chunksInFlight)
	copyChunk := func(first int64) error {
		checksummed, err := read(ctx, at, first)
		if err != nil {
			return err
		}
		return s.disk.append(u, first, checksummed)
	}
	err := copyChunk(0) // which begins the upload
	for first := int64(chunkBlocks); first < at.Blocks() && err == nil; first += chunkBlocks {
		chunks.Go(func() error { return copyChunk(first) })
		err = ctx.Err()
	}
	if err := cmp.Or(chunks.Wait(), err); err != nil {
		return err
	}
	return s.disk.finish(u, at.Size)
}
