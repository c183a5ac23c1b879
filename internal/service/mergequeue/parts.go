package mergequeue

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
)

// A change of several commits has one -o change for them all, so nothing pairs an old commit with its new version. A commit that
// came beneath such a tip is a part of that change, until it is pushed as a tip itself. A version that lacks a part has replaced it.
//
//	waiting   A─B as "one"    A─C as "two"
//	pushed    A─B' as "one"                   replaces A─B.
//	pushed    A'─B' as "one"                  replaces both, and A─C is refused, also once that has landed.

// disputesPart reports whether one of the push and a change has a part which the other has left out.
func (r *revision) disputesPart(c *checks.Change) bool {
	return len(c.PartsLeftOutBy(r.record))+len(r.record.PartsLeftOutBy(c)) > 0
}

// stillToLand returns those of some parts that are parts still, and that the branch lacks.
func (s *versionSurvey) stillToLand(ctx context.Context, parts []object.ID) (lacked []object.ID, _ error) {
	if len(parts) == 0 {
		return nil, nil
	}
	parts, err := s.queue.StillParts(ctx, parts)
	if err != nil {
		return nil, err
	}
	for _, id := range parts {
		if landed, err := s.branch.has(ctx, id); err != nil {
			return nil, err
		} else if !landed {
			lacked = append(lacked, id)
		}
	}
	return lacked, nil
}

// refuseStalePart is refuseStaleBase for a part. It lets a change be seconded, and lets a push go back on what it replaces.
func (s *versionSurvey) refuseStalePart(ctx context.Context, sharing []*checks.Change) error {
	for _, c := range sharing {
		if s.merged == nil || !c.Ended.IsZero() || slices.Contains(s.outdated, c) {
			continue
		}
		stale, err := s.stillToLand(ctx, s.record.PartsLeftOutBy(c))
		if err != nil {
			return err
		}
		if len(stale) > 0 {
			return stalePart(stale[0], c.Commit)
		}
	}
	return nil
}

// refuseLandedPart refuses a new version that leaves out a part of the old one which a stack has landed, unless it is built on that.
func (s *versionSurvey) refuseLandedPart(ctx context.Context, old *checks.Change) error {
	if old.Name == "" || old.Name != s.record.Name {
		return nil
	}
	isKept := func(id object.ID) bool { return id == old.Commit || slices.Contains(s.record.Commits, id) }
	parts, err := s.queue.OwnParts(ctx, old, slices.DeleteFunc(slices.Clone(old.Commits), isKept))
	if err != nil {
		return err
	}
	for _, id := range parts {
		if _, err := s.hasLanded(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// landedWholes returns what has last landed under the names of the changes that the push has parts of.
func (r *revision) landedWholes(ctx context.Context) (checks.Versions, error) {
	if r.merged == nil || len(r.record.Parts) == 0 {
		return nil, nil
	}
	names := checks.Versions{}
	for name, parts := range r.record.Parts {
		names[name] = parts[0]
	}
	return r.queue.LastLanded(ctx, names)
}

// refuseLatePart refuses a part whose change has landed without it, unless the push is built on that, which only had the same name.
func (s *versionSurvey) refuseLatePart(ctx context.Context, wholes checks.Versions) error {
	for _, name := range slices.Sorted(maps.Keys(wholes)) {
		stale, err := s.stillToLand(ctx, s.record.Parts[name])
		if err != nil {
			return err
		}
		if len(stale) == 0 {
			continue
		}
		now, err := s.branch.now(ctx)
		if err != nil {
			return err
		}
		on, err := now.find(ctx, wholes[name], nil)
		if err != nil {
			return err
		}
		if on == nil {
			continue
		}
		if knewOfIt, err := s.knewOf(ctx, wholes[name], on.id); err != nil {
			return err
		} else if !knewOfIt {
			return stalePart(stale[0], wholes[name])
		}
	}
	return nil
}

func stalePart(part, version object.ID) error {
	return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("this change is built on %s, which %s has replaced or left "+
		"out; rebase onto the new version, or first push the old commit by itself to keep it", part, version)}
}
