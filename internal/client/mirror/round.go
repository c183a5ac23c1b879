package mirror

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/dustin/go-humanize/english"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

type round struct {
	*Mirror
	progress *importer.Progress
	// target is the repository here. Only in a dry run may it not exist.
	target importer.Target
	exists bool
	// here and there are the listings. isEmptyThere says that the latter has no branch.
	here, there  map[string]object.ID
	isEmptyThere bool
	// agreed has the agreements as they were before the listings, and recovered is the epoch of the last recovery then.
	agreed    map[string]api.Agreement
	recovered cluster.Epoch
	// sighted has the sightings, if the agreements are shared.
	sighted map[string]api.Agreement
	// skipped has the notes that rounds with SkipLFS have left.
	skipped map[string]api.Agreement
	// predatesNotes says that the repository may have undecided files (undecided.go).
	predatesNotes bool
	links
	report Report
	// lfsFailure is why some refs wait for their files. It fails the round once the others have moved.
	lfsFailure error
}

func (r *round) run(ctx context.Context) error {
	if !r.ready && !r.DryRun {
		if err := r.checkCredential(ctx); err != nil {
			return err
		}
	}
	if err := r.list(ctx); err != nil {
		return err
	}
	found, err := r.survey(ctx)
	if err != nil {
		return err
	}
	in, out := r.sort(found)
	if r.isEmptyThere && slices.ContainsFunc(in, isDeletion) {
		return fmt.Errorf("%s lists no branch, which is more likely a fault than their deletion, so nothing was changed", r.remote.url)
	}
	r.report.Behind += len(in) + len(out)
	if r.DryRun {
		r.report.In, r.report.Out = r.note(r.report.In, in, nil), r.note(r.report.Out, out, nil)
		return nil
	}
	if err := r.readyListing(ctx, in); err != nil {
		return err
	}
	if len(in) > 0 {
		r.progress.Tell(fmt.Sprintf("%s behind %s", english.Plural(len(in), "ref is", "refs are"), r.remote.url))
	}
	defer func() { r.report.Behind -= len(r.report.In) + len(r.report.Out) }()
	if err := r.retryMissing(ctx); err != nil {
		return err
	}
	if err := r.copyOldFiles(ctx); err != nil {
		return err
	}
	if err := r.noteSkipped(ctx, slices.Concat(in, out)); err != nil {
		return err
	}
	if err := r.noteSightings(ctx); err != nil {
		return err
	}
	if err := r.agreeOnEqual(ctx, found); err != nil {
		return err
	}
	if err := r.noteName(ctx, in, found); err != nil {
		return err
	}
	if err := r.bringIn(ctx, in); err != nil {
		return err
	}
	if err := r.pushOut(ctx, out); err != nil {
		return err
	}
	return r.clearSkipped(ctx)
}

// followFormat takes the object format of the other side's refs, or else of this side's.
func (r *round) followFormat(ctx context.Context, repo api.Repo) error {
	for _, listing := range []map[string]object.ID{r.there, r.here} {
		for _, tip := range listing {
			if err := importer.CheckFormat(repo, r.remote.url, tip.Format()); err != nil {
				return err
			}
			return r.useFormat(ctx, tip.Format())
		}
	}
	return nil
}

// list reads this side first, so that a tip which a rival mirror has brought is never newer than the other side's listing.
func (r *round) list(ctx context.Context) error {
	repo, found, err := importer.FindRepo(ctx, r.Client, r.Repo)
	if found {
		if err := r.readAgreements(ctx); err != nil {
			return err
		}
		r.here, err = importer.TargetOf(r.Client, repo).List(ctx, r.cache.Source)
	} else if err == nil && r.ready {
		err = fmt.Errorf("the repository %s has been deleted or renamed", r.Repo)
	}
	if err != nil {
		return err
	}
	if r.there, r.links, err = r.remote.list(ctx, r.cache); err != nil {
		return err
	}
	if err := r.followFormat(ctx, repo); err != nil {
		return err
	}
	r.isEmptyThere = !slices.ContainsFunc(slices.Collect(maps.Keys(r.there)), isBranch)
	hasFirstHead := len(r.here) == 0 && r.head != "" && r.head != repo.Trunk
	isNew := hasFirstHead || !r.ready && r.here[repo.Trunk].IsZero()
	if isNew && !r.DryRun {
		if repo, err = importer.ReadyRepo(ctx, r.Client, r.Repo, &importer.Source{Head: r.head}); err != nil {
			return err
		}
		if !found {
			if r.here, err = importer.TargetOf(r.Client, repo).List(ctx, r.cache.Source); err != nil {
				return err
			}
			if len(r.here) > 0 { // It is not new after all, so its agreements must be read first.
				r.ready = true
				return r.list(ctx)
			}
		}
		found = true
	}
	r.target, r.exists, r.ready = importer.TargetOf(r.Client, repo), found, found
	r.target.User, r.target.Mirrors = r.User, true
	maps.DeleteFunc(r.ignored, func(ref string, tip object.ID) bool {
		isOnlyHere := !r.here[ref].IsZero() && r.there[ref].IsZero()
		isDue := r.chooses(ref) && (r.here[ref] != tip || r.isEmptyThere)
		return !isOnlyHere || isDue
	})
	maps.DeleteFunc(r.settled, func(ref string, tip object.ID) bool {
		return r.here[ref].IsZero() || r.settledByAgreement(ref, tip) == tip
	})
	return nil
}

