package etcdgroup

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func TestZerosAreWrittenAheadOfTheLogAndNeverOverIt(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := filepath.Join(t.TempDir(), "wal")
	log, err := wal.Create(zap.NewNop(), dir, nil)
	must(err)
	log.SetUnsafeNoFsync()
	first, err := os.OpenFile(filepath.Join(dir, filepath.Base((*walFilesOf(log))[0].Name())), os.O_RDWR, 0)
	must(err)
	defer first.Close()
	mark := []byte{1}
	_, err = first.WriteAt(mark, 2*stretchBytes-1)
	must(err)

	z, random := zeroer{log: log}, rand.New(rand.NewPCG(1, 2))
	var saved []*raftpb.Entry
	for total := 0; total < walSegmentBytes+4*stretchBytes; {
		size := 1 + random.IntN(8<<10)
		if total > 2*stretchBytes && random.IntN(50) == 0 {
			size = random.IntN(3 * stretchBytes)
		}
		entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(len(saved) + 1)), Data: bytes.Repeat([]byte{'x'}, size)}}
		must(log.Save(new(raftpb.HardState), entries))
		z.saved(entries)
		if total < stretchBytes && total+size >= stretchBytes {
			if _, err := first.ReadAt(mark, 2*stretchBytes-1); err != nil || mark[0] != 0 {
				t.Errorf("the second stretch has not been written: %v", err)
			}
		}
		saved, total = append(saved, entries...), total+size
	}
	must(log.Close())

	log, err = wal.OpenForRead(zap.NewNop(), dir, new(walpb.Snapshot))
	must(err)
	defer log.Close()
	_, _, read, err := log.ReadAll()
	if err != nil || !slices.EqualFunc(read, saved, func(a, b *raftpb.Entry) bool { return bytes.Equal(a.Data, b.Data) }) {
		t.Errorf("%d entries of %d are read: %v", len(read), len(saved), err)
	}
}

func TestALogGoesOnInFilesThatHadNoRoomInAdvance(t *testing.T) {
	dir := t.TempDir()
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), nil)
	if err != nil {
		t.Fatal(err)
	}
	supplySpares(dir, log, func(bool) bool { return false })
	const count = 5
	data := bytes.Repeat([]byte{'x'}, walSegmentBytes/2)
	for index := range uint64(count) {
		err = errors.Join(err, log.Save(new(raftpb.HardState), []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1), Data: data}}))
	}
	err = errors.Join(err, log.Close(), editLog(dir, func(_ *wal.WAL, _ *raftpb.HardState, entries []*raftpb.Entry) error {
		if len(entries) != count {
			t.Errorf("%d entries are read", len(entries))
		}
		return nil
	}))
	if files, _ := os.ReadDir(datadir.ToWALDir(dir)); err != nil || len(files) != 3 {
		t.Errorf("it has left %v: %v", files, err)
	}
}
