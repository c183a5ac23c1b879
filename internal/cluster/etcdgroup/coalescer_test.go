package etcdgroup

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

// leaderOfThree has follower 2, whom it needs, and the spare 3. Member 4 is being probed.
type leaderOfThree struct {
	*coalescer
	t    *testing.T
	sent chan string
}

func withLeaderOfThree(t *testing.T, test func(leaderOfThree)) {
	synctest.Test(t, func(t *testing.T) {
		r := recorder{sent: make(chan string, 16)}
		roleOf := func(id uint64) role { return roleAmong([]standing{{3, 7}, {2, 7}}, 3, id) }
		test(leaderOfThree{&coalescer{Transporter: r, roleOf: roleOf, held: map[uint64]*raftpb.Message{}}, t, r.sent})
	})
}

func (l leaderOfThree) append(to, after, commit uint64, entries ...*raftpb.Entry) {
	l.Send([]*raftpb.Message{{Type: raftpb.MsgApp.Enum(), To: &to, Index: &after, Commit: &commit, Entries: entries}})
}

func (l leaderOfThree) beat(to, commit uint64, context ...byte) {
	l.Send([]*raftpb.Message{{Type: raftpb.MsgHeartbeat.Enum(), To: &to, Commit: &commit, Context: context}})
}

func (l leaderOfThree) expect(want ...string) {
	l.t.Helper()
	var got []string
	for len(l.sent) > 0 {
		got = append(got, <-l.sent)
	}
	if !slices.Equal(got, want) {
		l.t.Errorf("sent %q, want %q", got, want)
	}
}

// becomeBusy sends the spare entry 8, which comes after a pause and so goes at once.
func (l leaderOfThree) becomeBusy() {
	l.append(3, 7, 7, new(raftpb.Entry))
	l.expect("MsgApp to 3: 1 after 7, commit 7")
}

func TestANoticeOfCommitGoesOnlyIfNoOtherMessageSaysTheSame(t *testing.T) {
	withLeaderOfThree(t, func(l leaderOfThree) {
		l.append(2, 7, 7)
		l.append(2, 7, 7, new(raftpb.Entry))
		l.expect("MsgApp to 2: 1 after 7, commit 7")

		l.append(2, 8, 8)
		l.append(3, 8, 8)
		l.append(4, 5, 8)
		l.expect("MsgApp to 4: 0 after 5, commit 8")
		l.beat(2, 8)
		l.beat(3, 7)
		l.expect("MsgHeartbeat to 2: 0 after 0, commit 8", "MsgApp to 3: 0 after 8, commit 8", "MsgHeartbeat to 3: 0 after 0, commit 7")
	})
}

func TestASpareFollowerGetsCommittedEntriesInPlaceOfItsHeartbeat(t *testing.T) {
	withLeaderOfThree(t, func(l leaderOfThree) {
		l.becomeBusy()
		for last := uint64(8); last < 11; last++ {
			l.append(3, last, last, new(raftpb.Entry))
			time.Sleep(time.Millisecond)
			l.append(3, last+1, last+1)
			time.Sleep(timeouts.Tick / 4)
		}
		l.expect()
		l.beat(3, 8)
		l.expect("MsgApp to 3: 3 after 8, commit 11")

		l.append(3, 11, 11, new(raftpb.Entry))
		l.beat(3, 11, 'r') // A read waits for the answer to this one.
		l.expect("MsgApp to 3: 1 after 11, commit 11", "MsgHeartbeat to 3: 0 after 0, commit 11")
	})
}

func TestASpareFollowerGetsAnEntryThatIsOverdueOrLarge(t *testing.T) {
	withLeaderOfThree(t, func(l leaderOfThree) {
		l.becomeBusy()
		l.append(3, 8, 8, new(raftpb.Entry))
		l.expect()
		time.Sleep(2 * overdueMargin)
		l.expect("MsgApp to 3: 1 after 8, commit 8")

		l.append(3, 9, 9, new(raftpb.Entry))
		l.append(3, 10, 9, &raftpb.Entry{Data: make([]byte, maxHeldBytes)})
		l.expect("MsgApp to 3: 2 after 9, commit 9")
	})
}

func TestAppendsThatDoNotFollowEachOtherAreNotJoined(t *testing.T) {
	withLeaderOfThree(t, func(l leaderOfThree) {
		l.becomeBusy()
		l.append(3, 8, 8, new(raftpb.Entry))
		l.append(3, 10, 8, new(raftpb.Entry))
		l.beat(3, 8)
		l.expect("MsgApp to 3: 1 after 8, commit 8", "MsgApp to 3: 1 after 10, commit 8")
	})
}

func TestOnlyFollowersThatAQuorumCanDoWithoutAreSpare(t *testing.T) {
	for name, c := range map[string]struct {
		inStep []standing
		voters int
		spares []uint64
	}{
		"the one that lags":       {[]standing{{2, 5}, {3, 6}}, 3, []uint64{2}},
		"the other is probed":     {[]standing{{2, 5}}, 3, nil},
		"one is being replaced":   {[]standing{{2, 6}, {3, 6}, {4, 6}}, 4, []uint64{4}},
		"five":                    {[]standing{{2, 5}, {3, 6}, {4, 6}, {5, 7}}, 5, []uint64{2, 4}},
		"five, and two are ahead": {[]standing{{2, 5}, {3, 9}, {5, 9}}, 5, []uint64{2}},
	} {
		spares := slices.DeleteFunc([]uint64{2, 3, 4, 5}, func(id uint64) bool { return roleAmong(c.inStep, c.voters, id) != spare })
		if !slices.Equal(spares, c.spares) {
			t.Errorf("%s: %v are spare, want %v", name, spares, c.spares)
		}
	}
}
