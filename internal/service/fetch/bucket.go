package fetch

import (
	"errors"

	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// A fetch looks for its wants and haves in old packs on the off chance, and may need none of them. So it goes on without a bucket
// that fails. It tries the bucket only once, since each try may hang. If it does need such a pack, its plan will say so.

// noteBucket reports whether an error is the bucket's.
func (s *session) noteBucket(err error) bool {
	is := errors.Is(err, packstore.ErrBucket)
	if is {
		s.bucketFailure = err
	}
	return is
}

// readable returns a span, or its end that is on the nodes once the bucket has failed. If that leaves any out, it returns that failure too.
func (s *session) readable(span objectdb.Span) (_ objectdb.Span, unread error) {
	if s.bucketFailure == nil {
		return span, nil
	}
	for _, p := range span.Line.Packs {
		if isWithin := p.Last > span.After && p.After < span.Last; isWithin && p.InBucket() {
			span.After, unread = min(p.Last, span.Last), s.bucketFailure
		}
	}
	return span, unread
}

// bucketFailed rules out a scan of many lines. Most would be passed over, and the answer could be no proof.
func (s *search) bucketFailed() bool { return errors.Is(s.failure, packstore.ErrBucket) }
