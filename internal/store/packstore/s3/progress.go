package s3

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// progressBytes is how much of a body counts as progress. So a request that only drips still ends (I7).
const progressBytes = 32 << 10

var errStalled = errors.New("the request timed out")

type progressKey struct{}

// whileProgressing returns a context that ends once its requests have made no progress for some time.
func whileProgressing(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stalled := time.AfterFunc(patience, func() { cancel(errStalled) })
	return context.WithValue(ctx, progressKey{}, func() { stalled.Reset(patience) }), func() {
		stalled.Stop()
		cancel(nil)
	}
}

// watchedClient tells such a context of the progress of each body.
type watchedClient struct{ s3.HTTPClient }

func (c watchedClient) Do(r *http.Request) (*http.Response, error) {
	progress, watched := r.Context().Value(progressKey{}).(func())
	if watched && r.ContentLength > 0 {
		r.Body = &watchedBody{ReadCloser: r.Body, progress: progress}
	}
	answer, err := c.HTTPClient.Do(r)
	if watched && err == nil {
		answer.Body = &watchedBody{ReadCloser: answer.Body, progress: progress}
	}
	return answer, err
}

type watchedBody struct {
	io.ReadCloser
	progress func()
	untold   int
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.untold += n
	if b.untold >= progressBytes {
		b.untold = 0
		b.progress()
	}
	return n, err
}
