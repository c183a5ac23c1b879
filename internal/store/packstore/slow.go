package packstore

import (
	"context"
	"time"
)

// slowBucketRead is how long a read of the bucket takes before its caller is told.
const slowBucketRead = 100 * time.Millisecond

// SlowBucketKey is the key of a func(context.Context) error in a context. A Cache calls that whenever the bucket keeps a read
// waiting, so that a request can give up what others need. If it fails, so does the read. It may be called from several goroutines at once.
//
// Like a trace hook or a deadline, it belongs to the request, and so travels in its context. It does not change what
// is read or cached.
type SlowBucketKey struct{}

// await waits for the read to end.
func (r *sharedRead) await(ctx context.Context, at Location) error {
	var slow <-chan time.Time
	onSlow, _ := ctx.Value(SlowBucketKey{}).(func(context.Context) error)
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
