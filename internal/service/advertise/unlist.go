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
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// No token chooses what is hidden. When a listing passes its limit, a review unlists those of cluster.AgentPrefixes
// that hold a crowd. Every other prefix is left to an administrator.

const (
	// reviewTimeout allows for reading as many records as the highest ceiling.
	reviewTimeout = 5 * time.Minute
	// A review that unlisted nothing is followed by a rest of so many times its length.
	reviewRestFactor = 50
	// A node counts the listed refs whenever its pushes have created this share of the limit.
	recountShare = 100
)

// reviews paces one node's reviews, under one policy. Any node may make one, and the catalog takes the first verdict alone.
type reviews struct {
	mu sync.Mutex
	// running is closed when the review under way ends. It is urgent if it is likely to find a crowd.
	running chan struct{}
	urgent  bool
	// refs is the length of the listing at the last review, and rested is when another may follow it.
	refs   int
	rested time.Time
	findings
}

// findings are those of a review that unlisted nothing.
type findings struct {
	// byPusher counts each credential's listed refs.
	byPusher map[string]int
	// crowd is the prefix of the largest crowd, if there is one.
	crowd string
}

func (r *reviews) largestCrowd() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.crowd
}

// outgrown sees to it that a listing over its limit is reviewed, given the result of a refresh. It waits
// for a review that is likely to find a crowd, and reports whether the policy has changed.
func (v *Lister) outgrown(ctx context.Context, s *repoState, l *listing, err error) bool {
	refs := s.ceiling + 1
	if err == nil {
		refs = l.refs
	}
	refreshFailed := err != nil && !errors.Is(err, ErrTooMany)
	if refs <= s.Listing.Limit || refreshFailed {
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
func (v *Lister) startReview(s *repoState, refs int) <-chan struct{} {
	r := &s.reviews
	r.mu.Lock()
	defer r.mu.Unlock()
	grown := r.refs == 0 || refs >= r.refs+s.Listing.CrowdRefs()
	changed := refs != r.refs || refs > s.ceiling
	isDue := grown || changed && time.Now().After(r.rested)
	if r.running == nil && isDue {
		r.running, r.urgent, r.refs = make(chan struct{}), grown, refs
		go v.runReview(s)
	}
	if r.urgent || grown {
		return r.running
	}
	return nil
}

func (v *Lister) runReview(s *repoState) {
	ctx, cancel := detached(reviewTimeout)
	defer cancel()
	began, found := time.Now(), findings{byPusher: map[string]int{}}
	err := panics.Guard(func() error { return v.review(ctx, s, &found) })
	r := &s.reviews
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		if r.urgent {
			slog.Warn("a listing is over its limit; unlist a prefix, or raise the limit, with `coppice policy config`",
				"repo", s.Name, "refs", r.refs, "limit", s.Listing.Limit, "crowd", found.crowd, "err", err)
		}
		if errors.Is(err, errNoCrowd) {
			r.findings = found
		} else {
			r.refs++ // The same listing deserves another try.
		}
	}
	close(r.running)
	r.running, r.rested = nil, time.Now().Add(reviewRestFactor*time.Since(began))
}

var errNoCrowd = errors.New("no prefix of agents' tools holds a crowd")

// review reads the listed refs, and unlists the crowds that the policy allows it to.
func (v *Lister) review(ctx context.Context, s *repoState, found *findings) error {
	var unruled []string
	refs := 0
	for record, err := range v.refDB.Records(ctx, s.listedRange(allRefs)) {
		if err != nil {
			return err
		}
		if _, ruled := s.ruling(record.Key.Name); !ruled {
			unruled = append(unruled, record.Key.Name)
		}
		found.byPusher[credentialOf(record)]++
		refs++
		if refs > s.ceiling {
			break
		}
	}
	if refs <= s.Listing.Limit {
		return nil
	}
	var verdict []cluster.Unlisted
	for _, prefix := range s.Listing.MayUnlist() {
		from, _ := slices.BinarySearch(unruled, prefix)
		to, _ := slices.BinarySearch(unruled, refstore.Below(prefix).End)
		if to-from > s.Listing.CrowdRefs() {
			reason := fmt.Sprintf("%d refs, %s", to-from, clock.Now().UTC().Format(time.DateOnly))
			verdict = append(verdict, cluster.Unlisted{Prefix: prefix, Reason: reason})
		}
	}
	if len(verdict) == 0 {
		found.crowd = largestCrowd(unruled, s.Listing.CrowdRefs())
		return errNoCrowd
	}
	return v.record(ctx, s, verdict)
}

func credentialOf(record *refdb.Record) string {
	name, _, _ := strings.Cut(record.Pusher, ":")
	return name
}

// record adds a verdict to the policy, unless that has changed since the review began.
func (v *Lister) record(ctx context.Context, s *repoState, verdict []cluster.Unlisted) error {
	stands := false
	err := v.catalog.UpdateRepo(ctx, s.Name, func(repo *cluster.Repo) error {
		if stands = s.governs(repo); !stands {
			return nil
		}
		for _, u := range verdict {
			repo.Listing.Unlist(u)
		}
		return nil
	})
	if err != nil || !stands {
		return err
	}
	for _, u := range verdict {
		crowdsUnlisted.Inc()
		slog.Warn("a crowd of refs took a listing past its limit, and is no longer listed",
			"repo", s.Name, "prefix", u.Prefix, "crowd", u.Reason)
	}
	return nil
}

// created counts the listed refs that a push made, so that a crowd is unlisted as it forms, whether or
// not anyone fetches. Only a push of many refs waits for that.
func (v *Lister) created(ctx context.Context, s *repoState, updates []protocol.Update) {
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
		l, err := v.refresh(s).Wait(ctx)
		v.outgrown(ctx, s, l.listing, err)
	}
	if n > 1 && n >= limit/recountShare {
		recount(ctx)
	} else {
		panics.Go(func() {
			recount(context.WithoutCancel(ctx))
		})
	}
}
