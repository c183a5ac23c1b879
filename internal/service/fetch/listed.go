package fetch

import (
	"context"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Git lists a ref by name, and then wants its tip by id alone. The listing was the linearizable read (I4), and an
// id names its content for ever, so any copy of a record that has that tip will do for the fetch. A node therefore
// remembers what it has just listed:
//
//	the ref's name      for a while, since it only says which record to read
//	its record          for seconds, and never for much of a grace period, or it would give out dropped history
//	its last push       likewise, as a pack that is ready to send (bundle.go)
const (
	namedTTL = 30 * time.Second
	maxNamed = 1 << 15

	listedTTL        = 2 * time.Second
	maxListedRecords = 1 << 12
)

type tipKey struct {
	repo cluster.RepoID
	id   object.ID
}

// NoteListed remembers a ref that a client asked to be shown by name.
func (f *Fetcher) NoteListed(repo *cluster.Repo, tip refdb.Tip) {
	f.named.put(tipKey{repo.ID, tip.ID}, tip.Ref, 0, time.Now())
}

// Prepared is the bundle that a listing has brought for the fetch that will follow.
type Prepared struct {
	key    refKey
	bundle *bundle
	asOf   time.Time
}

// Keep is called as the listing is answered. Any sooner, and others' bundles would push this one out while the listing waited.
func (f *Fetcher) Keep(p *Prepared) {
	if p.bundle != nil {
		f.bundles.put(p.key, p.bundle, p.bundle.bytes(), p.asOf)
	}
}

// ReadNamed returns the current tip of each of a few refs, for a listing, and remembers their records. The same call
// brings the likely one's last push, so that the fetch which follows needs no pack from another node.
func (f *Fetcher) ReadNamed(ctx context.Context, repo *cluster.Repo, likely string, refs []string, next *Prepared) ([]refdb.Tip, error) {
	began, tips, held := time.Now(), make([]refdb.Tip, len(refs)), f.bundled(repo, likely)
	lastPush := refdb.Attachment{Ref: likely, Request: held.Key()}
	records, errs := f.store.RefDB.ReadForFetch(ctx, repo.ID, refs, &lastPush)
	if b := decodeBundle(lastPush.Reply); b != nil {
		*next = Prepared{refKey{repo.ID, likely}, b, began}
	}
	for i, record := range records {
		if errs[i] != nil {
			return nil, fmt.Errorf("reading %s: %w", refs[i], errs[i])
		}
		tips[i] = refdb.Tip{Ref: refs[i], ID: record.Tip, Peeled: record.Peeled}
		if record.Exists() && refs[i] != repo.Trunk { // Package refdb keeps a copy of that.
			f.records.put(tipKey{repo.ID, record.Tip}, record, 0, began)
		}
	}
	return tips, nil
}

// maxListedAge is how long a node goes by a listing without reading the record again.
func (f *Fetcher) maxListedAge() time.Duration { return min(2*listedTTL, f.store.RefDB.Grace()/4) }

// listedRecord returns a record that has just been read for a listing, and has an id as its tip, or nil.
func (f *Fetcher) listedRecord(repo *cluster.Repo, id object.ID) *refdb.Record {
	return f.records.get(tipKey{repo.ID, id}, f.maxListedAge())
}

// namedRef returns the ref that this node has lately listed with an id as its tip, or "".
func (f *Fetcher) namedRef(repo *cluster.Repo, id object.ID) string {
	return f.named.get(tipKey{repo.ID, id}, 2*namedTTL)
}

// forgetRecords is for a fetch that found a pack gone.
func (f *Fetcher) forgetRecords(repo *cluster.Repo, wants []object.ID) {
	for _, id := range wants {
		f.records.delete(tipKey{repo.ID, id})
	}
}

// RefOf returns the ref that a wanted commit is likely to be on, or "". If another node listed it, that takes a
// lookup in the cache, which the search for the commit then need not repeat.
func (f *Fetcher) RefOf(ctx context.Context, repo *cluster.Repo, id object.ID) string {
	if ref := f.namedRef(repo, id); ref != "" {
		return ref
	}
	reader := f.store.NewReader(repo)
	if trunk, err := reader.RefDB.RecentTrunk(ctx, repo); err == nil && trunk.Exists() {
		scope, _ := reader.Open(trunk.Line).Closure(ctx) // The search will meet any failure again.
		if _, found, _ := scope.FindRoot(ctx, id); found {
			return repo.Trunk
		}
	}
	lines := reader.CachedLines(ctx, id)
	if len(lines) == 0 {
		return ""
	}
	f.NoteListed(repo, refdb.Tip{Ref: lines[0].Ref, ID: id})
	return lines[0].Ref
}
