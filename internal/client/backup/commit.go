package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A checkpoint is due once checkpointBytes have been copied, unless it would take over a checkpointShare-th of the time.
const checkpointShare = 10

var checkpointBytes = limit.Of[int64](16<<20, 4<<10)

// checkpoints is what a run knows of its last one.
type checkpoints struct {
	copied    int64
	notBefore time.Time
	// own are the files that nothing else needs.
	own []string
	// processes are the catalog group's, when the run last told it of one.
	processes []string
	// empty says that it is only the run's claim, and vouched that the repository remembers it.
	empty, vouched bool
	// remembered is the last number that the repository is known to have taken.
	remembered int
}

func useSpans(used map[string]int64, spans []span) {
	for _, s := range spans {
		used[s.File] += s.Size
	}
}

func useSlices(used map[string]int64, saved []savedSlice) {
	for _, slice := range saved {
		useSpans(used, slice.Spans)
	}
}

// addPage adds entries to a part. It shares the latest backup's page if that is the same, and is sound.
func addPage[T any](ctx context.Context, b *run, part string, entries []T) {
	if len(entries) == 0 {
		return
	}
	data := encodePage(entries)
	f, shared := b.earlier.pages[digest(data)]
	if shared {
		_, err := f.read(ctx, b.Store)
		shared = err == nil
	}
	if !shared {
		f.Name = b.writer.put(data)
	}
	b.manifest.Parts[part], b.used[f.Name] = append(b.manifest.Parts[part], f.Name), int64(len(data))
}

// table stores the table of the files that are used, once those are durable.
func (b *run) table(used map[string]int64) (file, error) {
	if err := b.writer.flush(); err != nil {
		return file{}, err
	}
	var files []file
	for _, name := range slices.Sorted(maps.Keys(used)) {
		f, _ := b.writer.file(name)
		f.Used = used[name]
		files = append(files, f)
	}
	name := b.writer.put(encodePage(files))
	err := b.writer.flush()
	table, _ := b.writer.file(name)
	return table, err
}

func (b *run) checkpointIfDue(ctx context.Context) error {
	if b.Copied.Load() < b.checkpoints.copied+checkpointBytes || time.Now().Before(b.checkpoints.notBefore) {
		return nil
	}
	return b.checkpoint(ctx)
}

// describe asks the repository to remember all that the run has read so far, under the next number.
func (b *run) describe(ctx context.Context, asked transfer.Subject) (transfer.Description, error) {
	b.manifest.Checkpoint++
	asked.Repo, asked.Since, asked.Processes = b.subject.Repo, b.checkpoints.remembered, b.checkpoints.processes
	asked.Checkpoint = cluster.Checkpoint{Backup: b.manifest.ID, Number: b.manifest.Checkpoint}
	now, err := callOnce(ctx, b.Job, transfer.Describe, asked)
	if err != nil {
		return now, err
	}
	if asked.MayHaveGoneBack(now.Checkpoints, now.Processes) {
		return now, backoff.Permanent(errUndone)
	}
	b.checkpoints.remembered, b.checkpoints.processes = now.Checkpoints.Of(b.manifest.ID), now.Processes
	return now, nil
}

func (b *run) announce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*timeouts.CatalogChange)
	defer cancel()
	_, err := b.describe(ctx, transfer.Subject{})
	return err
}

// leave ends a run that has failed. Should it fail too, the next run only copies more.
func (b *run) leave(ctx context.Context, failure error) {
	if b.Copied.Load() > b.checkpoints.copied && !errors.Is(failure, errUndone) {
		_ = b.checkpoint(ctx)
	}
	_ = b.writer.uploads.Wait()
	if b.checkpoints.empty {
		b.tidy(ctx, append([]string{manifestPath(partialDir, b.manifest.ID)}, b.checkpoints.own...)...)
	}
}

