package etcdgroup_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

// rows returns the rows of a running node's bucket, each as its file holds it: the key, and then the value.
func (s *story) rows(i int, bucket backend.Bucket) (rows [][]byte) {
	database := s.etcd(i).Backend()
	database.ForceCommit()
	tx := database.ConcurrentReadTx()
	defer tx.RUnlock()
	s.must(tx.UnsafeForEach(bucket, func(key, value []byte) error {
		rows = append(rows, slices.Concat(key, value))
		return nil
	}))
	return rows
}

func (s *story) database(i int) string { return datadir.ToBackendFileName(s.dir(i)) }

// flipEach flips each bit of a row in turn, and calls check while it is flipped.
func (s *story) flipEach(i int, row []byte, check func(bit int)) {
	overwrite := grouptest.Find(s.t, s.database(i), row)
	defer overwrite(row)
	for bit := range 8 * len(row) {
		flipped := bytes.Clone(row)
		flipped[bit/8] ^= 1 << (bit % 8)
		overwrite(flipped)
		check(bit)
	}
}

// flipRunning changes the last bit of some text in the database of a node that is running.
func (s *story) flipRunning(i int, text []byte) {
	s.awaitApplied(i)
	release := s.holdCommits(i)
	defer release()
	flipped := bytes.Clone(text)
	flipped[len(flipped)-1] ^= 1
	grouptest.Find(s.t, s.database(i), text)(flipped)
}

// holdCommits puts a running node's writes in its file, and keeps them from moving there until release is called.
func (s *story) holdCommits(i int) (release func()) {
	database := s.etcd(i).Backend()
	database.ForceCommit()
	database.BatchTx().Lock()
	return database.BatchTx().Unlock
}

func (s *story) awaitApplied(i int) {
	grouptest.Await(s.t, "a member to apply every write", func() bool {
		server := s.Nodes[i].Member.Server()
		return server != nil && server.ReadIndex(s.t.Context()) == nil
	})
}

// apply has the leader apply a transaction, which must do no harm if it is applied twice.
func (s *story) apply(txn *pb.TxnRequest) {
	grouptest.Await(s.t, "a write", func() bool {
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
		defer cancel()
		server := s.Nodes[s.Leader()].Member.Server()
		if server == nil {
			return false
		}
		_, err := server.Txn(ctx, txn)
		return err == nil
	})
}

func putting(key, value string) *pb.TxnRequest {
	put := &pb.PutRequest{Key: []byte(key), Value: []byte(value)}
	return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
}

// puttingMany writes as many rows as etcd compacts at a time.
func puttingMany() *pb.TxnRequest {
	many := new(pb.TxnRequest)
	for n := range 1000 {
		many.Success = append(many.Success, putting(fmt.Sprint("filler-", n), "x").Success...)
	}
	return many
}

func deleting(key string) *pb.TxnRequest {
	remove := &pb.DeleteRangeRequest{Key: []byte(key)}
	return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: remove}}}}
}

// outgrowAPage gives the changes pages of their own. bbolt may read a bucket that is smaller from a copy in memory.
func (s *story) outgrowAPage() { s.apply(putting("filler", strings.Repeat("x", os.Getpagesize()))) }

// outrunTheLog writes so many entries that a member which has missed them needs a copy of the database.
func (s *story) outrunTheLog() {
	var writers sync.WaitGroup
	for range 100 {
		writers.Go(func() {
			for range etcdgroup.CatchUpEntries/100 + 5 {
				s.apply(deleting("absent"))
			}
		})
	}
	writers.Wait()
}

// awaitCopy waits until a node has set its data aside, and serves a fresh copy.
func (s *story) awaitCopy(i int) {
	grouptest.Await(s.t, "the damaged data to be set aside", func() bool { return len(s.aside(i)) > 0 })
	s.check(i)
}

