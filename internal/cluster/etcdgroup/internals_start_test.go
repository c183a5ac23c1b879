package etcdgroup

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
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

func TestAStartThatCannotCommitSaysNothingOfTheDatabase(t *testing.T) {
	logger := zap.NewNop().WithOptions(zap.WithFatalHook(fatalHook{}))
	file := filepath.Join(t.TempDir(), "db")
	config := backend.DefaultBackendConfig(logger)
	config.Path, config.BatchInterval = file, time.Hour
	db := backend.New(config) // It cannot be closed after that.
	tx := db.BatchTx()
	tx.LockOutsideApply()
	*writeAtOf(boltOf(tx)) = func([]byte, int64) (int, error) { return 0, syscall.EIO }
	tx.UnsafeCreateBucket(schema.Meta)
	tx.Unlock()
	if err := withoutFaults(func() error { db.ForceCommit(); return nil }); !errors.Is(err, syscall.EIO) || !isHindrance(err) {
		t.Errorf("a failed write is taken for a finding: %v", err)
	}
}
