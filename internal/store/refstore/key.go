package refstore

import (
	"hash/crc32"
	"strings"
	"unsafe"

	"coppice.dev/coppice/internal/cluster"
)

// Kind separates the families of keys.
type Kind byte

// The kinds of key.
const (
	// AnyKind has ScanShard visit every kind.
	AnyKind Kind = 0
	// KindRef keys are named by a full ref name, and hold its record.
	KindRef Kind = 'r'
	// KindMarker keys are directory markers, named by a directory of refs. They are apart from the refs so that no listing
	// has to pass over them, and each shares a slot with the ref of the same name.
	KindMarker Kind = 'm'
	// KindSeal keys are tag seals, which say whether a repository's tags may be changing. Each repository has one.
	KindSeal Kind = 's'
	// KindPin keys are named by a full ref name, a NUL and a suffix. They keep packs that the
	// ref's record does not name.
	KindPin Kind = 'h'
	// KindLanding keys are named by an unsigned commit of the merge queue, and say what it stands for.
	KindLanding Kind = 'q'
	// KindStatus keys are named by a commit, a NUL and the name of a check.
	KindStatus Kind = 't'
	// KindQueued keys are named by a branch, a NUL and a suffix. They hold the changes that wait for that branch's checks.
	// KindOutcome keys are named likewise, and say what became of those that no longer wait.
	KindQueued  Kind = 'w'
	KindOutcome Kind = 'o'
	// KindOutbox keys hold the events that wait for a webhook, and KindWebhook keys the rest of each outbox.
	KindOutbox  Kind = 'x'
	KindWebhook Kind = 'y'
	// KindLFS keys are named by a file in Git LFS, and hold its record.
	KindLFS Kind = 'l'
	// KindDeletedLFS keys are named likewise, and say that the file was once deleted.
	KindDeletedLFS Kind = 'd'
	// KindAgreement keys are named by a mirrored server, a credential and a ref, and hold the last tip that both servers had.
	KindAgreement Kind = 'a'
	// KindRows keys each hold the tips of one owner's refs, and KindNotice keys say which of those may be changing.
	KindRows   Kind = 'u'
	KindNotice Kind = 'n'
	// KindNames keys hold the Sets of refs that callers have named, and KindSpareNames keys those that wait for a shard to be back.
	KindNames      Kind = 'v'
	KindSpareNames Kind = 'z'
	// KindCopy keys hold the standby copies of records on other shards.
	KindCopy Kind = 'c'
	// KindLease keys are named by a ref, a NUL and a reader. They keep the packs of their slot that the reader has yet to finish.
	KindLease Kind = 'e'
)

// Kinds lists every kind of key, with the pins last.
var Kinds = []Kind{
	KindRef, KindMarker, KindSeal, KindLanding, KindStatus, KindQueued, KindOutcome, KindOutbox, KindWebhook,
	KindLFS, KindDeletedLFS, KindAgreement, KindNotice, KindRows, KindNames, KindSpareNames, KindCopy, KindLease, KindPin,
}

// NoteKinds lists the kinds whose values name no pack and no line, so that a backup can copy them as they are.
var NoteKinds = []Kind{KindQueued, KindOutcome, KindStatus}

// ServesListings reports whether a kind's keys only say which refs a caller is shown. They are most of a shard's writes. They name
// no pack and no line, and their changes are no events, so a shard's tables and feed leave them out.
func (k Kind) ServesListings() bool {
	return k == KindRows || k == KindNotice || k == KindNames || k == KindSpareNames
}

// SkippedLFS begins the names of the KindAgreement keys which say that history came without its files. Backups keep only those.
const SkippedLFS = "skipped-lfs"

// Key names a value. Keys sort by kind, repository and name, so a listing is one range per shard.
type Key struct {
	Kind Kind
	Repo cluster.RepoID
	Name string
}

// Slot places the key. It is part of the stored format.
//
// A ref's pins share its slot, so that one transaction can change both. So do the six names that
// Git tries for one short name, so that a fetch by name asks one shard.
func (k Key) Slot() cluster.Slot {
	name, _, _ := strings.Cut(k.Name, "\x00")
	name = strings.TrimSuffix(name, "/HEAD")
	for _, namespace := range [...]string{"refs/heads/", "refs/tags/", "refs/remotes/", "refs/"} {
		if short, ok := strings.CutPrefix(name, namespace); ok {
			name = short
			break
		}
	}
	// The multiplication spreads CRCs of similar names, whose differences are linear. A copy of the
	// name would go to the heap.
	sum := crc32.Update(uint32(k.Repo), crc32.IEEETable, unsafe.Slice(unsafe.StringData(name), len(name)))
	return cluster.Slot(uint64(sum) * 0x9e3779b97f4a7c15 >> 32 % cluster.Slots)
}

// Slot returns the one slot that has all of a range's keys, if its prefix takes in all that is hashed.
func (r Range) Slot() (slot cluster.Slot, confined bool) {
	return Key{Repo: r.Repo, Name: r.Prefix}.Slot(), strings.Contains(r.Prefix, "\x00")
}