func TestNoFlippedBitOfARunningMembersRowIsBelieved(t *testing.T) {
	s := begin(t, 1)
	s.outgrowAPage()
	s.apply(putting("gone", "soon"))
	both := putting("here", "to stay")
	both.Success = append(both.Success, deleting("gone").Success...)
	s.apply(both)
	s.write(1)
	server := s.Nodes[0].Member.Server()
	changes := func(spared int64) (all string, err error) {
		tx := server.Read(etcdgroup.Lengthy)
		defer tx.End()
		err = server.Changes(tx, 2, tx.Revision()-spared, func(c etcdgroup.Change) error {
			all += fmt.Sprintln(c.Revision, c.Number, string(c.Key), string(c.Value), c.Deleted)
			return nil
		})
		return all, err
	}
	reads := map[string]func() (string, error){
		"etcd's range": func() (string, error) {
			reply, err := server.Range(t.Context(), &pb.RangeRequest{Key: []byte("g"), RangeEnd: []byte("z"), Serializable: true})
			return fmt.Sprint(reply.GetKvs()), err
		},
		"a transaction's range": func() (string, error) {
			tx := server.Read(etcdgroup.Brief)
			defer tx.End()
			found, err := tx.Range([]byte("g"), []byte("z"), etcdgroup.RangeOptions{})
			return fmt.Sprint(found), err
		},
		"the latest changes": func() (string, error) { return changes(0) },
		"earlier changes":    func() (string, error) { return changes(1) },
	}
	rows, want := s.rows(0, etcdgroup.ChangesBucket), map[string]string{}
	for name, read := range reads {
		var err error
		want[name], err = read()
		s.must(err)
	}
	release, refusals := sync.OnceFunc(s.holdCommits(0)), 0
	defer release()
	for _, row := range slices.DeleteFunc(rows, func(row []byte) bool { return bytes.Contains(row, []byte("filler")) }) {
		s.flipEach(0, row, func(bit int) {
			for name, read := range reads {
				if got, err := read(); errors.Is(err, etcdgroup.ErrCorrupt) {
					refusals++
				} else if err != nil || got != want[name] {
					t.Fatalf("with bit %d of %q flipped, %s gives %s (%v), and not %s", bit, row, name, got, err, want[name])
				}
			}
		})
	}
	if refusals < 8*len(rows[0]) {
		t.Errorf("only %d reads met the damage", refusals)
	}
	release()
	// There is no other member to copy from, so this one has gone on serving.
	s.write(1)
	s.check(0)
}

func TestNoFlippedBitOfAStoppedMembersRowIsBelieved(t *testing.T) {
	s := begin(t, 3)
	s.apply(putting("gone", "soon"))
	s.apply(deleting("gone"))
	s.awaitApplied(0)
	changes := s.rows(0, etcdgroup.ChangesBucket)
	slices.Reverse(changes) // A write that was tried twice has left a row that is replaced.
	rows := s.rows(0, schema.Members)
	for _, text := range [][]byte{value(0), []byte("gone")} {
		rows = append(rows, changes[slices.IndexFunc(changes, func(row []byte) bool { return bytes.Contains(row, text) })])
	}
	s.stop(0, 1, 2)
	s.must(etcdgroup.InspectDatabase(s.dir(0)))
	rows = append(rows, []byte("consistent_index\x00\x00\x00\x00\x00\x00\x00"))
	for _, row := range rows {
		s.flipEach(0, row, func(bit int) {
			if etcdgroup.InspectDatabase(s.dir(0)) == nil {
				t.Fatalf("bit %d of %q can flip unseen", bit, row)
			}
		})
	}
}

