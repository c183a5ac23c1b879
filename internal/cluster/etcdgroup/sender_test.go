package etcdgroup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"google.golang.org/protobuf/encoding/protowire"
)

type recorder struct {
	rafthttp.Transporter
	sent chan string
}

func (r recorder) Send(messages []*raftpb.Message) {
	for _, m := range messages {
		r.sent <- fmt.Sprintf("%v to %d: %d after %d, commit %d", m.GetType(), m.GetTo(), len(m.Entries), m.GetIndex(), m.GetCommit())
	}
}

func TestAProbeWithSideloadsIsNotRepeatedWhileItMayBeOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heartbeats = 100
		r := recorder{sent: make(chan string, 2*heartbeats)}
		c := &sender{keeper: new(keeper), dozer: new(dozer), creds: rpctest.Credentials(t), Transporter: r}
		c.keeper.proposed.Store("pack", new(make([]byte, fastLinkBytes)))
		entry := &raftpb.Entry{Data: protowire.AppendString(protowire.AppendTag(nil, nameField, protowire.BytesType), "pack")}
		send := func(index uint64) {
			c.Send([]*raftpb.Message{{Type: raftpb.MsgApp.Enum(), To: new(uint64(2)), Index: &index, Entries: []*raftpb.Entry{entry}}})
		}
		for range heartbeats {
			send(7)
			time.Sleep(100 * time.Millisecond)
		}
		if len(r.sent) != 4 {
			t.Errorf("it was sent %d times, and not after 0, 1, 3 and 7 s", len(r.sent))
		}
		before := len(r.sent)
		if send(8); len(r.sent) == before {
			t.Error("the next append was held back too")
		}
	})
}
