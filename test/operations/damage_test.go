package operations

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/test/devcluster"
)

// leaderHolding returns a group's leader and its database, once that file holds a text. etcd writes it a moment late.
func (s *site) leaderHolding(group int, text []byte) (leader *devcluster.Node, path string, data []byte) {
	name := s.awaitStatus("health", healthy).Groups[group].Leader
	leader = s.Nodes[slices.IndexFunc(s.Nodes, func(n *devcluster.Node) bool { return n.Name == name })]
	path = filepath.Join(leader.Dir, "groups", etcdgroup.Name(etcdgroup.Group(group)), "member/snap/db")
	s.await("the database to hold "+string(text), func() bool {
		data, _ = os.ReadFile(path)
		return bytes.Contains(data, text)
	})
	return leader, path, data
}

// pushNewCommit pushes a new commit until it is acknowledged, and returns its id.
func (s *site) pushNewCommit(author *gittest.Repo, node int, ref string) string {
	author.Write("file", fmt.Appendln(nil, time.Now()))
	tip := author.Commit()
	s.await("a push to "+ref, func() bool {
		_, err := author.Try(nil, "push", s.GitURL(node, "author", devcluster.Repo), "HEAD:"+ref)
		return err == nil
	})
	return tip
}

// requireListed requires the first full listing that a node gives to have some tips, by their refs.
func (s *site) requireListed(reader *gittest.Repo, node int, tips map[string]string) {
	s.t.Helper()
	var listed []byte
	s.await("a listing", func() bool {
		var err error
		listed, err = reader.Try(nil, "ls-remote", s.GitURL(node, "reader", devcluster.Repo)+"/~")
		return err == nil
	})
	for ref, tip := range tips {
		if !strings.Contains(string(listed), tip+"\t"+ref) {
			s.t.Fatalf("%s was acknowledged at %s, and the listing is:\n%s", ref, tip, listed)
		}
	}
}

// The damaged name belongs to another shard, so a scan that believed it would pass over the record, and a worker would
// take its pack for an orphan.
func TestABranchOutlivesAFlippedBitInOneCopyOfItsName(t *testing.T) {
	s := open(t, "--nodes=6", "--grace=2s")
	author, key := gittest.New(t), refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "refs/heads/a-quiet-branch"}
	tips := map[string]string{key.Name: s.pushNewCommit(author, 0, key.Name)}
	shardOf := func(key refstore.Key) int { return 1 + int(key.Slot())*2/cluster.Slots }
	damaged := key
	for at := len("refs/heads/"); shardOf(damaged) == shardOf(key); at++ {
		damaged.Name = key.Name[:at] + string(key.Name[at]^1) + key.Name[at+1:]
	}
	leader, path, _ := s.leaderHolding(shardOf(key), proto.EncodeKey(key))
	grouptest.Find(t, path, proto.EncodeKey(key))(proto.EncodeKey(damaged))

	// If the lead has moved, nothing need read the damage. Otherwise workers have time to look for orphans.
	for until := time.Now().Add(20 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		s.requireListed(author, 0, tips)
		if _, err := os.Stat(filepath.Join(leader.Dir, "groups/aside")); err == nil {
			break
		}
	}
	s.awaitStatus("the copy to be replaced", func(status catalog.Status) bool {
		return status.Groups[shardOf(key)].Health == catalog.Healthy
	})
	author.Run("clone", "--branch=a-quiet-branch", s.GitURL(1, "reader", devcluster.Repo), t.TempDir())
}

// A leader that believed the revision would apply a swap that the others refuse, and every later one.
func TestPushesOutliveALeaderWithAFlippedBitInARevision(t *testing.T) {
	s := open(t, "--drain=0s")
	author, tips := gittest.New(t), map[string]string{}
	push := func(ref string) { tips[ref] = s.pushNewCommit(author, 0, ref) }
	push("refs/heads/main")
	push("refs/heads/damaged")

	// A key is followed by the tag and value of the revision that created it, and those of the one that last wrote it.
	sound := append(proto.EncodeKey(refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "refs/heads/damaged"}), 2<<3)
	leader, path, data := s.leaderHolding(1, sound)
	rest := data[bytes.Index(data, sound)+len(sound):]
	_, width := binary.Uvarint(rest)
	sound = append(sound, rest[:width+2]...)
	damaged := bytes.Clone(sound)
	damaged[len(damaged)-1] ^= 1
	grouptest.Find(t, path, sound)(damaged)

	push("refs/heads/damaged")
	for range 3 {
		push("refs/heads/main")
	}
	s.must(leader.Kill())
	s.requireListed(author, (slices.Index(s.Nodes, leader)+1)%3, tips)
}