// The first bytes of a page say how many rows it has, and where each is.
func TestNoFlippedBitOfAPageHidesARow(t *testing.T) {
	s := begin(t, 3)
	for n := range 40 {
		s.apply(putting(fmt.Sprint("filler-", n%30), strings.Repeat("x", 200)))
	}
	s.awaitApplied(0)
	_, err := s.etcd(0).Compact(t.Context(), &pb.CompactionRequest{Revision: s.etcd(0).KV().Rev(), Physical: true})
	s.must(err)
	s.stop(0, 1, 2)
	want := s.storedChanges(0)
	file, err := os.OpenFile(s.database(0), os.O_RDWR, 0)
	s.must(err)
	defer file.Close()

	const headBytes = 16 + 2*16 // a header and two elements
	for _, page := range s.pagesOfChanges(0) {
		for bit := range int64(8 * headBytes) {
			sound := []byte{0}
			_, err := file.ReadAt(sound, page+bit/8)
			s.must(err)
			_, err = file.WriteAt([]byte{sound[0] ^ 1<<(bit%8)}, page+bit/8)
			s.must(err)
			if etcdgroup.InspectDatabase(s.dir(0)) == nil && !slices.Equal(s.storedChanges(0), want) {
				t.Fatalf("bit %d of the page at %d can flip unseen", bit, page)
			}
			_, err = file.WriteAt(sound, page+bit/8)
			s.must(err)
		}
	}
}

func TestASmallBucketThatIsNoLeafIsNotRead(t *testing.T) {
	s := begin(t, 1)
	s.Stop(0)
	// A bucket's name is followed by its root and its sequence, and then by the number and the kind of its page.
	const leaf = 2
	withKind := func(kind uint16) []byte {
		return binary.NativeEndian.AppendUint16(slices.Concat(schema.Alarm.Name(), make([]byte, 3*8)), kind)
	}
	overwrite := grouptest.Find(t, s.database(0), withKind(leaf))
	file, err := os.Open(s.database(0))
	s.must(err)
	defer file.Close()
	for bit := range 16 {
		overwrite(withKind(leaf ^ 1<<bit))
		s.viewDatabase(0, func(tx *bolt.Tx) error {
			if etcdgroup.CheckPages(file, tx.Bucket(schema.Alarm.Name())) == nil {
				return fmt.Errorf("with bit %d flipped, reading it would take all of the machine's memory", bit)
			}
			return nil
		})
		if etcdgroup.InspectDatabase(s.dir(0)) == nil {
			t.Errorf("bit %d can flip unseen", bit)
		}
	}
}

func TestAMemberThatHasLostSightOfAnotherIsCopiedAfresh(t *testing.T) {
	s := begin(t, 3)
	s.Stop(0)
	s.write(1)
	s.stop(1, 2)
	s.dropRow(0, schema.Members, []byte(s.Nodes[2].Addr))
	s.launch(0, 1, 2)
	s.check(0, 1, 2)
	if members := s.etcd(0).Cluster().Members(); len(members) != 3 {
		t.Errorf("it serves, and its members are %v", members)
	}
}

// Each commit stores a new checksum of the members, which must not vouch for what a damaged page has left of them.
func TestAMemberThatLosesSightOfOthersWhileItRunsIsCopiedAfresh(t *testing.T) {
	s := begin(t, 3)
	s.awaitApplied(0)
	database := s.etcd(0).Backend()
	database.ForceCommit()
	others := [][]byte{schema.BackendMemberKey(s.etcd(1).MemberID()), schema.BackendMemberKey(s.etcd(2).MemberID())}
	tx := database.BatchTx()
	tx.Lock()
	for _, other := range others {
		tx.UnsafeDelete(schema.Members, other)
	}
	tx.Unlock()
	s.write(1)
	s.Stop(0)
	if etcdgroup.InspectDatabase(s.dir(0)) == nil {
		t.Fatal("it would start as the only voter")
	}
	s.Launch(0)
	s.awaitCopy(0)
}

// etcd skips every entry up to the one that its database names as applied.
func TestAMemberWhoseAppliedIndexHasFlippedSkipsNoWrite(t *testing.T) {
	s := begin(t, 3)
	s.stop(0, 1, 2)
	s.flip(2, "member/snap/db", []byte("consistent_index\x00\x00\x00\x00\x00"))
	s.launch(0, 1, 2)
	s.check(0, 1, 2)
	s.write(3)
	s.awaitApplied(2)
	s.check(2)
}

