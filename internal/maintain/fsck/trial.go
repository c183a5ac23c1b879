package fsck

import (
	"context"
	"errors"
	"fmt"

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
	if err == nil && borrowers && l.Shared() {
		err = k.tryBorrowers(ctx, l, after, last)
	}
	if err == nil || isOutage(err) || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %s", ErrUnfit, err.Error())
}

// tryBorrowers verifies each line that may rely on the order of some positions. One that rests on
// another loss is passed over, since it can still be salvaged.
func (k *check) tryBorrowers(ctx context.Context, trial *line.Line, after, last line.Position) error {
	lender := trial.ID
	for r, err := range k.objects.RefDB.Scan(ctx, k.repo.ID) {
		if err != nil {
			return err
		}
		hasHistory := r.Exists() || r.Kind == refdb.FormerLine
		if !hasHistory || r.Line.ID == lender || r.Line.Needs().At(lender) <= after {
			continue
		}
		reader := k.objects.NewReader(k.repo)
		reader.Open(trial) // It then stands in for the record's line.
		err := k.tryBorrower(ctx, reader, r, line.Mark{Line: lender, Position: last})
		if err != nil && !objectdb.NoCopy(err) && !errors.Is(err, refdb.ErrNoLine) {
			return fmt.Errorf("%s borrows them: %w", r.Ref(), err)
		}
	}
	return nil
}

func (k *check) tryBorrower(ctx context.Context, reader *objectdb.Reader, r *refdb.Record, end line.Mark) error {
	open, verified := reader.Open(r.Line), line.Position(0)
	if open.Visible() > 0 {
		if first, err := open.Root(ctx, 1); err != nil || first.Covers.Includes(end) { // Then any order will do.
			return err
		}
	}
	if err := k.verifyPositions(ctx, reader, open, &verified, open.Visible(), verifyCovers); err != nil || !r.Exists() {
		return err
	}
	tip, err := findTip(ctx, open, r)
	if err != nil {
		return err
	}
	base, _ := r.Line.Base(end.Line)
	return verifyCovered(ctx, reader, tip, base)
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
