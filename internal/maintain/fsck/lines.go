package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// stretchPositions is how many positions of a long line one goroutine verifies at a time.
var stretchPositions = limit.Of[line.Position](2048, 4)

var basesPerRead = limit.Of(128, 3)

// verification is how far a line has been verified, and which of its packs have had their copies checked.
type verification struct {
	mu    sync.Mutex
	upTo  line.Position
	packs map[packstore.Name]bool
	err   error
	// sound is the last upTo that had no error. Borrowers of that much do not wait for the lock, which on
	// a busy trunk is always held for some longer verification.
	sound atomic.Uint64
	// soundPrefix is how much of a line has been found sound, though the whole has failed.
	soundPrefix atomic.Pointer[line.Base]
	// severed is the line as it was when one of its own bases was found undone, and severance that failure.
	severed   *line.Line
	severance error
}

// prefixHolds reports whether a base is within the sound prefix. One of another rank may be from before a recovery.
func (p *verification) prefixHolds(base line.Base) bool {
	prefix := p.soundPrefix.Load()
	return prefix != nil && prefix.Rank == base.Rank && prefix.Position >= base.Position
}

// isStillSevered reports whether a line was found severed, and has been neither hidden nor cut since.
func (p *verification) isStillSevered(l *line.Line) bool {
	return p.severed != nil && slices.Equal(p.severed.Bases, l.Bases) && slices.Equal(p.severed.Needs(), l.Needs())
}

// undoneError says that a base is gone or too short. It has the borrower's id if the base's record was seen to be so.
type undoneError struct{ borrower line.ID }

func (undoneError) Error() string { return "that line no longer exists, or is too short" }

// verificationOf takes the id of a line, the last sound position of a line that rests on a lost pack, or the name
// of a severed line for the part that is sound.
func (k *check) verificationOf(key any) *verification {
	p, _ := k.verifications.LoadOrStore(key, &verification{})
	return p.(*verification)
}

func (k *check) verifyRef(ctx context.Context, r *refdb.Record) error {
	if err := k.verifyBases(ctx, r); err != nil {
		return err
	}
	p := &verification{}
	if r.Line.Shared() {
		p = k.verificationOf(r.Line.ID)
	}
	p.mu.Lock()
	err := k.extend(ctx, p, r, 0)
	p.mu.Unlock()
	if err != nil {
		return err
	}
	return k.onLine(ctx, r, func(_ *objectdb.Reader, open *objectdb.Line) error {
		if !within(r.Line.Needs(), open.Needs()) {
			return errReclaimed
		}
		_, err := findTip(ctx, open, r)
		return err
	})
}

func findTip(ctx context.Context, open *objectdb.Line, r *refdb.Record) (objectdb.Root, error) {
	scope, err := closedScope(ctx, open, r.Line.Needs(), nil)
	if err != nil {
		return objectdb.Root{}, err
	}
	tip, found, err := scope.FindRoot(ctx, r.Tip)
	if err == nil && !found {
		err = fmt.Errorf("the tip %s is not on the ref's line or its bases", r.Tip)
	}
	return tip, err
}

// verifyBases verifies a line's bases, and theirs. Ranks fall at each step, so no two wait for each other.
func (k *check) verifyBases(ctx context.Context, r *refdb.Record) error {
	for _, base := range r.Line.Bases {
		if r.Line.Shared() && base.Rank >= r.Line.Rank {
			return fmt.Errorf("its base on %s is not of a lower rank", base.Ref)
		}
		err := k.verifyBase(ctx, base)
		if err != nil && (k.verifyPrefix(ctx, base) || k.verifyUnsevered(ctx, base)) {
			continue
		}
		var undone undoneError
		if i := k.firstUndone(ctx, r, err); i >= 0 {
			base, err = r.Line.Bases[i], refdb.ErrNoLine
			undone.borrower = r.Line.ID
		}
		if errors.Is(err, refdb.ErrNoLine) || errors.Is(err, errReclaimed) {
			now, failure := k.line(ctx, r.Line.Name)
			if errors.Is(failure, refdb.ErrNoLine) || failure == nil && now.Line.Needs().At(base.ID) < base.Position {
				return errReclaimed
			}
			err = undone
		}
		if err != nil {
			return fmt.Errorf("its base on %s: %w", base.Ref, err)
		}
	}
	return nil
}

