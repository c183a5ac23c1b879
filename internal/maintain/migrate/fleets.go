package migrate

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// Before format 5, a user name passed for a fleet's once its branches had fleetTips different tips. One with fewer than fleetRefs refs
// may be a person's, and is better served by an exact listing. One with manyRefs is declared in any case, before it meets the bound.
const fleetTips, fleetRefs, manyRefs = 200, 1000, 10_000

// fleet is a user name in a repository. With no name, it is one credential's.
type fleet struct {
	repo               cluster.RepoID
	person, credential string
}

func fleetOf(repo cluster.RepoID, owner refdb.Owner) fleet {
	if owner.Person == "" {
		return fleet{repo: repo, credential: owner.Credential}
	}
	return fleet{repo: repo, person: owner.Person}
}

func (f fleet) mayUse(c *auth.Credential) bool {
	return c.Allows(f.repo, auth.Read) && (f.credential == "" || f.credential == c.Name)
}

// ownerTally is kept by hashes, since there may be a user name for each of millions of refs.
type ownerTally struct {
	mu     sync.Mutex
	seed   maphash.Seed
	counts map[uint64]ownerCount
	fleets map[fleet]bool
}

type ownerCount struct {
	refs int
	tips []uint64
}

// add counts a ref for one of its owners.
func (t *ownerTally) add(r *refdb.Record, owner refdb.Owner) {
	t.mu.Lock()
	defer t.mu.Unlock()
	name := fleetOf(r.Key.Repo, owner)
	if t.fleets[name] {
		return
	}
	key, tip := maphash.Comparable(t.seed, name), maphash.Comparable(t.seed, r.Tip)
	count := t.counts[key]
	count.refs++
	if strings.HasPrefix(r.Ref(), "refs/heads/") && len(count.tips) < fleetTips && !slices.Contains(count.tips, tip) {
		count.tips = append(count.tips, tip)
	}
	t.counts[key] = count
	if len(count.tips) >= fleetTips && count.refs >= fleetRefs || count.refs >= manyRefs {
		t.fleets[name] = true
	}
}

// declareFleets reads every ref's owners. It declares each user name that passed for a fleet's on the credentials that open
// its repository, so their other users' listings are exact.
func declareFleets(ctx context.Context, s Stores) error {
	tally := &ownerTally{seed: maphash.MakeSeed(), counts: map[uint64]ownerCount{}, fleets: map[fleet]bool{}}
	var scans panics.Group
	for shard := range s.Catalog.State().Shards {
		scans.Go(func() error {
			_, err := s.Refs.ScanShard(ctx, shard, refstore.KindRef, func(e refstore.Entry) error {
				r, err := refdb.Decode(e)
				if err != nil {
					return nil //nolint:nilerr // Whoever reads the ref is told.
				}
				for _, owner := range owners.Of(r) {
					tally.add(r, owner)
				}
				return nil
			})
			return err
		})
	}
	err := scans.Wait()
	if err != nil || len(tally.fleets) == 0 {
		return err
	}
	return s.Catalog.DeclareShared(ctx, func(c *auth.Credential) (people []string) {
		for name := range tally.fleets {
			if name.mayUse(c) {
				people = append(people, name.person)
			}
		}
		return people
	})
}

// DeclareIfPast declares an owner's user name if its credential has more than some number of a repository's refs. It is for a
// restore, whose backup may be from before fleets were declared.
func DeclareIfPast(ctx context.Context, registry *catalog.Catalog, db *refdb.DB, repo cluster.RepoID, owner refdb.Owner, most int) error {
	name := fleetOf(repo, owner)
	people := func(c *auth.Credential) []string {
		if name.mayUse(c) {
			return []string{name.person}
		}
		return nil
	}
	isUndeclared := func(c *auth.Credential) bool {
		_, changed := c.WithSharedUsers(people(c))
		return changed
	}
	if !slices.ContainsFunc(registry.Credentials(), isUndeclared) {
		return nil
	}
	if isPast, err := owners.Exceeds(ctx, db, repo, owner, most); err != nil || !isPast {
		return err
	}
	return registry.DeclareShared(ctx, people)
}
