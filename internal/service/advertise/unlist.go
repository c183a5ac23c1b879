package advertise

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// reviewTimeout allows for reading the records of a crowd of millions.
	reviewTimeout = 5 * time.Minute
	// A review that found no crowd is followed by a rest of so many times its length.
	reviewRestFactor = 50
	// A node counts the listed refs whenever its pushes have created this share of the limit.
	recountShare = 100
	// Exceptions leave reservedBytes of a policy free, and narrow prefixes half of that. So there is room for a later crowd.
	reservedBytes = 32 << 10
)

// reviews paces one node's searches for a crowd to unlist, under one policy. Any node may search, and
// the catalog takes the first verdict alone.
type reviews struct {
	mu sync.Mutex
	// running is closed when the review under way ends. It is urgent if it is likely to find a crowd.
	running chan struct{}
	urgent  bool
	// refs is the length of the listing at the last review, and rested is when another may follow it.
	refs   int
	rested time.Time
	// byPusher counts the refs of the last review that found no crowd.
	byPusher map[string]int
}

// outgrown sees to it that a listing over its limit is reviewed, given the result of a refresh. It waits
// for a review that is likely to find a crowd, and reports whether the policy has changed.
func (v *Views) outgrown(ctx context.Context, s *repoState, l *listing, err error) bool {
	refs := s.ceiling + 1
	if err == nil {
		refs = l.refs
	}
	if refs <= s.Listing.Limit || err != nil && !errors.Is(err, ErrTooMany) {
		return false
	}
	if done := v.startReview(s, refs); done != nil {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	return !s.governs(v.latest(s.Repo))
}

// startReview returns the end of a review that is worth waiting for, or nil.
func (v *Views) startReview(s *repoState, refs int) <-chan struct{} {
	r := &s.reviews
	r.mu.Lock()
	defer r.mu.Unlock()
	grown := r.refs == 0 || refs >= r.refs+smallestCrowd(s.Listing.Limit)
	changed := refs != r.refs || refs > s.ceiling
	if r.running == nil && (grown || changed && time.Now().After(r.rested)) {
		r.running, r.urgent, r.refs = make(chan struct{}), grown, refs
		go v.runReview(s)
	}
	if r.urgent || grown {
		return r.running
	}
	return nil
}

func (v *Views) runReview(s *repoState) {
	ctx, cancel := detached(reviewTimeout)
	defer cancel()
	began, byPusher := time.Now(), map[string]int{}
	err := panics.Guard(func() error { return v.review(ctx, s, byPusher) })
	r := &s.reviews
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		if r.urgent {
			slog.Warn("a listing is over its limit; unlist a prefix, or raise the limit, with `coppice policy config`",
				"repo", s.Name, "refs", r.refs, "limit", s.Listing.Limit, "err", err)
		}
		if errors.Is(err, errNoCrowd) {
			r.byPusher = byPusher
		} else {
			r.refs++ // The same listing deserves another try.
		}
	}
	close(r.running)
	r.running, r.rested = nil, time.Now().Add(reviewRestFactor*time.Since(began))
}

var (
	errNoCrowd    = errors.New("no crowd accounts for that")
	errPolicyFull = fmt.Errorf("%w, within the room that a policy has for prefixes and exceptions", errNoCrowd)
)

// review reads who last pushed each listed ref and when, and records the crowds among them in the policy. It also
// counts each credential's refs.
func (v *Views) review(ctx context.Context, s *repoState, byPusher map[string]int) error {
	c := crowdFinder{limit: s.Listing.Limit, prefixes: len(s.Listing.Unlisted), patterns: v.patterns(s)}
	for record, err := range v.refDB.Records(ctx, s.listedRange(allRefs)) {
		if err != nil {
			return err
		}
		c.refs = append(c.refs, s.counted(record))
		byPusher[credentialOf(record)]++
		if len(c.refs) > s.ceiling {
			break
		}
	}
	if len(c.refs) <= c.limit {
		return nil
	}
	if s.Listing.Bytes() > cluster.MaxListingBytes-reservedBytes/2 {
		c.prefixes = maxNarrowPrefixes
	}
	var verdict []cluster.Unlisted
	draft := s.Listing
	for _, found := range c.crowds() {
		draft.Unlist(cluster.Unlisted{Prefix: found.prefix})
		room := cluster.MaxListingBytes - reservedBytes - draft.Bytes()
		u, err := v.unlisting(ctx, s, found, room)
		if err != nil {
			return err
		}
		draft.Unlist(u)
		verdict = append(verdict, u)
	}
	if len(verdict) == 0 {
		return errNoCrowd
	}
	return v.record(ctx, s, verdict)
}

