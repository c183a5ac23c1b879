package refdb

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// An LFSFile record has a private line of one pack, whose bytes are those of the file. So workers repair, move and
// reclaim it as they do any line. The empty file has no pack.

// lfsPrefix begins the name of such a record, and so of its line and its pins. No ref can have it.
const lfsPrefix = "~lfs/"

func lfsKey(repo cluster.RepoID, oid string) refstore.Key {
	return refstore.Key{Kind: refstore.KindLFS, Repo: repo, Name: lfsPrefix + oid}
}

// deletionKey is that of a Note which stays once a file has been deleted. Without it, whoever copies another repository's files
// could not tell a deleted one from one that never came. It means nothing while the file has a record.
func deletionKey(repo cluster.RepoID, oid string) refstore.Key {
	return refstore.Key{Kind: refstore.KindDeletedLFS, Repo: repo, Name: lfsPrefix + oid}
}

// IfDeleted says what to do with a file that was deleted, and is sent again.
type IfDeleted bool

// The choices.
const (
	StoreAgain  IfDeleted = false
	KeepDeleted IfDeleted = true
)

// ErrFileDeleted refuses a file under KeepDeleted.
var ErrFileDeleted = errors.New("the file has been deleted from this repository")

// homeKey is the key of the record that has a line, unless a pin does.
func homeKey(repo cluster.RepoID, name line.Name) refstore.Key {
	key := refKey(repo, name.Ref)
	if IsLFSName(name.Ref) {
		key.Kind = refstore.KindLFS
	}
	return key
}

// LFSName stands for a ref's name wherever a file's line or pack needs one.
func LFSName(oid string) string { return lfsPrefix + oid }

// IsLFSName reports whether a line's Ref is an LFSName.
func IsLFSName(ref string) bool { return strings.HasPrefix(ref, lfsPrefix) }

// Pointer is for an LFSFile.
func (r *Record) Pointer() lfs.Pointer {
	return lfs.Pointer{OID: strings.TrimPrefix(r.Key.Name, lfsPrefix), Size: line.Size(r.Line.Packs)}
}

// IsSoundFile reports whether the record is of a file that is not known to be lost.
func (r *Record) IsSoundFile() bool { return r.Kind == LFSFile && r.Line.FirstLost() == nil }

// ReadLFSFiles returns the record of each file, which may be Absent.
func (db *DB) ReadLFSFiles(ctx context.Context, repo cluster.RepoID, files ...lfs.Pointer) ([]*Record, error) {
	return db.ReadNotes(ctx, keysOf(lfsKey, repo, files)...)
}

// ReadLFSDeletions returns a Note for each file that was ever deleted, and an Absent record for the others.
func (db *DB) ReadLFSDeletions(ctx context.Context, repo cluster.RepoID, files ...lfs.Pointer) ([]*Record, error) {
	return db.ReadNotes(ctx, keysOf(deletionKey, repo, files)...)
}

func keysOf(key func(cluster.RepoID, string) refstore.Key, repo cluster.RepoID, files []lfs.Pointer) []refstore.Key {
	keys := make([]refstore.Key, len(files))
	for i, file := range files {
		keys[i] = key(repo, file.OID)
	}
	return keys
}

// LFSFiles returns the first few of a repository's files whose ids sort after one.
func (db *DB) LFSFiles(ctx context.Context, repo cluster.RepoID, after string, limit int) (page []*Record, _ error) {
	for r, err := range db.Page(ctx, repo, refstore.KindLFS, LFSName(after), limit) {
		if err != nil {
			return nil, err
		}
		page = append(page, r)
	}
	return page, nil
}

// Confirm fails unless a committed pack is still durable, by this node's catalog.
type Confirm = func(context.Context, packstore.Location) error

// AtClientsPace is for a pack that may take hours to arrive. Health, drains and restarts would wait that long for its
// WriteLease, so it takes a SpoolLease, which they ignore. They may then overlook its copies. So before the pack is
// published those are confirmed, and the swap relies on the epoch of that, as if the pack had been written then.
func (p *PendingPack) AtClientsPace(confirm Confirm) *PendingPack {
	if confirm != nil {
		p.leaseKind, p.confirm = SpoolLease, confirm
	}
	return p
}

