package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/protocol"
)

// fetchDelay is the span after a push within which its fetches fall due.
const fetchDelay = 50 * time.Millisecond

// followPush starts the fetches of a commit that was just acknowledged, as CI and reviewers would.
func (r *run) followPush(b *branch, pushed *commit) {
	r.latest.Store(&gain{b, pushed, pushed.parent})
	for i := range atRandom(r.Fetches) {
		switch {
		case !r.Ordinary:
			r.readSoon(b, pushed, r.readerName(rand.N(r.Users)), remote.Fetch{})
		case i == 0 && b.reviewer != nil:
			r.soon(fetchReview, func(due time.Time) { _, _ = r.fetchAs(b.reviewer, b, fetchReview, due) }) // which records its error
		case rand.Float64() < byIDShare:
			r.readSoon(b, pushed, r.someCIName(), remote.Fetch{ID: pushed.id(), NoDestination: true})
		default:
			r.readSoon(b, pushed, r.someCIName(), remote.Fetch{NoDestination: true})
		}
	}
}

// atRandom rounds up or down, so that the mean is kept.
func atRandom(mean float64) int { return int(mean + rand.Float64()) }

// soon starts a command that follows another.
func (r *run) soon(series string, command func(due time.Time)) {
	r.launch(series, time.Now().Add(rand.N(fetchDelay)), command)
}

// readSoon has a reader fetch a commit, into a clone that has its parent.
func (r *run) readSoon(b *branch, pushed *commit, reader string, request remote.Fetch) {
	series := "fetch/branch"
	if request.Scattered = rand.Float64() < r.Scatter; request.Scattered {
		series = "fetch/scattered"
	} else if !request.ID.IsZero() {
		series = "fetch/id"
	}
	r.soon(series, func(due time.Time) {
		s := r.open(reader, r.ReadToken, due)
		defer s.Close()
		_, checking, err := r.fetchBranch(s, b, pushed.parent, request)
		r.record.Ended(series, s.Node(), due.Add(checking), err)
	})
}

// readLatest has a reader fetch the branch that was pushed last.
func (r *run) readLatest(due time.Time) {
	latest := r.latest.Load()
	if latest == nil {
		return
	}
	s := r.open(r.readerName(rand.N(r.Users)), r.ReadToken, due)
	defer s.Close()
	_, checking, err := r.fetchBranch(s, latest.branch, latest.owned, remote.Fetch{})
	r.record.Ended("fetch/branch", s.Node(), due.Add(checking), err)
}

func (r *run) readerName(i int) string { return fmt.Sprintf("%s-reader-%d", r.name, i) }

// fetchBranch is `git fetch origin NAME`, or of the request's ID, in a clone that has the branch's base and the commit owned.
// It also returns how long checking the pack took, which is no wait of a user's: it may replay the whole branch.
func (r *run) fetchBranch(s *remote.Session, b *branch, owned *commit, request remote.Fetch) (tip *commit, checking time.Duration, _ error) {
	request.NoTags = r.NoTags
	began := time.Time{} // An id stays right, however the branch has moved.
	if request.ID.IsZero() {
		request.Branch, began = b.name, time.Now()
	}
	for c := owned.own(); c != nil && len(request.Haves) < remote.MaxHaves-1; c = c.parent {
		request.Haves = append(request.Haves, c.id())
	}
	request.Haves = r.trunk.appendHaves(request.Haves, b.base)

	got, failure := s.Fetch(request)
	if failure != nil && got.Tip.IsZero() {
		return nil, 0, failure
	}
	tip, err := b.judge(began, got.Tip)
	if err != nil {
		return nil, 0, err
	}
	wanted := gain{b, tip, owned}
	if failure != nil {
		return owned, 0, judgeFailure(failure, wanted)
	}
	r.record.Size("listing bytes", got.ListingBytes)
	if got.Pack == nil {
		return tip, 0, nil
	}
	r.record.Size("pack bytes fetched", len(got.Pack))
	checkBegan := time.Now()
	if brought := r.cargoOf(wanted); !synth.Copies(got.Pack, brought.needed) {
		// The server encoded the objects anew, or added some.
		r.record.Size("pack bytes decoded to be checked", len(got.Pack))
		if _, err = brought.unpack(got.Pack, r.trunk.find); err != nil {
			err = badPack(b.name, err)
		}
	}
	return tip, time.Since(checkBegan), err
}

// gain is the part of a branch that a fetch is to bring.
type gain struct {
	branch     *branch
	tip, owned *commit
}

// judgeFailure excuses a server that says it lacks a commit, if a push may have dropped one that was wanted.
func judgeFailure(failure error, wanted ...gain) error {
	if _, told := errors.AsType[protocol.RemoteError](failure); !told || !strings.Contains(failure.Error(), "not our ref") {
		return failure
	}
	if slices.ContainsFunc(wanted, func(g gain) bool { return g.branch.mayHaveDropped(g.tip) }) {
		return nil
	}
	return wrong("a commit that is on its branch was denied: %v", failure)
}

func (r *run) cargoOf(gains ...gain) (c cargo) {
	for _, g := range gains {
		for _, gained := range g.tip.since(g.owned) {
			c.needed = append(c.needed, gained.entries...)
		}
	}
	c.owned = func() (synth.Objects, error) {
		var history synth.Pack
		for _, g := range gains {
			g.branch.replay(r.corpus, g.owned, nil, &history)
		}
		return synth.Unpack(history.Seal(), r.trunk.find)
	}
	return c
}
