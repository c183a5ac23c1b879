package backup

import (
	"context"

	"coppice.dev/coppice/internal/maintain/transfer"
)

func (b *run) saveLandings(ctx context.Context) error {
	for listing := (transfer.Listing{Repo: b.subject.Repo}); ; {
		page, err := call(ctx, b.Job, transfer.ReadLandings, listing)
		if err != nil || len(page) == 0 {
			return err
		}
		addPage(ctx, b, partLandings, page)
		listing.After = page[len(page)-1].Made.String()
	}
}

func (r *restore) restoreLandings(ctx context.Context) error {
	for _, name := range r.from.Parts[partLandings] {
		page, err := readPage[transfer.Landing](ctx, r.Store, r.from.files[name])
		if err == nil {
			_, err = call(ctx, r.Job, transfer.WriteLandings, transfer.For[[]transfer.Landing]{Repo: r.target.Repo, Body: page})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