// checkpoint records every slice that the run has. A later run reads the refs again, and takes only the slices.
func (b *run) checkpoint(ctx context.Context) (err error) {
	began := time.Now()
	defer func() { b.checkpoints.notBefore = began.Add(checkpointShare * time.Since(began)) }()
	if err := b.announce(ctx); errors.Is(err, errUndone) {
		return err
	}
	vouched := b.checkpoints.remembered == b.manifest.Checkpoint
	if b.checkpoints.vouched && !vouched { // The last one is of more use.
		return nil
	}
	b.checkpoints.vouched = vouched
	m, used := b.manifest, maps.Clone(b.used)
	refs := slices.Clone(b.page)
	for _, l := range b.private.unfinished() {
		refs = append(refs, savedRef{transfer.Ref{Line: l.Line}, l.Slices})
	}
	lines := b.shared.unfinished()
	for _, ref := range refs {
		useSlices(used, ref.Slices)
	}
	for _, l := range lines {
		useSlices(used, l.Slices)
	}
	files := slices.Collect(maps.Values(b.unpaged))
	for _, f := range files {
		useSpans(used, f.Spans)
	}
	own := []string{b.writer.put(encodePage(refs)), b.writer.put(encodePage(lines)), b.writer.put(encodePage(files))}
	m.Parts = map[string][]string{
		partRefs: append(slices.Clip(m.Parts[partRefs]), own[0]), partLines: {own[1]}, partLog: m.Parts[partLog],
		partLFS: append(slices.Clip(m.Parts[partLFS]), own[2]),
	}
	for _, name := range own {
		used[name] = 0
	}
	if m.Table, err = b.table(used); err != nil {
		return err
	}
	return b.replaceCheckpoint(ctx, &m, append(own, m.Table.Name))
}

func (b *run) replaceCheckpoint(ctx context.Context, m *manifest, own []string) error {
	if err := m.write(ctx, b.Store, partialDir); err != nil {
		return err
	}
	old := b.checkpoints.own
	b.checkpoints.own, b.checkpoints.copied, b.checkpoints.empty = own, b.Copied.Load(), len(m.Parts) == 0
	b.tidy(ctx, old...)
	return nil
}

// tidy deletes files that only take up space. A store that lets nothing be deleted is still good for backups.
func (b *run) tidy(ctx context.Context, names ...string) { _ = b.Store.Delete(ctx, names...) }

// unfinished returns the holdings in order of ref, each with no more of its line than identifies it.
func (all holdings) unfinished() (lines []savedLine) {
	for id, h := range all {
		lines = append(lines, savedLine{transfer.Line{Ref: h.ref, ID: id}, h.slices})
	}
	slices.SortFunc(lines, byName)
	return lines
}

func byName(a, b savedLine) int {
	return cmp.Or(cmp.Compare(a.Ref, b.Ref), bytes.Compare(a.ID[:], b.ID[:]))
}

// commit adds the shared lines, and writes the manifest. That goes first among the checkpoints, where a prune that
// begins from then on will see it: see prune.go.
func (b *run) commit(ctx context.Context) (err error) {
	var lines []savedLine
	for _, l := range b.closed {
		saved := b.shared.of(l).slices
		lines, b.manifest.Bytes = append(lines, savedLine{l, saved}), b.manifest.Bytes+sizeOf(saved)
		useSlices(b.used, saved)
	}
	slices.SortFunc(lines, byName)
	for page := range slices.Chunk(lines, int(refsPerPage)) {
		addPage(ctx, b, partLines, page)
	}
	if b.manifest.Table, err = b.table(b.used); err != nil {
		return err
	}
	if err := b.checkSuccession(ctx); err != nil {
		return err
	}
	if err := b.replaceCheckpoint(ctx, &b.manifest, nil); err != nil {
		return err
	}
	if err := b.checkUnpruned(ctx); err != nil {
		return err
	}
	if err := b.manifest.write(ctx, b.Store, backupsDir); err != nil {
		return err
	}
	// Another backup may have tidied the checkpoint away. The manifest stays in any case, since a prune may have counted it.
	if err := b.checkUnpruned(ctx); err != nil {
		return err
	}
	for _, id := range append(b.earlier.checkpoints, b.manifest.ID) {
		b.tidy(ctx, manifestPath(partialDir, id))
	}
	return nil
}

func (b *run) checkUnpruned(ctx context.Context) error {
	lasting, err := listLasting(ctx, b.Store)
	if err != nil {
		return err
	}
	for _, name := range append(slices.Collect(maps.Keys(b.used)), b.manifest.Table.Name) {
		if f, _ := b.writer.file(name); lasting[name] != f.Size {
			return fmt.Errorf("%w: %s was deleted meanwhile", errBeginAgain, name)
		}
	}
	return nil
}
