package reflog_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestANodeThatHasHeardNoOtherClockReportsNoGap(t *testing.T) {
	w := newWorld(t)
	w.toggle(3)
	server := rpc.NewServer(rpctest.Credentials(t))
	defer server.Close()
	clock.Suppose(0, 0, func() { // That puts the usual clock back afterwards.
		clock.Start("", w, nil, server)
		w.expectLog(w.wanted)
	})
}