func TestANewNodeIsNotGivenADamagedRowOfTheCatalog(t *testing.T) {
	s := open(t, "--drain=0s")
	author, sound := gittest.New(t), []byte(`{"id":1,"name":"demo"`)
	tips := map[string]string{"refs/heads/main": s.pushNewCommit(author, 0, "refs/heads/main")}
	s.coppice("repo", "create", "later") // etcd reads its latest writes from memory.
	_, path, _ := s.leaderHolding(0, []byte(`"name":"later"`))
	grouptest.Find(t, path, sound)([]byte(`{"id":3`))

	s.add("--roles=gateway")
	s.awaitStatus("health", healthy)
	s.requireListed(author, 3, tips)
	tips["refs/heads/main"] = s.pushNewCommit(author, 3, "refs/heads/main")
	s.requireListed(author, 0, tips)
}

// Nothing has read the damage when another node loses its disk, so the shard has one sound member left.
func TestAShardMendsItselfThoughAFlippedBitIsMetAfterAWipe(t *testing.T) {
	s := open(t)
	author, key := gittest.New(t), refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "refs/heads/a-quiet-branch"}
	tips := map[string]string{key.Name: s.pushNewCommit(author, 0, key.Name)}
	leader, path, _ := s.leaderHolding(1, proto.EncodeKey(key))
	wiped, sound := s.others(leader)[0], slices.Index(s.Nodes, s.others(leader)[1])
	s.cutPower(wiped)
	s.must(os.RemoveAll(wiped.Dir))
	damaged := key
	damaged.Name = strings.Replace(key.Name, "quiet", "quieu", 1)
	grouptest.Find(t, path, proto.EncodeKey(key))(proto.EncodeKey(damaged))

	s.requireListed(author, slices.Index(s.Nodes, leader), tips)
	tips["refs/heads/meanwhile"] = s.pushNewCommit(author, sound, "refs/heads/meanwhile")
	s.restart(wiped)
	s.awaitStatus("health", healthy)
	s.requireListed(author, sound, tips)
}

// A join begins a redundancy check, which waits for each node to list its packs.
func TestAWipedNodeListsItsPacksOnceItHasFetchedThem(t *testing.T) {
	s := open(t)
	s.pushNewCommit(gittest.New(t), 0, "refs/heads/topic")
	n := s.Nodes[2]
	s.must(n.Kill())
	s.must(os.RemoveAll(n.Dir))
	s.restart(n)
	s.awaitStatus("health", healthy)
	s.add()
	s.awaitStatus("four nodes", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 4 })
}

// The log of the node's member of the shard is a pipe that no one writes, so that member never catches up.
func TestAWipedNodeFetchesItsPacksWhileItsGroupsCatchUp(t *testing.T) {
	s := open(t)
	s.pushNewCommit(gittest.New(t), 0, "refs/heads/topic")
	n := s.Nodes[2]
	member := filepath.Join(n.Dir, "groups", etcdgroup.Name(1))
	log := filepath.Join(member, "member", "wal", "0000000000000000-0000000000000000.wal")
	fetches := func() int { return strings.Count(s.Logs(), "fetched packs that this node lacked") }
	before := fetches()
	var started time.Time
	s.await("its packs to be fetched", func() bool {
		if fetches() > before {
			return true
		}
		// It makes only one try so early, which a busy machine can spoil.
		if time.Since(started) > 15*time.Second {
			s.cutPower(n)
			s.must(errors.Join(os.RemoveAll(filepath.Join(n.Dir, "packs")), os.Remove(log), syscall.Mkfifo(log, 0o600)))
			s.must(n.Restart())
			started = time.Now()
		}
		return false
	})
	if n.Ready() {
		t.Error("it is ready, though its member has not caught up")
	}
	s.cutPower(n)
	s.must(os.RemoveAll(member))
	s.restart(n)
	s.awaitStatus("health", healthy)
}
