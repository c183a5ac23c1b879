package packstore

import (
	"context"
	"time"
)

// slowBucketRead is how long a read of the bucket takes before its caller is told.
const slowBucketRead = 100 * time.Millisecond

type slowBucketKey struct{}

// OnSlowBucket has a Cache call f whenever the bucket keeps a read of ctx waiting, so that a request can give
// up what others need. If f fails, so does the read. It may be called from several goroutines at once.
//
// Like a trace hook or a deadline, f belongs to the request, and so travels in its context. It does not change what
// is read or cached.
func OnSlowBucket(ctx context.Context, f func(context.Context) error) context.Context {
	return context.WithValue(ctx, slowBucketKey{}, f)
}

// await waits for the read to end.
func (r *sharedRead) await(ctx context.Context, at Location) error {
	var slow <-chan time.Time
	onSlow, _ := ctx.Value(slowBucketKey{}).(func(context.Context) error)
	if onSlow != nil && at.InBucket() {
		slow = time.After(slowBucketRead)
	}
	for {
		select {
		case <-r.done:
			return r.err
		case <-ctx.Done():
			return ctx.Err()
		case <-slow:
			if err := onSlow(ctx); err != nil {
				return err
			}
		}
	}
}
