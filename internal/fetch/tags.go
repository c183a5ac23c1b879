package fetch

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/ledger"
)

// unwantedTags returns the listed annotated tags that the client did not ask for, if it would take
// them. A client fetches for itself any tag that it misses, so a failure here costs only time.
func (s *session) unwantedTags(ctx context.Context) []ledger.Tip {
	if !s.Args.IncludeTag || s.Tags == nil {
		return nil
	}
	listed, _ := s.Tags(ctx)
	if len(listed) == 0 {
		return nil
	}
	wanted := make(set, len(s.wants))
	for _, w := range s.wants {
		wanted.add(w.id)
	}
	var tags []ledger.Tip
	for _, tip := range listed {
		if !tip.Peeled.IsZero() && !wanted.has(tip.ID) {
			tags = append(tags, tip)
		}
	}
	return tags
}

// tagsOf returns the tags that point at what is being sent.
func (s *session) tagsOf(ctx context.Context, tags []ledger.Tip, sent func(object.ID) bool) (wants []want) {
	var refs []string
	for _, tip := range tags {
		if sent(tip.Peeled) {
			refs = append(refs, tip.Ref)
		}
	}
	for record, err := range s.records(ctx, refs) {
		if err == nil && record.Exists() && !record.Peeled.IsZero() && sent(record.Peeled) {
			wants = append(wants, s.wantTip(record))
		}
	}
	return wants
}

// includeTagsOfGap widens the gap by the tags of the commits in it.
func (s *session) includeTagsOfGap(ctx context.Context) error {
	tags := s.unwantedTags(ctx)
	if len(tags) == 0 {
		return nil
	}
	sent, err := rootsAmong(ctx, s.gap.spans(), tags)
	if err != nil {
		return err
	}
	for _, w := range s.tagsOf(ctx, tags, sent.has) {
		if err := s.gap.need(ctx, w.line, w.needs); err != nil {
			return err
		}
	}
	return nil
}

// rootsAmong returns roots of the spans that include all that the tags point at. For each span it
// goes through the roots or the tags, whichever are fewer.
func rootsAmong(ctx context.Context, spans history.Scope, tags []ledger.Tip) (set, error) {
	roots := set{}
	return roots, eachSpan(ctx, spans, func(span history.Span) error {
		if int(span.Last-span.After) <= len(tags) {
			return eachRoot(ctx, span, func(root history.Root) { roots.add(root.ID) })
		}
		for _, tip := range tags {
			if _, found, err := (history.Scope{span}).FindRoot(ctx, tip.Peeled); err != nil {
				return err
			} else if found {
				roots.add(tip.Peeled)
			}
		}
		return nil
	})
}

func eachRoot(ctx context.Context, span history.Span, visit func(history.Root)) error {
	for at := span.Last; at > span.After; at-- {
		root, err := span.Line.Root(ctx, at)
		if err != nil {
			return err
		}
		visit(root)
	}
	return nil
}
