package backup

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/maintain/transfer"
)

// A record is no proof of its packs. So a restore builds on an earlier try only once the cluster has read all of that back.

// askProgress returns how much the cluster has of each record.
func (j *Job) askProgress(ctx context.Context, repo cluster.RepoID, batch []savedRef) ([]transfer.Restored, error) {
	items := transfer.For[[]transfer.Item]{Repo: repo}
	for _, record := range batch {
		items.Body = append(items.Body, transfer.Item{Ref: record.Ref})
	}
	if err := j.readBack(ctx, repo, transfer.Reading{Items: items.Body}); err != nil {
		return nil, err
	}
	return callOnce(ctx, j, transfer.Progress, items)
}

// askForFiles reports of each file whether the cluster has it.
func (j *Job) askForFiles(ctx context.Context, repo cluster.RepoID, batch []savedFile) ([]bool, error) {
	files := transfer.For[[]lfs.Pointer]{Repo: repo}
	for _, f := range batch {
		files.Body = append(files.Body, f.Pointer)
	}
	if err := j.readBack(ctx, repo, transfer.Reading{Files: files.Body}); err != nil {
		return nil, err
	}
	return callOnce(ctx, j, transfer.HasLFS, files)
}

// checkLog fails if the cluster has lost any pack of the ref log, even if a mend has since given that up.
func (r *restore) checkLog(ctx context.Context, repo cluster.RepoID) error {
	return retry(ctx, func() error { return r.readBack(ctx, repo, transfer.Reading{Log: true, Gaps: r.logEnds.gaps}) })
}

func (j *Job) readBack(ctx context.Context, repo cluster.RepoID, reading transfer.Reading) (err error) {
	for !reading.Done && err == nil {
		reading.SoFar, err = callOnce(ctx, j, transfer.ReadBack, transfer.For[transfer.Reading]{Repo: repo, Body: reading})
	}
	return err
}
