package nodes

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestTheIndexsLogsTakeRoomOnlyAsTheyAreWritten(t *testing.T) {
	d, err := OpenDisk(t.TempDir(), pebble.DefaultMerger)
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
