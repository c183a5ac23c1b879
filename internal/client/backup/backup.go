package backup

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/limit"
)

// maxRuns bounds how often a backup begins again, and maxReads how often it reads one ref (I7).
const maxRuns, maxReads = 4, 16

// For its first quickReads, a ref is saved with all that its lenders have. After those it is saved with just what it borrows,
// since a lender may be broken further on.
const quickReads = 2

// The listing waits for the copying once it is refsListedAhead of that.
var refsListedAhead = 512

// refsPerPage is the mean. Names decide where pages end, so a page whose refs have not changed is stored once.
var refsPerPage = limit.Of[uint32](2048, 3)

// errBeginAgain ends a run whose refs can no longer be relied on. The next keeps its slices.
var errBeginAgain = errors.New("the backup had to begin again too often")

// errUndone ends a run whose slices cannot be relied on either.
var errUndone = fmt.Errorf("%w: the cluster has restarted, and may have gone back to an earlier state", errBeginAgain)

// run is one attempt at a backup.
type run struct {
	*Job
	subject  transfer.Description
	manifest manifest
	writer   *writer
	earlier  earlier
	// used holds the bytes that the manifest's parts need of each file.
	used map[string]int64

	// private holds the lines of the refs in hand, and shared every shared line.
	private, shared holdings
	// closed holds the shared lines as far as they are saved together with their bases.
	closed map[line.ID]transfer.Line
	// page is the refs that are saved, and not yet in the manifest.
	page  []savedRef
	names refdb.Clashes
	// unpaged is the same for files in Git LFS, by their ids.
	unpaged map[string]savedFile
	// queued has the line on which each branch that has a queue was saved, or zero if it has not been.
	queued map[string]line.ID

	checkpoints checkpoints
}

// Backup adds a backup to the store. It copies only what the latest backup, and any that was interrupted, lack.
// The caller must tell the user of Summary.LeftOut.
func (j *Job) Backup(ctx context.Context) (_ Summary, err error) {
	mayTidy := true
	for range maxRuns {
		b := &run{
			Job: j, writer: newWriter(ctx, j.Store), used: map[string]int64{}, shared: holdings{}, closed: map[line.ID]transfer.Line{},
			unpaged: map[string]savedFile{}, earlier: earlier{mayTidy: mayTidy},
		}
		if err = b.do(ctx); !errors.Is(err, errBeginAgain) {
			return b.manifest.Summary, err
		}
		mayTidy = mayTidy && !errors.Is(err, errTidied)
		j.Refs.Store(0)
		j.Bytes.Store(0)
	}
	return Summary{}, err
}

func (b *run) do(ctx context.Context) (err error) {
	if b.subject, err = firstCall(ctx, b.Job, transfer.Describe, transfer.Subject{Name: b.Repo}); err != nil {
		return err
	}
	defer func() {
		for _, c := range b.earlier.cursors {
			c.stop()
		}
	}()
	b.manifest = manifest{
		Summary: Summary{Repo: b.subject.Name, Began: time.UnixMicro(b.subject.Now).UTC()},
		Origin:  b.subject.Origin, Settings: b.subject.Settings, Parts: map[string][]string{},
	}
	b.checkpoints.copied = b.Copied.Load()
	defer func() {
		if err != nil {
			b.leave(context.WithoutCancel(ctx), err)
		}
	}()
	if err := b.claim(ctx); err != nil {
		return err
	}
	if err := b.openEarlier(ctx); err != nil {
		return err
	}
	return b.save(ctx)
}

