package node

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestADiskOnWhichTheProbeCannotBeMadeHasFailedUntilItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{cfg: &Config{Dir: t.TempDir() + "/absent"}, server: rpc.NewServer(rpctest.Credentials(t))}
		defer n.server.Close()
		defer n.stop()
		n.background(n.timeDisk)
		time.Sleep(2 * diskTimeout)
		if !n.diskFailed() {
			t.Error("a disk that takes no file is in order")
		}
		// A bad file in the probe's place says nothing of the disk.
		if err := os.MkdirAll(n.path(probeFile), 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(diskTimeout)
		if n.diskFailed() {
			t.Error("the disk has still failed")
		}
	})
}
