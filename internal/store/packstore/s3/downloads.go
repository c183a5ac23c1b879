package s3

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/background"
)

const (
	// A download is offered during one period, and deleted after the next, or as soon as its history has been dropped.
	downloadPeriod = 24 * time.Hour
	// Downloads are pruned four times in a grace period, within these bounds.
	minPruneEvery, maxPruneEvery = 5 * time.Second, time.Hour
	// Beside each download is a small object that says what it is a copy of.
	sourceSuffix   = ".source"
	maxSourceBytes = 1 << 20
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
	name   packstore.Name
	source string
	open   func(context.Context) (io.Reader, error)
}

// Dropped reports whether the source of a download is known to be gone.
type Dropped = func(ctx context.Context, source string) bool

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
	return &Store{client: packs.client, bucket: packs.bucket, prefix: prefix, suffix: packSuffix, plain: true}, nil
}

func period(t time.Time) cluster.Epoch {
	return cluster.Epoch(max(t.Unix(), 0) / int64(downloadPeriod/time.Second))
}

// Link returns a presigned URL, good for life, of the content that has a hash, if the bucket has it. If not, it
// returns "", and unless Run is busy has it copy the content there from open. The source is kept for Run to ask about.
func (d *Downloads) Link(
	ctx context.Context, repo cluster.RepoID, hash []byte, source string, life time.Duration,
	open func(context.Context) (io.Reader, error),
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
		case d.wanted <- download{name, source, open}:
		default:
		}
	}
	return ""
}

// Run makes downloads, one at a time, and deletes those that are old or dropped, until ctx ends.
func (d *Downloads) Run(ctx context.Context, dropped Dropped) {
	var pruning sync.WaitGroup // It does not wait for a copy, which may take an hour.
	defer pruning.Wait()
	pruning.Go(func() {
		for {
			grace := d.bucket.catalog.State().Grace
			if !cluster.Rest(ctx, d.bucket.catalog, grace, min(max(grace/4, minPruneEvery), maxPruneEvery)) {
				return
			}
			background.Note(ctx, "prune_downloads", d.prune(ctx, clock.Earliest(), dropped))
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case wanted := <-d.wanted:
			background.Note(ctx, "make_download", d.make(ctx, wanted))
		}
	}
}

// sourcesOf returns the objects that say what each of a folder's downloads is a copy of.
func sourcesOf(downloads *Store) *Store {
	return &Store{client: downloads.client, bucket: downloads.bucket, prefix: downloads.prefix, suffix: sourceSuffix}
}

func (d *Downloads) make(ctx context.Context, wanted download) error {
	store, err := d.open()
	if err != nil {
		return err
	}
	if err := store.put(ctx, sourcesOf(store).key(wanted.name), []byte(wanted.source)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx) // which ends the content's reading ahead
	defer cancel()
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

func (d *Downloads) prune(ctx context.Context, now time.Time, dropped Dropped) error {
	store, err := d.open()
	if err != nil {
		return err
	}
	old := func(name packstore.Name) bool { return name.Epoch+1 < period(now) }
	unwanted := func(name packstore.Name) bool {
		if old(name) {
			return true
		}
		source, err := store.getWhole(ctx, sourcesOf(store).key(name), maxSourceBytes)
		return err == nil && dropped(ctx, string(source))
	}
	err = errors.Join(store.deleteAll(ctx, unwanted), sourcesOf(store).deleteAll(ctx, old))
	if err == nil {
		_, err = store.AbortStale(ctx, old)
	}
	return err
}

// deleteAll deletes the objects of a folder of downloads that pick returns true for.
func (s *Store) deleteAll(ctx context.Context, pick func(packstore.Name) bool) error {
	for after := (packstore.Name{}); ; {
		page, err := s.List(ctx, 0, after, maxKeys)
		if err != nil || len(page) == 0 {
			return err
		}
		after = page[len(page)-1].Name
		page = slices.DeleteFunc(page, func(at packstore.Location) bool { return !pick(at.Name) })
		if err := s.Delete(ctx, page...); err != nil {
			return err
		}
	}
}
