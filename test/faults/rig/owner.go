package rig

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
)

// owner finds the node that dialled a connection, whose traffic is encrypted and whose address is the
// same as every other node's. The kernel knows its socket, and which process has that open.
func (c *Cluster) owner(accepted net.Conn) *Node {
	socket := socketOf(accepted.RemoteAddr().(*net.TCPAddr).Port, accepted.LocalAddr().(*net.TCPAddr).Port)
	c.mu.Lock()
	nodes := slices.Clone(c.all)
	c.mu.Unlock()
	for _, n := range nodes {
		dir := fmt.Sprintf("/proc/%d/fd/", n.pid.Load())
		files, _ := os.ReadDir(dir) // a node that is down owns nothing
		for _, file := range files {
			if target, err := os.Readlink(dir + file.Name()); err == nil && target == socket {
				return n
			}
		}
	}
	return nil
}

// socketOf names the socket at the near end of a loopback connection as /proc/PID/fd does.
func socketOf(nearPort, farPort int) string {
	const inodeField = 9
	table, err := os.Open("/proc/net/tcp")
	if err != nil {
		return ""
	}
	defer table.Close()
	ends := fmt.Sprintf(":%04X 0100007F:%04X 01 ", nearPort, farPort)
	for rows := bufio.NewScanner(table); rows.Scan(); {
		if strings.Contains(rows.Text(), ends) {
			return "socket:[" + strings.Fields(rows.Text())[inodeField] + "]"
		}
	}
	return ""
}
