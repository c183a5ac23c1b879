package advertise

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

// A tally reads the records of a listing that is over its limit, to learn who pushed them (brim.go) and under
// which prefix (crowd.go). It changes nothing: only an administrator unlists a prefix.

const (
	// tallyTimeout allows for reading as many records as the highest ceiling.
	tallyTimeout = 5 * time.Minute
	// A tally is followed by a rest of so many times its length, unless the listing grows by a crowd.
	tallyRestFactor = 50
	// A node counts the listed refs whenever its pushes have created this share of the limit.
	recountShare = 100
)

// tallies paces one node's tallies under one policy, and keeps the last.
type tallies struct {
	mu sync.Mutex
	// running is closed when the tally under way ends. It is urgent if the last one is far out of date.
	running chan struct{}
	urgent  bool
	// refs is the length of the listing at the last tally, and rested is when another may follow it.
	refs   int
	rested time.Time
	tally
}

type tally struct {
	// byPusher counts each credential's listed refs.
	byPusher map[string]int
	// crowd is the prefix of the largest crowd, if there is one.
	crowd string
}

func (t *tallies) largestCrowd() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.crowd
}

// lengthOf returns the length of the listing by the result of a refresh, if that tells. One that is too long to keep
// counts as one past the ceiling.
func (s *repoState) lengthOf(l *listing, err error) (refs int, known bool) {
	if err == nil {
		return l.refs, true
	}
	return s.ceiling + 1, errors.Is(err, ErrTooMany)
}

// awaitTally has a listing of so many refs tallied if it is over its limit. It waits only for an urgent tally.
func (v *Lister) awaitTally(ctx context.Context, s *repoState, refs int) {
	if refs <= s.Listing.Limit {
		return
	}
	if done := v.startTally(s, refs); done != nil {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// startTally returns the end of a tally that is worth waiting for, or nil.
func (v *Lister) startTally(s *repoState, refs int) <-chan struct{} {
	t := &s.tallies
	t.mu.Lock()
	defer t.mu.Unlock()
	grown := t.refs == 0 || refs >= t.refs+s.Listing.CrowdRefs()
	changed := refs != t.refs || refs > s.ceiling
	isDue := grown || changed && time.Now().After(t.rested)
	if t.running == nil && isDue {
		t.running, t.urgent, t.refs = make(chan struct{}), grown, refs
		go v.runTally(s)
	}
	if t.urgent || grown {
		return t.running
	}
	return nil
}

func (v *Lister) runTally(s *repoState) {
	ctx, cancel := detached(tallyTimeout)
	defer cancel()
	began, found := time.Now(), tally{byPusher: map[string]int{}}
	err := panics.Guard(func() error { return v.takeTally(ctx, s, &found) })
	t := &s.tallies
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.tally = found
	} else {
		t.refs++ // The same listing deserves another try.
	}
	if t.urgent {
		slog.Warn("a listing is over its limit; unlist a prefix, or raise the limit, with `coppice policy config`",
			"repo", s.Name, "refs", t.refs, "limit", s.Listing.Limit, "crowd", found.crowd, "err", err)
	}
	close(t.running)
	t.running, t.rested = nil, time.Now().Add(tallyRestFactor*time.Since(began))
}

func (v *Lister) takeTally(ctx context.Context, s *repoState, found *tally) error {
	var names []string
	for record, err := range v.refDB.Records(ctx, s.listedRange(allRefs)) {
		if err != nil {
			return err
		}
		found.byPusher[credentialOf(record)]++
		if names = append(names, record.Key.Name); len(names) > s.ceiling {
			break
		}
	}
	found.crowd = s.crowdAmong(names)
	return nil
}

func credentialOf(record *refdb.Record) string {
	name, _, _ := strings.Cut(record.Pusher, ":")
	return name
}

// listedCreations counts the updates that make a listed ref.
func (s *repoState) listedCreations(updates []protocol.Update) int {
	return len(slices.DeleteFunc(slices.Clone(updates), func(u protocol.Update) bool {
		return !u.Old.IsZero() || s.unlisted.Contains(u.Ref)
	}))
}

// created counts the listed refs that a push made, so that a crowd is reported as it forms, whether or
// not anyone fetches. Only a push of many refs waits for that.
func (v *Lister) created(ctx context.Context, s *repoState, updates []protocol.Update) {
	n := int64(s.listedCreations(updates))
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
		if refs, known := s.lengthOf(l.listing, err); known {
			v.awaitTally(ctx, s, refs)
		}
	}
	if n > 1 && n >= limit/recountShare {
		recount(ctx)
	} else {
		panics.Go(func() {
			recount(context.WithoutCancel(ctx))
		})
	}
}
