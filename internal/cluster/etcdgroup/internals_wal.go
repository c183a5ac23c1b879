package etcdgroup

import (
	"io"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
)

// Writing zeros ahead of the log.
//
// etcd allocates each file of its log in advance, but a file system still notes that a block has been written for the first time.
// So each sync also wrote metadata, which was a third of its time and of its CPU. Zeros are therefore written a stretch ahead of the
// log's end, as PostgreSQL does, and one sync pays for the whole stretch.
//
// This assumes that the log is written only under its lock, and at the position of its last file, and that all after that reads as zeros.
const stretchBytes = 256 << 10

var (
	walLockOf, walFilesOf = field[wal.WAL, sync.Mutex]("mu"), field[wal.WAL, []*fileutil.LockedFile]("locks")
	zeros                 [stretchBytes]byte
)

// zeroer keeps ahead of one log. It leaves the first stretch of each file alone, so an idle group writes nothing more.
type zeroer struct {
	log *wal.WAL
	// unseen is about how many bytes have been saved since it last looked, and zeroed is where it last wrote.
	unseen int
	zeroed int64
}

// saved is told of entries that the log has taken.
func (z *zeroer) saved(entries []*raftpb.Entry) {
	const framingBytes = 32
	for _, entry := range entries {
		z.unseen += framingBytes + len(entry.Data)
	}
	if z.unseen < stretchBytes/4 {
		return
	}
	z.unseen = 0
	walLockOf(z.log).Lock()
	defer walLockOf(z.log).Unlock()
	files := *walFilesOf(z.log)
	last := files[len(files)-1]
	end, err := last.Seek(0, io.SeekCurrent)
	next := (end/stretchBytes + 1) * stretchBytes
	if err == nil && next != z.zeroed && next < walSegmentBytes {
		z.zeroed = next
		_, _ = last.WriteAt(zeros[:], next) // The log's own write will meet any trouble again.
	}
}
