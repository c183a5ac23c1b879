package advertise

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

// A crowd stays listed until an administrator unlists it, and at the ceiling it would make everyone's listings fail.
// So past the *brim*, which is short of that, a credential may add none if it has more than the limit, or more than the
// listing still has room for. Each of several that try can thus take only half of the room that the others have left. Beyond
// that room there is a little *spare* room, of which each may take only a small part, so that it lasts for hundreds of credentials.
//
// While a shard is down there is no listing. A node then takes a headcount of the other
// shards, and a credential may add only as many refs as the limit.

// The leeway for uncounted refs is one in leewayParts of the ceiling, and is shared among at least minCounters nodes.
const leewayParts, minCounters = 12, 100

// spareParts is how many shares the spare room that is left would make.
const spareParts = 64

func (s *repoState) brim() int { return s.ceiling - s.ceiling/4 }

// room is how many more refs a listing can take. It leaves out more than the leeway for refs that no node has counted.
func (s *repoState) room(listed int) int { return s.ceiling - s.ceiling/8 - listed }

// spareRoom is room, less only that leeway.
func (s *repoState) spareRoom(listed int) int { return s.ceiling - s.ceiling/leewayParts - listed }

// MayCreate is asked before a caller creates a ref, and fails if they have filled the listing. The creation counts as
// under way until ctx ends. No listing has those refs yet, so it waits while they could take its node's share of the room.
func (v *Lister) MayCreate(ctx context.Context, c Caller, ref string) error {
	s := v.stateOf(c.Repo)
	if s.unlisted.Contains(ref) {
		return nil
	}
	for {
		if err := v.checkRoom(ctx, s, c); err != nil {
			return err
		}
		most := s.room(int(s.listedRefs.Load())) / 2 / max(len(v.catalog.State().Nodes), 1)
		if s.creations.begin(c.Who.Name, most) {
			context.AfterFunc(ctx, func() { s.creations.end(c.Who.Name) })
			return nil
		}
		if !wait.For(ctx, probeInterval) {
			return ctx.Err()
		}
	}
}

// creations counts those of listed refs that are under way on a node.
type creations struct {
	mu       sync.Mutex
	all      int
	byPusher map[string]int
}

// begin counts another, unless there are so many already. A credential's first never waits for others'.
func (c *creations) begin(credential string, most int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.all >= most && c.byPusher[credential] > 0 {
		return false
	}
	if c.byPusher == nil {
		c.byPusher = map[string]int{}
	}
	c.all++
	c.byPusher[credential]++
	return true
}

func (c *creations) end(credential string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all--
	c.byPusher[credential]--
	if c.byPusher[credential] == 0 {
		delete(c.byPusher, credential)
	}
}

// checkRoom counts the listed refs so often that all nodes together let at most the leeway by, and past the
// brim for every ref.
func (v *Lister) checkRoom(ctx context.Context, s *repoState, c Caller) error {
	leeway := s.ceiling / leewayParts / max(len(v.catalog.State().Nodes), minCounters)
	due := s.unchecked.Add(1) >= int64(leeway) || !s.hasSeenRoom()
	if !due && s.checkHeadcount(c.Who.Name) == nil {
		return nil
	}
	refs, known := s.lengthOf(v.waitIfUseful(ctx, s, v.refresh(s)))
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !known:
		if due {
			v.takeHeadcount(ctx, s)
		}
		return s.checkHeadcount(c.Who.Name)
	}
	if refs <= s.brim() {
		s.unchecked.Store(0)
		return nil
	}
	v.awaitTally(ctx, s, refs)
	err := s.checkShare(refs, s.tallies.refsBy(c.Who.Name))
	spare := s.spareRoom(refs)
	mayUseSpare := err != nil && spare > 0
	if mayUseSpare && s.tallies.addRefBy(c.Who.Name, spare/spareParts) {
		return nil
	}
	return err
}

// hasSeenRoom reports whether this node last saw the listing short of its brim, or has a headcount to go by. Otherwise each
// start of a node would have a leeway of its own.
func (s *repoState) hasSeenRoom() bool {
	counted := s.listedAt.Load() != 0 || int64(len(s.lastSmall())) > 0
	return s.headcount.Load() != nil || counted && int(s.listedRefs.Load()) <= s.brim()
}