// Each member decides a condition for itself. That reads no row, so it is the next read that meets the damage.
func TestAFollowerThatMeetsADamagedRevisionIsCopiedAfresh(t *testing.T) {
	s := begin(t, 3)
	s.outgrowAPage()
	victim := (s.Leader() + 1) % 3
	s.awaitApplied(victim)
	found, err := s.Nodes[victim].Member.Server().Range(t.Context(), &pb.RangeRequest{Key: key(0), Serializable: true})
	s.must(err)
	// A key is followed by the tag and value of the revision that created it, and those of the one that last wrote it.
	revision := found.Kvs[0].ModRevision
	s.flipRunning(victim, append(key(0), 2<<3, byte(found.Kvs[0].CreateRevision), 3<<3, byte(revision)))

	txn := putting(string(key(s.acked)), string(value(s.acked)))
	txn.Compare = []*pb.Compare{{Key: key(0), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
	s.apply(txn)
	s.awaitApplied(victim)
	server := s.Nodes[victim].Member.Server()
	if found, err = server.Range(t.Context(), &pb.RangeRequest{Key: key(s.acked), Serializable: true}); len(found.GetKvs()) != 1 {
		t.Fatalf("it has not made the write that the others made: %v", err)
	}
	s.acked++
	if found, err = server.Range(t.Context(), &pb.RangeRequest{Key: key(0), Serializable: true}); !errors.Is(err, etcdgroup.ErrCorrupt) {
		t.Fatalf("the damaged row is read as %v, %v", found, err)
	}
	s.awaitCopy(victim)
}

// A copy of a damaged disk would be a second witness against the sound one.
func TestADamagedLeaderIsNotCopied(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"while it runs": false, "after a power cut": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			s.Stop(2)
			s.outrunTheLog()
			leader := s.Leader()
			if restarts {
				s.Stop(1 - leader)
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				s.etcd(leader).Txn(ctx, deleting("absent")) // It fails, and leaves this log the longest.
				s.Stop(leader)
				s.flip(leader, "member/snap/db", value(1))
				s.launch(0, 1)
			} else {
				s.flipRunning(leader, value(1))
			}
			s.Launch(2)
			s.check(2, 1-leader)
			if len(s.aside(2)) > 0 || len(s.aside(1-leader)) > 0 {
				t.Error("a member with a sound disk gave up its data")
			}
		})
	}
}

// A bit has flipped where no one reads, and is met once another member has been wiped. The third could not admit either alone.
func TestADamagedMemberVotesUntilTheOthersCanSpareIt(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]int{"it leads": 0, "it follows": 1} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			s.outgrowAPage()
			s.outrunTheLog()
			leader := s.Leader()
			damaged, sound, wiped := (leader+after)%3, (leader+1-after)%3, (leader+2)%3
			s.Stop(wiped)
			s.wipe(wiped)
			s.flipRunning(damaged, value(1))
			member := s.Nodes[damaged].Member
			if _, err := member.Server().Range(t.Context(), &pb.RangeRequest{Key: key(1), Serializable: true}); !errors.Is(err, etcdgroup.ErrCorrupt) {
				t.Fatalf("reading the damaged row: %v", err)
			}
			grouptest.Await(t, "the damaged member to stop serving", func() bool { return member.Server() == nil })
			time.Sleep(time.Second) // for it to stop voting, if it would
			s.write(3)
			if member.Server() != nil {
				t.Error("it serves again")
			}
			s.Launch(wiped)
			s.awaitCopy(damaged)
			s.check(sound, wiped)
		})
	}
}

// A comparison of their data shows both their damage, one just after the other. Neither may count on one that is leaving.
func TestOfTwoDamagedMembersOneGoesOnVoting(t *testing.T) {
	t.Parallel()
	for _, between := range []time.Duration{0, 50 * time.Millisecond} {
		t.Run(between.String(), func(t *testing.T) {
			s := begin(t, 3)
			damaged := s.followers()
			for _, i := range slices.Backward(damaged) {
				s.Nodes[i].Member.Distrust(etcdgroup.ErrCorrupt)
				time.Sleep(between)
			}
			for _, i := range damaged {
				s.awaitCopy(i)
			}
		})
	}
}

