package rig

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// socketTable says which node has the near end of each connection. A large cluster has thousands, and all
// are asked about when a partition begins, so they share one look at /proc.
type socketTable struct {
	mu     sync.Mutex
	taken  time.Time
	owners map[string]*Node // by the two ends, as /proc/net/tcp spells them
}

// owner finds the node that dialled a connection, whose traffic is encrypted and whose address is the
// same as every other node's. The kernel knows its socket, and which process has that open.
func (c *Cluster) owner(l *link, asked time.Time) *Node {
	ends := spell(l.near.RemoteAddr()) + " " + spell(l.near.LocalAddr())
	c.socketTable.mu.Lock()
	defer c.socketTable.mu.Unlock()
	// An earlier table may know another connection with the same ports, and any may have missed a row.
	if c.socketTable.taken.Before(l.accepted) || c.socketTable.owners[ends] == nil && c.socketTable.taken.Before(asked) {
		c.socketTable.taken = time.Now()
		c.socketTable.owners = connections(c.sockets())
	}
	return c.socketTable.owners[ends]
}

// spell writes one end of a connection as /proc/net/tcp does.
func spell(end net.Addr) string {
	address := end.(*net.TCPAddr)
	return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(address.IP.To4()), address.Port)
}

// sockets returns the owner of every socket that a node has open, by its inode.
func (c *Cluster) sockets() map[string]*Node {
	c.mu.Lock()
	nodes := slices.Clone(c.all)
	c.mu.Unlock()
	owners := map[string]*Node{}
	for _, n := range nodes {
		dir := fmt.Sprintf("/proc/%d/fd/", n.pid.Load())
		files, _ := os.ReadDir(dir) // a node that is down owns nothing
		for _, file := range files {
			target, _ := os.Readlink(dir + file.Name()) // it may just have been closed
			if inode, ok := strings.CutPrefix(target, "socket:["); ok {
				owners[strings.TrimSuffix(inode, "]")] = n
			}
		}
	}
	return owners
}

// connections returns the owners of those sockets that are connected, by their ends.
func connections(sockets map[string]*Node) map[string]*Node {
	const near, far, state, inode, established = 1, 2, 3, 9, "01"
	table, _ := os.ReadFile("/proc/net/tcp") // without it no one is known, and no partition lets anything by
	owners := map[string]*Node{}
	for line := range strings.Lines(string(table)) {
		if row := strings.Fields(line); len(row) > inode && row[state] == established {
			owners[row[near]+" "+row[far]] = sockets[row[inode]]
		}
	}
	return owners
}