// guardConfirmed is the guard of a pack that may be AtClientsPace.
func (db *DB) guardConfirmed(ctx context.Context, p *PendingPack, txn *refstore.Txn) error {
	p.guard(txn)
	leased := p != nil && txn.Relies.Packs == 0
	if !leased || p.confirm == nil {
		return nil
	}
	if db.catalog.State().Epoch < db.watermark.Load().Packs { // A shard has heard of that epoch before this node.
		wait.For(ctx, RenewEvery/4)
	}
	txn.Relies.Packs = max(db.catalog.State().Epoch, 1)
	return p.confirm(ctx, p.at)
}

// PutLFSFile makes a committed pack the bytes of a file, unless the repository has a sound one already. The pack is then an orphan.
func (db *DB) PutLFSFile(ctx context.Context, repo cluster.RepoID, oid string, pending *PendingPack, ifDeleted IfDeleted, permit Permit) error {
	current := &Record{Key: lfsKey(repo, oid)}
	next := Record{Key: current.Key, Kind: LFSFile, Time: clock.Now(), Line: line.New(LFSName(oid))}
	if pending != nil {
		next.Line = next.Line.Append(pending.at, 1)
		next.Line.Born = pending.at.Name.Epoch
	}
	for range maxAttempts {
		revision, err := permit(ctx, db.watermark.Load().Policy)
		if err != nil || current.IsSoundFile() {
			return err
		}
		next.Version = current.Version
		// As for a ref, the line's pin keeps a late duplicate of this transaction from bringing back a deleted file.
		steps := []refstore.Step{next.put(), {Key: pinKey(repo, next.Ref(), next.Line.ID)}}
		if ifDeleted == KeepDeleted && current.Kind == Absent {
			steps = append(steps, refstore.Step{Key: deletionKey(repo, oid)})
		}
		txn := refstore.Txn{Relies: refstore.Fence{Policy: revision}, Steps: append(steps, pinsOfFile(current)...)}
		if err := db.guardConfirmed(ctx, pending, &txn); err != nil {
			return err
		}
		_, found, err := db.swap(ctx, txn)
		if _, fenced := errors.AsType[*refstore.FencedError](err); !fenced && !retryable(err) {
			return err
		}
		if found != nil {
			current = found[0]
			pending.observe(found)
		}
		if current.Kind == Absent && slices.ContainsFunc(found, func(r *Record) bool { return r.Kind == Note }) {
			return ErrFileDeleted
		}
	}
	return ErrOutdated
}

// DeleteLFSFile removes a file, and reports whether it found one.
func (db *DB) DeleteLFSFile(ctx context.Context, repo cluster.RepoID, oid string, permit Permit) (existed bool, _ error) {
	for range maxAttempts {
		records, errs := db.read(ctx, lfsKey(repo, oid), deletionKey(repo, oid))
		if err := cmp.Or(errs...); err != nil || records[0].Kind == Absent {
			return existed, err
		}
		existed = true
		deletion := Record{Key: records[1].Key, Version: records[1].Version, Kind: Note, Time: clock.Now()}
		steps := append(pinsOfFile(records[0]), records[0].remove(), deletion.put())
		if _, err := db.SwapNotes(ctx, permit, steps...); !retryable(err) {
			return true, err
		}
	}
	return true, refstore.ErrBusy
}

// NoteLFSDeletion leaves the note that a deletion before format 4 did not.
func (db *DB) NoteLFSDeletion(ctx context.Context, repo cluster.RepoID, oid string, permit Permit) error {
	for range maxAttempts {
		notes, err := db.ReadNotes(ctx, deletionKey(repo, oid))
		if err != nil || notes[0].Kind == Note {
			return err
		}
		deletion := Record{Key: notes[0].Key, Kind: Note, Time: clock.Now()}
		if _, err := db.SwapNotes(ctx, permit, deletion.put()); !retryable(err) {
			return err
		}
	}
	return refstore.ErrBusy
}

// pinsOfFile returns the steps that pin the line and the pack of a file that is being replaced or deleted.
func pinsOfFile(r *Record) []refstore.Step {
	if r.Kind == Absent {
		return nil
	}
	ended := Record{Key: pinKey(r.Key.Repo, r.Ref(), r.Line.ID), Kind: AbortedLine, Time: clock.Now(), Born: r.Line.Born}
	return []refstore.Step{ended.put(), replacedPin(r.Key.Repo, r.Ref(), r.Line.Packs).put()}
}
