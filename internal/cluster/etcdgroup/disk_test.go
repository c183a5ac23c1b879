package etcdgroup_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// hollow leaves a stopped node's database with its place in the log, and no members or keys.
func (s *story) hollow(i int) {
	db, err := bolt.Open(datadir.ToBackendFileName(s.dir(i)), 0o600, nil)
	s.must(err)
	defer db.Close()
	s.must(db.Update(func(tx *bolt.Tx) error {
		if err := tx.DeleteBucket(schema.Members.Name()); err != nil {
			return err
		}
		return tx.DeleteBucket(etcdgroup.ChangesBucket.Name())
	}))
}

// dropRow takes from a stopped node's database the row that holds a text.
func (s *story) dropRow(i int, bucket backend.Bucket, text []byte) {
	db, err := bolt.Open(datadir.ToBackendFileName(s.dir(i)), 0o600, nil)
	s.must(err)
	defer db.Close()
	s.must(db.Update(func(tx *bolt.Tx) error {
		rows := tx.Bucket(bucket.Name()).Cursor()
		for place, row := rows.First(); place != nil; place, row = rows.Next() {
			if bytes.Contains(row, text) {
				return rows.Delete()
			}
		}
		return fmt.Errorf("the database does not hold %q", text)
	}))
}

// viewDatabase reads a stopped node's database.
func (s *story) viewDatabase(i int, view func(tx *bolt.Tx) error) {
	db, err := bolt.Open(datadir.ToBackendFileName(s.dir(i)), 0, &bolt.Options{ReadOnly: true})
	s.must(err)
	defer db.Close()
	s.must(db.View(view))
}

func (s *story) storedChanges(i int) (rows []string) {
	s.viewDatabase(i, func(tx *bolt.Tx) error {
		return tx.Bucket(etcdgroup.ChangesBucket.Name()).ForEach(func(place, row []byte) error {
			rows = append(rows, string(place)+string(row))
			return nil
		})
	})
	return rows
}

// pagesOfChanges returns where the root of the changes is in a stopped node's database, and where its first leaf is.
func (s *story) pagesOfChanges(i int) (offsets []int64) {
	data, err := os.ReadFile(datadir.ToBackendFileName(s.dir(i)))
	s.must(err)
	s.viewDatabase(i, func(tx *bolt.Tx) error {
		const firstChildAt = 16 + 8
		pageBytes := int64(tx.DB().Info().PageSize)
		root := int64(tx.Bucket(etcdgroup.ChangesBucket.Name()).Root()) * pageBytes
		offsets = []int64{root, int64(binary.NativeEndian.Uint64(data[root+firstChildAt:])) * pageBytes}
		return nil
	})
	return offsets
}

// launchAlone launches a node of a stopped group, and returns what it makes of its disk.
func (s *story) launchAlone(i int) (report etcdgroup.Report) {
	s.Launch(i)
	grouptest.Await(s.t, "the member to inspect its disk", func() bool {
		report = s.reports(i)[s.Nodes[i].Addr]
		return report.Phase == etcdgroup.Waiting
	})
	return report
}

func TestADatabaseWithNoMembersIsCopiedAfresh(t *testing.T) {
	s := begin(t, 3)
	s.stop(0, 1, 2)
	s.hollow(0)
	if report := s.launchAlone(0); !report.Damaged {
		t.Fatalf("it would start from %+v", report.Progress)
	}
	s.launch(1, 2)
	s.check(0, 1, 2)
}

func TestACopyThatLostItsRenameIsPutInPlace(t *testing.T) {
	s := begin(t, 3)
	s.stop(0, 1, 2)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(s.dir(0)))
	s.must(err)
	data, err := os.ReadFile(datadir.ToBackendFileName(s.dir(0)))
	s.must(err)
	name := fmt.Sprintf("%016x.snap.db", snapshots[len(snapshots)-1].GetIndex())
	s.must(os.WriteFile(filepath.Join(datadir.ToSnapDir(s.dir(0)), name), data, 0o600))
	s.hollow(0)
	if report := s.launchAlone(0); report.Damaged || len(report.Members) != 3 {
		t.Fatalf("it reports %+v", report)
	}
	s.launch(1, 2)
	s.check(0, 1, 2)
}

func TestADatabaseThatIsLockedIsNotCalledDamaged(t *testing.T) {
	s := begin(t, 1)
	s.Stop(0)
	db, err := bolt.Open(s.database(0), 0o600, nil)
	s.must(err)
	s.Launch(0)
	var report etcdgroup.Report
	grouptest.Await(t, "the member to try its disk", func() bool {
		report = s.reports(0)[s.Nodes[0].Addr]
		return report.Problem != ""
	})
	s.must(db.Close())
	if report.Damaged {
		t.Fatalf("it reports %+v", report)
	}
	s.check(0)
}

func TestAMemberWhoseDiskIsFullLeavesOnceItIsReplaced(t *testing.T) {
	s := begin(t, 3)
	full := s.Nodes[0]
	full.Host.FillDisk()
	grouptest.Await(t, "the member to step out", func() bool { return s.reports(1)[full.Addr].Phase == etcdgroup.Waiting })
	s.check(s.Replace(0))
	grouptest.Await(t, "the member to leave", func() bool { return full.Host.Member(s.ID) == nil })
	if full.Host.Stores(s.ID) || s.aside(0) != nil {
		t.Error("the member that left kept its data")
	}
}

// etcd makes each file of its log in advance. If that fails, it keeps the error until the file is needed, however much later.
//
// The test is not parallel. Beside other groups, the race detector takes over ten times as long to read its 33 MiB of log.
func TestAMemberThatCouldNotMakeItsNextLogFileStartsAgainAndNotItsProcess(t *testing.T) {
	s := &story{Group: grouptest.Start(t, 1), t: t}
	s.write(3)
	if err := os.Mkdir(filepath.Join(s.Nodes[0].Dir, etcdgroup.Name(s.ID), "member/wal/1.tmp"), 0o700); err != nil {
		t.Fatal(err)
	}
	first, filler := s.Nodes[0].Member.Server(), make([]byte, 1<<20)
	for range 2*etcdgroup.WALSegmentBytes/len(filler) + 1 {
		s.put([]byte("filler"), filler)
	}
	s.write(1)
	s.check(0)
	if s.Nodes[0].Member.Server() == first {
		t.Error("the member met no failure")
	}
}
