package etcdgroup

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestALargeAppendIsSplitIntoOnesThatFollowEachOther(t *testing.T) {
	whole := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(9)), LogTerm: new(uint64(1)), Index: new(uint64(10)), Commit: new(uint64(8))}
	for i := range uint64(5) {
		whole.Entries = append(whole.Entries, &raftpb.Entry{Term: new(2 + i), Index: new(11 + i), Data: make([]byte, deliveryBytes/2)})
	}
	var got []string
	for _, m := range split(whole) {
		got = append(got, fmt.Sprintf("term %d, commit %d: %d after %d/%d", m.GetTerm(), m.GetCommit(), len(m.Entries), m.GetLogTerm(), m.GetIndex()))
	}
	want := []string{"term 9, commit 8: 2 after 1/10", "term 9, commit 8: 2 after 3/12", "term 9, commit 8: 1 after 5/14"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
