package fsck

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// ErrUnfit means that some positions have not been shown to fit their line, and that no outage is the reason.
var ErrUnfit = errors.New("they are not shown to fit")

// Try verifies the positions after after, up to last, of a line that no record has yet. It verifies their covers too.
func (c *Checker) Try(ctx context.Context, repo *cluster.Repo, l *line.Line, after, last line.Position) error {
	k := c.begin(repo)
	reader := k.objects.NewReader(repo)
	open := reader.Open(l)
	if last < l.Len() && l.Intact(last+1) == nil { // The next root must follow on.
		last++
	}
	err := l.Intact(last)
	if err == nil {
		err = k.verifyPositions(ctx, reader, open, &after, last, verifyCovers)
	}
	if err == nil || isOutage(err) || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %s", ErrUnfit, err.Error())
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
