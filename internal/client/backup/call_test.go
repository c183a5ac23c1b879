package backup

import (
	"context"
	"errors"
	"io"
	"syscall"
	"testing"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/silence"
)

// stumbling is a node whose first call fails.
type stumbling struct{ failure error }

func (s *stumbling) Open(context.Context, string, string, any) (io.ReadCloser, error) {
	failure := s.failure
	s.failure = nil
	return io.NopCloser(message(transfer.Description{})), failure
}

func TestAFirstCallIsRepeatedOnlyIfSomethingAnswersAtItsURL(t *testing.T) {
	for failure, repeated := range map[error]bool{silence.Err: true, errors.Join(silence.Err, api.ErrStopped): false, syscall.ECONNREFUSED: false} {
		_, err := firstCall(t.Context(), &Job{Cluster: &stumbling{failure}}, transfer.Describe, transfer.Subject{})
		if (err == nil) != repeated {
			t.Errorf("after %q it gave %v", failure, err)
		}
	}
}
