package rpc_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestABulkConnectionWhosePacketsVanishIsGivenUp(t *testing.T) {
	t.Parallel()
	client, _, port := pair(t)
	call := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := client.CallBulk(ctx, port.Addr, "echo", nil)
		return err
	}
	rpctest.Eventually(t, "a call passes", func() bool { return call() == nil })
	raw, err := client.PatientBulkSocket(port.Addr).(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err != nil {
		t.Skip("this kernel cannot filter a socket:", err)
	}
	if err := call(); !errors.Is(err, rpc.ErrNoReply) || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the call ended with %v", err)
	}
	rpctest.Eventually(t, "a new connection is made", func() bool { return call() == nil })
}
