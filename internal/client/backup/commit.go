package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/support/limit"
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

// checkpoint records every slice that the run has. A later run reads the refs again, and takes only the slices.
func (b *run) checkpoint(ctx context.Context) (err error) {
	began, m, used := time.Now(), b.manifest, maps.Clone(b.used)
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
	err = b.replaceCheckpoint(ctx, &m, append(own, m.Table.Name))
	b.checkpoints.notBefore = began.Add(checkpointShare * time.Since(began))
	return err
}

func (b *run) replaceCheckpoint(ctx context.Context, m *manifest, own []string) error {
	if err := m.write(ctx, b.Store, partialDir); err != nil {
		return err
	}
	old := b.checkpoints.own
	b.checkpoints.own, b.checkpoints.copied = own, b.Copied.Load()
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
	if err := b.checkUnpruned(ctx); err != nil { // Another backup may have tidied the checkpoint away.
		return cmp.Or(b.Store.Delete(ctx, manifestPath(backupsDir, b.manifest.ID)), err)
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
