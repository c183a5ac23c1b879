package backup

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// lossesAtOnce is how many losses are held, and sought in one pass through the backup (I7).
var lossesAtOnce = limit.Of(100_000, 4)

// Mended is what Job.Mend did.
type Mended struct {
	// Patches counts the lines, files and pieces of the ref log to which it gave something back.
	Patches int
	// Lacking says what is lost and not in the backup, for the first maxLacking of Unmet such things.
	Lacking []string
	Unmet   int
	// Exhausted names the lost packs of the ref log of which the cluster now has all that the backup does.
	Exhausted []string
	// Foreign says that the backup is of another repository.
	Foreign bool
}

const maxLacking = 100

// mending is one run of Job.Mend.
type mending struct {
	*Job
	from    *snapshot
	subject transfer.Description
	// hasFallback says that an earlier backup will be asked for what this one leaves out.
	hasFallback bool
	// sought holds the losses in hand, by the id of their line, file or piece.
	sought map[string]*patch

	// mu guards done while patches are being sent.
	mu   sync.Mutex
	done Mended
}

// patch is a loss, and all that the backup has of its line, file or piece. Once it is fitted, spans has the bytes to send.
type patch struct {
	transfer.Patch
	saved []savedSlice
	spans []span
}

// Mend gives the repository whatever it is known to have lost, as far as the backup with an id, or else the latest, has it.
// If the latest is partial, it goes on with those that may have the rest. No ref moves. It is safe to interrupt and to repeat.
func (j *Job) Mend(ctx context.Context, id string) (Mended, error) {
	ids, err := choose(ctx, j.Store, id)
	if err == nil {
		ids, err = withFallbacks(ctx, j.Store, ids)
	}
	if err != nil {
		return Mended{}, err
	}
	done, err := j.mendFrom(ctx, ids[0], len(ids) > 1)
	for i := 1; i < len(ids) && err == nil && done.Unmet > 0; i++ {
		var more Mended
		more, err = j.mendFrom(ctx, ids[i], i < len(ids)-1)
		done.Patches, done.Lacking, done.Unmet = done.Patches+more.Patches, more.Lacking, more.Unmet
		done.Exhausted = append(done.Exhausted, more.Exhausted...)
	}
	slices.Sort(done.Exhausted)
	done.Exhausted = slices.Compact(done.Exhausted)
	return done, err
}

func (j *Job) mendFrom(ctx context.Context, id string, hasFallback bool) (_ Mended, err error) {
	m := &mending{Job: j, sought: map[string]*patch{}, hasFallback: hasFallback}
	if m.from, err = open(ctx, j.Store, backupsDir, id); err != nil {
		return m.done, err
	}
	if m.subject, err = firstCall(ctx, j, transfer.Describe, transfer.Subject{Name: j.Repo}); err != nil {
		return m.done, err
	}
	m.done.Foreign = !m.from.isOf(m.subject) && m.subject.Doubts(m.from.ID)
	for _, kind := range []refstore.Kind{refstore.KindRef, refstore.KindPin, refstore.KindLFS} {
		for listing, more := (transfer.LossListing{Repo: m.subject.Repo, Kind: kind}), true; more; {
			page, err := call(ctx, j, transfer.ListLosses, listing)
			for _, loss := range page.Losses {
				m.sought[idOf(loss)] = &patch{Patch: transfer.Patch{Loss: loss}}
			}
			if err == nil && len(m.sought) >= lossesAtOnce {
				err = m.mendSought(ctx)
			}
			if err != nil {
				return m.done, err
			}
			listing.After, more = page.Next, page.Next != ""
		}
	}
	err = m.mendSought(ctx)
	return m.done, err
}

func idOf(loss transfer.Loss) string {
	if loss.Gaps != nil {
		return loss.Line.ID.String()
	}
	return loss.File.OID + loss.Piece
}

func (m *mending) mendSought(ctx context.Context) error {
	if len(m.sought) == 0 {
		return nil
	}
	if err := m.seek(ctx); err != nil {
		return err
	}
	defer clear(m.sought)
	var unmatched []transfer.Loss
	for id, p := range m.sought {
		isUnmatched := p.Piece != "" && p.spans == nil
		switch {
		case !isUnmatched:
		case m.hasFallback && m.from.leavesOut(nameOfPiece(p.Piece)):
			m.lacks(DescribeLeftOut(nameOfPiece(p.Piece)))
			delete(m.sought, id)
		case m.from.rememberedBy(m.subject): // A doubted backup's rows may tell of updates that were undone.
			unmatched = append(unmatched, p.Loss)
			delete(m.sought, id)
		}
	}
	fitted := func(yield func(*patch, error) bool) {
		for _, id := range slices.Sorted(maps.Keys(m.sought)) {
			if p := m.sought[id]; m.fit(p) && !yield(p, nil) {
				return
			}
		}
	}
	if err := inBatches(ctx, fitted, func(p *patch) int64 { return p.Size }, m.sendPatches); err != nil || len(unmatched) == 0 {
		return err
	}
	return m.mendLog(ctx, unmatched)
}

