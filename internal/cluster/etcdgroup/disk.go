package etcdgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"

	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"coppice.dev/coppice/internal/support/durable"
)

// Progress is how far a member has got. MemberID is zero for a member with no usable disk.
type Progress struct {
	MemberID uint64
	Term     uint64
	Last     entryID
	// Committed is the last entry that it knows to be committed, and Terms are those of its whole log.
	Committed entryID `json:",omitzero"`
	Terms     Terms   `json:",omitempty"`
	// Openings tell its log from another history's that has the same terms.
	Openings Openings `json:",omitempty"`
	// LastChange is an index after which a learner's log has no change of membership.
	LastChange uint64 `json:",omitempty"`
	// Removal is the entry that removed a stopped member, if it has applied that.
	Removal entryID `json:",omitzero"`
	Membership
	Gaps     []gap `json:",omitempty"`
	doubtful []doubtfulEntry
	// first is the entry of a stopped member's last snapshot, at which its log begins.
	first entryID
	// termless means that a stopped member's database has applied entries, and has stored no Terms.
	termless bool
}

// Membership is a group's members as of entry Applied, in the history of one recovery epoch.
// Rebuild notes store it, under the names in the tags.
type Membership struct {
	RecoveryEpoch uint64 `json:"Era"`
	Applied       uint64
	Members       Members `json:"Seats"`
	Lineage       Lineage `json:",omitempty"`
	Reached       Reached `json:",omitempty"`
}

// latest returns whichever of two memberships is the later. Before any entry, one with members is.
func latest(a, b Membership) Membership {
	if cmp.Or(cmp.Compare(a.RecoveryEpoch, b.RecoveryEpoch), cmp.Compare(a.Applied, b.Applied), cmp.Compare(len(a.Members), len(b.Members))) < 0 {
		return b
	}
	return a
}

func (p Progress) empty() bool { return p.MemberID == 0 }

// inspect reads all of a stopped member's files. An error means that they cannot be trusted, unless it is a hindrance.
func inspect(dir string) (p Progress, err error) {
	if err := finishCut(dir); err != nil {
		return Progress{}, err
	}
	if !wal.Exist(datadir.ToWALDir(dir)) {
		return Progress{}, nil
	}
	if err := withoutFaults(func() error { return errors.Join(finishCopy(dir), p.readLog(dir)) }); err != nil {
		return Progress{}, err
	}
	if database, err := os.Stat(datadir.ToBackendFileName(dir)); p.Last.Index == 0 && (err != nil || database.Size() == 0) {
		return Progress{}, nil // A join writes an empty log before it makes a database.
	}
	logged, opened := p.Terms, p.Openings
	p.Terms, p.Openings = nil, nil
	if err := withoutFaults(func() error { return p.readDatabase(dir) }); err != nil {
		return Progress{}, err
	}
	p.termless = p.Applied > 0 && len(p.Terms) == 0
	for _, first := range logged {
		p.Terms = p.Terms.With(first)
	}
	p.Openings = p.Openings.with(opened...)
	if p.Applied > p.Committed.Index { // The log does not wait to store its commit index.
		p.Committed = entryID{p.Terms.upTo(p.Applied).lastTerm(), p.Applied}
	}
	switch {
	case p.Last.Index == 0:
		return Progress{}, nil
	case p.Applied > 0 && len(p.Members) == 0:
		// Raft would start with no voters, and end the process at the next change of membership.
		return Progress{}, errors.New("the database has applied entries, but names no members")
	case p.Applied > p.Last.Index:
		// etcd applies an entry that others have committed without waiting to log it, so a crash
		// can do this. The entries are safe in the database, and etcd skips them when they return.
		p.Applied = p.Last.Index
	}
	p.Lineage = readLineage(dir, p.RecoveryEpoch)
	if p.Applied < p.Removal.Index || p.Members.has(p.MemberID) {
		p.Removal = entryID{}
	}
	return p, nil
}

// isHindrance reports whether an error says nothing of what files hold: a lock, a failed write, or a lack of room, memory, descriptors or permission.
func isHindrance(err error) bool {
	return slices.ContainsFunc([]error{
		bolterrors.ErrTimeout, fileutil.ErrLocked, syscall.ENOLCK, syscall.EAGAIN, syscall.EINTR, syscall.ENOSPC, syscall.EDQUOT,
		syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE, syscall.EROFS, os.ErrPermission, durable.ErrUnwritten,
	}, func(hindrance error) bool { return errors.Is(err, hindrance) })
}

// withoutFaults turns a panic into an error. A database is mapped into memory, and nothing vouches for the structure of
// its pages, so damage can show as a fault.
func withoutFaults(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = errorOf(cause)
		}
	}()
	return read()
}

func errorOf(panicked any) error {
	if err, ok := panicked.(error); ok {
		return err
	}
	return fmt.Errorf("%v", panicked)
}

// A disk is marked unproven from each start until the member has been seen to match another. If the
// mark is still there at the next start, the disk may be what stopped it, so the member takes a
// fresh copy when that is safe. This ends a crash loop over damage that inspect cannot see.
func unprovenMark(dir string) string { return filepath.Join(dir, "unproven") }

func markUnproven(dir string) error {
	return errors.Join(
		os.MkdirAll(datadir.ToMemberDir(dir), 0o700),
		os.WriteFile(unprovenMark(dir), nil, 0o600),
		syncFolders(dir),
	)
}

// syncFolders makes the path from the node's folder to a member's durable. etcd does the rest.
func syncFolders(dir string) error {
	for range 3 {
		if err := durable.Sync(dir); err != nil {
			return err
		}
		dir = filepath.Dir(dir)
	}
	return nil
}

func isUnproven(dir string) bool {
	_, err := os.Stat(unprovenMark(dir))
	return err == nil
}