// checkShare fails unless a credential that has some of the listed refs may add another.
func (s *repoState) checkShare(listed, own int) error {
	const advice = "delete some, or have an administrator run "
	switch share := min(s.Listing.Limit, s.room(listed)); {
	case listed <= s.brim() || own <= share:
		return nil
	case share < 0:
		return errors.New("this repository lists as many refs as it can; " + advice + s.remedy())
	default:
		return fmt.Errorf("this repository lists over %d refs, and over %d of them are by your token or key; %s",
			s.brim(), share, advice+s.remedy())
	}
}

// A headcount counts the listed refs that have been pushed since the last whole listing, on the shards that answer.
type headcount struct {
	// refs includes those of that listing, and byPusher does not.
	refs     int
	byPusher map[string]int
}

func (s *repoState) lengthKey() index.Key { return index.Key{Kind: index.KindListed, Repo: s.ID} }

// policyMark begins a note of the length, which says nothing of a listing under another policy.
func (s *repoState) policyMark() []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", s.unlisted))
	return sum[:]
}

// noteListed is told of each whole listing, and when its refresh began. Past the limit it leaves the length in the index
// whenever that has changed much, for the headcount of a node that has no listing as recent.
func (v *Lister) noteListed(s *repoState, refs int, began time.Time) {
	before, step := int(s.listedRefs.Load()), s.Listing.CrowdRefs()
	v.setListedRefs(s, int64(refs))
	s.listedAt.Store(began.UnixMilli())
	s.tooLong.Store(false)
	s.headcount.Store(nil)
	if max(before, refs) > s.Listing.Limit && before/step != refs/step {
		note := index.Entry{Key: s.lengthKey(), Value: strconv.AppendInt(s.policyMark(), int64(refs), 10), Stamp: began}
		inBackground(func(ctx context.Context) error { return v.index.Put(ctx, note) })
	}
}

// takeHeadcount waits for one that is shared with other callers. The next whole listing discards it.
func (v *Lister) takeHeadcount(ctx context.Context, s *repoState) {
	done := s.counting.DoChan("", func() (any, error) {
		taken := &headcount{byPusher: map[string]int{}}
		if err := panics.Guard(func() error { return v.count(s, taken) }); err != nil {
			slog.Debug("a headcount makes do with the refs that it has read", "err", err)
		}
		s.headcount.Store(taken)
		s.unchecked.Store(0)
		return taken, nil
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (v *Lister) count(s *repoState, into *headcount) error {
	ctx, cancel := detached(readTimeout)
	defer cancel()
	listed, since := s.listedRange(allRefs), time.UnixMilli(s.listedAt.Load())
	into.refs = int(s.listedRefs.Load())
	if notes, _ := v.index.Get(ctx, s.lengthKey(), 1); len(notes) > 0 && notes[0].Stamp.After(since) {
		if length, same := bytes.CutPrefix(notes[0].Value, s.policyMark()); same {
			into.refs, _ = strconv.Atoi(string(length))
			since = notes[0].Stamp.Truncate(time.Millisecond)
		}
	}
	listed.Partial, listed.Limit = true, s.ceiling
	for record, err := range v.refDB.Records(ctx, listed) {
		if errors.Is(err, refstore.ErrPartial) {
			break
		} else if err != nil {
			return err
		}
		if !record.Time.Before(since) {
			into.refs++
			into.byPusher[credentialOf(record)]++
		}
	}
	return nil
}

// checkHeadcount fails if there is a headcount, and by that a credential may add no more.
func (s *repoState) checkHeadcount(credential string) error {
	taken := s.headcount.Load()
	if taken == nil {
		return nil
	}
	own := taken.byPusher[credential]
	if own > s.Listing.Limit {
		return fmt.Errorf("a shard is down, and your token or key has lately pushed over %d listed refs; "+
			"try again once it is back, or have an administrator run %s", s.Listing.Limit, s.remedy())
	}
	return s.checkShare(taken.refs, own+s.tallies.refsBy(credential))
}

// refsBy returns how many of the listed refs a credential had last pushed, at the last tally.
func (t *tallies) refsBy(credential string) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byPusher[credential]
}

// addRefBy counts one more until the next tally, unless the credential has over a share. Tallies are too far apart to tell that.
func (t *tallies) addRefBy(credential string, share int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byPusher[credential] > share {
		return false
	}
	if t.byPusher == nil {
		t.byPusher = map[string]int{}
	}
	t.byPusher[credential]++
	return true
}
