package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// ErrUnfit means that some positions have not been shown to fit their line, and that no outage is the reason.
var ErrUnfit = errors.New("they are not shown to fit")

// Try verifies the positions after after, up to last, of a line that no record has yet. It verifies their covers too,
// and if asked, the lines that borrow them.
func (c *Checker) Try(ctx context.Context, repo *cluster.Repo, l *line.Line, after, last line.Position, borrowers bool) error {
	k := c.begin(repo)
	reader := k.objects.NewReader(repo)
	open := reader.Open(l)
	if last < l.Len() && l.Intact(last+1) == nil { // The next root must follow on.
		last++
	}
	err := l.Intact(last)
	if err == nil {
		err = k.verifyPositions(ctx, reader, open, new(after), last, verifyCovers)
	}
	if err == nil && borrowers && last == l.Len() {
		err = k.tryOwnTip(ctx, reader, open)
	}
	if err == nil && borrowers && l.Shared() {
		f := filling{Line: l, after: after, last: last}
		if f.hasOneOrder, err = f.isChain(ctx, open); err == nil {
			err = k.tryBorrowers(ctx, f)
		}
	}
	if err == nil || isOutage(err) || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %s", ErrUnfit, err.Error())
}

// filling is the positions after after, up to last, of a line that is on trial.
type filling struct {
	*line.Line
	after, last line.Position
	// hasOneOrder says that no history could have put its commits at other positions.
	hasOneOrder bool
}

var errOrderUnknown = errors.New("it has lost commits of its own, which may rely on another order")

// endIsKnown reports whether the filling ends at the line's tip, or at a root that has survived.
func (f filling) endIsKnown() bool { return f.Intact(min(f.last+1, f.Len())) == nil }

// isChain reports whether each root is a parent of the next, up to a known end.
func (f filling) isChain(ctx context.Context, open *objectdb.Line) (bool, error) {
	var previous object.ID
	for at := f.after + 1; at <= f.last; at++ {
		root, err := open.Root(ctx, at)
		if err != nil {
			return false, err
		}
		if !previous.IsZero() && !slices.Contains(root.Parents, previous) {
			return false, nil
		}
		previous = root.ID
	}
	return f.endIsKnown(), nil
}

// use is how much a root or a tip needs and covers of a line on trial, and the commits that it names.
type use struct {
	needs, covers line.Position
	names         []object.ID
}

// try verifies a use of the filling, if need be. One that needs a later gap of the line is left to the trial which fills that.
//
// Another line's loss may keep it from telling. A use that names one of the filling's commits then fails, since the other pack may
// come back with no trial. Any other has its needs from a parent, which is verified in its own right.
func (f filling) try(ctx context.Context, reader *objectdb.Reader, borrower *line.Line, u use, verify func() error) error {
	if u.needs <= f.after || f.Intact(u.needs) != nil {
		return nil
	}
	if f.endIsKnown() && u.covers >= f.last { // Then any order will do.
		return nil
	}
	failure := verify()
	if !objectdb.NoCopy(failure) {
		return failure
	}
	filled := objectdb.Scope{{Line: reader.Open(f.Line), After: f.after, Last: f.last}}
	for _, id := range u.names {
		if _, found, err := filled.FindRoot(ctx, id); found || err != nil {
			return cmp.Or(err, failure)
		}
	}
	return nil
}

// tryBorrowers verifies all that may rely on the order of a filling, but for what is severed or reclaimed. A lost root cannot
// be verified, and may come back with no trial. So it fails, unless the filling has only one order.
func (k *check) tryBorrowers(ctx context.Context, f filling) error {
	for r, err := range k.objects.RefDB.Scan(ctx, k.repo.ID) {
		if err != nil {
			return err
		}
		hasHistory := r.Exists() || r.Kind == refdb.FormerLine
		if !hasHistory || r.Line.ID == f.ID || r.Line.Needs().At(f.ID) <= f.after {
			continue
		}
		if err := k.tryBorrower(ctx, r, f); err != nil && !errors.Is(err, refdb.ErrNoLine) {
			return fmt.Errorf("%s borrows them: %w", r.Line.Ref, err)
		}
	}
	return nil
}

