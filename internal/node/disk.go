package node

import (
	"context"
	"log/slog"
	"os"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/wait"
)

const (
	// probeFile is overwritten in place, so that to sync it costs the disk one write.
	probeFile      = "disk-probe"
	probeBytes     = 4096
	probeDiskEvery = 100 * time.Millisecond
)

// timeDisk keeps measuring how long a synced write takes, for peers to judge this node's health by. Real
// writes would not do, since a node that is judged slow is sent few.
func (n *node) timeDisk(ctx context.Context) {
	file, err := os.OpenFile(n.path(probeFile), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		slog.Warn("cannot time the disk, so other nodes will not notice if it is slow", "error", err)
		return
	}
	defer file.Close()
	block := make([]byte, probeBytes)
	for wait.For(ctx, probeDiskEvery) {
		// The stores find a disk that fails, and say so.
		n.server.TimeDisk(func() { _, _ = file.WriteAt(block, 0) })
	}
}
