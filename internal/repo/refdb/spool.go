package refdb

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/store/packstore"
)

// spoolReadBlocks is how much of a long range is read at a time.
const spoolReadBlocks = 32

// spool keeps the end of a huge push on the pack nodes while that is checked, so that no gateway needs room for it all.
// It is a pending pack that is never published. So nothing waits for its lease, however slowly the client sends.
type spool struct {
	*PendingPack
	ctx    context.Context
	packs  packstore.Store
	commit func() (packstore.Location, error)
}

// SpreadsSpools reports whether there are so many nodes that none need hold all of a spool.
func (db *DB) SpreadsSpools() bool {
	state := db.catalog.State()
	return len(state.PackNodes()) > state.Replicas
}

// NewSpool returns somewhere for the end of a pack that was sent to a ref.
func (db *DB) NewSpool(ctx context.Context, packs packstore.Store, repo cluster.RepoID, ref string) packfile.Overflow {
	ctx = context.WithoutCancel(ctx) // The other refs of the push read it too.
	p := db.NewPendingPack(ctx, packs, repo, ref).Spread(packstore.MaxExtentBytes)
	p.leaseKind = SpoolLease
	return &spool{p, ctx, packs, sync.OnceValues(p.Commit)}
}

func (s *spool) Close() error {
	s.PendingPack.Close()
	if s.at.Size == 0 { // It was not committed, and so has just been aborted.
		return nil
	}
	return s.packs.Delete(s.ctx, slices.Collect(s.at.Parts)...)
}

func (s *spool) Range(start, end int64) io.Reader {
	return &spoolRange{spool: s, start: start, end: end}
}

type spoolRange struct {
	*spool
	start, end int64
	// blocks have been read, and the first has the byte at start.
	blocks [][]byte
}

func (r *spoolRange) Read(p []byte) (int, error) {
	if r.start == r.end {
		return 0, io.EOF
	}
	if len(r.blocks) == 0 {
		if err := r.readAhead(); errors.Is(err, packstore.ErrFull) {
			return 0, err
		} else if err != nil { // Its cause is hidden, since no history is gone or lost.
			return 0, fmt.Errorf("%w: %s", packstore.ErrUnavailable, err.Error())
		}
	}
	rest := r.blocks[0][r.start%packstore.BlockBytes:]
	n := copy(p, rest[:min(int64(len(rest)), r.end-r.start)])
	r.start += int64(n)
	if n == len(rest) {
		r.blocks = r.blocks[1:]
	}
	return n, nil
}

func (r *spoolRange) readAhead() error {
	at, err := r.commit()
	if err != nil {
		return err
	}
	first, last := r.start/packstore.BlockBytes, (r.end-1)/packstore.BlockBytes
	from := packstore.Uncached(r.packs)
	if last-first < 2 { // It shares its blocks with other small entries.
		from = packstore.Sequential(r.packs)
	}
	r.blocks, err = from.ReadBlocks(r.ctx, at, first, int(min(last-first+1, spoolReadBlocks)))
	return err
}
