package maintain

// A bucket may serve an upload's read-back and lose the object afterwards, as an engine does that crashes before it
// syncs. For a grace period a pin keeps the packs that the upload replaced. So that pin names its successor, and stays
// until the successor has been read back once more. If the successor is lost, it is made again from the pin's packs.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

var errLastCopies = errors.New("replaced packs are kept, since the bucket has lost the pack that took their place")

// spareLastCopies returns those of some pins that may now be removed.
func (w *Worker) spareLastCopies(ctx context.Context, pins []*refdb.Record) []*refdb.Record {
	var plain, succeeded, released []*refdb.Record
	for _, r := range pins {
		if r.Successor == nil {
			plain = append(plain, r)
		} else {
			succeeded = append(succeeded, r)
		}
	}
	var mu sync.Mutex
	eachAtMost(ctx, readBacksSideBySide, "scrub", succeeded, func(ctx context.Context, r *refdb.Record) error {
		err := w.checkSuccessor(ctx, r)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			released = append(released, r)
		}
		return err
	})
	if len(released) == 0 {
		return plain
	}
	// Folders from before their swaps would take the successors for orphans, so the marker must be ahead of those.
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := w.Bucket.Renew(brief); err != nil {
		note(ctx, "bucket_marker", err)
		return plain
	}
	return append(plain, released...)
}

// checkSuccessor fails unless a pin's successor is sound, or is no longer wanted.
func (w *Worker) checkSuccessor(ctx context.Context, pin *refdb.Record) error {
	successor, name := pin.Successor.Location, line.Name{Ref: pin.Ref(), ID: pin.Successor.Line}
	if err := packstore.ReadBack(ctx, w.ObjectDB.Packs, successor, func([][]byte) {}); !packstore.NoCopy(err) {
		return err
	}
	// A pack only ever goes from its line to a pin, so they are read in that order.
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := w.ObjectDB.RefDB.Line(brief, pin.Key.Repo, name)
	if errors.Is(err, refdb.ErrNoLine) {
		return nil
	} else if err != nil {
		return err
	}
	if i := slices.IndexFunc(r.Line.Packs, func(k line.Pack) bool { return k.Name == successor.Name }); i >= 0 {
		return errors.Join(errLastCopies, w.readBack(ctx, linePack{line: name, pack: r.Line.Packs[i]}))
	}
	// If it has a successor of its own, the bucket may have lost that too.
	replaced, err := w.replacedPacks(ctx, pin.Key.Repo, name)
	for _, packs := range replaced {
		if slices.ContainsFunc(packs, func(at packstore.Location) bool { return at.Name == successor.Name }) {
			return errLastCopies
		}
	}
	return err
}

// predecessors holds, for some packs in the bucket, the packs that each took the place of.
type predecessors map[packstore.Name][]packstore.Location

// replacedPacks returns what the pins of a line still keep.
func (w *Worker) replacedPacks(ctx context.Context, repo cluster.RepoID, name line.Name) (predecessors, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	replaced := predecessors{}
	pins, err := w.ObjectDB.RefDB.StandIns(ctx, repo, name)
	for _, r := range pins {
		replaced[r.Successor.Name] = r.Packs
	}
	return replaced, err
}

// remake puts a new pack on the nodes in the place of one that the bucket has lost, if pins still keep what that was
// made from. It does not swap those packs back in unread. Their copies may be gone, and
// the lost pack may yet return, as in a move of the bucket.
func (w *Worker) remake(ctx context.Context, p linePack) error {
	replaced, err := w.replacedPacks(ctx, p.pack.Name.Repo, p.line)
	if replaced[p.pack.Name] == nil {
		return err
	}
	if named, err := w.isNamed(ctx, p); !named { // Another task has made it again since the caller looked.
		return err
	}
	if refdb.IsLFSName(p.line.Ref) {
		_, err := lfsdb.Rewrite(ctx, w.ObjectDB, p.line, p.pack, replaced[p.pack.Name][0], w.ObjectDB.Packs)
		return err
	}
	sources, err := w.openSound(ctx, replaced[p.pack.Name], replaced)
	if err != nil {
		return err
	}
	prefix := w.ObjectDB.RefDB.NewPendingPack(ctx, w.ObjectDB.Packs, p.pack.Name.Repo, p.line.Ref)
	defer prefix.Close()
	if sources, err = w.endAt(ctx, p, sources, prefix); err != nil {
		return err
	}
	rewrite := refdb.Rewrite{Line: p.line, Run: []line.Pack{p.pack}}
	_, err = w.ObjectDB.Rewrite(ctx, rewrite, w.ObjectDB.Packs, func(out io.Writer) error { return pack.Merge(ctx, out, sources) })
	if err == nil {
		slog.WarnContext(ctx, "the bucket lost a pack, which was made again from those that it replaced", "ref", p.line.Ref)
	}
	return err
}

// endAt has a lost pack's sources end where it did, since the line may have been trimmed after they were replaced. The
// source in which that falls is copied up to there, to prefix, which is never published and so goes as an orphan.
func (w *Worker) endAt(ctx context.Context, p linePack, sources []*pack.Reader, prefix *refdb.PendingPack) ([]*pack.Reader, error) {
	i := slices.IndexFunc(sources, func(r *pack.Reader) bool {
		_, last := r.Positions()
		return last >= p.pack.Last
	})
	if i < 0 {
		return nil, fmt.Errorf("the packs that %s was made from end before position %d", p.pack.Name, p.pack.Last)
	}
	if _, last := sources[i].Positions(); last == p.pack.Last {
		return sources[:i+1], nil
	}
	if err := sources[i].WritePrefix(ctx, prefix, p.pack.Last); err != nil {
		return nil, err
	}
	at, err := prefix.Commit()
	if err != nil {
		return nil, err
	}
	sources[i], err = pack.Open(ctx, packstore.Uncached(w.ObjectDB.Packs), at)
	return sources[:i+1], err
}

// isNamed reports whether a pack is still in its line.
func (w *Worker) isNamed(ctx context.Context, p linePack) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := w.ObjectDB.RefDB.Line(ctx, p.pack.Name.Repo, p.line)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(r.Line.Packs, func(k line.Pack) bool { return k.Name == p.pack.Name }), nil
}

// openSound opens some packs, having read them in full. In the place of one that is lost, it opens its predecessors.
func (w *Worker) openSound(
	ctx context.Context, packs []packstore.Location, replaced predecessors,
) (sound []*pack.Reader, _ error) {
	for _, at := range packs {
		opened := make([]*pack.Reader, 1)
		err := packstore.ReadBack(ctx, w.ObjectDB.Packs, at, func([][]byte) {})
		if err == nil {
			opened[0], err = pack.Open(ctx, packstore.Uncached(w.ObjectDB.Packs), at)
		} else if packstore.NoCopy(err) && replaced[at.Name] != nil {
			opened, err = w.openSound(ctx, replaced[at.Name], replaced)
		}
		if err != nil {
			return nil, err
		}
		sound = append(sound, opened...)
	}
	return sound, nil
}