func (k *check) tryBorrower(ctx context.Context, r *refdb.Record, f filling) error {
	reader := k.objects.NewReader(k.repo)
	reader.Open(f.Line) // It then stands in for the record's line.
	open, endIsLost := reader.Open(r.Line), false
	for after := range open.Visible() {
		root, err := open.Root(ctx, after+1)
		lossMayRely := endIsLost && root.Needs.At(f.ID) > f.after // Needs only grow along a line.
		if lossMayRely && !f.hasOneOrder {
			return errOrderUnknown
		}
		endIsLost = objectdb.NoCopy(err)
		if err == nil {
			err = f.try(ctx, reader, r.Line, use{root.Needs.At(f.ID), root.Covers.At(f.ID), root.Parents}, func() error {
				return k.tryRoot(ctx, reader, root)
			})
		}
		if err != nil && !endIsLost {
			return err
		}
	}
	if endIsLost && !f.hasOneOrder {
		return errOrderUnknown
	}
	if !r.Exists() || endIsLost {
		return nil
	}
	base, _ := r.Line.Base(f.ID)
	return f.try(ctx, reader, r.Line, use{base.Position, base.Covered, []object.ID{r.Tip}}, func() error {
		return tryTip(ctx, reader, open, r, base)
	})
}

func (k *check) tryRoot(ctx context.Context, reader *objectdb.Reader, root objectdb.Root) error {
	return k.verifyPositions(ctx, reader, root.Line, new(root.Position-1), root.Position, verifyCovers)
}

// tryOwnTip verifies the tip of a line that a trial makes whole. Its bases may have been filled while no one could.
func (k *check) tryOwnTip(ctx context.Context, reader *objectdb.Reader, open *objectdb.Line) error {
	r, err := k.objects.RefDB.Line(ctx, k.repo.ID, open.Name)
	if err != nil || !r.Exists() {
		return err
	}
	return tryTip(ctx, reader, open, r, r.Line.Bases...)
}

func tryTip(ctx context.Context, reader *objectdb.Reader, open *objectdb.Line, r *refdb.Record, bases ...line.Base) error {
	tip, err := findTip(ctx, open, r)
	for i := 0; i < len(bases) && err == nil; i++ {
		err = verifyCovered(ctx, reader, tip, bases[i])
	}
	return err
}

// verifyCovered fails unless a tip reaches all that its record says it covers of a base.
func verifyCovered(ctx context.Context, reader *objectdb.Reader, tip objectdb.Root, base line.Base) error {
	lender, err := reader.OpenBase(ctx, base)
	if err != nil {
		return err
	}
	for at := tip.Covers.At(base.ID) + 1; at <= base.Covered; at++ {
		covered, err := lender.Root(ctx, at)
		if err != nil {
			return err
		}
		if reaches, err := tip.Reaches(ctx, covered); err != nil {
			return err
		} else if !reaches {
			return fmt.Errorf("the tip %s covers %s, and does not reach it", tip.ID, covered.ID)
		}
	}
	return nil
}

// verifyCovers fails unless a root reaches all that it covers and its parents do not.
func verifyCovers(ctx context.Context, root objectdb.Root) error {
	parents, err := root.ParentRoots(ctx)
	if err != nil {
		return err
	}
	var inherited line.Frontier
	for _, parent := range parents {
		inherited = inherited.Join(parent.Covers)
	}
	reached, err := reachedBeyond(ctx, root, inherited)
	if err != nil {
		return err
	}
	claimed, err := root.Line.Within(ctx, root.Covers)
	if err != nil {
		return err
	}
	for _, span := range claimed {
		for at := inherited.At(span.Line.ID) + 1; at <= span.Last; at++ {
			covered, err := span.Line.Root(ctx, at)
			reaches := reached[covered.ID]
			for i := 0; i < len(parents) && !reaches && err == nil; i++ { // They may cover a copy of it.
				reaches, err = parents[i].Reaches(ctx, covered)
			}
			if err != nil {
				return err
			} else if !reaches {
				return fmt.Errorf("%s covers %s, and does not reach it", root.ID, covered.ID)
			}
		}
	}
	return nil
}

// reachedBeyond returns a root and its ancestors, as far as a frontier.
func reachedBeyond(ctx context.Context, root objectdb.Root, known line.Frontier) (map[object.ID]bool, error) {
	reached := map[object.ID]bool{root.ID: true}
	for due := []objectdb.Root{root}; len(due) > 0; due = due[1:] {
		parents, err := due[0].ParentRoots(ctx)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			if !reached[parent.ID] && !known.Includes(parent.Mark()) {
				reached[parent.ID], due = true, append(due, parent)
			}
		}
	}
	return reached, nil
}
