package refdb

import (
	"context"
	"iter"
	"slices"
	"strconv"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

// archivePrefix begins the name that an Archive is stored under. No ref can have it, and it sorts after them all.
const archivePrefix = "~log/"

// MaxArchived is how many LogTail pins one Archiving can take in. Its other three steps are the archive,
// the pin of the packs that it replaces, and the lease of its pending pack.
const MaxArchived = refstore.MaxSteps - 3

// archiveKey finds the first numbered name that hashes to a slot. That takes about a thousand checksums.
func archiveKey(repo cluster.RepoID, slot cluster.Slot) refstore.Key {
	for n := 0; ; n++ {
		if name := archivePrefix + strconv.Itoa(n); refKey(repo, name).Slot() == slot {
			return pinKey(repo, name, line.ID{})
		}
	}
}

// Archive returns the archive of a repository's refs in one slot. If there is none yet, it returns an empty one.
func (db *DB) Archive(ctx context.Context, repo cluster.RepoID, slot cluster.Slot) (*Record, error) {
	records, errs := db.read(ctx, archiveKey(repo, slot))
	if errs[0] != nil {
		return nil, errs[0]
	}
	r := records[0]
	if r.Kind == Absent {
		r.Kind, r.Line = Archive, &line.Line{Name: line.Name{Ref: r.Ref()}}
	}
	return r, nil
}

// Archives yields every archive of a repository.
func (db *DB) Archives(ctx context.Context, repo cluster.RepoID) iter.Seq2[*Record, error] {
	return db.decoded(ctx, refstore.Range{Kind: refstore.KindPin, Repo: repo, Prefix: archivePrefix})
}

// Archiving is one change to an archive.
type Archiving struct {
	// From is the archive as it was read, and To is a changed copy. If To is empty, the archive is removed.
	From, To *Record
	// LogTails are the pins whose entries To has taken in.
	LogTails []*Record
	// PendingPack, if not nil, is the pack that To has and From has not.
	PendingPack *PendingPack
	// Policy, if entries are being expired, is the revision of the catalog that gave their retention.
	Policy int64
}

// SwapArchive changes an archive and removes the pins that it took in, as one transaction. So an entry is
// always in one or the other. Packs that the archive no longer names go into a ReplacedPacks pin.
func (db *DB) SwapArchive(ctx context.Context, a Archiving) error {
	txn := refstore.Txn{Relies: refstore.Fence{Policy: a.Policy}, Steps: []refstore.Step{a.To.put()}}
	if len(a.To.LogTail) == 0 && len(a.To.Line.Packs) == 0 {
		txn.Steps[0] = a.From.remove()
	}
	for _, pin := range a.LogTails {
		txn.Steps = append(txn.Steps, pin.remove())
	}
	replaced := slices.DeleteFunc(slices.Clone(a.From.Line.Packs), func(k line.Pack) bool {
		return slices.ContainsFunc(a.To.Line.Packs, func(kept line.Pack) bool { return kept.Name == k.Name })
	})
	if len(replaced) > 0 {
		txn.Steps = append(txn.Steps, replacedPin(a.From.Key.Repo, a.From.Ref(), replaced).put())
	}
	a.PendingPack.guard(&txn)
	_, _, err := db.swap(ctx, txn)
	return err
}
