package nodes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// noteCorruption is told by Pebble of each table that cannot be read, or fails its checksums.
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
// in the end stop all writes. What they held is then missing, until salvage or repair brings it back.
func (d *Disk) containCorruption(ctx context.Context) {
	cut := map[string]bool{}
	for {
		select {
		case <-ctx.Done():
			return
		case info := <-d.corrupt:
			// A read that began before the cut may report the table again. A second cut would take the
			// copies that were repaired since. But a cut may split a file into two tables, so its path is not enough.
			table := fmt.Sprint(info.Path, info.Bounds.Start, info.Bounds.End.Key)
			if cut[table] {
				continue
			}
			err := d.cutOut(ctx, info)
			cut[table] = err == nil
			slog.Error("dropping a corrupt part of the pack store, to be rebuilt from other nodes",
				"error", errors.Join(info.Details, err))
			d.scrubSoon()
		}
	}
}

func (d *Disk) cutOut(ctx context.Context, table pebble.DataCorruptionInfo) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	span := pebble.KeyRange{Start: table.Bounds.Start, End: append(slices.Clone(table.Bounds.End.Key), 0)}
	// A cut that overlaps recent writes hides nothing from iterators until they are flushed.
	return errors.Join(d.noteIndexLost(), d.db.Excise(ctx, span), d.db.Flush())
}
