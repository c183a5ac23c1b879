package fetch

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Git lists a ref by name, and then wants its tip by id alone. The listing was the linearizable read (I4), and an
// id names its content for ever, so any copy of a record that has that tip will do for the fetch. A node therefore
// remembers what it has just listed:
//
//	the ref's name      for a while, since it only says which record to read
//	its record          for seconds, and never for much of a grace period, or it would give out dropped history
//	its last push       likewise, as a pack that is ready to send (bundle.go), or until the fetch comes (awaited.go)
const (
	namedTTL = 30 * time.Second
	maxNamed = 1 << 15

	listedTTL        = 2 * time.Second
	maxListedRecords = 1 << 12
)

// An era is a repository between two purges. Nothing that a node remembers outlasts its era.
type era struct {
	repo   cluster.RepoID
	purges uint32
}

func eraOf(repo *cluster.Repo) era { return era{repo.ID, repo.Purges} }

type tipKey struct {
	era era
	id  object.ID
}

// NoteListed remembers a ref that a client asked to be shown by name.
func (f *Fetcher) NoteListed(repo *cluster.Repo, tip refdb.Tip) {
	f.named.put(tipKey{eraOf(repo), tip.ID}, tip.Ref, 0, time.Now())
}

// Prepared is the bundle that a listing has brought for the fetch that will follow.
type Prepared struct {
	repo   *cluster.Repo
	ref    string
	bundle *bundle
	asOf   time.Time
}

// Keep is called as the listing is answered. Any sooner, and others' bundles would push this one out while the listing waited.
func (f *Fetcher) Keep(p *Prepared) {
	if p.bundle != nil {
		f.bundles.put(refKey{eraOf(p.repo), p.ref}, p.bundle, p.bundle.bytes(), p.asOf)
		f.awaited.add(tipKey{eraOf(p.repo), p.bundle.tip}, p.bundle, p.asOf)
	}
}

// ReadNamed returns the current tip of each of a few refs, for a listing, and remembers their records. The same call
// brings the likely one's last push, so that the fetch which follows needs no pack from another node.
func (f *Fetcher) ReadNamed(ctx context.Context, repo *cluster.Repo, likely string, refs []string, next *Prepared) ([]refdb.Tip, error) {
	began, tips := time.Now(), make([]refdb.Tip, len(refs))
	b := cmp.Or(f.bundle(repo, likely), noBundle)
	lastPush := refdb.Attachment{Ref: likely, Request: b.tip.Key()}
	records, errs := f.store.RefDB.ReadForFetch(ctx, repo.ID, refs, &lastPush)
	b = cmp.Or(decodeBundle(lastPush.Reply), b)
	for i, record := range records {
		if errs[i] != nil {
			return nil, fmt.Errorf("reading %s: %w", refs[i], errs[i])
		}
		tips[i] = refdb.Tip{Ref: refs[i], ID: record.Tip, Peeled: record.Peeled}
		if record.Exists() && refs[i] != repo.Trunk { // Package refdb keeps a copy of that.
			f.records.put(tipKey{eraOf(repo), record.Tip}, record, 0, began)
		}
		if refs[i] == likely && b.leadsTo(record.Tip) {
			*next = Prepared{repo, likely, b, began}
		}
	}
	return tips, nil
}

// PrepareUnlisted is for a fetch by id that has been handed to the leader of a ref's shard. If the id was pushed a moment ago, this
// node's own copy of the record is as good as one that it had listed then, and spares the fetch a read.
func (f *Fetcher) PrepareUnlisted(ctx context.Context, repo *cluster.Repo, tip refdb.Tip) {
	f.NoteListed(repo, tip)
	if f.listedRecord(repo, tip.ID) != nil && f.bundleFor(repo, tip.Ref, tip.ID) != nil {
		return
	}
	record := f.store.RefDB.ReadStale(repo.ID, tip.Ref)
	if record == nil || !record.Exists() || record.Tip != tip.ID || tip.Ref == repo.Trunk {
		return
	}
	if age := max(clock.Since(record.Time), 0); age < f.maxListedAge() {
		pushed := time.Now().Add(-age)
		f.records.put(tipKey{eraOf(repo), tip.ID}, record, 0, pushed)
		if isBundled(record) && f.bundleFor(repo, tip.Ref, tip.ID) == nil {
			f.bundleLastPush(ctx, repo, record, pushed)
		}
	}
}

// maxListedAge is how long a node goes by a listing without reading the record again.
func (f *Fetcher) maxListedAge() time.Duration { return min(2*listedTTL, f.store.RefDB.Grace()/4) }

// listedRecord returns a record that has just been read for a listing, and has an id as its tip, or nil.
func (f *Fetcher) listedRecord(repo *cluster.Repo, id object.ID) *refdb.Record {
	return f.records.get(tipKey{eraOf(repo), id}, f.maxListedAge())
}

// namedRef returns the ref that this node has lately listed with an id as its tip, or "".
func (f *Fetcher) namedRef(repo *cluster.Repo, id object.ID) string {
	return f.named.get(tipKey{eraOf(repo), id}, 2*namedTTL)
}

// forgetRecords is for a fetch that found a pack gone.
func (f *Fetcher) forgetRecords(repo *cluster.Repo, wants []object.ID) {
	for _, id := range wants {
		f.records.delete(tipKey{eraOf(repo), id})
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