func TestTwoDamagedMembersOfFiveVoteForAsLongAsTwoOthersAreDown(t *testing.T) {
	s := begin(t, 5)
	followers := s.followers()
	damaged, down := followers[:2], followers[2:]
	s.stop(down...)
	for _, i := range damaged {
		s.Nodes[i].Member.Distrust(etcdgroup.ErrCorrupt)
	}
	time.Sleep((etcdgroup.UselessProbes + 2) * timeouts.Probe) // for them to stop voting, if they would
	s.write(3)
	s.launch(down...)
	for _, i := range damaged {
		s.awaitCopy(i)
	}
	s.check(down...)
}

// A group of one has two voters while it is being moved. No quorum of those does without the one that is damaged.
func TestADamagedMemberOfTwoIsCopiedAfresh(t *testing.T) {
	t.Parallel()
	for name, shrinks := range map[string]bool{"both are planned": false, "it alone is planned": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 2)
			damaged, plan := s.followers()[0], s.Plan()
			s.Nodes[damaged].Member.Distrust(etcdgroup.ErrCorrupt)
			if shrinks {
				plan.Revision, plan.Peers = plan.Revision+1, plan.Peers[damaged:damaged+1]
				s.SetPlan(plan)
			}
			s.awaitCopy(damaged)
			grouptest.Await(t, "the group to be as planned", func() bool { return s.reports(damaged).Matches(plan) })
			s.write(3)
			s.catchUp(damaged)
			s.check(damaged)
		})
	}
}

// A newcomer is sent a short log from its start, and meets damage on the way. Its note must still outrank the former members' word.
func TestAMemberOfTwoThatIsDamagedWhileItIsCopiedKeepsItsNote(t *testing.T) {
	t.Parallel()
	aQuietMoment(t, "the log stayed short", func() bool { return damageANewcomer(t) })
}

// damageANewcomer reports false if a busy machine's retries made the log so long that etcd sent a whole copy.
func damageANewcomer(t *testing.T) bool {
	s := &story{Group: grouptest.Start(t, 3), t: t}
	s.write(3)
	s.stop(1, 2)
	s.recoverAt(time.Now(), 0)
	s.write(1)
	partWay := s.etcd(0).AppliedIndex()
	s.write(3)
	before := s.etcd(0).AppliedIndex()
	s.Nodes[0].Member.SendNoEntryAfter(partWay)
	s.Launch(1)
	member := s.Nodes[1].Member
	var known etcdgroup.Membership
	var last uint64
	defer func() { t.Logf("the newcomer was to stop at entry %d, and came to %d with %+v", partWay, last, known) }()
	grouptest.Await(t, "the newcomer to stop part of the way, as one of two", func() bool {
		known = member.Applied()
		_, last = member.Position()
		return known.Applied == partWay && len(known.Members) == 2 || last > partWay
	})
	if last > partWay {
		return false
	}
	member.Distrust(etcdgroup.ErrCorrupt)
	s.stop(0, 1)
	if known := s.launchAlone(1).Membership; known.Applied < before {
		t.Errorf("it was admitted after entry %d, and has gone back to %+v", before, known)
	}
	s.launch(0, 2)
	s.check(0, 1, 2)
	return true
}

// followers returns the nodes that do not lead, in the order of their members' IDs.
func (s *story) followers() (nodes []int) {
	for i := range s.Nodes {
		nodes = append(nodes, i)
	}
	leader := s.Leader()
	nodes = slices.Delete(nodes, leader, leader+1)
	slices.SortFunc(nodes, func(a, b int) int { return cmp.Compare(s.etcd(a).MemberID(), s.etcd(b).MemberID()) })
	return nodes
}

