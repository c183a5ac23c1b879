package push

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// thinBases finds the stored objects that a thin pack's deltas refer to.
type thinBases struct {
	push   *push
	reader *objectdb.Reader
	own    *line.Line
	// began is the time by which cached bases are judged, so that one which was given out can be read again.
	began time.Time

	mu sync.Mutex
	// stored is opened at the first base that is not cached.
	stored     *stored
	discovered bool
	// restarted is set once the lines at hand have been dropped, so that nothing is near any more.
	restarted bool
}

// reach is how far to look for a base. One that is not near may yet come out of the pack itself.
type reach int

const (
	linesAtHand reach = iota
	parentsLines
	allLines
)

func (t *thinBases) within(r reach) packfile.BaseFunc {
	return func(ctx context.Context, id object.ID) (object.Type, []byte, error) {
		if o, ok := t.cached(id); ok {
			return o.Type, o.Data, nil
		}
		var o objectdb.Object
		err := t.search(ctx, id, r, func(ctx context.Context) (err error) {
			o, err = t.lookUp(ctx, id, r)
			return err
		})
		return o.Type, o.Data, err
	}
}

// cached returns a base that has lately been vouched for. The cache also has objects that no ref reaches any more, which a
// delta would give out.
func (t *thinBases) cached(id object.ID) (objectdb.Object, bool) {
	o, ok := t.reader.Cached(id)
	return o, ok && t.began.Sub(o.Vouched) < t.reader.RefDB.Grace()/4
}

func (t *thinBases) vouchFor(id object.ID, o objectdb.Object) {
	o.Vouched = time.Now()
	t.reader.Cache(id, o)
}

// search makes attempts to read a base, until one has looked far enough and found no pack gone.
func (t *thinBases) search(ctx context.Context, id object.ID, r reach, attempt func(context.Context) error) error {
	err := t.replan(ctx, attempt)
	if errors.Is(err, packfile.ErrNoBase) && t.discoverParents(ctx, id, r) {
		err = t.replan(ctx, attempt)
	}
	return err
}

func (t *thinBases) replan(ctx context.Context, attempt func(context.Context) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reader.Replan(ctx, maxAttempts, attempt, t.dropLines) // The push's own attempts cannot read its pack again.
}

// dropLines lets the next lookup start from fresh records.
func (t *thinBases) dropLines() (again bool) {
	t.stored, t.own, t.discovered, t.restarted = nil, nil, false, true
	return true
}

func (t *thinBases) open(ctx context.Context) (err error) {
	if t.stored == nil {
		if t.stored, err = t.push.openStored(ctx, t.reader, t.own); err != nil {
			t.stored = nil
			return err
		}
		t.stored.hasParents, t.stored.hasTips = true, true // Those are left to discoverParents, which may read the pack.
	}
	return nil
}

func (t *thinBases) lookUp(ctx context.Context, id object.ID, r reach) (objectdb.Object, error) {
	if err := t.open(ctx); err != nil {
		return objectdb.Object{}, err
	}
	if o, ok := t.stored.atTrunksTip(ctx, id); ok {
		t.vouchFor(id, o)
		return o, nil
	}
	e, err := t.locate(ctx, id, r)
	if err != nil {
		return objectdb.Object{}, err
	}
	if e.Size > t.push.pusher.config.Limits.ObjectBytes && e.Depth == 0 {
		read := func(ctx context.Context, use func(packfile.CopyFunc) error) error {
			return t.search(ctx, id, r, func(ctx context.Context) error { return t.readLarge(ctx, id, r, use) })
		}
		return objectdb.Object{}, &packfile.LargeBaseError{Size: e.Size, Read: read}
	}
	o, err := t.stored.read(ctx, e)
	if err == nil {
		t.vouchFor(id, o)
	}
	return o, err
}

func (t *thinBases) readLarge(ctx context.Context, id object.ID, r reach, use func(packfile.CopyFunc) error) error {
	if err := t.open(ctx); err != nil {
		return err
	}
	e, err := t.locate(ctx, id, r)
	if err != nil {
		return err
	}
	e.Pack = e.Pack.Fork().Sequential()
	return use(func(w io.Writer) error { return e.Copy(ctx, w) })
}

func (t *thinBases) locate(ctx context.Context, id object.ID, r reach) (objectdb.Entry, error) {
	e, found, err := t.stored.entryAtHand(ctx, id)
	isMissing := !found && err == nil
	mayLookFurther := t.discovered && (r == allLines || t.restarted)
	if isMissing && mayLookFurther {
		e, found, err = t.stored.findEntry(ctx, id)
	}
	if err != nil {
		return e, err
	}
	if !found {
		return e, fmt.Errorf("%w: %s", packfile.ErrNoBase, id)
	}
	return e, nil
}

// discovering marks the context in which discoverParents reads the pack's commits. One of those may rest on a base
// that is missing too, and must then fail instead of starting the same search again.
type discovering struct{}

// discoverParents opens the lines of the commits that the pack builds on, as a base that is on
// neither trunk nor the ref's own line comes from one of those. It reports whether it did so now.
func (t *thinBases) discoverParents(ctx context.Context, base object.ID, r reach) bool {
	t.mu.Lock()
	done := t.discovered || r < parentsLines && !t.restarted
	t.mu.Unlock()
	if done || ctx.Value(discovering{}) != nil {
		return false
	}
	reading := context.WithValue(ctx, discovering{}, true)
	missing := t.addLinesOf(ctx, base, t.push.incoming.parents(reading), t.push.unsentTips(reading))
	if len(missing) == 0 {
		return true
	}
	t.push.holders.lacksParent.Store(true)
	isDoomed := t.push.restsWhollyOn(reading, missing)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stored != nil && isDoomed {
		t.stored.hopeless = true
	}
	return true
}

// addLinesOf takes in the lines of some parents and tips, and returns the parents that are surely missing.
func (t *thinBases) addLinesOf(ctx context.Context, base object.ID, parents, tips []object.ID) (missing []object.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.discovered = true
	if t.stored == nil {
		return nil
	}
	// Commits come first in a pack. So if its first missing base is a commit, a parent may be among the deltas that wait.
	missing = slices.DeleteFunc(parents, func(id object.ID) bool { return t.stored.mayHaveRoot(ctx, id) })
	if len(missing) > 0 && t.stored.mayHaveRoot(ctx, base) {
		missing = nil
	}
	t.stored.addLinesOf(ctx, tips)
	return missing
}
