package backup

import (
	"context"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/store/refstore"
)

// saveNotes comes before the refs are saved. So each change that was waiting for checks has its commits in the backup,
// on its own ref or on its branch, unless it was dropped meanwhile.
func (b *run) saveNotes(ctx context.Context) error {
	for _, kind := range refstore.NoteKinds {
		for after := (transfer.For[transfer.Note]{Repo: b.subject.Repo, Body: transfer.Note{Kind: kind}}); ; {
			page, err := call(ctx, b.Job, transfer.ReadNotes, after)
			if err != nil {
				return err
			}
			if len(page) == 0 {
				break
			}
			addPage(ctx, b, partNotes, page)
			after.Body.Name = page[len(page)-1].Name
		}
	}
	return nil
}

func (r *restore) restoreNotes(ctx context.Context) error {
	return restorePages(ctx, r, partNotes, transfer.WriteNotes)
}

// restorePages sends each page of a part as it is.
func restorePages[T any](ctx context.Context, r *restore, part string, write transfer.Step[transfer.For[[]T], struct{}]) error {
	for _, name := range r.from.Parts[part] {
		page, err := readPage[T](ctx, r.Store, r.from.files[name])
		if err == nil {
			_, err = call(ctx, r.Job, write, transfer.For[[]T]{Repo: r.target.Repo, Body: page})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
