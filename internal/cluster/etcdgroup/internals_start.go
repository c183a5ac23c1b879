package etcdgroup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap/zapcore"

	"coppice.dev/coppice/internal/support/durable"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/wait"
)

// A start that fails.
//
// etcd may then leave its database open and locked, and gives no way to close it. The usual cause is a lack of room, when it
// allocates the end of its log again. This assumes that it tries that once more if its logger returns from Fatal.

const cannotReadLog, cannotCommit = "failed to read WAL, cannot be repaired", "failed to commit tx"

// startBytes is ample for the few pages that etcd writes as it starts.
const startBytes = 256 << 10

// reserveForStart allocates room at the end of the database, since the commits of a start cannot wait for it as later ones do.
func reserveForStart(dir string) error {
	path := datadir.ToBackendFileName(dir)
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil //nolint:nilerr // There may be none yet.
	}
	defer db.Close()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := db.View(func(tx *bolt.Tx) error { return fileutil.Preallocate(file, tx.Size()+startBytes, false) }); space.RanOut(err) {
		return fmt.Errorf("%w: %w", errDiskFull, err)
	}
	return nil
}

// fatalHook is what etcd's logger does in place of ending the process.
type fatalHook struct {
	// pause returns false if the member is stopping.
	pause func(why error) bool
}

func (m *Member) newFatalHook(ctx context.Context) fatalHook {
	return fatalHook{func(why error) bool {
		m.setPhase(Entering, why)
		return wait.For(ctx, maxRejoinPause)
	}}
}

// OnWrite implements zapcore.CheckWriteHook.
func (h fatalHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	err := errors.New(entry.Message)
	for _, field := range fields {
		if cause, ok := field.Interface.(error); ok {
			err = fmt.Errorf("%s: %w", entry.Message, cause)
		}
	}
	if entry.Message == cannotCommit {
		err = fmt.Errorf("%w: %w", durable.ErrUnwritten, err)
	}
	mayPass := entry.Message == cannotReadLog && isHindrance(err)
	if !mayPass || !h.pause(err) {
		panic(err)
	}
}

// abandonStart sees to a database that a failed start has left locked. If its files were to blame, the member takes a fresh copy.
// If not, they may be the group's best, and only a new process can open them.
func (m *Member) abandonStart(cause error) {
	hindered := isHindrance(cause) || m.host.checkRoom() != nil
	if _, err := inspect(m.dir); !errors.Is(err, bolterrors.ErrTimeout) {
		return
	}
	if hindered {
		m.host.Fail(fmt.Errorf("the member of %s could not start, and the node must start again: %w", Name(m.group), cause))
	} else {
		m.distrusted.Store(true)
	}
}
