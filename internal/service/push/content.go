package push

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// atTrunksTip returns an object from the snapshot of trunk's present line. Trunk reaches all that is there.
func (s *stored) atTrunksTip(ctx context.Context, id object.ID) (objectdb.Object, bool) {
	i := slices.IndexFunc(s.scope, func(span objectdb.Span) bool { return span.Line.ID == s.trunkLine })
	isSound := !s.damaged && s.failure == nil
	if i < 0 || !isSound {
		return objectdb.Object{}, false
	}
	return s.scope[i:i+1].FromSnapshot(ctx, id)
}

// read returns the content of an entry, unless it is too large to hold.
func (s *stored) read(ctx context.Context, e objectdb.Entry) (objectdb.Object, error) {
	if limit := s.push.pusher.config.Limits.ObjectBytes; e.Size > limit {
		return objectdb.Object{}, refuse(BadPack, "object %s is over %d MiB, too large to be the base of a delta; "+
			"push with --no-thin", e.ID, limit>>20)
	}
	return e.Glance(ctx)
}

// content returns any object that the push sent or builds on, for a caller who soon lets go of it.
func (s *stored) content(ctx context.Context, id object.ID) ([]byte, error) {
	data, err := s.hold(ctx, id)
	budget.Release(ctx, len(data))
	return data, err
}

// hold is content for a caller who keeps the object, and will release its length from the budget.
func (s *stored) hold(ctx context.Context, id object.ID) ([]byte, error) {
	in := s.push.incoming
	if e, ok := in.find(id); ok {
		return in.hold(ctx, e)
	}
	if isEmptyTree(id) {
		return nil, nil
	}
	o, ok := s.reader.Cached(id)
	if !ok {
		o, ok = s.atTrunksTip(ctx, id)
	}
	if ok {
		return budget.Load(ctx, int64(len(o.Data)), func() ([]byte, error) { return o.Data, nil })
	}
	e, found, err := s.findEntry(ctx, id)
	if !found {
		return nil, missing(id, err)
	}
	return budget.Load(ctx, e.Size, func() ([]byte, error) {
		o, err := s.read(ctx, e)
		return o.Data, err
	})
}

// contentUpTo is content, but returns nil for an object of over maxBytes that is not at hand.
func (s *stored) contentUpTo(ctx context.Context, id object.ID, maxBytes int64) ([]byte, error) {
	if o, ok := s.reader.Cached(id); ok {
		return o.Data, nil
	}
	if e, sent := s.push.incoming.find(id); sent && e.Size > maxBytes {
		return nil, nil
	} else if sent || isEmptyTree(id) {
		return s.content(ctx, id)
	}
	e, found, err := s.findEntry(ctx, id)
	if !found {
		return nil, missing(id, err)
	} else if e.Size > maxBytes {
		return nil, nil
	}
	o, err := s.read(ctx, e)
	return o.Data, err
}

// missing is the error for an object that was not found, given the failure that cut the search
// short, if any.
func missing(id object.ID, failure error) error {
	if failure != nil {
		return failure
	}
	return refuse(Incomplete, "missing necessary objects: %s is neither in the push nor in the repository, as far as it was searched "+
		"(if it came from another branch, push again; if your clone is shallow, deepen it)", id)
}
