package pebbledb

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failing is a disk on which one kind of operation fails for tables, while fails is set.
func failing(kind errorfs.OpKind, with error, fails *atomic.Bool) vfs.FS {
	return pebbleFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fails.Load() && op.Kind == kind && isTable(op.Path) {
			return with
		}
		return nil
	}))}
}

func TestTheListenerHearsOfAnUnreadableTableButNotOfAShortage(t *testing.T) {
	for name, c := range map[string]struct {
		kind     errorfs.OpKind
		err      error
		isDamage bool
	}{
		"a bad sector":   {errorfs.OpFileReadAt, syscall.EIO, true},
		"cut short":      {errorfs.OpFileReadAt, io.EOF, true},
		"a bad inode":    {errorfs.OpOpen, syscall.EBADMSG, true},
		"no memory":      {errorfs.OpFileReadAt, syscall.ENOMEM, false},
		"no descriptors": {errorfs.OpOpen, syscall.EMFILE, false},
	} {
		var fails, heard atomic.Bool
		o := Options(2)
		o.FS, o.DisableTableStats = failing(c.kind, c.err, &fails), true
		o.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { heard.Store(true) }}
		db, err := pebble.Open("", o)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(db.Set([]byte("key"), nil, nil), db.Flush()); err != nil {
			t.Fatal(err)
		}
		fails.Store(true)
		if _, _, err := db.Get([]byte("key")); err == nil || IsDamage(err) != c.isDamage || heard.Load() != c.isDamage {
			t.Errorf("%s: the read ends with %v, and the listener has heard: %t", name, err, heard.Load())
		}
		db.Close()
	}
}

func TestEveryFailureToWriteATableIsHeldUp(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync} {
		synctest.Test(t, func(t *testing.T) {
			var fails atomic.Bool
			fails.Store(true)
			began := time.Now()
			file, err := failing(kind, syscall.EACCES, &fails).Create("1.sst", vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = file.Write([]byte("x"))
				err = errors.Join(err, file.Sync(), file.Close())
			}
			if err == nil || time.Since(began) != tableRetryPause {
				t.Errorf("operation %d ends with %v after %v", kind, err, time.Since(began))
			}
		})
	}
}
