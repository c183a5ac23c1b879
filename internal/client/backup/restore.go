package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	batchesAtOnce = 4
	batchBytes    = 64 << 20
)

var batchItems = limit.Of(1024, 3)

// restore is one run of Job.Restore.
type restore struct {
	*Job
	from    *snapshot
	lines   map[line.ID]savedLine
	logEnds logEnds
	target  transfer.Restore
}

// Restore creates the repository from the backup with an id, or else from the latest. The repository is hidden until it
// is whole. A restore that was interrupted goes on from where it stopped.
func (j *Job) Restore(ctx context.Context, id string) (_ Summary, err error) {
	r := &restore{Job: j, lines: map[line.ID]savedLine{}}
	if r.from, err = openWhole(ctx, j.Store, id); err != nil {
		return Summary{}, err
	}
	for part := range r.from.Parts {
		if !slices.Contains(knownParts, part) {
			return Summary{}, fmt.Errorf("the backup has a part, %q, that this program cannot restore: upgrade it", part)
		}
	}
	if err := r.plan(ctx); err != nil {
		return Summary{}, err
	}
	plan := transfer.Plan{Name: j.Repo, Backup: r.from.ID, Settings: r.from.Settings}
	if r.target, err = firstCall(ctx, j, transfer.Begin, plan); err != nil {
		return r.from.Summary, r.unlessFinished(ctx, err)
	}
	for _, stage := range []func(context.Context) error{
		r.restoreLines, r.restoreRefs, r.restoreLog, r.restoreLandings, r.restoreNotes, r.restoreLFS, r.restoreCredentials, r.mendOwners,
		r.migrateChanges,
	} {
		if err := stage(ctx); err != nil {
			return Summary{}, err
		}
	}
	_, err = call(ctx, j, transfer.Finish, r.target)
	return r.from.Summary, err
}

// plan reads the shared lines, and goes once through the log and the refs.
func (r *restore) plan(ctx context.Context) (err error) {
	if r.Credentials && r.from.Credentials == 0 {
		r.Warn("the backup has no credentials")
	}
	r.TotalRefs.Store(r.from.Refs)
	r.TotalBytes.Store(r.from.Bytes)
	if r.logEnds, err = r.from.findLogEnds(ctx); err != nil {
		return err
	}
	for l, err := range entries[savedLine](ctx, r.from, partLines) {
		if err != nil {
			return err
		}
		r.lines[l.ID] = l
	}
	for ref, err := range entries[savedRef](ctx, r.from, partRefs) {
		if err != nil {
			return err
		}
		r.logEnds.note(ref.Ref)
		// A line that was saved while it was private may then have been shared, and cut, before it was saved as a base.
		if shared, ok := r.lines[ref.Line.ID]; ok && shared.Length < ref.Line.Length {
			ref.Line.Rank = shared.Rank
			r.lines[shared.ID] = savedLine{ref.Line, ref.Slices}
		}
	}
	return nil
}

// restoreLines sends lenders before their borrowers, as far as batches that overlap allow.
func (r *restore) restoreLines(ctx context.Context) error { return r.sendAll(ctx, r.sharedLines()) }

func (r *restore) sharedLines() iter.Seq2[savedRef, error] {
	var lines []savedRef
	for _, l := range r.lines {
		lines = append(lines, savedRef{transfer.Ref{Line: l.Line}, l.Slices})
	}
	slices.SortFunc(lines, func(a, b savedRef) int { return cmp.Compare(a.Line.Rank, b.Line.Rank) })
	return func(yield func(savedRef, error) bool) {
		for _, l := range lines {
			if !yield(l, nil) {
				return
			}
		}
	}
}

func (r *restore) restoreRefs(ctx context.Context) error {
	return r.sendAll(ctx, func(yield func(savedRef, error) bool) {
		for ref, err := range entries[savedRef](ctx, r.from, partRefs) {
			if shared, ok := r.lines[ref.Line.ID]; ok {
				ref.Line.Rank, ref.Slices = shared.Rank, nil
			}
			if !yield(ref, err) {
				return
			}
		}
	})
}

func (r *restore) sendAll(ctx context.Context, records iter.Seq2[savedRef, error]) error {
	return inBatches(ctx, records, savedRef.size, r.sendBatch)
}

func (r savedRef) size() int64 { return sizeOf(r.Slices) }

// inBatches has records sent, in a few batches at a time.
func inBatches[T any](ctx context.Context, records iter.Seq2[T, error], bytes func(T) int64, send func(context.Context, []T) error) error {
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(batchesAtOnce)
	var batch []T
	var size int64
	flush := func() {
		full := batch
		sending.Go(func() error { return send(ctx, full) })
		batch, size = nil, 0
	}
	for record, err := range records {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(sending.Wait(), err)
		}
		batch, size = append(batch, record), size+bytes(record)
		if len(batch) == batchItems || size >= batchBytes {
			flush()
		}
	}
	if len(batch) > 0 {
		flush()
	}
	return sending.Wait()
}