// It has the best log, so it is elected. No checksum shows what is wrong, and two copies of it would vouch for each other.
func TestADamagedMemberThatStillVotesIsNotCopied(t *testing.T) {
	s := begin(t, 3)
	s.catchUp(1)
	s.Stop(1)
	s.outrunTheLog()
	damages["database that has gone astray"](s, 0)
	s.Stop(2)
	s.wipe(2)
	s.Nodes[0].Member.Distrust(etcdgroup.ErrCorrupt)
	s.launch(1, 2)
	grouptest.Await(t, "the damaged member to leave", func() bool {
		if s.Nodes[1].Member.Server() != nil {
			s.check(1)
		}
		return s.reports(1)[s.Nodes[0].Addr].Phase == etcdgroup.Waiting
	})
	grouptest.Await(t, "a recovery from the member that is sound", func() bool {
		_, _ = etcdgroup.Recover(t.Context(), s.Nodes[1].Client, s.ID, s.Plan().Addrs(), "") // It is refused while that restarts.
		return s.Nodes[1].Member.Server() != nil
	})
	s.check(0, 1, 2)
}

// It has the best log, and votes on for a while in case the others come back.
func TestNoRecoveryStartsFromADamagedMemberThatStillVotes(t *testing.T) {
	s := begin(t, 3)
	s.stop(1, 2)
	s.Nodes[0].Member.Distrust(etcdgroup.ErrCorrupt)
	grouptest.Await(t, "the group to be stuck", func() bool { return s.reports(0).Stuck() })
	grouptest.Await(t, "a recovery to find no survivor", func() bool {
		_, err := etcdgroup.Recover(t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), "")
		if err == nil {
			t.Fatal("it has been recovered from data that cannot be trusted")
		}
		return errors.Is(err, etcdgroup.ErrNoSurvivor)
	})
}

// The only other member to answer has missed writes, which a recovery would then lose.
func TestADamagedMemberThatStillVotesIsNoPartOfAMajorityToRecoverFrom(t *testing.T) {
	s := begin(t, 3)
	s.catchUp(1)
	s.Stop(1)
	s.write(5)
	s.catchUp(0)
	s.Stop(2)
	s.Launch(1)
	grouptest.Await(t, "a majority to recover from", func() bool { return s.reports(1).MajorityHasData() })
	s.Nodes[0].Member.Distrust(etcdgroup.ErrCorrupt)
	if s.reports(1).MajorityHasData() {
		t.Error("the operator would be told that a recovery loses nothing")
	}
}

// Such a copy would end the receiver's process, and after each restart the leader would send another.
func TestACopyThatEtcdCannotLoadIsRefused(t *testing.T) {
	s := begin(t, 1)
	grouptest.Await(t, "etcd to store its version", func() bool { return len(s.rows(0, schema.Cluster)) > 0 })
	tx := s.etcd(0).Backend().BatchTx()
	tx.Lock()
	tx.UnsafePut(schema.MembersRemoved, []byte("c0ffee"), []byte("removed"))
	tx.UnsafePut(schema.Alarm, []byte("\x08\x7f\x10\x01"), nil)
	tx.Unlock()
	s.Stop(0)
	sound, err := os.ReadFile(s.database(0))
	s.must(err)
	accepts := func(data []byte) bool {
		path := filepath.Join(t.TempDir(), "copy")
		s.must(os.WriteFile(path, data, 0o600))
		return etcdgroup.InspectCopy(path) == nil
	}
	if !accepts(sound) {
		t.Fatal("a sound copy is refused")
	}
	for _, flip := range [][2]string{
		{"clusterVersion3.", "clusterVersion7."},
		{"clusterVersion3.", "clusterVersion3/"},
		{"c0ffee", "c0ffeg"},
		{"\x08\x7f\x10\x01", "\x08\x7f\x10\x81"},
		{"members_removed", "members_removee"},
	} {
		if accepts(bytes.ReplaceAll(sound, []byte(flip[0]), []byte(flip[1]))) {
			t.Errorf("a copy is accepted with %q for %q", flip[1], flip[0])
		}
	}
	s.viewDatabase(0, func(tx *bolt.Tx) error {
		const countAt = 8 + 2 // after the page's number and kind
		at := int(tx.Cursor().Bucket().Root())*tx.DB().Info().PageSize + countAt
		for count := range binary.NativeEndian.Uint16(sound[at:]) {
			hollow := bytes.Clone(sound)
			binary.NativeEndian.PutUint16(hollow[at:], count)
			if accepts(hollow) {
				t.Errorf("a copy is accepted whose root page shows %d buckets", count)
			}
		}
		return nil
	})
}

