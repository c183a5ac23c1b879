package backup

import (
	"context"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/store/refstore"
)

// savedFile is a file in Git LFS.
type savedFile struct {
	lfs.Pointer
	Spans []span `cbor:"spans"`
}

// saveLFS comes after the refs are saved. A client sends its files before it pushes, so the backup has all that those refs point to.
func (b *run) saveLFS(ctx context.Context) error {
	var page []savedFile
	endPage := func() {
		for _, f := range page {
			useSpans(b.used, f.Spans)
			delete(b.unpaged, f.OID)
		}
		addPage(ctx, b, partLFS, page)
		page = nil
	}
	for listing := (transfer.Listing{Repo: b.subject.Repo}); ; {
		files, err := call(ctx, b.Job, transfer.ListLFS, listing)
		if err != nil || len(files) == 0 {
			endPage()
			return err
		}
		for _, file := range files {
			if saved, has := b.earlier.lfs[file.OID]; has {
				b.unpaged[file.OID] = saved
				b.Bytes.Add(file.Size)
			}
		}
		if err := retry(ctx, func() error { return b.copyFiles(ctx, files) }); err != nil {
			return err
		}
		for _, file := range files {
			if saved, has := b.unpaged[file.OID]; has {
				page = append(page, saved)
				b.manifest.LFSFiles++
				b.manifest.Bytes += file.Size
			}
			if endsPage(file.OID, len(page)) {
				endPage()
			}
			listing.After = file.OID
		}
	}
}

// saveSkippedLFS comes between the refs and the files, since a mirror writes its note before a ref, and removes it after that ref's files.
func (b *run) saveSkippedLFS(ctx context.Context) error {
	return b.readNotes(ctx, refstore.KindAgreement, func(page []transfer.Note) { addPage(ctx, b, partNotes, page) })
}

// saveLFSDeletions comes after the files, so that the backup has either the file or the note of one that is deleted meanwhile.
func (b *run) saveLFSDeletions(ctx context.Context) error {
	return b.readNotes(ctx, refstore.KindDeletedLFS, func(page []transfer.Note) { addPage(ctx, b, partNotes, page) })
}

// copyFiles copies those of some files that the store lacks, but for any that have been deleted or are lost.
func (b *run) copyFiles(ctx context.Context, files []lfs.Pointer) error {
	for {
		lacking := slices.DeleteFunc(slices.Clone(files), func(file lfs.Pointer) bool {
			_, has := b.unpaged[file.OID]
			return has || b.manifest.leavesOut(file.OID)
		})
		if len(lacking) == 0 {
			return nil
		}
		if more, err := b.copyUntilLost(ctx, lacking); err != nil || !more {
			return err
		}
	}
}

// copyUntilLost makes one call. It reports whether a lost file has ended the answer.
func (b *run) copyUntilLost(ctx context.Context, files []lfs.Pointer) (more bool, err error) {
	request := transfer.For[[]lfs.Pointer]{Repo: b.subject.Repo, Body: files}
	err = b.send(ctx, transfer.ReadLFS, message(request), func(answer *transfer.Reader) error {
		for _, file := range files {
			spans, outcome, err := b.receive(answer)
			switch {
			case outcome.Lasting:
				more = answer.HasEnded()
				if err := b.leaveOut(file.OID); err != nil || more {
					return backoff.Permanent(err)
				}
				continue
			case err != nil:
				return err
			case outcome.Gone:
				continue
			}
			b.unpaged[file.OID] = savedFile{file, spans}
			b.Bytes.Add(file.Size)
			b.Copied.Add(file.Size)
			if err := b.checkpointIfDue(ctx); err != nil {
				return backoff.Permanent(err)
			}
		}
		return nil
	})
	return more, err
}

func (r *restore) restoreLFS(ctx context.Context) error { return r.inFileBatches(ctx, r.sendFiles) }

func (r *restore) inFileBatches(ctx context.Context, send func(context.Context, []savedFile) error) error {
	return inBatches(ctx, entries[savedFile](ctx, r.from, partLFS), func(f savedFile) int64 { return f.Size }, send)
}

// sendFiles sends those of some files that the cluster lacks.
func (r *restore) sendFiles(ctx context.Context, batch []savedFile) error {
	shown := tally{job: r.Job}
	return retry(ctx, func() error {
		has, err := r.askForFiles(ctx, r.target.Repo, batch)
		if err != nil {
			return err
		}
		shown.add(-shown.bytes)
		lacking := transfer.For[[]lfs.Pointer]{Repo: r.target.Repo}
		var spans []span
		for i, f := range batch {
			if has[i] {
				shown.add(f.Size)
			} else {
				lacking.Body, spans = append(lacking.Body, f.Pointer), append(spans, f.Spans...)
			}
		}
		return r.sendSpans(ctx, transfer.WriteLFS, lacking, &struct{}{}, spans, &shown)
	})
}
