// Package lfsdb writes and reads the files of Git LFS. A file is one pack, which its record names (refdb/lfs.go).
// The record is written only once the pack has the right SHA-256 and is durable (I2), so a file is whole or absent.
package lfsdb

import (
	"context"
	"errors"
	"fmt"
	"io"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

const (
	// MaxFileBytes is as much as a compaction may write, and so is known to fit one object of the bucket (I7).
	MaxFileBytes = 64 << 30
	// Each extent ends with a wait for the disks, so a file has extents as large as those of a line of minSpreadBytes.
	minSpreadBytes = 2 << 30
	bufferBytes    = 256 << 10
)

var (
	// ErrMismatch means that some bytes are not those of their pointer.
	ErrMismatch = errors.New("the bytes do not match the file's id and size")
	// ErrNoFile means that the repository has no such file, or no longer has it.
	ErrNoFile = errors.New("the repository has no such file in Git LFS")
)

// Put stores a file, and returns once it is durable. It reads content to its end. It is safe to repeat.
func Put(
	ctx context.Context, s *objectdb.Store, repo cluster.RepoID, file lfs.Pointer, content io.Reader,
	ifDeleted refdb.IfDeleted, permit refdb.Permit,
) error {
	pending := s.RefDB.NewPendingPack(ctx, s.Packs, repo, refdb.LFSName(file.OID))
	defer pending.Close()
	pending.Spread(max(file.Size, minSpreadBytes)).AtClientsPace(s.ConfirmPack)
	sent, buffer := lfs.NewHasher(), make([]byte, min(file.Size+1, bufferBytes))
	if _, err := io.CopyBuffer(io.MultiWriter(sent, pending), io.LimitReader(content, file.Size+1), buffer); err != nil {
		return err
	}
	if sent.Pointer() != file {
		return ErrMismatch
	}
	if file.Size == 0 {
		return s.RefDB.PutLFSFile(ctx, repo, file.OID, nil, ifDeleted, permit)
	}
	if _, err := pending.Commit(); err != nil {
		return err
	}
	return s.RefDB.PutLFSFile(ctx, repo, file.OID, pending, ifDeleted, permit)
}

// Find returns the record of a file.
func Find(ctx context.Context, s *objectdb.Store, repo cluster.RepoID, oid string) (*refdb.Record, error) {
	records, err := s.RefDB.ReadLFSFiles(ctx, repo, lfs.Pointer{OID: oid})
	if err != nil {
		return nil, err
	}
	if records[0].Kind != refdb.LFSFile {
		return nil, ErrNoFile
	}
	return records[0], nil
}

// Copy writes a range of a file. Every pack that a file ever has holds the same bytes. So a slow reader needs no lease:
// if its pack has gone, it goes on in the one that the record names by then. A file with no copy is marked as lost.
func Copy(ctx context.Context, s *objectdb.Store, w io.Writer, r *refdb.Record, from, to int64) error {
	for from < to {
		at := r.Line.Packs[0].Location
		copied, failure := copyRange(ctx, s.Packs, w, at, from, to)
		if !packstore.NoCopy(failure) && !errors.Is(failure, packstore.ErrGone) {
			return failure
		}
		var err error
		if r, err = Find(ctx, s, r.Key.Repo, r.Pointer().OID); err != nil {
			return err
		}
		if unmoved := r.Line.Packs[0].Equal(at); unmoved && packstore.NoCopy(failure) {
			_, _ = s.NoteReadBack(ctx, r.Line.Name, r.Line.Packs[0], failure) // If this fails, the next reader marks it.
			return fmt.Errorf("%w: %s", line.ErrLost, failure.Error())
		} else if unmoved {
			return fmt.Errorf("%w: %s", packstore.ErrUnavailable, failure.Error())
		}
		from += copied
	}
	return nil
}

// CopyChecked writes all of a file, and then fails unless that had the file's id.
func CopyChecked(ctx context.Context, s *objectdb.Store, w io.Writer, r *refdb.Record) error {
	read := lfs.NewHasher()
	err := Copy(ctx, s, io.MultiWriter(read, w), r, 0, r.Pointer().Size)
	if err == nil && read.Pointer() != r.Pointer() {
		return ErrMismatch
	}
	return err
}

// Rewrite replaces the pack of a file's line with a copy of source, in the store to.
func Rewrite(
	ctx context.Context, s *objectdb.Store, name line.Name, k line.Pack, source packstore.Location, to packstore.Store,
) (*refdb.Record, error) {
	return s.Rewrite(ctx, refdb.Rewrite{Line: name, Run: []line.Pack{k}}, to, func(out io.Writer) error {
		_, err := copyRange(ctx, s.Packs, out, source, 0, source.Size)
		return err
	})
}

// copyRange goes past the cache, which is for history.
func copyRange(ctx context.Context, packs packstore.Store, w io.Writer, at packstore.Location, from, to int64) (copied int64, _ error) {
	const blockBytes = packstore.BlockBytes
	for blocks, err := range packstore.Stream(ctx, packstore.Uncached(packs), at, from/blockBytes, (to+blockBytes-1)/blockBytes) {
		if err != nil {
			return copied, err
		}
		for _, block := range blocks {
			block = block[(from+copied)%blockBytes:]
			n, err := w.Write(block[:min(int64(len(block)), to-from-copied)])
			copied += int64(n)
			if err != nil {
				return copied, err
			}
		}
	}
	return copied, nil
}
