package mirror

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// A tip is settled once a mirror or an import has copied or named every file in Git LFS that its history points to. Walks stop at such tips,
// since all history is too much to walk in each round. That a side has a commit shows nothing: git-lfs sends no file
// that it takes the server to have. The evidence is an agreement, or an import's push, unless either has left a note (skipped.go).
// A mirror's own push is none: its name may have come from another address, where its notes have stayed.

// settledOn returns the settled tips of a side that has some refs.
func (r *round) settledOn(refs map[string]object.ID) []object.ID {
	tips := slices.Collect(maps.Values(r.settled))
	for ref, tip := range refs {
		if agreed := r.settledByAgreement(ref, tip); !agreed.IsZero() {
			tips = append(tips, agreed)
		}
	}
	return tips
}

func (r *round) settledByAgreement(ref string, tip object.ID) object.ID {
	agreed := r.agreed[ref]
	if counts := agreed.ID == tip || !agreed.InDoubt; counts && r.skipped[ref].ID.IsZero() {
		return agreed.ID
	}
	return object.ID{}
}

// agreeOnEqual records the refs that someone else has made equal, once their tips are settled.
func (r *round) agreeOnEqual(ctx context.Context, found []*difference) error {
	equal := r.foundEqual(r.agreed)
	if r.SkipLFS {
		return r.agree(ctx, equal)
	}
	// These are the other side's tips that are here already, and so will be in no update.
	unsettled := maps.Clone(r.there)
	for _, d := range found {
		if !d.hereDescends {
			delete(unsettled, d.ref)
		}
	}
	isSettled := func(ref string, tip object.ID) bool {
		return r.settled[ref] == tip || r.settledByAgreement(ref, tip) == tip
	}
	maps.DeleteFunc(unsettled, isSettled)
	if err := r.findImports(ctx, slices.Collect(maps.Keys(unsettled))); err != nil {
		return err
	}
	maps.DeleteFunc(unsettled, isSettled)
	if err := r.settle(ctx, unsettled); err != nil {
		return err
	}
	maps.DeleteFunc(unsettled, isSettled)
	return r.agree(ctx, slices.DeleteFunc(equal, func(u api.Update) bool { return !unsettled[u.Ref].IsZero() }))
}

// settle brings the files of some tips that are here.
func (r *round) settle(ctx context.Context, tips map[string]object.ID) error {
	if len(tips) == 0 {
		return nil
	}
	var due []protocol.Update
	reaching := map[string]object.ID{r.target.Trunk: r.here[r.target.Trunk]}
	for ref, tip := range tips {
		due, reaching[ref] = append(due, protocol.Update{Ref: ref, New: tip}), r.here[ref]
	}
	if err := r.fetchHere(ctx, reaching); err != nil {
		return err
	}
	stops := r.settledOn(r.here)
	done, err := r.copyLFS(ctx, inward, due, stops)
	if err != nil {
		return err
	}
	// A ref with no agreement may have gone out without its files, at another address.
	mayOwe := func(u protocol.Update) bool { return r.chooses(u.Ref) && r.agreed[u.Ref].ID.IsZero() }
	owing := slices.DeleteFunc(slices.Clone(done), func(u protocol.Update) bool { return !mayOwe(u) })
	if !r.chooses(r.target.Trunk) {
		stops = append(stops, r.there[r.target.Trunk])
	}
	sent, err := r.copyLFS(ctx, outwardIfLacking, owing, stops)
	for _, u := range append(slices.DeleteFunc(done, mayOwe), sent...) {
		r.settled[u.Ref] = u.New
	}
	return err
}

// findImports settles those of some refs that an import pushed with all their files, and the last such tip of trunk.
func (r *round) findImports(ctx context.Context, refs []string) error {
	pushed, err := r.readImports(ctx, refs)
	if err != nil || len(pushed) == 0 {
		return err
	}
	// A rival may have noted and pushed a ref since this round began.
	skipped, err := r.readSkipped(ctx)
	if err != nil {
		return err
	}
	lacked, _, err := r.readAll(ctx, importLacked)
	if err != nil || len(lacked) > 0 {
		return err
	}
	for ref, push := range pushed {
		if skipped[ref].ID.IsZero() {
			r.settled[ref] = push.New
		}
	}
	return nil
}

func (r *round) readImports(ctx context.Context, refs []string) (map[string]api.LogEntry, error) {
	records := make([]api.Ref, len(refs))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(ReadsAtOnce)
	for i, ref := range refs {
		reads.Go(func() (err error) {
			records[i], err = r.target.Record(reading, ref)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	pushed := map[string]api.LogEntry{}
	for i, record := range records {
		if r.isOwnImport(record.Pusher) {
			pushed[refs[i]] = api.LogEntry{New: record.ID, Pusher: record.Pusher}
		}
	}
	trunk := r.target.Trunk
	hasStop := !cmp.Or(pushed[trunk].New, r.settled[trunk], r.settledByAgreement(trunk, r.here[trunk])).IsZero()
	if hasStop || r.here[trunk].IsZero() || r.there[trunk].IsZero() {
		return pushed, nil
	}
	log, err := r.target.Log(ctx, trunk)
	if i := slices.IndexFunc(log.Entries, func(e api.LogEntry) bool { return r.isOwnImport(e.Pusher) }); i >= 0 {
		pushed[trunk] = log.Entries[i]
	}
	return pushed, err
}