// seek goes once through the backup.
func (m *mending) seek(ctx context.Context) error {
	offer := func(id string, saved []savedSlice, spans []span) {
		// A line may have been saved while it was private, and again as a base.
		if p := m.sought[id]; p != nil && endOf(saved).Last >= endOf(p.saved).Last {
			p.saved, p.spans = saved, spans
		}
	}
	err := visit(entries[savedLine](ctx, m.from, partLines), func(l savedLine) { offer(l.ID.String(), l.Slices, nil) })
	if err == nil {
		err = visit(entries[savedRef](ctx, m.from, partRefs), func(r savedRef) { offer(r.Line.ID.String(), r.Slices, nil) })
	}
	if err == nil {
		err = visit(entries[savedFile](ctx, m.from, partLFS), func(f savedFile) { offer(f.OID, nil, f.Spans) })
	}
	if err == nil {
		err = visit(entries[logPiece](ctx, m.from, partLog), func(p logPiece) { offer(p.ID, nil, p.Spans) })
	}
	return err
}

func visit[T any](all iter.Seq2[T, error], see func(T)) error {
	for entry, err := range all {
		if err != nil {
			return err
		}
		see(entry)
	}
	return nil
}

// fit chooses what to send for a loss, and notes what the backup lacks. It reports whether there is anything to send.
func (m *mending) fit(p *patch) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	doubted := !m.from.rememberedBy(m.subject)
	switch end := endOf(p.saved); {
	case doubted && p.endsUnseen():
		m.lacks(fmt.Sprintf("proof that its commits are those of %s, and the cluster does not remember it: try another with --backup", p.Line.Ref))
	case p.Gaps != nil:
		p.chooseSlices(doubted, m.from.Checkpoint == 0)
		for _, gap := range p.Gaps {
			if gap.Last > end.Last {
				m.lacks(describeGap(p.Loss, gap, end))
			}
		}
	case p.spans != nil:
	case p.Piece != "":
		m.lacks("proof that its ref log is the repository's, since the cluster does not remember it: " +
			"try another with --backup, or mend from a clone to give up the lost part of the log")
	default:
		m.lacks(fmt.Sprintf("the file %s in Git LFS", p.File.OID))
	}
	for _, s := range p.spans {
		p.Size += s.Size
	}
	if p.Size > 0 {
		m.done.Patches++
		m.TotalRefs.Add(1)
		m.TotalBytes.Add(p.Size)
	}
	return p.Size > 0
}

// endsUnseen reports whether the saved slices enter a gap, and do not reach a root or a tip that the cluster has kept after it.
func (p *patch) endsUnseen() bool {
	end := endOf(p.saved).Last
	return slices.ContainsFunc(p.Gaps, func(gap transfer.Gap) bool {
		nothingFollows := p.Former && gap.Last == p.Length
		return gap.After < end && (nothingFollows || end < p.witnessOf(gap))
	})
}

// witnessOf returns the first position whose root the cluster may know, from a gap's end on.
func (p *patch) witnessOf(gap transfer.Gap) line.Position { return min(gap.Last+1, p.Length) }

// chooseSlices takes those that meet a gap. Before them goes the last one that the cluster can compare with what it has
// kept, so that another history is refused before any of it is written.
func (p *patch) chooseSlices(doubted, unproven bool) {
	var chosen []int
	witness := -1
	for i, slice := range p.saved {
		if slices.ContainsFunc(p.Gaps, func(gap transfer.Gap) bool { return gap.After < slice.Last && slice.After < gap.Last }) {
			chosen = append(chosen, i)
		}
		for _, gap := range p.Gaps {
			if known := p.witnessOf(gap); slice.After < known && known <= slice.Last {
				witness = i
			}
		}
	}
	if len(chosen) > 0 && witness > chosen[0] {
		chosen = slices.Insert(chosen, 0, witness)
	}
	for _, i := range chosen {
		p.Slices = append(p.Slices, transfer.LinkedSlice{
			Slice: p.saved[i].Slice, Follows: endOf(p.saved[:i]).Root, Doubted: doubted, Unproven: unproven,
		})
		p.spans = append(p.spans, p.saved[i].Spans...)
	}
}

// describeGap says what a gap has beyond the last slice that was saved of its line.
func describeGap(loss transfer.Loss, gap transfer.Gap, end transfer.Slice) string {
	of, has := loss.Line.Ref, "none of that history"
	if loss.Former {
		of = "an earlier history of " + of
	}
	if end.Last > 0 {
		has = fmt.Sprintf("that history up to position %d, which is %s", end.Last, end.Root)
	}
	return fmt.Sprintf("the commits at positions %d to %d of %s; it has %s", max(gap.After, end.Last)+1, gap.Last, of, has)
}

func (m *mending) lacks(what string) {
	name := "backup " + m.from.ID
	if m.done.Foreign {
		name += fmt.Sprintf(", which is of another repository, %s,", m.from.Repo)
	}
	m.done.Unmet++
	if len(m.done.Lacking) < maxLacking {
		m.done.Lacking = append(m.done.Lacking, name+" lacks "+what)
	}
}

func (m *mending) sendPatches(ctx context.Context, batch []*patch) error {
	request, shown := transfer.For[[]transfer.Patch]{Repo: m.subject.Repo}, tally{job: m.Job}
	var spans []span
	for _, p := range batch {
		request.Body, spans = append(request.Body, p.Patch), append(spans, p.spans...)
	}
	defer m.Refs.Add(int64(len(batch)))
	var patched transfer.Patched
	err := retry(ctx, func() error {
		shown.add(-shown.bytes)
		return m.sendSpans(ctx, transfer.WritePatches, request, &patched, spans, &shown)
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, unfit := range patched.Unfit {
		m.lacks(fmt.Sprintf("usable commits for %s, since %s; restore it under another name, and mend from a clone of that", unfit.Ref, unfit.Reason))
		if !unfit.Partly {
			m.done.Patches--
		}
	}
	return err
}
