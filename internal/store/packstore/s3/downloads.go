package s3

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"path"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/packstore"
)

const (
	// A download is offered during one period, and deleted after the next.
	downloadPeriod = 24 * time.Hour
	pruneEvery     = time.Hour
	// lookTimeout is how long a clone waits to learn whether the bucket has its download.
	lookTimeout = time.Second
)

// Downloads keeps copies of what clients download in one piece, so that the bucket can serve them
// itself. No record names them: each is made when it is wanted, and losing one fails only the clones
// that were sent to it.
type Downloads struct {
	bucket *Bucket
	wanted chan download
}

type download struct {
	name packstore.Name
	open func(context.Context) (io.Reader, error)
}

// NewDownloads returns the Downloads of a bucket.
func NewDownloads(bucket *Bucket) *Downloads {
	return &Downloads{bucket: bucket, wanted: make(chan download)}
}

// open returns a folder beside the packs, where no worker looks.
func (d *Downloads) open() (*Store, error) {
	packs, err := d.bucket.writable()
	if err != nil {
		return nil, err
	}
	prefix := path.Join(packs.prefix, "..", "downloads", format) + "/"
	return &Store{client: packs.client, bucket: packs.bucket, prefix: prefix, plain: true}, nil
}

func period(t time.Time) cluster.Epoch {
	return cluster.Epoch(max(t.Unix(), 0) / int64(downloadPeriod/time.Second))
}

// Link returns a presigned URL, good for life, of the content that has a hash, if the bucket has it. If not, it
// returns "", and unless Run is busy has it copy the content there from open.
func (d *Downloads) Link(
	ctx context.Context, repo cluster.RepoID, hash []byte, life time.Duration, open func(context.Context) (io.Reader, error),
) string {
	store, err := d.open()
	if err != nil {
		return ""
	}
	name := packstore.Name{Repo: repo, Epoch: period(clock.Now())}
	copy(name.Nonce[:], hash)
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	switch err := store.get(ctx, store.key(name), 0, make([]byte, 1)); {
	case err == nil:
		link, _ := store.presign(ctx, name, life) // The caller has other ways.
		return link
	case errors.Is(err, packstore.ErrGone):
		select {
		case d.wanted <- download{name, open}:
		default:
		}
	}
	return ""
}

// Run makes downloads, one at a time, and deletes old ones, until ctx ends.
func (d *Downloads) Run(ctx context.Context) {
	prune := time.NewTicker(pruneEvery)
	defer prune.Stop()
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case wanted := <-d.wanted:
			err = d.make(ctx, wanted)
		case <-prune.C:
			err = d.prune(ctx, clock.Earliest())
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot keep downloads in the bucket, so gateways will serve them", "error", err)
		}
	}
}

func (d *Downloads) make(ctx context.Context, wanted download) error {
	store, err := d.open()
	if err != nil {
		return err
	}
	content, err := wanted.open(ctx)
	if err != nil {
		return err
	}
	w := store.Create(ctx, wanted.name)
	defer w.Abort()
	if _, err = io.Copy(w, content); err == nil {
		_, err = w.Commit()
	}
	return err
}

func (d *Downloads) prune(ctx context.Context, now time.Time) error {
	store, err := d.open()
	if err != nil {
		return err
	}
	stale := func(name packstore.Name) bool { return name.Epoch+1 < period(now) }
	for after := (packstore.Name{}); ; {
		page, err := store.List(ctx, 0, after, maxKeys)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			_, err = store.AbortStale(ctx, stale)
			return err
		}
		after = page[len(page)-1].Name
		page = slices.DeleteFunc(page, func(at packstore.Location) bool { return !stale(at.Name) })
		if err := store.Delete(ctx, page...); err != nil {
			return err
		}
	}
}