func (r *restore) sendBatch(ctx context.Context, batch []savedRef) error {
	begun, shown := r.target.Resumed, tally{job: r.Job}
	err := retry(ctx, func() (err error) {
		lacking := batch
		if begun {
			if lacking, err = r.lacking(ctx, batch); err != nil {
				return err
			}
		}
		begun = true
		shown.add(sizeOfAll(batch) - sizeOfAll(lacking) - shown.bytes)
		return r.upload(ctx, lacking, &shown)
	})
	if err == nil && !batch[0].Tip.IsZero() {
		r.Refs.Add(int64(len(batch)))
	}
	return err
}

func sizeOfAll(records []savedRef) (bytes int64) {
	for _, record := range records {
		bytes += record.size()
	}
	return bytes
}

// lacking returns the records that the cluster does not have whole, each with the slices that it lacks.
func (r *restore) lacking(ctx context.Context, batch []savedRef) (lacking []savedRef, _ error) {
	restored, err := r.askProgress(ctx, r.target.Repo, batch)
	for i, has := range restored {
		record := batch[i]
		record.Slices = slices.DeleteFunc(slices.Clone(record.Slices), func(s savedSlice) bool { return s.Last <= has.Length })
		if !has.Exists || len(record.Slices) > 0 {
			lacking = append(lacking, record)
		}
	}
	return lacking, err
}

// upload sends records and their slices in one call.
func (r *restore) upload(ctx context.Context, records []savedRef, shown *tally) error {
	if len(records) == 0 {
		return nil
	}
	request := transfer.For[[]transfer.Item]{Repo: r.target.Repo}
	var spans []span
	for _, record := range records {
		item := transfer.Item{Ref: record.Ref}
		for _, slice := range record.Slices {
			item.Slices, spans = append(item.Slices, slice.Slice), append(spans, slice.Spans...)
		}
		request.Body = append(request.Body, item)
	}
	return r.sendSpans(ctx, transfer.WriteLines, request, &struct{}{}, spans, shown)
}

// sendSpans makes one call, whose request is followed by the bytes of some spans.
func (j *Job) sendSpans(ctx context.Context, step string, request, reply any, spans []span, shown *tally) error {
	body, pipe := io.Pipe()
	var reading errgroup.Group
	reading.Go(func() error {
		err := copySpans(ctx, j.Store, io.MultiWriter(pipe, shown), spans)
		pipe.CloseWithError(err)
		return err
	})
	err := j.send(ctx, step, io.MultiReader(message(request), body), func(answer *transfer.Reader) error {
		return answer.Message(reply)
	})
	body.Close()
	if unread := reading.Wait(); unread != nil && !errors.Is(unread, io.ErrClosedPipe) {
		return backoff.Permanent(unread)
	}
	return err
}

// tally counts the bytes of one batch towards its job's progress.
type tally struct {
	job   *Job
	bytes int64
}

func (t *tally) add(bytes int64) {
	t.bytes += bytes
	t.job.Bytes.Add(bytes)
}

func (t *tally) Write(sent []byte) (int, error) {
	t.add(int64(len(sent)))
	t.job.Copied.Add(int64(len(sent)))
	return len(sent), nil
}

func (r *restore) restoreCredentials(ctx context.Context) error {
	const perCall = 64
	if !r.Credentials {
		return nil
	}
	var saved [][]byte
	for credential, err := range entries[[]byte](ctx, r.from, partCredentials) {
		if err != nil {
			return err
		}
		saved = append(saved, credential)
	}
	for some := range slices.Chunk(saved, perCall) {
		warnings, err := call(ctx, r.Job, transfer.WriteCredentials, transfer.For[[][]byte]{Repo: r.target.Repo, Body: some})
		if err != nil {
			return err
		}
		for _, warning := range warnings {
			r.Warn(warning)
		}
	}
	return nil
}

// mendOwners follows the credentials.
func (r *restore) mendOwners(ctx context.Context) (err error) {
	for listing := (transfer.Listing{Repo: r.target.Repo}); ; {
		if listing.After, err = call(ctx, r.Job, transfer.MendOwners, listing); err != nil || listing.After == "" {
			return err
		}
	}
}

func (r *restore) migrateChanges(ctx context.Context) error {
	source := transfer.Source{Origin: r.from.Origin, Settings: r.from.Settings}
	warnings, err := call(ctx, r.Job, transfer.MigrateChanges, transfer.For[transfer.Source]{Repo: r.target.Repo, Body: source})
	for _, warning := range warnings {
		r.Warn(warning)
	}
	return err
}