func (s *repoState) counted(record *refdb.Record) countedRef {
	ref := countedRef{name: record.Key.Name, time: record.Time, version: record.Version}
	if _, always := s.ruling(ref.name); !always {
		ref.maker = credentialOf(record)
	}
	return ref
}

func credentialOf(record *refdb.Record) string {
	name, _, _ := strings.Cut(record.Pusher, ":")
	return name
}

// patterns returns the refs that each credential may change, by its name.
func (v *Views) patterns(s *repoState) map[string][]cluster.Pattern {
	patterns := map[string][]cluster.Pattern{}
	for _, credential := range v.catalog.Credentials() {
		if credential.Repo == s.ID {
			patterns[credential.Name] = append(patterns[credential.Name], credential.Refs...)
		}
	}
	return patterns
}

// unlisting returns the rule for a crowd, with an exception for each ref that merely shares its prefix, within so many
// bytes of room. It reads those refs itself, since a review stops at the ceiling.
func (v *Views) unlisting(ctx context.Context, s *repoState, found crowd, room int) (cluster.Unlisted, error) {
	u, refs := cluster.Unlisted{Prefix: found.prefix}, 0
	for record, err := range v.refDB.Records(ctx, s.listedRange(found.prefix)) {
		if err != nil {
			return u, err
		}
		switch ref := s.counted(record); {
		case found.includes(ref):
			refs++
		case ref.name == s.Trunk || ref.maker == "" && !s.exempt[ref.name]:
		case len(ref.name) > room:
			return u, errPolicyFull
		default:
			u.Except, room = append(u.Except, ref.name), room-len(ref.name)
		}
	}
	by := "many credentials"
	if found.makers != nil {
		by = strings.Join(found.makers, ", ")
	}
	u.Reason = fmt.Sprintf("%d refs by %.100s, %s", refs, by, clock.Now().UTC().Format(time.DateOnly))
	return u, nil
}

// record adds a verdict to the policy, unless that has changed since the review began.
func (v *Views) record(ctx context.Context, s *repoState, verdict []cluster.Unlisted) error {
	stands := false
	err := v.catalog.UpdateRepo(ctx, s.Name, func(repo *cluster.Repo) error {
		if stands = s.governs(repo); !stands {
			return nil
		}
		for _, u := range verdict {
			repo.Listing.Unlist(u)
		}
		if repo.Listing.Bytes() > cluster.MaxListingBytes {
			return errPolicyFull
		}
		return nil
	})
	if err != nil || !stands {
		return err
	}
	for _, u := range verdict {
		crowdsUnlisted.Inc()
		slog.Warn("a crowd of refs took a listing past its limit, and is no longer listed",
			"repo", s.Name, "prefix", u.Prefix, "crowd", u.Reason, "exceptions", len(u.Except))
	}
	return nil
}

// created counts the listed refs that a push made, so that a crowd is unlisted as it forms, whether or
// not anyone fetches. Only a push of many refs waits for that.
func (v *Views) created(ctx context.Context, s *repoState, updates []protocol.Update) {
	n := int64(len(slices.DeleteFunc(slices.Clone(updates), func(u protocol.Update) bool {
		return !u.Old.IsZero() || s.unlisted.Contains(u.Ref)
	})))
	if n == 0 {
		return
	}
	limit, known, uncounted := int64(s.Listing.Limit), s.listedRefs.Load(), s.uncounted.Add(n)
	crossed := known <= limit && known+uncounted > limit
	if !crossed && uncounted < limit/recountShare {
		return
	}
	s.uncounted.Add(-uncounted)
	recount := func(ctx context.Context) {
		l, err := v.refresh(s).wait(ctx)
		v.outgrown(ctx, s, l, err)
	}
	if n > 1 && n >= limit/recountShare {
		recount(ctx)
	} else {
		go func() {
			defer panics.Catch(nil)
			recount(context.WithoutCancel(ctx))
		}()
	}
}
