package nodes

import (
	"bytes"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestTheIndexsLogsTakeRoomOnlyAsTheyAreWritten(t *testing.T) {
	d, err := OpenDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	for range 4 {
		if err := errors.Join(d.db.Flush(), d.db.Delete([]byte("absent"), pebble.Sync)); err != nil {
			t.Fatal(err)
		}
	}
	logs, _ := filepath.Glob(d.path(pebbleDir, "*.log"))
	if len(logs) == 0 {
		t.Fatal("there is no log")
	}
	for _, log := range logs {
		var stat syscall.Stat_t
		if syscall.Stat(log, &stat) == nil && stat.Blocks*512 > memTableBytes/2 { // An old log may just have gone.
			t.Errorf("a log of %d bytes takes %d blocks", stat.Size, stat.Blocks)
		}
	}
}

func TestACommitThatFindsTheDiskFullEndsOnceThereIsRoom(t *testing.T) {
	dir, key, value := spacetest.SmallDisk(t, 8), []byte("key"), bytes.Repeat([]byte("0123456"), 10_000)
	d, err := OpenDisk(dir)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(300*time.Millisecond, spacetest.Fill(t, dir))
	if err := errors.Join(d.db.Set(key, value, pebble.Sync), d.Close()); err != nil {
		t.Fatal(err)
	}
	if d, err = OpenDisk(dir); err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	stored, closer, err := d.db.Get(key)
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	if !bytes.Equal(stored, value) {
		t.Error("the log has another value")
	}
}
