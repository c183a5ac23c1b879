package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/ahead"
	"coppice.dev/coppice/internal/support/panics"
)

// heldFileBytes is the size up to which files are held in memory, so that many can be read or written side by side.
const heldFileBytes = 1 << 20

func (s *Service) listLFS(ctx context.Context, asked Listing) (files []lfs.Pointer, _ error) {
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return nil, err
	}
	records, err := s.Store.RefDB.LFSFiles(ctx, asked.Repo, asked.After, recordsPerPage)
	for _, r := range records {
		files = append(files, r.Pointer())
	}
	return files, err
}

// heldFile has the bytes and the outcome of a file that was small enough to be read ahead.
type heldFile struct {
	record  *refdb.Record
	held    bytes.Buffer
	outcome *Outcome
}

func (s *Service) readLFS(ctx context.Context, in *Reader, out *Writer) error {
	var asked For[[]lfs.Pointer]
	if err := in.Message(&asked); err != nil {
		return err
	}
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return err
	}
	records, err := s.Store.RefDB.ReadLFSFiles(ctx, asked.Repo, asked.Body...)
	if err != nil {
		return err
	}
	toHold := func(r *refdb.Record) int64 {
		if r.Kind != refdb.LFSFile || r.Pointer().Size > heldFileBytes {
			return 0
		}
		return r.Pointer().Size
	}
	hold := func(ctx context.Context, r *refdb.Record) (*heldFile, error) {
		f := &heldFile{record: r}
		if toHold(r) > 0 {
			f.outcome = s.copyFile(ctx, r, &f.held)
		}
		return f, nil
	}
	for f, err := range ahead.Load(ctx, heldAtOnce, records, toHold, hold) {
		if err != nil {
			return err
		}
		if f.outcome == nil {
			f.outcome = s.copyFile(ctx, f.record, out)
		}
		_, _ = f.held.WriteTo(out)
		out.EndChunks()
		out.Message(f.outcome)
		if f.outcome.endsAnswer() {
			break
		}
	}
	return out.Flush()
}

func (s *Service) copyFile(ctx context.Context, r *refdb.Record, to io.Writer) *Outcome {
	err := lfsdb.ErrNoFile
	if r.Kind == refdb.LFSFile {
		err = lfsdb.CopyChecked(ctx, s.Store, to, r)
	}
	if err == nil || errors.Is(err, lfsdb.ErrNoFile) {
		return &Outcome{Gone: err != nil}
	}
	return &Outcome{
		Failure: fmt.Sprintf("the file %s in Git LFS cannot be read; see `coppice fsck`: %v", r.Pointer().OID, err),
		Lasting: errors.Is(err, line.ErrLost) || errors.Is(err, lfsdb.ErrMismatch),
	}
}

// hasLFS reports of each file whether it has been restored.
func (s *Service) hasLFS(ctx context.Context, asked For[[]lfs.Pointer]) (has []bool, _ error) {
	records, err := s.Store.RefDB.ReadLFSFiles(ctx, asked.Repo, asked.Body...)
	if err != nil {
		return nil, err
	}
	for _, r := range records {
		has = append(has, r.IsSoundFile())
	}
	return has, nil
}

// writeLFS stores the small files side by side, and each of the others as it arrives.
func (s *Service) writeLFS(ctx context.Context, in *Reader, out *Writer) (err error) {
	var asked For[[]lfs.Pointer]
	if err := in.Message(&asked); err != nil {
		return err
	}
	put := func(file lfs.Pointer, content io.Reader) error {
		return s.putFile(ctx, asked.Repo, file, content, s.whileRestoring(asked.Repo))
	}
	var writing panics.Group
	writing.SetLimit(min(heldAtOnce.Items, int(heldAtOnce.Bytes/heldFileBytes)))
	for _, file := range asked.Body {
		switch {
		case err != nil:
		case !file.Valid():
			err = refusef("the backup has a file, %.100q, that this cluster cannot read", file.OID)
		case file.Size > heldFileBytes:
			err = put(file, io.LimitReader(in, file.Size))
		default:
			held := make([]byte, file.Size)
			if _, err = io.ReadFull(in, held); err == nil {
				writing.Go(func() error { return put(file, bytes.NewReader(held)) })
			}
		}
	}
	if err := cmp.Or(err, writing.Wait()); err != nil {
		return err
	}
	out.Message(struct{}{})
	return out.Flush()
}

func (s *Service) putFile(ctx context.Context, repo cluster.RepoID, file lfs.Pointer, content io.Reader, permit refdb.Permit) error {
	err := lfsdb.Put(ctx, s.Store, repo, file, content, refdb.StoreAgain, permit)
	if errors.Is(err, lfsdb.ErrMismatch) {
		return refusef("the backup's copy of %s in Git LFS is damaged: %v", file.OID, err)
	}
	return err
}
