package reflog

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
)

// An archive holds the log tails of all a repository's refs in one slot. It is a small log-structured merge tree:
// the latest log tails are in its record, and the rest in packs that are sorted by ref.
//
//	record:  [ 4 MiB ] [ 4 MiB ] [ 900 KiB ] [ 70 KiB ] [ 3 KiB ]  up to 2 KiB of log tails
//	          oldest, the first to expire                newest
//
// The packs are listed as a line, so they are repaired, drained, rebuilt and counted as any others are. A
// position of that line is a second of cluster time: no entry of a pack is later than its last position.

var (
	// maxInlineBytes is how much an archive's record carries before it is written out as a pack.
	maxInlineBytes = limit.Of(2<<10, 128)
	// maxMergedBytes is the size past which packs are not merged.
	maxMergedBytes = limit.Of[int64](4<<20, 8<<10)
)

const (
	// A new pack takes in each pack before it that is at most mergeRatio times as large.
	mergeRatio = 2
	// A pack expires whole, so only entries from one period are merged. The retention has this many.
	periods = 8
)

func endOf(k line.Pack) time.Time { return time.Unix(int64(k.Last), 0) }

func samePeriod(repo *cluster.Repo, a, b time.Time) bool {
	period := max(repo.LogRetention/periods, time.Second)
	return a.Truncate(period).Equal(b.Truncate(period))
}

// Archive moves up to refdb.MaxArchived LogTail pins of one slot into its archive. If it fails, the pins stay, and
// are read where they are. Any number of workers may try at once.
func Archive(ctx context.Context, store *objectdb.Store, repo *cluster.Repo, pins []*refdb.Record) error {
	var rows []byte
	var latest time.Time
	for _, pin := range pins {
		rows = append(rows, Rows(pin)...)
		if pin.Time.After(latest) {
			latest = pin.Time
		}
	}
	return archiveRows(ctx, store, repo, pins[0].Key.Slot(), rows, latest, refdb.Archiving{LogTails: pins})
}

// archiveRows completes and makes a change that adds rows, none later than latest, to a slot's archive.
func archiveRows(
	ctx context.Context, store *objectdb.Store, repo *cluster.Repo, slot cluster.Slot, rows []byte, latest time.Time,
	change refdb.Archiving,
) error {
	from, err := store.RefDB.Archive(ctx, repo.ID, slot)
	if err != nil {
		return err
	}
	to := *from
	to.LogTail = slices.Concat(to.LogTail, rows)
	if latest.After(to.Time) {
		to.Time = latest
	}
	change.From, change.To = from, &to
	spansPeriods := len(from.LogTail) > 0 && !samePeriod(repo, from.Time, to.Time)
	if len(to.LogTail) > maxInlineBytes || spansPeriods {
		change.PendingPack = store.RefDB.NewPendingPack(ctx, store.Packs, repo.ID, from.Ref())
		defer change.PendingPack.Close()
		if err := flush(ctx, store, repo, &to, change.PendingPack); err != nil {
			return err
		}
	}
	return store.RefDB.SwapArchive(ctx, change)
}

// flush moves the log tails that an archive's record carries into a pack, along with those of its smallest packs.
func flush(ctx context.Context, store *objectdb.Store, repo *cluster.Repo, r *refdb.Record, pending *refdb.PendingPack) error {
	rows, packs := r.LogTail, r.Line.Packs
	for len(packs) > 0 {
		last, size := packs[len(packs)-1], int64(len(rows))
		tooLarge := last.Size > mergeRatio*size || last.Size+size > maxMergedBytes
		if tooLarge || !samePeriod(repo, endOf(last), r.Time) {
			break
		}
		older, err := ReadRows(ctx, store.Packs, last.Location)
		if err != nil {
			break // A pack that cannot be read must not keep later entries out.
		}
		rows, packs = append(older, rows...), packs[:len(packs)-1]
	}
	if err := writePack(pending, rows); err != nil {
		return err
	}
	at, err := pending.Commit()
	if err != nil {
		return err
	}
	kept := *r.Line
	kept.Packs = packs
	end := max(line.Position(r.Time.Unix()+1), kept.Len()+1)
	r.Line, r.LogTail = kept.Append(at, int(end-kept.Len())), nil
	return nil
}

// Expiring reports whether an archive has entries that Expire would drop.
func Expiring(repo *cluster.Repo, archive *refdb.Record) bool {
	oldest := archive.Time
	if len(archive.Line.Packs) > 0 {
		oldest = endOf(archive.Line.Packs[0])
	}
	return clock.Since(oldest) >= repo.LogRetention
}

