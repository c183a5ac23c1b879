package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// saveNotesAndRefs reads the notes first. So each change that was waiting for checks has its commits in the backup,
// on its own ref or on its branch, unless it was dropped meanwhile.
//
// A queue's head then lacks any force-push that its saved branch has had since. So the heads are held back, and each is
// told if its branch had one between then and the saving of its ref.
func (b *run) saveNotesAndRefs(ctx context.Context) error {
	queues := map[string]bool{}
	err := b.readNotes(ctx, refstore.KindQueued, func(page []transfer.Note) {
		for _, note := range page {
			branch, _ := checks.QueueOf(string(note.Name))
			queues[branch] = true
		}
	})
	if err != nil {
		return err
	}
	branches := slices.Sorted(maps.Keys(queues))
	leftBefore, err := b.formerLines(ctx, branches)
	if err != nil {
		return err
	}
	before, err := b.linesOf(ctx, branches)
	if err != nil {
		return err
	}
	b.queued = make(map[string]line.ID, len(branches))
	for _, branch := range branches {
		b.queued[branch] = line.ID{}
	}
	heads, err := b.saveNotes(ctx, queues)
	if err != nil {
		return err
	}
	if err := b.saveRefs(ctx); err != nil {
		return err
	}
	moved := slices.DeleteFunc(slices.Clone(branches), func(branch string) bool { return before[branch] == b.queued[branch] })
	leftAfter, err := b.formerLines(ctx, moved)
	if err != nil {
		return err
	}
	for _, branch := range moved {
		forced, known := wasForced(before[branch], leftBefore[branch], leftAfter[branch])
		if b.manifest.leavesOut(branch) { // A restore lacks it, as if it had been deleted.
			forced = true
		} else if !known {
			return fmt.Errorf("%w: the cluster cannot say whether %s was force-pushed meanwhile", errBeginAgain, branch)
		}
		if forced {
			if heads[branch], err = checks.WithUnknownDiscard(heads[branch]); err != nil {
				return err
			}
		}
	}
	var notes []transfer.Note
	for _, branch := range branches {
		if head := heads[branch]; head != nil {
			notes = append(notes, transfer.Note{Kind: refstore.KindQueued, Name: []byte(checks.HeadName(branch)), Value: head})
		}
	}
	for page := range slices.Chunk(notes, transfer.MaxItems) {
		addPage(ctx, b, partNotes, page)
	}
	return nil
}

// wasForced is about a branch that was on a line, or on none, and is no longer. A fast-forward may begin a line too, so only the pins can tell.
// Unless the first line's pin remains, a later one may have come and gone.
func wasForced(from line.ID, before, after transfer.Former) (forced, known bool) {
	// A mend moves a discard to a new pin with the same time.
	gained := map[int64]int{}
	for id, left := range after {
		switch was := before[id].Discarded; {
		case left.Discarded && !was:
			gained[left.Time]++
		case was && !left.Discarded:
			gained[left.Time]--
		}
	}
	for _, discards := range gained {
		if discards > 0 {
			return true, true
		}
	}
	_, remains := after[from]
	return false, remains
}

func (b *run) formerLines(ctx context.Context, names []string) (map[string]transfer.Former, error) {
	const perCall = 64
	all := map[string]transfer.Former{}
	for names := range slices.Chunk(names, perCall) {
		some, err := call(ctx, b.Job, transfer.ReadFormer, transfer.For[[]string]{Repo: b.subject.Repo, Body: names})
		if err != nil {
			return nil, err
		}
		maps.Copy(all, some)
	}
	return all, nil
}

// saveNotes returns the heads of some queues unsaved. It leaves out any other queue, which was empty after the backup began.
func (b *run) saveNotes(ctx context.Context, queues map[string]bool) (map[string][]byte, error) {
	heads := map[string][]byte{}
	for _, kind := range append(slices.Clone(refstore.NoteKinds), transfer.KindName) {
		err := b.readNotes(ctx, kind, func(page []transfer.Note) {
			addPage(ctx, b, partNotes, slices.DeleteFunc(page, func(note transfer.Note) bool {
				if kind != refstore.KindQueued {
					return false
				}
				branch, isHead := checks.QueueOf(string(note.Name))
				if isHead {
					heads[branch] = note.Value
				}
				return isHead || !queues[branch]
			}))
		})
		if err != nil {
			return nil, err
		}
	}
	return heads, nil
}

func (b *run) readNotes(ctx context.Context, kind refstore.Kind, take func(page []transfer.Note)) error {
	for after := (transfer.For[transfer.Note]{Repo: b.subject.Repo, Body: transfer.Note{Kind: kind}}); ; {
		page, err := call(ctx, b.Job, transfer.ReadNotes, after)
		if err != nil || len(page) == 0 {
			return err
		}
		after.Body.Name = page[len(page)-1].Name
		take(page)
	}
}

// linesOf returns the line that each of some refs is on now, if it exists.
func (b *run) linesOf(ctx context.Context, names []string) (map[string]line.ID, error) {
	lines := map[string]line.ID{}
	for names := range slices.Chunk(names, transfer.MaxItems) {
		refs, err := call(ctx, b.Job, transfer.ReadRefs, transfer.Listing{Repo: b.subject.Repo, Names: names})
		if err != nil {
			return nil, err
		}
		for _, ref := range refs {
			lines[ref.Line.Ref] = ref.Line.ID
		}
	}
	return lines, nil
}

func (r *restore) restoreNotes(ctx context.Context) error {
	return restorePages(ctx, r, partNotes, transfer.WriteNotes)
}

// restoredPageBytes is about the most that one call sends of a page. Release 0.5 saved pages of up to 256 MiB.
var restoredPageBytes = limit.Of(16<<20, 8<<10)

// restorePages sends each page of a part by itself.
func restorePages[T any](ctx context.Context, r *restore, part string, write transfer.Step[transfer.For[[]T], struct{}]) error {
	var send func(entries []T) error
	send = func(entries []T) error {
		if half := len(entries) / 2; half > 0 && len(transfer.Encode(entries)) > restoredPageBytes {
			if err := send(entries[:half]); err != nil {
				return err
			}
			return send(entries[half:])
		}
		_, err := call(ctx, r.Job, write, transfer.For[[]T]{Repo: r.target.Repo, Body: entries})
		return err
	}
	for _, name := range r.from.Parts[part] {
		page, err := readPage[T](ctx, r.Store, r.from.files[name])
		if err == nil {
			err = send(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
