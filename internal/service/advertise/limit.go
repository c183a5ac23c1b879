package advertise

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A crowd stays listed until an administrator unlists it, and at the ceiling it would make everyone's listings fail. So past a *soft
// limit*, a credential may add no listed ref if it has more than the listing still has room for. Each of several that try can thus
// take only half of the room that the others have left. A reserve is kept for credentials with few refs.
//
// While a shard is down there is no listing. A node then counts what the other shards have gained since the last one.

const (
	// The leeway for uncounted refs is one in leewayParts of the ceiling, and is shared among at least minCounters nodes.
	leewayParts, minCounters = 12, 100
	// A credential may take one in reserveParts of what is left of the reserve.
	reserveParts = 64
)

func (s *repoState) softLimit() int { return s.ceiling - s.ceiling/4 }

// room is how many more refs a listing can take, without the reserve and the leeway.
func (s *repoState) room(listed int) int { return s.ceiling - s.ceiling/8 - listed }

// MayCreate is asked before a caller creates a ref, and fails if they have filled the listing. The creation counts as
// under way until ctx ends. No listing has those refs yet, so it waits while they could take its node's share of the room.
func (v *Lister) MayCreate(ctx context.Context, c Caller, ref string) error {
	for s := v.stateOf(c.Repo); !s.unlisted.Contains(ref); {
		if err := v.checkRoom(ctx, s, c.Who.Name); err != nil {
			return err
		}
		most := s.room(int(s.listedRefs.Load())) / 2 / max(len(v.catalog.State().Nodes), 1)
		if s.creating.addIf(c.Who.Name, 1, func(own, all int) bool { return own == 0 || all < most }) { // The first never waits for others'.
			context.AfterFunc(ctx, func() { s.creating.addIf(c.Who.Name, -1, func(int, int) bool { return true }) })
			break
		}
		if !wait.For(ctx, timeouts.Tick) {
			return ctx.Err()
		}
	}
	return nil
}

// counts is a number of refs for each credential.
type counts struct {
	mu  sync.Mutex
	all int
	by  map[string]int
}

func (c *counts) of(credential string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.by[credential]
}

func (c *counts) addIf(credential string, refs int, allows func(own, all int) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !allows(c.by[credential], c.all) {
		return false
	}
	if c.by == nil {
		c.by = map[string]int{}
	}
	c.all += refs
	if c.by[credential] += refs; c.by[credential] == 0 {
		delete(c.by, credential)
	}
	return true
}

// checkRoom counts the listed refs so often that all nodes together let at most the leeway by, and past the soft limit for every ref.
func (v *Lister) checkRoom(ctx context.Context, s *repoState, credential string) error {
	leeway := s.ceiling / leewayParts / max(len(v.catalog.State().Nodes), minCounters)
	isCounted := s.listedAt.Load() != 0 || len(s.lastSmall()) > 0 // Otherwise each start of a node would have a leeway of its own.
	hasSeenRoom := s.gained.Load() != nil || isCounted && int(s.listedRefs.Load()) <= s.softLimit()
	isDue := s.unchecked.Add(1) >= int64(leeway) || !hasSeenRoom
	if !isDue && s.checkGained(credential) == nil {
		return nil
	}
	refs, known := s.lengthOf(v.waitWhileUp(ctx, v.refresh(s)))
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !known:
		if isDue {
			s.count(ctx, "gained", true, func(ctx context.Context) { v.countGained(ctx, s) })
		}
		return s.checkGained(credential)
	case refs <= s.softLimit():
		s.unchecked.Store(0)
		return nil
	}
	last, reserve := v.tallyOf(ctx, s, refs, true), s.ceiling-s.ceiling/leewayParts-refs
	err := s.checkShare(refs, last.of(credential))
	// Tallies are too far apart to tell what a credential has taken of the reserve, so each ref is added to the last.
	if err != nil && reserve > 0 && last.addIf(credential, 1, func(own, _ int) bool { return own <= reserve/reserveParts }) {
		return nil
	}
	return err
}

// checkShare fails unless a credential that has some of the listed refs may add another.
func (s *repoState) checkShare(listed, own int) error {
	const advice = "delete some, or have an administrator run "
	switch share := min(s.Listing.Limit, s.room(listed)); {
	case listed <= s.softLimit() || own <= share:
		return nil
	case share < 0:
		return errors.New("this repository lists as many refs as it can; " + advice + s.remedy())
	default:
		return fmt.Errorf("this repository lists over %d refs, and over %d of them are by your token or key; %s",
			s.softLimit(), share, advice+s.remedy())
	}
}

// checkGained fails if a shard is down, and by the count of the others a credential may add no more.
func (s *repoState) checkGained(credential string) error {
	gained := s.gained.Load()
	if gained == nil {
		return nil
	}
	if gained.of(credential) > s.Listing.Limit {
		return fmt.Errorf("a shard is down, and your token or key has lately pushed over %d listed refs; "+
			"try again once it is back, or have an administrator run %s", s.Listing.Limit, s.remedy())
	}
	return s.checkShare(gained.refs, gained.of(credential)+s.tally.Load().of(credential))
}

// lengthKey is another under each policy.
func (s *repoState) lengthKey() cache.Key {
	return cache.Key{Kind: cache.KindListed, Repo: s.ID, Name: fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", s.unlisted)))}
}

// noteListed is told of each whole listing, and when its refresh began. Past the limit it leaves the length in the cache
// whenever that has changed much, for a node that has no listing as recent when a shard goes down.
func (v *Lister) noteListed(s *repoState, refs int, began time.Time) {
	before, step := int(s.listedRefs.Swap(int64(refs))), s.Listing.CrowdRefs()
	s.listedAt.Store(began.UnixMilli())
	s.gained.Store(nil)
	if before/repoWeightRefs != refs/repoWeightRefs {
		v.reweigh(s)
	}
	if max(before, refs) > s.Listing.Limit && before/step != refs/step {
		v.cache.Post(cache.Entry{Key: s.lengthKey(), Value: fmt.Append(nil, began.UnixMilli(), refs)})
	}
}

// countGained counts the listed refs that have been pushed since the last whole listing, on the shards that answer.
func (v *Lister) countGained(ctx context.Context, s *repoState) {
	since, refs := s.listedAt.Load(), int(s.listedRefs.Load())
	for _, note := range v.cache.Get(ctx, s.lengthKey())[0] {
		var notedAt int64
		var noted int
		if _, err := fmt.Sscan(string(note.Value), &notedAt, &noted); err == nil && notedAt > since {
			since, refs = notedAt, noted
		}
	}
	gained, _, _ := v.scanPushers(ctx, s, time.UnixMilli(since), true) // It makes do with the refs that it has read.
	gained.refs += refs
	s.gained.Store(gained)
	s.unchecked.Store(0)
}