// firstUndone returns which base of a line that has failed is gone or too short, or -1. That is the failure to report,
// since no mend of a lost pack can then save the ref.
func (k *check) firstUndone(ctx context.Context, r *refdb.Record, failure error) int {
	if failure == nil {
		return -1
	}
	passed := 0
	for bases := range slices.Chunk(r.Line.Bases, basesPerRead) {
		lenders, errs := k.lenders(ctx, bases)
		for i, base := range bases {
			isShort := errs[i] == nil && lenders[i].Line.Len() < base.Position
			if isShort || errors.Is(errs[i], refdb.ErrNoLine) {
				return passed + i
			}
		}
		passed += len(bases)
	}
	return -1
}

func (k *check) verifyBase(ctx context.Context, base line.Base) error {
	p := k.verificationOf(base.ID)
	if p.sound.Load() >= uint64(base.Position) || p.prefixHolds(base) {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.prefixHolds(base) {
		return nil
	}
	if p.upTo >= base.Position || p.err != nil {
		return p.err
	}
	for {
		r, err := k.line(ctx, base.Name)
		switch {
		case err != nil:
			return err
		case !k.hasRank(r.Line, base.Rank):
			return fmt.Errorf("that line has rank %d, and should have rank %d", r.Line.Rank, base.Rank)
		case r.Line.Len() < base.Position:
			return refdb.ErrNoLine
		case p.isStillSevered(r.Line):
			return p.severance
		}
		if err = k.verifyBases(ctx, r); err == nil {
			return k.extend(ctx, p, r, base.Position)
		}
		if errors.Is(err, undoneError{borrower: base.ID}) {
			p.severed, p.severance = r.Line, err
		}
		if !errors.Is(err, errReclaimed) { // or else the line has just been cut, and needs less
			return err
		}
	}
}

// hasRank reports whether a line has the rank that its borrower noted. A recovery may have made it private again, and
// taken some of its bases, so that it has since been shared at a lower rank. That still puts it before the borrower.
func (k *check) hasRank(l *line.Line, noted line.Rank) bool {
	return l.Rank == noted || l.Shared() && l.Rank < noted && k.objects.RefDB.Ended(l)
}

// markLosses checks the copies of a line and of its bases, once in a check. A verification stops at the first base that fails, and
// so may have left other losses with no mark.
func (k *check) markLosses(ctx context.Context, name line.Name) {
	mark := func(name line.Name) {
		once, _ := k.marked.LoadOrStore(name, new(sync.Once))
		once.(*sync.Once).Do(func() {
			if r, err := k.line(ctx, name); err == nil {
				for _, pack := range r.Line.Packs[r.Line.PackAt(line.Position(k.verificationOf(name.ID).sound.Load())+1):] {
					if _, seen := k.settled.Load(pack.Name); !seen {
						_, _ = k.findCopies(ctx, name, pack) // Whoever needs the pack meets any failure again.
					}
				}
			}
		})
	}
	mark(name)
	if r, err := k.line(ctx, name); err == nil {
		for _, base := range r.Line.Bases {
			mark(base.Name)
		}
	}
}

// verifyPrefix reports whether a base is sound, though a later part of its line is lost, or rests on a lost pack.
func (k *check) verifyPrefix(ctx context.Context, base line.Base) bool {
	k.markLosses(ctx, base.Name)
	r, err := k.line(ctx, base.Name)
	if err != nil {
		return false
	}
	whole := objectdb.Span{Line: k.objects.NewReader(k.repo).Open(r.Line), Last: min(max(r.Line.Visible(), base.Position), r.Line.Len())}
	if closure, err := whole.Line.Closure(ctx); r.Line.FirstLost() == nil && (err != nil || closure.Intact() == nil) {
		return false
	}
	sound, err := objectdb.Scope{whole}.Sound(ctx)
	if err != nil || sound[0].Last < max(base.Position, 1) {
		return false
	}
	last, err := whole.Line.Root(ctx, sound[0].Last)
	if err != nil {
		return false
	}
	prefix := *r
	prefix.Line, _ = r.Line.Hide(last.Needs).Cut()
	return k.verifyPart(ctx, k.verificationOf(last.Mark()), &prefix, base)
}

// verifyUnsevered reports whether a base is sound, though a later part of its line is severed.
func (k *check) verifyUnsevered(ctx context.Context, base line.Base) bool {
	r, err := k.line(ctx, base.Name)
	if err != nil || !k.hasRank(r.Line, base.Rank) {
		return false
	}
	sound, err := k.objects.NewReader(k.repo).Open(r.Line).Unsevered(ctx)
	if err != nil || sound.Line == r.Line || sound.Visible() < base.Position {
		return false
	}
	prefix := *r
	prefix.Line, _ = sound.Cut()
	return k.verifyPart(ctx, k.verificationOf(base.Name), &prefix, base)
}

// verifyPart reports whether a prefix of a base's line is sound. If so it spares the other borrowers the search for it, which
// would double with each line in a stack.
func (k *check) verifyPart(ctx context.Context, p *verification, prefix *refdb.Record, base line.Base) bool {
	if k.verifyBases(ctx, prefix) != nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if k.extend(ctx, p, prefix, base.Position) != nil {
		return false
	}
	base.Position = line.Position(p.sound.Load())
	k.verificationOf(base.ID).soundPrefix.Store(&base)
	return true
}

// extend carries a verification, which the caller has locked, to the end of a record's line. It leaves out what
// is hidden, or comes to be, unless that is borrowed.
func (k *check) extend(ctx context.Context, p *verification, r *refdb.Record, borrowed line.Position) error {
	end := max(r.Line.Visible(), borrowed)
	if p.err != nil || p.upTo >= end {
		return p.err
	}
	after := p.upTo
	if err := k.verifyUpTo(ctx, p, r, end, borrowed); err != nil {
		return err
	}
	return k.checkIndexed(ctx, r, after, end)
}

// verifyUpTo reads back the packs that a verification has yet to reach, and then verifies their positions.
func (k *check) verifyUpTo(ctx context.Context, p *verification, r *refdb.Record, end, borrowed line.Position) error {
	if p.packs == nil {
		p.packs = map[packstore.Name]bool{}
	}
	ahead := min(line.Size(r.Line.Packs[r.Line.PackAt(p.upTo+1):]), windowBytes()/4) // A long line leaves room for others.
	if err := k.window.Acquire(ctx, ahead); err != nil {
		return err
	}
	defer k.window.Release(ahead)
	p.err = k.onLine(ctx, r, func(_ *objectdb.Reader, open *objectdb.Line) error {
		return k.checkCopies(ctx, open.Line, p)
	})
	if p.err != nil {
		return p.err
	}
	stretches, ctx := panics.WithContext(ctx)
	for after := p.upTo; after < end && ctx.Err() == nil; after += stretchPositions {
		k.verifying <- struct{}{}
		stretches.Go(func() error {
			defer func() { <-k.verifying }()
			return k.verifyStretch(ctx, r, after, min(after+stretchPositions, end), borrowed)
		})
	}
	p.upTo, p.err = end, stretches.Wait()
	if p.err == nil {
		p.sound.Store(uint64(p.upTo))
	}
	return p.err
}

func (k *check) verifyStretch(ctx context.Context, r *refdb.Record, after, last, borrowed line.Position) error {
	return k.onLine(ctx, r, func(reader *objectdb.Reader, open *objectdb.Line) error {
		last = min(last, max(open.Visible(), borrowed), open.Len())
		return k.verifyPositions(ctx, reader, open, &after, last, nil)
	})
}

// verifyPositions moves after on towards last, for as long as each root passes, and passes any further check.
func (k *check) verifyPositions(
	ctx context.Context, reader *objectdb.Reader, open *objectdb.Line, after *line.Position, last line.Position,
	further func(context.Context, objectdb.Root) error,
) error {
	// closed is before, once this stretch has found that it is closed.
	var before, closed line.Frontier
	if *after > 0 && *after < last {
		root, err := open.Root(ctx, *after)
		if err != nil {
			return err
		}
		before = root.Needs
	}
	_, _ = open.Closure(ctx) // Its bases are read before it takes a core. A root that needs one meets any error again.
	return k.onCore(ctx, func(ctx context.Context) error {
		for ; *after < last; *after++ {
			root, err := open.Root(ctx, *after+1)
			if err == nil {
				err = k.verifyRoot(ctx, reader, root, before, closed)
			}
			if err == nil && further != nil {
				err = further(ctx, root)
			}
			if err != nil {
				return fmt.Errorf("position %d: %w", *after+1, err)
			}
			before, closed = root.Needs, root.Needs
		}
		return nil
	})
}

// verifyRoot verifies one position, given what the one before it needs, and a part of that which is known to be closed.
func (k *check) verifyRoot(ctx context.Context, reader *objectdb.Reader, root objectdb.Root, before, closed line.Frontier) error {
	followsOn := root.Needs.At(root.Line.ID) == root.Position && within(before, root.Needs)
	exceedsLine := root.Position <= root.Line.Visible() && !within(root.Needs, root.Line.Needs())
	if !followsOn || exceedsLine {
		return fmt.Errorf("what %s needs does not fit its line", root.ID)
	}
	scope, err := closedScope(ctx, root.Line, root.Needs, closed)
	if err != nil {
		return err
	}
	p, err := root.Line.Pack(ctx, root.Line.PackAt(root.Position))
	if err != nil {
		return err
	}
	stretch, err := p.Stretch(ctx, root.Position-1, root.Position)
	if err != nil {
		return err
	}
	w := walker{reader: reader, root: root, scope: scope, proofs: k.proofs}
	onPrevious := 0
	for e, err := range p.Entries(ctx, stretch) {
		if err == nil {
			err = w.verify(ctx, objectdb.Entry{Entry: e, Line: root.Line, Pack: p})
		}
		if err != nil {
			return err
		}
		if e.OnPrevious {
			onPrevious++
		}
	}
	k.tally.objects.Add(int64(stretch.Count()))
	return w.verifyFlags(ctx, p, int(stretch.Count()), onPrevious)
}

// closedScope returns what a frontier holds, and fails unless the frontier includes all that it needs.
// Needs only grow along a line, so the last root of each span speaks for the rest. It does not read those
// that also end a smaller frontier which is closed.
func closedScope(ctx context.Context, l *objectdb.Line, f, closed line.Frontier) (objectdb.Scope, error) {
	scope, err := l.Within(ctx, f)
	for _, span := range scope {
		if span.Last == closed.At(span.Line.ID) {
			continue
		}
		root, err := span.Line.Root(ctx, span.Last)
		if err != nil {
			return nil, err
		}
		if !within(root.Needs, f) {
			return nil, fmt.Errorf("%s on %s needs more than the bases give", root.ID, span.Line.Ref)
		}
	}
	return scope, err
}

func within(inner, outer line.Frontier) bool {
	return !slices.ContainsFunc(inner, func(m line.Mark) bool { return !outer.Includes(m) })
}
