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
	return restorePages(ctx, r, partLandings, transfer.WriteLandings)
}