func TestDamageThatHasBeenReplacedIsHarmless(t *testing.T) {
	s := begin(t, 3)
	s.apply(putting("x", "replaced by and by"))
	s.apply(putting("x", "the latest"))
	s.awaitApplied(0)
	s.stop(0, 1, 2)
	s.flip(0, "member/snap/db", []byte("replaced by and by"))
	s.wipe(1)
	s.wipe(2)
	s.launchAlone(0)
	_, err := etcdgroup.Recover(t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), "")
	s.must(err)
	s.launch(1, 2)
	s.check(0, 1, 2)

	server := s.Nodes[0].Member.Server()
	tx := server.Read(etcdgroup.Lengthy)
	defer tx.End()
	if err := server.Changes(tx, 1, tx.Revision(), func(etcdgroup.Change) error { return nil }); !errors.Is(err, etcdgroup.ErrCompacted) {
		t.Errorf("reading the damaged history: %v", err)
	}
}

func TestAnOnlyVoterServesWhatIsSound(t *testing.T) {
	s := begin(t, 1)
	s.Stop(0)
	s.flip(0, "member/snap/db", value(1))
	s.Restart(0)
	for n, want := range []error{nil, etcdgroup.ErrCorrupt, nil} {
		if _, err := s.Nodes[0].Member.Server().Range(t.Context(), &pb.RangeRequest{Key: key(n)}); !errors.Is(err, want) {
			t.Errorf("reading %s: %v", key(n), err)
		}
	}
	s.write(1)
}

// A ref that looked absent would have its packs taken for orphans.
func TestAnOnlyVoterThatCannotTellWhatItHasLostDoesNotServe(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(s *story){
		"a key": func(s *story) { s.flip(0, "member/snap/db", []byte("key-")) },
		"a row": func(s *story) { s.dropRow(0, etcdgroup.ChangesBucket, value(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 1)
			s.Stop(0)
			repair := s.copyDisk(0)
			damage(s)
			s.Launch(0)
			s.staysDown(0)
			if !s.Nodes[0].Host.Stores(s.ID) {
				t.Error("it has given up the only copy")
			}
			s.Stop(0)
			repair()
			s.Launch(0)
			s.check(0)
		})
	}
}

func TestARowCannotBeLostUnseenDuringACompaction(t *testing.T) {
	s := begin(t, 1)
	for range 10 {
		s.apply(puttingMany())
	}
	s.must(s.Nodes[0].Member.Server().Compact(t.Context(), s.etcd(0).KV().Rev()))
	snapshot, file := s.etcd(0).Backend().Snapshot(), new(bytes.Buffer)
	_, err := snapshot.WriteTo(file)
	s.must(errors.Join(err, snapshot.Close()))
	s.Stop(0)
	s.must(os.WriteFile(s.database(0), file.Bytes(), 0o600))
	s.must(etcdgroup.InspectDatabase(s.dir(0)))
	s.dropRow(0, etcdgroup.ChangesBucket, value(1))
	if etcdgroup.InspectDatabase(s.dir(0)) == nil {
		t.Error("the loss is not seen")
	}
}

func TestACompactionThatIsCutShortIsResumed(t *testing.T) {
	s := begin(t, 1)
	for range 40 {
		s.apply(puttingMany())
	}
	compacted := s.etcd(0).KV().Rev()
	s.must(s.Nodes[0].Member.Server().Compact(t.Context(), compacted))
	s.Restart(0)
	old := &pb.RangeRequest{Key: []byte("filler-0"), Revision: compacted - 1}
	if _, err := s.Nodes[0].Member.Server().Range(t.Context(), old); !errors.Is(err, etcdgroup.ErrCompacted) {
		t.Errorf("reading what was to be compacted: %v", err)
	}
	grouptest.Await(t, "the old rows to go", func() bool { return len(s.rows(0, etcdgroup.ChangesBucket)) < 2*len(puttingMany().Success) })
	s.Stop(0)
	s.must(etcdgroup.InspectDatabase(s.dir(0)))
}

