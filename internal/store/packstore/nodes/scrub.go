package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/background"
)

const (
	// The first scrub comes soon after a start, so that a node that restarts often is scrubbed too.
	firstScrubAfter = time.Hour
	scrubEvery      = 24 * time.Hour
	scrubRetryAfter = 10 * time.Minute
	// scrubBlocksPerSecond paces a scrub that nobody is waiting for: 16 MiB/s.
	scrubBlocksPerSecond = 512
	scrubPageCopies      = 1024
)

func (d *Disk) keepScrubbed(ctx context.Context) {
	background.Note(ctx, "find_unlisted_packs", d.listUnlistedFiles(ctx))
	next := time.NewTimer(firstScrubAfter)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-next.C:
		case <-d.suspect:
		}
		err := d.scrub(ctx, rate.NewLimiter(scrubBlocksPerSecond, chunkBlocks))
		next.Reset(scrubEvery)
		background.Note(ctx, "scrub", err)
		if err != nil {
			next.Reset(scrubRetryAfter)
		}
	}
}

// scrub reads every copy, and marks the damaged ones. It goes on past one that it cannot read for another reason, and
// returns the first such failure at the end. It also sees to files that the index lacks.
func (d *Disk) scrub(ctx context.Context, pace *rate.Limiter) (failure error) {
	for slot := range cluster.Slot(cluster.Slots) {
		for after, more := (packstore.Name{}), true; more; {
			copies, err := d.list(slot, after, scrubPageCopies)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			for _, c := range copies {
				err := d.verify(ctx, c, pace)
				if !errors.Is(err, packstore.ErrDamaged) && !errors.Is(err, packstore.ErrGone) {
					failure = cmp.Or(failure, err)
				}
				after = c.Name
			}
			more = len(copies) == scrubPageCopies
		}
	}
	return cmp.Or(d.listUnlistedFiles(ctx), failure)
}

func unpaced() *rate.Limiter { return rate.NewLimiter(rate.Inf, 0) }

func (d *Disk) verify(ctx context.Context, c Copy, pace *rate.Limiter) error {
	if c.Damaged {
		return fmt.Errorf("%s: %w", c.Name, packstore.ErrDamaged)
	}
	blocks := packstore.Location{Size: c.Size}.Blocks()
	for first := int64(0); first < blocks; first += chunkBlocks {
		count := int(min(chunkBlocks, blocks-first))
		if err := pace.WaitN(ctx, count); err != nil {
			return err
		}
		if _, err := d.read(nil, c, first, count); err != nil {
			return err
		}
	}
	return nil
}

// listUnlistedFiles restores the index entries that a crash came before, or that corruption took. A
// file is whole before it has its name, and if nothing needs it, workers will delete it.
func (d *Disk) listUnlistedFiles(ctx context.Context) error {
	return filepath.WalkDir(d.path(filesDir), func(path string, file fs.DirEntry, err error) error {
		if segments.BadFile(err) {
			return nil // Other folders may be sound.
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		name, ok := packstore.ParseName(file.Name())
		if !ok {
			return nil
		}
		return d.ifUnlisted(name, func() error {
			info, err := os.Stat(path)
			if err != nil {
				return nil // It was deleted meanwhile.
			}
			blocks := (info.Size() + packstore.ChecksummedBlockBytes - 1) / packstore.ChecksummedBlockBytes
			c := Copy{Name: name, Size: info.Size() - blocks*packstore.SumBytes}
			if c.small() {
				return os.Remove(path) // It was cut short.
			}
			d.account(1, c.Size)
			return d.setEntry(entry{Copy: c})
		})
	})
}

func (d *Disk) ifUnlisted(name packstore.Name, mend func() error) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	_, err := d.stat(name)
	if errors.Is(err, packstore.ErrGone) {
		return mend()
	}
	return err
}
