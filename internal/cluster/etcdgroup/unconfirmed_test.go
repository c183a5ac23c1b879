package etcdgroup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// dropTerms leaves a stopped node's database as release 0.4 did.
func (s *story) dropTerms(i int) {
	db, err := bolt.Open(s.database(i), 0o600, nil)
	s.must(err)
	defer db.Close()
	s.must(db.Update(func(tx *bolt.Tx) error { return tx.Bucket(schema.Meta.Name()).Delete([]byte("first_entries_of_terms")) }))
}

func (s *story) replaceForGood(i int) {
	s.AwaitServing(s.Replace(i))
	grouptest.Await(s.t, "the member to be removed", func() bool { return s.reports(0).Excludes(s.Nodes[i].Addr) })
}

func TestADiskOfAnEarlierReleaseIsKeptAndReportedIfItsDataHasNotMatched(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*story){
		"it is sent a copy":    (*story).outrunTheLog,
		"it has been replaced": func(s *story) { s.replaceForGood(2) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			s.catchUp(2)
			s.Stop(2)
			s.dropTerms(2)
			meanwhile(s)
			s.Launch(2)
			n := s.Nodes[2]
			grouptest.Await(t, "it to serve or leave", func() bool { return n.Member.Server() != nil || n.Host.Member(s.ID) == nil })
			reported := n.Host.Unconfirmed()
			if len(reported) != 1 {
				t.Fatalf("it reports %q", reported)
			}
			if kept, err := os.ReadFile(datadir.ToBackendFileName(filepath.Join(n.Dir, reported[0]))); !bytes.Contains(kept, value(2)) {
				t.Errorf("%s lacks the last write: %v", reported, err)
			}
		})
	}
}

func TestADiskOfAnEarlierReleaseIsConfirmedOnceItServes(t *testing.T) {
	s := begin(t, 3)
	isMarked := func() bool { _, err := os.Stat(filepath.Join(s.dir(0), "unconfirmed")); return err == nil }
	s.stop(0, 1, 2)
	s.dropTerms(0)
	if s.launchAlone(0); !isMarked() {
		t.Error("it is not marked while it waits")
	}
	s.launch(1, 2)
	if s.check(0); isMarked() {
		t.Error("it is still marked")
	}
}