// Expire drops the parts of an archive that are wholly past the retention. revision is that of the catalog
// that repo came from.
func Expire(ctx context.Context, db *refdb.DB, repo *cluster.Repo, revision int64, from *refdb.Record) error {
	to, kept := *from, *from.Line
	expired := func(k line.Pack) bool { return clock.Since(endOf(k)) >= repo.LogRetention }
	kept.Packs = slices.DeleteFunc(slices.Clone(kept.Packs), expired)
	if len(kept.Packs) > 0 {
		kept.Packs[0].After = 0
	}
	to.Line = &kept
	if clock.Since(from.Time) >= repo.LogRetention {
		to.LogTail = nil
	}
	return db.SwapArchive(ctx, refdb.Archiving{From: from, To: &to, Policy: revision})
}

// Drop takes one pack out of an archive, and notes the gap. None of its entries is later than upTo.
func Drop(ctx context.Context, db *refdb.DB, from *refdb.Record, index int) (upTo time.Time, _ error) {
	to, kept, dropped := *from, *from.Line, from.Line.Packs[index]
	kept.Packs = slices.Delete(slices.Clone(kept.Packs), index, index+1)
	if index < len(kept.Packs) {
		kept.Packs[index].After = dropped.After
	}
	to.Line, to.Time = &kept, later(to.Time, endOf(dropped).Add(-time.Second))
	to.LogTail = slices.Concat(to.LogTail, GapOf(dropped))
	return endOf(dropped), db.SwapArchive(ctx, refdb.Archiving{From: from, To: &to})
}

// Refill writes a lost pack of a slot's archive again, from the rows that it held. It does nothing if there is no such pack.
func Refill(ctx context.Context, store *objectdb.Store, repo cluster.RepoID, slot cluster.Slot, rows []byte, is func(line.Pack) bool) error {
	from, err := store.RefDB.Archive(ctx, repo, slot)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(from.Line.Packs, is)
	if i < 0 || !from.Line.Packs[i].Lost {
		return nil
	}
	pending := store.RefDB.NewPendingPack(ctx, store.Packs, repo, from.Ref())
	defer pending.Close()
	if err := writePack(pending, rows); err != nil {
		return err
	}
	if _, err := pending.Commit(); err != nil {
		return err
	}
	_, err = store.RefDB.Refill(ctx, from.Line.Name, pending, from.Line.Packs[i].After, from.Line.Packs[i].Last)
	return err
}

// addArchive reads a ref's log tails from its archive, latest first, for as long as they may matter.
func (s *selection) addArchive(ctx context.Context, store *objectdb.Store, archive *refdb.Record, ref string) error {
	if err := s.addRows(archive.LogTail, ref); err != nil {
		return err
	}
	var late []placedBlock
	for _, k := range slices.Backward(archive.Line.Packs) {
		if !s.wants(endOf(k)) {
			break
		}
		blocks, err := readIndex(ctx, store.Packs, k.Location)
		if err != nil {
			return err
		}
		for _, b := range slices.Backward(blocks) {
			switch notesGap := b.lastRef == gapName; {
			case !s.wants(b.latest), !notesGap && (ref < b.firstRef || ref > b.lastRef):
			case !notesGap && b.earliest.After(s.horizon()):
				late = append(late, placedBlock{b, k.Location})
			default:
				if err := s.addBlock(ctx, store.Packs, placedBlock{b, k.Location}, ref); err != nil {
					return err
				}
			}
		}
	}
	slices.SortFunc(late, func(a, b placedBlock) int { return a.earliest.Compare(b.earliest) })
	for _, b := range late {
		if !s.mayOvertake(b.earliest) {
			break
		}
		if err := s.addBlock(ctx, store.Packs, b, ref); err != nil {
			return err
		}
	}
	return nil
}

// placedBlock is a block, and the pack that it is in.
type placedBlock struct {
	block
	pack packstore.Location
}

func (s *selection) addBlock(ctx context.Context, packs packstore.Store, b placedBlock, ref string) error {
	rows, err := readRange(ctx, packs, b.pack, b.start, b.end)
	if err != nil {
		return err
	}
	return s.addRows(rows, ref)
}

func (s *selection) addRows(encoded []byte, ref string) error {
	rows, err := decodeRows(encoded)
	for _, r := range slices.Backward(rows) {
		if r.ref == gapName {
			s.gap = later(s.gap, Start(r.logTail))
		} else if r.ref == ref && err == nil {
			_, err = s.add(r.logTail)
		}
	}
	return err
}