func TestADatabaseThatIsCompactedUpToADeletionIsSound(t *testing.T) {
	s := begin(t, 1)
	s.apply(putting("gone", "soon"))
	s.apply(deleting("gone"))
	_, err := s.etcd(0).Compact(t.Context(), &pb.CompactionRequest{Revision: s.etcd(0).KV().Rev(), Physical: true})
	s.must(err)
	s.Stop(0)
	s.must(etcdgroup.InspectDatabase(s.dir(0)))
	s.flip(0, "member/snap/db", []byte("finishedCompactRev\x00\x00\x00\x00\x00"))
	if err := etcdgroup.InspectDatabase(s.dir(0)); err == nil || !strings.Contains(err.Error(), "compacted") {
		t.Errorf("with a compaction far in the future: %v", err)
	}
}

// A wrong tally would condemn every member at once, after a power cut.
func TestADatabaseIsSoundWhereverACompactionIsCutShort(t *testing.T) {
	s := begin(t, 1)
	for round := range 6 {
		for range 3 {
			s.apply(puttingMany())
			s.apply(deleting("filler-1"))
		}
		for _, spared := range []int64{2, 0} {
			_, err := s.etcd(0).Compact(t.Context(), &pb.CompactionRequest{Revision: s.etcd(0).KV().Rev() - spared, Physical: round%3 == 2})
			s.must(err)
		}
		if round%2 == 0 {
			s.write(1)
			s.must(s.Nodes[0].Member.Server().Defragment())
		}
		for range 2 { // The second run may resume the compaction.
			s.Stop(0)
			s.must(etcdgroup.InspectDatabase(s.dir(0)))
			s.Restart(0)
		}
	}
}

// One of the two has gone astray, and neither can tell which.
func TestTwoMembersThatDifferStopServingUntilAThirdDecides(t *testing.T) {
	s := begin(t, 3)
	s.catchUp(0, 1, 2)
	s.Stop(2)
	s.catchUp(0, 1)
	damages["database that has gone astray"](s, 1)
	s.write(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s.Nodes[1].Member.Scrub(ctx)
	if ctx.Err() != nil {
		t.Fatal("the member goes on serving")
	}
	grouptest.Await(t, "the member to stop", func() bool { return s.Nodes[1].Member.Server() == nil })
	s.Launch(2)
	s.check(0, 1, 2)
}

// A leader whose revisions differ from its followers' acknowledges swaps that they do not apply.
func TestADamagedPlanMakesNoMemberDecideOtherwise(t *testing.T) {
	s := begin(t, 3)
	leader := s.Leader()
	member, damaged, follower := s.Nodes[leader].Member, s.etcd(leader).KV(), (leader+1)%3
	grouptest.Await(t, "a plan", func() bool { return member.Adopt(t.Context(), 77773) })
	s.flipRunning(leader, []byte("00077773"))
	member.Adopt(t.Context(), 5)
	revision := damaged.Rev()
	s.catchUp(follower)
	if others := s.etcd(follower).KV().Rev(); others < revision {
		t.Errorf("the damaged member is at revision %d, and the others at %d", revision, others)
	}
}

func TestADamagedNameOfABucketStopsARunningMemberAndNotItsProcess(t *testing.T) {
	const inChild = "COPPICE_TEST_MAY_CRASH"
	if os.Getenv(inChild) == "" {
		knownbug.Expect(t, "damage-ends-the-process", "has ended with exit status 2")
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1", "TMPDIR="+t.TempDir())
		if output, err := child.CombinedOutput(); err != nil && bytes.Contains(output, []byte("storage/backend")) {
			t.Fatalf("the process has ended with %v", err)
		} else if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	s := begin(t, 3)
	s.catchUp(1)
	s.flipRunning(1, schema.MembersRemoved.Name())
	s.write(3)
	s.Restart(1)
	s.check(0, 1, 2)
}