func (b *run) save(ctx context.Context) error {
	var measuring sync.WaitGroup
	defer measuring.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	measuring.Go(func() { b.measure(ctx) })

	for _, stage := range []func(context.Context) error{
		b.saveNotesAndRefs, b.saveLog, b.saveLandings, b.saveSkippedLFS, b.saveLFS, b.saveLFSDeletions, b.saveSettings, b.commit,
	} {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	return nil
}

// measure raises the totals from those of the latest backup. They are only for show.
func (b *run) measure(ctx context.Context) {
	var refs, bytes int64
	shared := map[line.ID]int64{}
	for listing := (transfer.Listing{Repo: b.subject.Repo}); ; {
		m, err := call(ctx, b.Job, transfer.Measure, listing)
		if err != nil || m.Refs == 0 {
			return
		}
		listing.After, refs, bytes = m.Last, refs+m.Refs, bytes+m.Bytes
		for id, size := range m.Shared {
			bytes, shared[id] = bytes+size-shared[id], size
		}
		b.TotalRefs.Store(max(refs, b.TotalRefs.Load()))
		b.TotalBytes.Store(max(bytes, b.TotalBytes.Load()))
	}
}

// saveRefs copies some refs while it lists the next.
func (b *run) saveRefs(ctx context.Context) error {
	var listing errgroup.Group
	defer listing.Wait() //nolint:errcheck // It is stopped only after another failure.
	listed := make(chan []transfer.Ref)
	needed, stop := context.WithCancel(ctx)
	defer stop()
	listing.Go(func() error {
		defer close(listed)
		return b.listRefs(needed, listed)
	})
	for refs := range listed {
		for refs := range slices.Chunk(refs, transfer.MaxItems) {
			if err := b.saveListed(ctx, refs); err != nil {
				return err
			}
		}
	}
	b.private = nil
	b.endPage(ctx)
	return listing.Wait()
}

// listRefs sends all that it has listed whenever that is wanted.
func (b *run) listRefs(ctx context.Context, listed chan<- []transfer.Ref) error {
	var refs []transfer.Ref
	for listing, more := (transfer.Listing{Repo: b.subject.Repo}), true; more; {
		page, err := call(ctx, b.Job, transfer.ReadRefs, listing)
		refs, more = append(refs, page...), len(page) > 0
		if err != nil || len(refs) == 0 {
			return err
		}
		isFirst := listing.After == "" // That page is wanted, though its taker may not have asked yet.
		listing.After = refs[len(refs)-1].Line.Ref
		select {
		case listed <- refs:
		default:
			if mayListOn := more && len(refs) < refsListedAhead; mayListOn && !isFirst {
				continue
			}
			select {
			case listed <- refs:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		refs = nil
	}
	return nil
}

func (b *run) saveListed(ctx context.Context, refs []transfer.Ref) error {
	b.private = holdings{}
	if err := b.recall(refs[len(refs)-1].Line.Ref); err != nil {
		return err
	}
	saved, err := b.saveLatest(ctx, refs)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(saved)) {
		b.add(ctx, saved[name])
	}
	b.Refs.Add(int64(len(refs)))
	return nil
}

// saveLatest saves each of some refs as it is given, or as it has been since. It leaves out any that has been deleted, or is broken.
// Nothing is reclaimed that a ref rests on (I5), so one that lacks some of its history, and has not moved, has lost that.
func (b *run) saveLatest(ctx context.Context, refs []transfer.Ref) (map[string]savedRef, error) {
	saved := make(map[string]savedRef, len(refs))
	for reads := 1; len(refs) > 0; reads++ {
		if reads > maxReads {
			return nil, fmt.Errorf("%s kept moving while it was read; run the command again", refs[0].Line.Ref)
		}
		lacking, err := b.saveAsGiven(ctx, refs, saved, reads > quickReads)
		if err != nil || len(lacking) == 0 {
			return saved, err
		}
		again, err := call(ctx, b.Job, transfer.ReadRefs, transfer.Listing{Repo: b.subject.Repo, Names: slices.Sorted(maps.Keys(lacking))})
		if err != nil {
			return nil, err
		}
		refs = nil
		for _, ref := range again {
			if reads <= quickReads || !ref.Line.Equal(lacking[ref.Line.Ref]) {
				refs = append(refs, ref)
			} else if err := b.leaveOut(ref.Line.Ref); err != nil {
				return nil, err
			}
		}
	}
	return saved, nil
}

// saveAsGiven adds some refs to saved, and returns the lines of those whose history has gone, by name.
func (b *run) saveAsGiven(ctx context.Context, refs []transfer.Ref, saved map[string]savedRef, exactly bool) (map[string]transfer.Line, error) {
	var bases []transfer.Base
	var private []transfer.Line
	for _, ref := range refs {
		bases = append(bases, borrowed(ref.Line)...)
		if !ref.Line.Shared() {
			private = append(private, ref.Line)
			if h := b.private.of(ref.Line); h.last().Root == ref.Tip {
				b.check(h)
			}
		}
	}
	var err error
	if exactly {
		err = b.saveSoundBases(ctx, bases)
	} else {
		err = b.saveBases(ctx, bases, false)
	}
	if err == nil {
		err = b.copyLines(ctx, b.private, private)
	}
	if err != nil {
		return nil, err
	}
	lacking := map[string]transfer.Line{}
	for _, ref := range refs {
		switch l := ref.Line; {
		case !b.lendsAll(borrowed(l)), !l.Shared() && !b.private.have(l):
			lacking[l.Ref] = l
		case l.Shared():
			saved[l.Ref] = savedRef{Ref: ref}
		default:
			saved[l.Ref] = savedRef{ref, b.private.of(l).slices}
		}
	}
	return lacking, nil
}

// borrowed returns what a ref needs of shared lines, its own among them.
func borrowed(l transfer.Line) []transfer.Base {
	if l.Shared() {
		return append([]transfer.Base{l.AsBase()}, l.Bases...)
	}
	return l.Bases
}

// add takes the refs in order.
//
// It may meet both x and x/y, if one was deleted and the other created between the reads. Each was then absent at some
// moment since the start, so it is right to leave out either.
func (b *run) add(ctx context.Context, ref savedRef) {
	if with := b.names.Add(ref.Line.Ref); with != "" {
		b.Warn(fmt.Sprintf("%s is left out, since it cannot exist beside %s, which was read at another moment", ref.Line.Ref, with))
		return
	}
	if _, hasQueue := b.queued[ref.Line.Ref]; hasQueue {
		b.queued[ref.Line.Ref] = ref.Line.ID
	}
	b.page = append(b.page, ref)
	b.manifest.Refs++
	b.manifest.Bytes += sizeOf(ref.Slices)
	if endsPage(ref.Line.Ref, len(b.page)) {
		b.endPage(ctx)
	}
}

func endsPage(name string, entries int) bool {
	return crc32.ChecksumIEEE([]byte(name))%refsPerPage == 0 || entries == 4*int(refsPerPage)
}

func (b *run) endPage(ctx context.Context) {
	for _, ref := range b.page {
		useSlices(b.used, ref.Slices)
	}
	addPage(ctx, b, partRefs, b.page)
	b.page = nil
}

// saveSettings comes last, and so also shows that the repository was not deleted under the listing.
func (b *run) saveSettings(ctx context.Context) error {
	var now transfer.Description
	asked := transfer.Subject{Credentials: b.Credentials, Saved: b.manifest.ID, Superseded: b.earlier.backups}
	err := retry(ctx, func() (err error) {
		now, err = b.describe(ctx, asked)
		return err
	})
	if err != nil {
		return err
	}
	if now.Trunk != b.subject.Trunk {
		return fmt.Errorf("%w: trunk was renamed", errBeginAgain) // The listing may have passed the new name already.
	}
	b.manifest.Settings, b.manifest.Credentials = now.Settings, len(now.Credentials)
	addPage(ctx, b, partCredentials, now.Credentials)
	return nil
}
