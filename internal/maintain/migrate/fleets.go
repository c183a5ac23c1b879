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
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/store/refstore"
)

// Before format 5, a user name passed for a fleet's once its branches had fleetTips different tips. One with fewer than fleetRefs unlisted
// refs may be a person's, and is better served by an exact listing. One with manyRefs is declared in any case, before it meets the
// bound. Listed refs count only towards that bound, since whoever moves a project in owns them all.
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
	refs, unlisted int
	tips           []uint64
}

// add counts a ref for one of its owners.
func (t *ownerTally) add(r *refdb.Record, owner refdb.Owner, isUnlisted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	name := fleetOf(r.Key.Repo, owner)
	if t.fleets[name] {
		return
	}
	key, tip := maphash.Comparable(t.seed, name), maphash.Comparable(t.seed, r.Tip)
	count := t.counts[key]
	if count.refs++; isUnlisted {
		count.unlisted++
	}
	if isUnlisted && strings.HasPrefix(r.Ref(), "refs/heads/") && len(count.tips) < fleetTips && !slices.Contains(count.tips, tip) {
		count.tips = append(count.tips, tip)
	}
	t.counts[key] = count
	if len(count.tips) >= fleetTips && count.unlisted >= fleetRefs || count.unlisted >= manyRefs || count.refs > owners.MaxOwn {
		t.fleets[name] = true
	}
}

// findFleets reads every ref's owners. It returns the function that gives the user names which are fleets' for a credential.
func findFleets(ctx context.Context, s Stores) (func(*auth.Credential) []string, error) {
	tally := &ownerTally{seed: maphash.MakeSeed(), counts: map[uint64]ownerCount{}, fleets: map[fleet]bool{}}
	state, unlisted := s.Catalog.State(), map[cluster.RepoID]refstore.Intervals{}
	for repo := range state.Repos.All() {
		unlisted[repo.ID] = advertise.Unlisted(repo)
	}
	err := owners.ScanEveryShard(state, func(shard cluster.ShardID) (map[cluster.Slot]refstore.Fence, error) {
		return s.Refs.ScanShard(ctx, shard, refstore.KindRef, func(e refstore.Entry) error {
			r, err := refdb.Decode(e)
			if err != nil {
				return nil //nolint:nilerr // Whoever reads the ref is told.
			}
			for _, owner := range owners.Of(r) {
				tally.add(r, owner, unlisted[e.Key.Repo].Contains(r.Ref()))
			}
			return nil
		})
	})
	return func(c *auth.Credential) (people []string) {
		for name := range tally.fleets {
			if name.mayUse(c) {
				people = append(people, name.person)
			}
		}
		return people
	}, err
}

// declareFleets declares each user name that passed for a fleet's on the credentials that open its repository, so their other
// users' listings are exact.
func declareFleets(ctx context.Context, s Stores) error {
	people, err := findFleets(ctx, s)
	if err != nil {
		return err
	}
	return s.Catalog.EditCredentials(ctx, func(c auth.Credential) (auth.Credential, bool) { return c.WithSharedUsers(people(&c)) })
}

// RecountFleets takes back the user names that release 0.5 declared for their listed refs. It is no step of a format, since a
// restore can bring such credentials at any time. It reads no ref unless there are some.
func RecountFleets(ctx context.Context, s Stores) error {
	doubted := map[string]*auth.Credential{}
	for _, c := range s.Catalog.Credentials() {
		if len(c.SharedUsers) > 0 && !c.SharedUsersCounted {
			doubted[c.ID] = c
		}
	}
	if len(doubted) == 0 {
		return nil
	}
	people, err := findFleets(ctx, s)
	if err != nil {
		return err
	}
	return s.Catalog.EditCredentials(ctx, func(c auth.Credential) (auth.Credential, bool) {
		before := doubted[c.ID]
		if before == nil || !slices.Equal(before.SharedUsers, c.SharedUsers) || !slices.Equal(before.Repos, c.Repos) {
			return c, false // The next call counts for it.
		}
		return c.WithOnlySharedUsers(people(&c)), true
	})
}

// DeclareIfPast declares an owner's user name if its credential has more than some number of a repository's refs. It is for a
// restore, whose backup may be from before fleets were declared.
func DeclareIfPast(ctx context.Context, registry *catalog.Catalog, db *refdb.DB, repo cluster.RepoID, owner refdb.Owner, most int) error {
	name := fleetOf(repo, owner)
	declare := func(c auth.Credential) (auth.Credential, bool) {
		if !name.mayUse(&c) {
			return c, false
		}
		return c.WithSharedUsers([]string{name.person})
	}
	isDue := false
	for _, c := range registry.Credentials() {
		_, isUndeclared := declare(*c)
		if c.Name == owner.Credential && c.Shared { // The fleet has a credential of its own.
			return nil
		}
		isDue = isDue || isUndeclared
	}
	if !isDue {
		return nil
	}
	if isPast, err := owners.Exceeds(ctx, db, repo, owner, most); err != nil || !isPast {
		return err
	}
	return registry.EditCredentials(ctx, declare)
}
