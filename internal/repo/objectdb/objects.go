package objectdb

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// cacheOverheadBytes is what the cache spends on each object besides its content.
const cacheOverheadBytes = 184

// MaxCachedObjectBytes is the size of the largest object that is kept inflated, but for a few wide trees.
var MaxCachedObjectBytes = limit.Of[int64](2<<20, 1<<10)

// Object is the content of a stored object, which no one may change.
type Object struct {
	Type object.Type
	Data []byte
	// Line, Depth and Position are those of the entry it was read from or written to. Another line's copy
	// may differ.
	Line     line.ID
	Depth    uint8
	Position line.Position
	// Vouched is when a push last stored the object or found it on a line. It is zero if none has.
	Vouched time.Time
}

type objectKey struct {
	repo cluster.RepoID
	// purges keeps a push from building a delta on what has been purged, and so giving that out.
	purges uint32
	id     object.ID
}

// Cached returns an object if it is at hand. That says nothing of which lines hold it.
func (r *Reader) Cached(id object.ID) (Object, bool) {
	return r.objects.Get(objectKey{r.Repo.ID, r.Repo.Purges, id})
}

// Cache keeps an object that has been checked and stored, for the next push to build on.
func (r *Reader) Cache(id object.ID, o Object) {
	r.objects.offer(objectKey{r.Repo.ID, r.Repo.Purges, id}, o)
}

// Entry is a stored entry, and where it was found.
type Entry struct {
	pack.Entry
	Line *Line
	Pack *pack.Reader
}

// Copy writes the entry as it is stored, which is as a packfile would hold it.
func (e Entry) Copy(ctx context.Context, w io.Writer) error {
	return e.Pack.Copy(ctx, w, e.Offset, e.End)
}

// Base returns the id of the object that the entry is a delta against, or zero if it is whole.
func (e Entry) Base(ctx context.Context) (object.ID, error) {
	header, err := e.Header(ctx)
	return header.Base, err
}

// Header returns the entry's header.
func (e Entry) Header(ctx context.Context) (packfile.Header, error) {
	if e.Depth == 0 {
		return packfile.Header{Type: e.Type, Size: e.Size}, nil
	}
	_, header, err := e.readStart(ctx, packfile.MaxHeaderBytes)
	return header, err
}

// readStart returns up to so many of the entry's first bytes, and the header that is in them.
func (e Entry) readStart(ctx context.Context, maxBytes int64) ([]byte, packfile.Header, error) {
	start, err := e.Pack.Bytes(ctx, e.Offset, min(e.End, e.Offset+maxBytes))
	if err != nil {
		return nil, packfile.Header{}, err
	}
	header, _, err := packfile.ParseHeader(e.ID.Format(), start)
	if err != nil {
		return nil, packfile.Header{}, e.damaged(err)
	}
	return start, header, nil
}

// FindBase returns the entry of the object that e is a delta against. A line may repeat an object of
// its bases, even as a delta against e, so only what was written before e will do.
func (e Entry) FindBase(ctx context.Context, id object.ID) (Entry, error) {
	base, borrowed, err := e.findOwnBase(ctx, id)
	if borrowed == nil {
		return base, err
	}
	return e.findBorrowedBase(ctx, borrowed, id)
}

// findOwnBase returns the base if the entry's own line has it, and otherwise a scope of that line and then its bases.
func (e Entry) findOwnBase(ctx context.Context, id object.ID) (Entry, Scope, error) {
	base, found, err := Scope{{Line: e.Line, Last: e.Position}}.findBase(ctx, e, id)
	isEarlier := base.Position < e.Position || base.Offset < e.Offset
	isUsable := found && isEarlier
	if err != nil || isUsable {
		return base, nil, err
	}
	scope, err := e.needed(ctx)
	if err != nil {
		return Entry{}, nil, err
	}
	return Entry{}, scope, nil
}

func (e Entry) findBorrowedBase(ctx context.Context, scope Scope, id object.ID) (Entry, error) {
	base, found, err := scope[1:].findBase(ctx, e, id)
	if err == nil && !found {
		err = scope.missing(fmt.Sprintf("base %s of %s", id, e.ID))
	}
	return base, err
}