// sort returns the updates that are due on each side, and reports the refs that are held.
func (r *round) sort(found []*difference) (in, out []protocol.Update) {
	for _, d := range found {
		switch verdict := decide(d.facts); verdict {
		case bringIn:
			in = append(in, protocol.Update{Ref: d.ref, Old: d.here, New: d.there})
		case pushOut:
			if r.mayChange(d.ref) {
				out = append(out, protocol.Update{Ref: d.ref, Old: d.there, New: d.here})
			} else {
				r.report.Held = append(r.report.Held, Held{d.ref, outsideGrant})
				r.report.Behind++
			}
		case ignore:
			r.ignored[d.ref] = d.here
		case movedHere, deletedThere, importedAhead:
			r.report.Held = append(r.report.Held, Held{d.ref, string(verdict)})
		default:
			r.report.Held = append(r.report.Held, Held{d.ref, string(verdict)})
			r.report.Behind++
		}
	}
	for _, ref := range slices.Sorted(maps.Keys(r.ignored)) {
		if r.chooses(ref) {
			r.report.Held = append(r.report.Held, Held{ref, string(deletedThere)})
		}
	}
	return in, out
}

// note appends the updates that were made, and reports the others as held.
func (r *round) note(made []api.Update, updates []protocol.Update, rejected importer.Rejections) []api.Update {
	for _, u := range updates {
		if reason, isRejected := rejected[u.Ref]; isRejected {
			r.report.Held = append(r.report.Held, Held{u.Ref, reason})
		} else {
			made = append(made, api.Update{Ref: u.Ref, Old: u.Old, New: u.New})
		}
	}
	return made
}

func isDeletion(u protocol.Update) bool { return u.New.IsZero() }

// bringIn deletes last, so that a renamed branch is never without a name. Only x must go before x/y can come, and the reverse.
func (r *round) bringIn(ctx context.Context, updates []protocol.Update) error {
	moves, err := r.copyLFS(ctx, inward, slices.DeleteFunc(slices.Clone(updates), isDeletion), r.settledOn(r.here))
	if err != nil {
		return err
	}
	folders := map[string]bool{}
	for _, u := range moves {
		for _, folder := range foldersOf(u.Ref) {
			folders[folder] = true
		}
	}
	var inTheWay, deletions []protocol.Update
	for _, u := range updates {
		switch {
		case !isDeletion(u):
		case folders[u.Ref] || slices.ContainsFunc(foldersOf(u.Ref), func(name string) bool { return !r.there[name].IsZero() }):
			inTheWay = append(inTheWay, u)
		default:
			deletions = append(deletions, u)
		}
	}
	if r.replacesTrunk(inTheWay) && r.isAdmin {
		if deletions, err = r.moveTrunkAside(ctx, deletions); err != nil {
			return err
		}
	}
	if err := r.send(ctx, inTheWay, nil); err != nil {
		return err
	}
	known := maps.Clone(r.here)
	for _, u := range inTheWay {
		delete(known, u.Ref)
	}
	maps.DeleteFunc(known, func(ref string, _ object.ID) bool { return !r.ignored[ref].IsZero() })
	if err := r.send(ctx, moves, known); err != nil {
		return err
	}
	if r.replacesTrunk(deletions) {
		r.makeTrunk(ctx, r.head)
	}
	return r.send(ctx, deletions, nil)
}

func foldersOf(ref string) (folders []string) {
	for folder := path.Dir(ref); folder != "."; folder = path.Dir(folder) {
		folders = append(folders, folder)
	}
	return folders
}

func (r *round) send(ctx context.Context, updates []protocol.Update, known map[string]object.ID) error {
	rejected, err := importer.Send(ctx, r.cache.Source, r.target, updates, known, r.progress)
	if err != nil {
		return err
	}
	made := r.note(nil, updates, rejected)
	r.report.In = append(r.report.In, made...)
	for _, u := range made {
		r.settled[u.Ref] = u.New
	}
	return r.agree(ctx, made)
}
