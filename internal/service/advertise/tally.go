package advertise

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/support/panics"
)

const (
	// tallyTimeout allows for reading as many records as the highest ceiling.
	tallyTimeout = 5 * time.Minute
	// A tally is followed by a rest of so many times its length, unless the listing grows by a crowd.
	tallyRestFactor = 50
	// A node counts the listed refs whenever its pushes have created this share of the limit.
	recountShare = 100
)

// A tally is what the records of a listing that is over its limit say: who last pushed them (limit.go), and under which prefix
// (crowd.go). It changes nothing, since only an administrator unlists a prefix.
type tally struct {
	*counts
	// refs is the length of the listing, and crowd the prefix of its largest crowd, if it has one.
	refs  int
	crowd string
	// rested is when another tally may follow.
	rested time.Time
}

// lengthOf returns the length of the listing by the result of a refresh, if that tells. One that is too long to keep
// counts as one past the ceiling.
func (s *repoState) lengthOf(l refreshed, err error) (refs int, known bool) {
	if err == nil {
		return l.refs, true
	}
	return s.ceiling + 1, errors.Is(err, ErrTooMany)
}

// tallyOf returns the last tally of a listing of so many refs, and starts another if one is due. It may wait for that if the last is
// far out of date.
func (v *Lister) tallyOf(ctx context.Context, s *repoState, refs int, mayWait bool) *tally {
	last := s.tally.Load()
	hasGrown := last.refs == 0 || refs >= last.refs+s.Listing.CrowdRefs()
	hasChanged := refs != last.refs || refs > s.ceiling
	if isDue := hasGrown || hasChanged && time.Now().After(last.rested); refs <= s.Listing.Limit || !isDue {
		return last
	}
	s.count(ctx, "tally", mayWait && hasGrown, func(ctx context.Context) {
		began := time.Now()
		next, names, err := v.scanPushers(ctx, s, time.Time{}, false)
		if next.refs, next.crowd = refs, s.crowdAmong(names); err != nil {
			next = &tally{counts: last.counts, refs: refs + 1, crowd: last.crowd} // The same listing deserves another try.
		}
		next.rested = time.Now().Add(tallyRestFactor * time.Since(began))
		s.tally.Store(next)
		if hasGrown {
			slog.Warn("a listing is over its limit; unlist a prefix, or raise the limit, with `coppice policy config`",
				"repo", s.Name, "refs", refs, "limit", s.Listing.Limit, "crowd", next.crowd, "err", err)
		}
	})
	return s.tally.Load()
}

// count starts some work in the background, unless the like is under way, and may wait a while for that.
func (s *repoState) count(ctx context.Context, kind string, waits bool, work func(context.Context)) {
	done := s.counting.DoChan(kind, func() (any, error) {
		ctx, cancel := detached(tallyTimeout)
		defer cancel()
		return nil, panics.Guard(func() error { work(ctx); return nil })
	})
	if waits {
		select {
		case <-done:
		case <-time.After(readTimeout):
		case <-ctx.Done():
		}
	}
}

// scanPushers counts the listed refs that were last pushed since a time, and names them. It returns what it has with any error.
func (v *Lister) scanPushers(ctx context.Context, s *repoState, since time.Time, partial bool) (_ *tally, names []string, _ error) {
	found, listed := &tally{counts: &counts{by: map[string]int{}}}, s.listedRange(allRefs)
	listed.Partial, listed.Limit = partial, s.ceiling+1
	for record, err := range v.refDB.Records(ctx, listed) {
		if err != nil {
			return found, nil, err
		}
		if credential, _, _ := strings.Cut(record.Pusher, ":"); !record.Time.Before(since) {
			found.refs++
			found.by[credential]++
			names = append(names, record.Key.Name)
		}
	}
	return found, names, nil
}

// countCreated counts the listed refs that a push made, so that a crowd is reported as it forms, whether or
// not anyone fetches. Only a push of many refs waits for that.
func (v *Lister) countCreated(ctx context.Context, s *repoState, created []string) {
	n := int64(len(slices.DeleteFunc(slices.Clone(created), s.unlisted.Contains)))
	limit, known, uncounted := int64(s.Listing.Limit), s.listedRefs.Load(), s.uncounted.Add(n)
	crossed := known <= limit && known+uncounted > limit
	if n == 0 || !crossed && uncounted < limit/recountShare {
		return
	}
	s.uncounted.Add(-uncounted)
	recount := inBackground(func(ctx context.Context) error {
		if refs, known := s.lengthOf(v.refresh(s).Wait(ctx)); known {
			v.tallyOf(ctx, s, refs, true)
		}
		return nil
	})
	if n > 1 && n >= limit/recountShare {
		_, _ = recount.Wait(ctx) // The push has been made.
	}
}