// needed returns a scope that includes all that the entry may rest on.
func (e Entry) needed(ctx context.Context) (Scope, error) {
	var whole Scope
	if e.Position <= e.Line.Visible() {
		var err error
		whole, err = e.Line.Closure(ctx)
		isIntact := err == nil && whole.Intact() == nil
		failed := err != nil && !errors.Is(err, refdb.ErrNoLine)
		if isIntact || failed {
			return whole, err
		}
	}
	// A slow writer borrowed it just as it was hidden, or some of a base is lost that only later roots may need.
	root, err := e.Line.Root(ctx, e.Position)
	if err != nil {
		return nil, err
	}
	scope, err := root.Closure(ctx)
	if err == nil && scope.Intact() != nil && whole != nil { // What it needs is in doubt.
		return whole, nil
	}
	return scope, err
}

// findBase looks where the delta says that its base was, before it searches.
func (s Scope) findBase(ctx context.Context, delta Entry, id object.ID) (Entry, bool, error) {
	for i, span := range s {
		if at := delta.BaseAt; at > span.After && at <= span.Last {
			if e, found, err := span.Line.findEntryAt(ctx, id, delta.Type, at); found || err != nil {
				return e, found, err
			}
		}
		if e, found, err := s[i:i+1].FindEntry(ctx, id); found || err != nil {
			return e, found, err
		}
	}
	return Entry{}, false, nil
}

// findEntryAt tries one position. A delta does not say which line it means, so a lost pack is no error here.
func (l *Line) findEntryAt(ctx context.Context, id object.ID, t object.Type, at line.Position) (Entry, bool, error) {
	index := l.PackAt(at)
	if l.Packs[index].Lost {
		return Entry{}, false, nil
	}
	p, err := l.Pack(ctx, index)
	if err != nil {
		return Entry{}, false, err
	}
	e, found, err := p.FindEntryAt(ctx, id, t, at)
	return Entry{e, l, p}, found, err
}

// On returns the entry as another Reader would have found it, for use on that Reader's goroutine.
func (e Entry) On(ctx context.Context, r *Reader) (Entry, error) {
	l := &Line{Line: e.Line.Line, reader: r, packs: make([]*pack.Reader, len(e.Line.Packs))}
	p, err := l.Pack(ctx, l.PackAt(e.Position))
	return Entry{e.Entry, l, p}, err
}

// Object returns the content of an object that the caller knows the scope to hold. It does not show
// that it does: the answer may come from the cache, or from a snapshot. The content counts as kept until the request ends.
func (s Scope) Object(ctx context.Context, id object.ID) (Object, error) {
	return s.ObjectWithin(ctx, id, budget.Keep)
}

// ObjectWithin is Object for a caller who counts the content in another way, such as a budget.Room. Charge comes before
// anything is inflated, so a request that must wait for memory has none of it yet.
func (s Scope) ObjectWithin(ctx context.Context, id object.ID, charge func(context.Context, int64) error) (Object, error) {
	if o, ok := s.atHand(ctx, id); ok {
		if err := charge(ctx, int64(len(o.Data))); err != nil {
			return Object{}, err
		}
		return o, budget.Work(ctx, len(o.Data)/copiesPerInflation+budget.StepBytes)
	}
	e, err := s.Entry(ctx, id)
	if err == nil {
		err = charge(ctx, e.Size)
	}
	if err != nil {
		return Object{}, err
	}
	return e.Glance(ctx)
}

func (s Scope) atHand(ctx context.Context, id object.ID) (Object, bool) {
	if len(s) > 0 {
		if o, ok := s[0].Line.reader.Cached(id); ok {
			return o, true
		}
	}
	return s.FromSnapshot(ctx, id)
}

// Entry returns the entry of an object that the caller knows the scope to hold.
func (s Scope) Entry(ctx context.Context, id object.ID) (Entry, error) {
	e, found, err := s.FindEntry(ctx, id)
	if err == nil && !found {
		err = s.missing("object " + id.String())
	}
	return e, err
}

// Load is Object for a caller who works on the content for a while, and then releases its length from the budget.
func (s Scope) Load(ctx context.Context, id object.ID) ([]byte, error) {
	if o, ok := s.atHand(ctx, id); ok {
		return budget.Load(ctx, int64(len(o.Data)), func() ([]byte, error) { return o.Data, nil })
	}
	e, err := s.Entry(ctx, id)
	if err != nil {
		return nil, err
	}
	return e.Load(ctx)
}

// Load is Object for a caller who works on the content for a while, and then releases its length from the budget.
func (e Entry) Load(ctx context.Context) ([]byte, error) {
	return budget.Load(ctx, e.Size, func() ([]byte, error) {
		o, err := e.Glance(ctx)
		return o.Data, err
	})
}
