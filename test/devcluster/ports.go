package devcluster

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// A cluster takes a block of ports, below those that the kernel gives to outgoing connections.
const (
	firstPort  = 2000
	lastPort   = 19999
	blockPorts = 1000

	// portLockPath ignores TMPDIR, because ports belong to the whole machine.
	portLockPath = "/tmp/coppice-ports-%d.lock"
)

// ReservePorts returns the first port of a free block, waiting for one if need be. A file lock holds
// the block until the test ends, so that no other test takes the ports of a node that is down.
func ReservePorts(t testing.TB) int {
	t.Helper()
	leaseCores(t, coresFor(3)) // A test that starts its nodes itself is counted too, though they may run anywhere.
	for deadline := time.Now().Add(10 * timeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		for port := firstPort; port < lastPort; port += blockPorts {
			file, err := lock(fmt.Sprintf(portLockPath, port), syscall.LOCK_NB)
			if err != nil {
				continue
			}
			if blockIsFree(port) {
				t.Cleanup(func() { file.Close() })
				return port
			}
			file.Close()
		}
	}
	t.Fatalf("no block of %d ports is free between %d and %d", blockPorts, firstPort, lastPort)
	return 0
}

func blockIsFree(first int) bool {
	for port := first; port < first+blockPorts; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

// lock takes an exclusive lock that lasts until the file is closed.
func lock(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDONLY, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
