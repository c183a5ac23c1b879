package bench

import (
	"cmp"
	"slices"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/git/object"
)

// startPlainFetches starts those that go with one push, and leaves some for the next herd. So a push has as many at any rate.
func (r *run) startPlainFetches() {
	r.day.herd.Add(int64(atRandom(r.Plain * herdShare)))
	for range atRandom(r.Plain * (1 - herdShare)) {
		r.soon(fetchPlain, func(due time.Time) { r.plainFetch(fetchPlain, r.Skew, due) })
	}
}

// startHerd has users fetch because trunk has moved. Idle users do so as often as busy ones.
func (r *run) startHerd() {
	for range min(r.day.herd.Swap(0), int64(r.Users)) {
		r.soon(fetchHerd, func(due time.Time) { r.plainFetch(fetchHerd, 1, due) })
	}
}

// plainFetch is some user's `git fetch`. It brings trunk, and each listed branch that another user has moved.
func (r *run) plainFetch(series string, skew float64, due time.Time) {
	u := r.users.take(skew, due.Add(r.Timeout))
	if u == nil {
		r.record.Ended(series, "none", due, errAllBusy)
		return
	}
	defer r.users.release(u)
	s := r.open(u.name, r.Token, due)
	defer s.Close()
	checking, err := r.fetchAll(s, u)
	r.record.Ended(series, s.Node(), due.Add(checking), err)
}

// fetchAll also returns how long checking the pack took. The clone is taken to have every listed ref that is not of this run.
func (r *run) fetchAll(s *remote.Session, u *user) (checking time.Duration, _ error) {
	r.catchUp(u)
	read := r.beginListing()
	refs, size, err := s.ListAll(trunkRef)
	if err != nil {
		return 0, err
	}
	r.record.Size("refs listed to a plain fetch", len(refs))
	r.record.Size("bytes listed to a plain fetch", size)
	gains, err := r.checkListing(u, read, refs)
	if err != nil {
		return 0, err
	}
	got := remote.Fetched{Tip: listed(refs, trunkRef)}
	if got.Tip.IsZero() {
		return 0, wrong("a plain fetch was not listed trunk")
	}
	if wants, haves := r.negotiation(u, got.Tip, gains); len(wants) > 0 {
		if got.Pack, err = s.FetchListed(wants, haves); err != nil {
			return 0, judgeFailure(err, gains...)
		}
		r.record.Size("pack bytes fetched by a plain fetch", len(got.Pack))
	}
	began := time.Now()
	if u.synced, err = r.trunk.receive(read.trunk, u.synced, got, r.cargoOf(gains...)); err == nil {
		for _, g := range gains {
			g.branch.setInClone(u, g.tip)
		}
	}
	return time.Since(began), err
}

// negotiation returns the first round of a plain fetch. A clone has the base of every branch that it is listed.
func (r *run) negotiation(u *user, trunk object.ID, gains []gain) (wants, haves []object.ID) {
	for _, g := range gains {
		wants, u.synced = append(wants, g.tip.id()), max(u.synced, g.branch.base)
		common := cmp.Or(g.owned.id(), g.branch.start.Head())
		if len(haves) < remote.MaxHaves-1 && !slices.Contains(haves, common) {
			haves = append(haves, common)
		}
	}
	if position, known := r.trunk.position(trunk); !known || position > u.synced {
		wants = append(wants, trunk)
	}
	return wants, r.trunk.appendHaves(haves, u.synced)
}
