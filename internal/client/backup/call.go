package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/silence"
)

// Job is one backup, restore or mend.
type Job struct {
	// Cluster is any one node. An *api.Client is one.
	Cluster interface {
		Open(ctx context.Context, method, path string, in any) (io.ReadCloser, error)
	}
	Store Store
	// Repo is the repository's name in the cluster.
	Repo string
	// Credentials has those that name the repository saved, or restored. It is off because a restore brings back any
	// that have been revoked since. Turn it on to replace a cluster with no change to its clients (journal/backups.md).
	Credentials bool
	// Warn is told of what went wrong without stopping the job.
	Warn func(message string)

	// Refs and Bytes count what is done, and the totals are estimates, which grow at first. Copied is the bytes that were
	// not there already. They may be read at any time.
	Refs, TotalRefs, Bytes, TotalBytes, Copied atomic.Int64
}

// maxTries has a step repeated for about a minute, which outlasts an election or the restart of a node.
const maxTries = 36

// retry repeats work until it succeeds, or fails with a refusal or a backoff.PermanentError.
func retry(ctx context.Context, work func() error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval = 50*time.Millisecond, 2*time.Second
	_, err := backoff.Retry(ctx, func() (none struct{}, err error) {
		err = work()
		answer, ok := errors.AsType[*api.Error](err)
		answeredFinally := ok && isFinal(answer.Status)
		if refused := answeredFinally || transfer.IsRefusal(err); refused || errors.Is(err, api.ErrStopped) {
			err = backoff.Permanent(err)
		}
		return none, err
	}, backoff.WithBackOff(pauses), backoff.WithMaxTries(maxTries), backoff.WithMaxElapsedTime(0))
	return err
}

func isFinal(status int) bool {
	return status < http.StatusInternalServerError && status != http.StatusTooManyRequests
}

// message returns a value as the start of a request.
func message(value any) io.Reader {
	var body bytes.Buffer
	out := transfer.NewWriter(&body)
	out.Message(value)
	_ = out.Flush() // A Buffer does not fail.
	return &body
}

// send makes one call, and has its answer read.
func (j *Job) send(ctx context.Context, step string, body io.Reader, read func(*transfer.Reader) error) error {
	answer, err := j.Cluster.Open(ctx, http.MethodPost, "/backup/"+step, body)
	if err != nil {
		return err
	}
	defer answer.Close()
	return read(transfer.NewReader(answer))
}

func callOnce[In, Out any](ctx context.Context, j *Job, step transfer.Step[In, Out], in In) (out Out, err error) {
	err = j.send(ctx, step.Name, message(in), func(answer *transfer.Reader) error { return answer.Message(&out) })
	return out, err
}

func call[In, Out any](ctx context.Context, j *Job, step transfer.Step[In, Out], in In) (out Out, err error) {
	err = retry(ctx, func() error {
		out, err = callOnce(ctx, j, step, in)
		return err
	})
	return out, err
}

// firstCall is call, but does not wait for a node that has never answered.
func firstCall[In, Out any](ctx context.Context, j *Job, step transfer.Step[In, Out], in In) (Out, error) {
	out, err := callOnce(ctx, j, step, in)
	answer, answered := errors.AsType[*api.Error](err)
	isOnlySlow := errors.Is(err, silence.Err) && !errors.Is(err, api.ErrStopped)
	if isOnlySlow || answered && !isFinal(answer.Status) {
		return call(ctx, j, step, in)
	}
	return out, err
}
