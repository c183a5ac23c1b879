package nodes

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// noteCorruption is told by Pebble of each read of a table that fails its checksums.
func (d *Disk) noteCorruption(info pebble.DataCorruptionInfo) {
	if !strings.HasSuffix(info.Path, ".sst") {
		return
	}
	select {
	case d.corrupt <- info:
	default:
	}
}

func (d *Disk) scrubSoon() {
	select {
	case d.suspect <- struct{}{}:
	default:
	}
}

// containCorruption cuts corrupt tables out of the tree, where they would fail every compaction and
// in the end stop all writes. What they held is then missing, and repair brings it back.
func (d *Disk) containCorruption(ctx context.Context) {
	for last := ""; ; {
		select {
		case <-ctx.Done():
			return
		case info := <-d.corrupt:
			// A read that began before the cut may report the table again. A second cut would take the
			// copies that were repaired since.
			if info.Path == last {
				continue
			}
			span := pebble.KeyRange{Start: info.Bounds.Start, End: append(slices.Clone(info.Bounds.End.Key), 0)}
			err := d.db.Excise(ctx, span)
			if err == nil {
				// A cut that overlaps recent writes hides nothing from iterators until they are flushed.
				last, err = info.Path, d.db.Flush()
			}
			slog.Error("dropping a corrupt part of the pack store, to be refilled from other nodes",
				"error", errors.Join(info.Details, err))
			d.scrubSoon()
		}
	}
}
