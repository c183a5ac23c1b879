package remote

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// A command that waits for its server holds no reply, and only so many in the process hold a large one. When a generator falls behind,
// thousands of its commands fetch the same stretch of trunk, and it is enough that some of them get it.
const (
	largeReplyBytes = 256 << 10
	maxLargeReplies = 256
	maxPooledBytes  = 4 << 20 // holds a listing of 10,000 refs
)

var errManyLargeReplies = errors.New("the generator was reading too many large replies; give it more cores")

var (
	replies      = sync.Pool{New: func() any { return new(reply) }}
	largeReplies = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	largePlaces  = make(chan struct{}, maxLargeReplies)
)

// reply is the body of one response.
type reply struct {
	small bytes.Buffer
	large *bytes.Buffer // nil unless it has a place
	unzip gzip.Reader
}

func newReply() *reply { return replies.Get().(*reply) }

// read returns a whole body, which is valid until release.
func (r *reply) read(body io.Reader, compressed bool) ([]byte, error) {
	if compressed {
		if err := r.unzip.Reset(body); err != nil {
			return nil, err
		}
		body = &r.unzip
	}
	size, err := r.small.ReadFrom(io.LimitReader(body, largeReplyBytes-bytes.MinRead))
	if err != nil || size < largeReplyBytes-bytes.MinRead {
		return r.small.Bytes(), err
	}
	select {
	case largePlaces <- struct{}{}:
	default:
		return nil, errManyLargeReplies
	}
	r.large = largeReplies.Get().(*bytes.Buffer)
	_, err = r.large.ReadFrom(io.MultiReader(&r.small, body))
	return r.large.Bytes(), err
}

func (r *reply) release() {
	if r.large != nil {
		<-largePlaces
		r.large.Reset()
		if r.large.Cap() <= maxPooledBytes {
			largeReplies.Put(r.large)
		}
	}
	r.small.Reset()
	r.large = nil
	replies.Put(r)
}
