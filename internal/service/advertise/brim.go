package advertise

import (
	"context"
	"errors"
	"fmt"
)

// Some refs can be in no crowd: those under a prefix that is always listed, and those that are too mingled with others'
// for a policy to part them. At the ceiling they would make everyone's listings fail. So at the *brim*, which is short of
// that, a credential that has more than the limit to itself may add no more.

// minCounters is the fewest nodes among which the leeway for uncounted refs is shared.
const minCounters = 100

func (s *repoState) brim() int { return s.ceiling - s.ceiling/4 }

// MayCreate is asked before a caller creates a ref, and fails if they have filled the listing. Each node counts the
// listed refs so often that all together let at most a tenth of the ceiling by, and past the brim for every ref.
func (v *Views) MayCreate(ctx context.Context, c Caller, ref string) error {
	s := v.stateOf(c.Repo)
	leeway := s.ceiling / 10 / max(len(v.catalog.State().Nodes), minCounters)
	if s.unlisted.Contains(ref) || s.unchecked.Add(1) < int64(leeway) || v.lacksAShard() {
		return nil
	}
	listed, err := v.waitIfUseful(ctx, s, v.refresh(s))
	if !errors.Is(err, ErrTooMany) && (err != nil || listed.refs <= s.brim()) {
		s.unchecked.Store(0)
		return nil
	}
	if v.outgrown(ctx, s, listed, err) || s.reviews.refsBy(c.Who.Name) <= s.Listing.Limit {
		return nil
	}
	return fmt.Errorf("this repository lists over %d refs, and over %d of them are by your token or key; "+
		"delete some, or have an administrator unlist their prefix or raise the limit", s.brim(), s.Listing.Limit)
}

// refsBy returns how many of the listed refs a credential had last pushed, when a review last found nothing to unlist.
func (r *reviews) refsBy(credential string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byPusher[credential]
}
