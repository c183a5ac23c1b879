package fetch

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// A fetch goes back for any tag that it was not sent, but a clone of one branch silently does without. The server
// cannot tell the two apart, since a clone with a reference sends haves. So the tags must be current, and a failure
// to read one fails the request.

// offeredTags returns the listed tags, if the client would take them. They are shared, and may be thousands.
func (r *Request) offeredTags(ctx context.Context) ([]refdb.Tip, error) {
	if !r.Args.IncludeTag || r.Tags == nil {
		return nil, nil
	}
	return r.Tags(ctx)
}

// NeedsNoTag reports whether a pack of just some commits is known to lack no tag that the client would take.
func (r *Request) NeedsNoTag(ctx context.Context, commits []object.ID) bool {
	tags, err := r.offeredTags(ctx)
	return err == nil && !slices.ContainsFunc(commits, func(id object.ID) bool { return len(tagsAt(tags, id)) > 0 })
}

// tagsAt returns the offered tags that point at an object.
func tagsAt(tags []refdb.Tip, id object.ID) []refdb.Tip {
	first, _ := slices.BinarySearchFunc(tags, refdb.Tip{Peeled: id}, refdb.ByPeeled)
	end := first
	for end < len(tags) && tags[end].Peeled == id {
		end++
	}
	return tags[first:end]
}

// tagsOf returns the annotated tags that point at what is being sent, and that the client did not ask for.
func (s *session) tagsOf(ctx context.Context, tags []refdb.Tip, sent func(object.ID) bool) (wants []want, _ error) {
	wanted := sync.OnceValue(func() set {
		ids := make(set, len(s.wants))
		for _, w := range s.wants {
			ids.add(w.id)
		}
		return ids
	})
	var refs []string
	for _, tip := range tags {
		if sent(tip.Peeled) && !wanted().has(tip.ID) {
			refs = append(refs, tip.Ref)
		}
	}
	for record, err := range s.records(ctx, refs) {
		if err != nil {
			return nil, err
		}
		isAnnotated := record.Exists() && !record.Peeled.IsZero()
		if isAnnotated && sent(record.Peeled) {
			wants = append(wants, s.wantTip(record))
		}
	}
	return wants, nil
}

// includeTagsOfGap widens the gap by the tags of the commits in it, unless that has been done.
func (s *session) includeTagsOfGap(ctx context.Context) error {
	if s.linked.Line != nil {
		return nil // It was done before the bulk left the gap.
	}
	tags, err := s.offeredTags(ctx)
	if len(tags) == 0 {
		return err
	}
	sent, err := s.sentAmong(ctx, tags)
	if err != nil {
		return err
	}
	if len(sent) < len(tags) { // as in a small fetch, which must not cost more with more tags
		var few []refdb.Tip
		for id := range sent {
			few = append(few, tagsAt(tags, id)...)
		}
		slices.SortStableFunc(few, refdb.ByPeeled)
		tags = few
	}
	wants, err := s.tagsOf(ctx, tags, sent.has)
	if err != nil {
		return err
	}
	for _, w := range wants {
		if err := s.gap.need(ctx, w.line, w.needs); err != nil {
			return err
		}
	}
	return nil
}

// includeTagsOfWalk adds to a walk the tags of what it has picked.
func (s *session) includeTagsOfWalk(ctx context.Context, w *walker) error {
	tags, err := s.offeredTags(ctx)
	if err != nil {
		return err
	}
	for _, tag := range tags {
		if err := w.recall(ctx, tag.Peeled); err != nil {
			return err
		}
	}
	wants, err := s.tagsOf(ctx, tags, w.isPicked)
	if err != nil {
		return err
	}
	return w.send(ctx, wants, nil)
}

// sentAmong returns objects that will be sent, which include all such that the tags point at. A tag may
// point at a tree or a blob.
func (s *session) sentAmong(ctx context.Context, tags []refdb.Tip) (set, error) {
	sent := set{}
	targets := sync.OnceValue(func() (ids []object.ID) {
		for _, tip := range tags {
			ids = append(ids, tip.Peeled)
		}
		return ids
	})
	return sent, eachSpan(ctx, s.gap.spans(), func(span objectdb.Span) error {
		for e, err := range entriesAmong(ctx, span, len(tags), targets) {
			if err != nil {
				return err
			}
			if !s.filter.excludes(e.Type, e.Size) {
				sent.add(e.ID)
			}
		}
		return nil
	})
}

func eachRoot(ctx context.Context, span objectdb.Span, visit func(objectdb.Root)) error {
	for at := span.Last; at > span.After; at-- {
		root, err := span.Line.Root(ctx, at)
		if err != nil {
			return err
		}
		visit(root)
	}
	return nil
}
