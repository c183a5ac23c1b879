package nodes

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/packstore"
)

const (
	// The first scrub comes soon after a start, so that a node that restarts often is scrubbed too.
	firstScrubAfter = time.Hour
	scrubEvery      = 24 * time.Hour
	// scrubBlocksPerSecond paces a scrub that nobody is waiting for: 16 MiB/s.
	scrubBlocksPerSecond = 512
	scrubPageCopies      = 1024
)

// Scrubbed is the result of a scrub.
type Scrubbed struct{ Copies, Damaged int }

func (d *Disk) keepScrubbed(ctx context.Context) {
	next := time.NewTimer(firstScrubAfter)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-next.C:
		case info := <-d.corrupt:
			d.contain(ctx, info)
		}
		_, err := d.scrub(ctx, rate.NewLimiter(scrubBlocksPerSecond, chunkBlocks))
		if err != nil && ctx.Err() == nil {
			slog.Warn("a scrub did not finish", "error", err)
		}
		next.Reset(scrubEvery)
	}
}

// scrub reads every copy and marks the damaged ones. It also removes bytes that the index lacks.
func (d *Disk) scrub(ctx context.Context, pace *rate.Limiter) (Scrubbed, error) {
	var result Scrubbed
	for slot := range cluster.Slot(cluster.Slots) {
		for after, more := (packstore.Name{}), true; more; {
			copies, err := d.list(slot, after, scrubPageCopies)
			if err != nil {
				return result, err
			}
			for _, c := range copies {
				switch err := d.verify(ctx, c, pace); {
				case errors.Is(err, packstore.ErrDamaged):
					result.Damaged++
				case err != nil && !errors.Is(err, packstore.ErrGone):
					return result, err
				}
				result.Copies++
				after = c.Name
			}
			more = len(copies) == scrubPageCopies
		}
	}
	return result, errors.Join(d.dropUnlistedFiles(), d.dropUnlistedData())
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
		if _, err := d.read(c.Name, first, count); err != nil {
			return err
		}
	}
	return nil
}

// dropUnlistedFiles removes the files that a crash left between their rename and their index entry.
func (d *Disk) dropUnlistedFiles() error {
	return filepath.WalkDir(d.path(filesDir), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		name, ok := packstore.ParseName(entry.Name())
		if !ok {
			return nil
		}
		return d.ifUnlisted(name, func() error { return os.RemoveAll(path) })
	})
}

// dropUnlistedData removes the small packs whose index entries went with a corrupt table.
func (d *Disk) dropUnlistedData() error {
	iter, err := d.db.NewIter(keysWith(dataPrefix))
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		err = d.ifUnlisted(nameIn(iter.Key()), func() error { return d.db.Delete(iter.Key(), pebble.NoSync) })
	}
	return errors.Join(err, iter.Close())
}

func (d *Disk) ifUnlisted(name packstore.Name, drop func() error) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	_, err := d.stat(name)
	if errors.Is(err, packstore.ErrGone) {
		return drop()
	}
	return err
}

// noteCorruption is told by Pebble of each read that fails its own checksums.
func (d *Disk) noteCorruption(info pebble.DataCorruptionInfo) {
	select {
	case d.corrupt <- info:
	default:
	}
}

// contain cuts a corrupt table out of the tree, where it would fail every compaction and in the end
// stop all writes. What it held is then missing, and repair brings it back. A corrupt blob file needs
// none of this: it goes when the packs in it have been replaced.
func (d *Disk) contain(ctx context.Context, info pebble.DataCorruptionInfo) {
	if !strings.HasSuffix(info.Path, ".sst") {
		return
	}
	span := pebble.KeyRange{Start: info.Bounds.Start, End: append([]byte(string(info.Bounds.End.Key)), 0)}
	slog.Error("dropping a corrupt part of the pack store, to be refilled from other nodes",
		"error", errors.Join(info.Details, d.db.Excise(ctx, span)))
}
