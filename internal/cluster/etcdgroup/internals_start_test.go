package etcdgroup

import (
	"errors"
	"syscall"
	"testing"

	"go.uber.org/zap"
)

func TestOnlyALackOfRoomForTheLogIsWaitedOut(t *testing.T) {
	for _, c := range []struct {
		message string
		cause   error
		waits   bool
	}{{cannotReadLog, syscall.ENOSPC, true}, {cannotReadLog, syscall.EIO, false}, {"failed to commit tx", syscall.ENOSPC, false}} {
		logger := zap.NewNop().WithOptions(zap.WithFatalHook(fatalHook{func(error) bool { return true }}))
		err := withoutFaults(func() error { logger.Fatal(c.message, zap.Error(c.cause)); return nil })
		if errors.Is(err, c.cause) == c.waits {
			t.Errorf("%s: %v: the start ended with %v", c.message, c.cause, err)
		}
	}
}
