package nodes

import (
	"context"
	"errors"
	"math/rand/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/packstore"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

// maxListCopies bounds one page of a listing, and the names in one call.
const maxListCopies = 1 << 16

// maxPackBytes is as much as 32 bits can number the blocks of.
const maxPackBytes = packstore.BlockBytes << 32

type server struct {
	disk  *Disk
	peers *Client
}

// Serve answers calls about the packs on disk. It fetches copies from other nodes through peers.
func Serve(calls *rpc.Server, disk *Disk, peers *Client) {
	s := server{disk: disk, peers: peers}
	calls.Handle(methodPut, s.put)
	calls.Handle(methodAppend, s.append)
	calls.Handle(methodFinish, s.finish)
	calls.Handle(methodAbort, s.abort)
	calls.Handle(methodRead, s.read)
	calls.Handle(methodList, s.list)
	calls.Handle(methodStat, s.stat)
	calls.Handle(methodDelete, s.delete)
	rpc.HandleJSON(calls, methodCopy, func(ctx context.Context, at packstore.Location) (struct{}, error) {
		err := s.copy(ctx, at)
		if errors.Is(err, errSomeSilent) {
			// Repair is wanted just when copies are lost, so here a majority's word is not enough.
			err = unavailable("no copy of pack "+at.Name.String()+" can be read", []error{errSomeSilent})
		}
		return struct{}{}, err
	})
	rpc.HandleJSON(calls, methodVerify, func(ctx context.Context, at packstore.Location) (struct{}, error) {
		return struct{}{}, s.verify(ctx, at)
	})
}

func (s server) put(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	name, size, sealed := readName(r), int64(r.Uint()), r.Rest()
	if err := r.Done(); err != nil {
		return nil, err
	}
	return nil, s.disk.put(name, size, sealed)
}

func readUpload(r *wire.Reader) upload { return upload{name: readName(r), id: r.Uint()} }

func (s server) append(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	u, first, sealed := readUpload(r), int64(r.Uint()), r.Rest()
	if err := r.Done(); err != nil {
		return nil, err
	}
	return nil, s.disk.append(u, first, sealed)
}

func (s server) finish(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	u, size := readUpload(r), int64(r.Uint())
	if err := r.Done(); err != nil {
		return nil, err
	}
	return nil, s.disk.finish(u, size)
}

func (s server) abort(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	s.disk.abort(readUpload(r))
	return nil, r.Done()
}

func (s server) read(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	want := Copy{Name: readName(r), Size: int64(min(r.Uint(), maxPackBytes))}
	first, count := uint32(r.Uint()), min(r.Uint(), chunkBlocks)
	if err := r.Done(); err != nil {
		return nil, err
	}
	return s.disk.read(want, int64(first), int(count))
}

func (s server) list(_ context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	after, limit := readName(r), int(min(r.Uint(), maxListCopies))
	var copies []Copy
	for range r.Len() {
		slot, from := cluster.Slot(r.Uint()%cluster.Slots), packstore.Name{}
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
	return encodeCopies(copies), r.Done()
}

func (s server) stat(_ context.Context, req []byte) ([]byte, error) {
	names, err := decodeNames(req)
	if err != nil {
		return nil, err
	}
	var copies []Copy
	for _, name := range names {
		if c, err := s.disk.stat(name); err == nil {
			copies = append(copies, c)
		} else if !errors.Is(err, packstore.ErrGone) {
			return nil, err
		}
	}
	return encodeCopies(copies), nil
}

func (s server) delete(_ context.Context, req []byte) ([]byte, error) {
	names, err := decodeNames(req)
	if err != nil {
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

// copy makes sure of a sound copy here, taking each chunk from any node that has it intact. It never
// removes a copy first: a record may be counting on it.
func (s server) copy(ctx context.Context, at packstore.Location) error {
	held := s.verify(ctx, at)
	if held == nil {
		// The write that put it here may still be waiting for its fsync.
		return s.disk.flush(Copy{Name: at.Name, Size: at.Size})
	}
	if at.Size > chunkBytes {
		return s.copyLarge(ctx, at)
	}
	sealed, _, err := s.peers.readChunk(ctx, at, 0, int(at.Blocks()))
	if err != nil {
		return err
	}
	if errors.Is(held, packstore.ErrDamaged) {
		return s.disk.replace(at.Name, at.Size, sealed)
	}
	return s.disk.put(at.Name, at.Size, sealed)
}

func (s server) copyLarge(ctx context.Context, at packstore.Location) error {
	if err := s.disk.roomForLarge(at.Size); err != nil {
		return err
	}
	u := upload{name: at.Name, id: rand.Uint64()}
	defer s.disk.abort(u)
	for first := int64(0); first < at.Blocks(); first += chunkBlocks {
		sealed, _, err := s.peers.readChunk(ctx, at, first, int(min(chunkBlocks, at.Blocks()-first)))
		if err != nil {
			return err
		}
		if err := s.disk.append(u, first, sealed); err != nil {
			return err
		}
	}
	return s.disk.finish(u, at.Size)
}
