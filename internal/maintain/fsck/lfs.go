package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

// checkLFSFiles checks the copies of each file in Git LFS, and its bytes against its id.
func (k *check) checkLFSFiles(ctx context.Context) error {
	var files panics.Group
	files.SetLimit(cap(k.reading))
	for after := ""; ; {
		var page []*refdb.Record
		err := k.retrying(ctx, func() (err error) {
			page, err = k.objects.RefDB.LFSFiles(ctx, k.repo.ID, after, maxRefsPerPage)
			return err
		})
		if err != nil || len(page) == 0 {
			return cmp.Or(err, files.Wait(), ctx.Err())
		}
		for _, r := range page {
			after = r.Pointer().OID
			files.Go(func() error { k.checkLFSFile(ctx, r); return nil })
		}
	}
}

func (k *check) checkLFSFile(ctx context.Context, r *refdb.Record) {
	err := k.checkPacksOf(ctx, r)
	if err == nil {
		k.hashing <- struct{}{}
		defer func() { <-k.hashing }()
		err = k.retrying(ctx, func() error { return lfsdb.CopyChecked(ctx, k.store, io.Discard, r) })
	}
	k.tally.lfsFiles.Add(1)
	deleted := errors.Is(err, errReclaimed) || errors.Is(err, lfsdb.ErrNoFile)
	failed := err != nil && !deleted
	if failed && ctx.Err() == nil {
		k.tally.fail(r.Ref(), fmt.Errorf("%w; if this file is lost, mend it from a backup, send it again with `git lfs push --all`, "+
			"or give it up with `coppice lfs delete %s %s`", err, k.repo.Name, r.Pointer().OID))
	}
}
