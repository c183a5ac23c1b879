package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/protocol"
)

const (
	trunkName = "main"
	trunkRef  = "refs/heads/" + trunkName
	queueRef  = "refs/for/" + trunkName

	// landers is the number of clones that send changes to the queue. They never fetch again.
	landers = 128
)

// catchUp gives a user a fresh sandbox: a copy of trunk that is one commit out of date.
func (r *run) catchUp(u *user) { u.synced = max(u.synced, r.trunk.newest()-1) }

// fetchTrunk is `git fetch origin main`.
func (r *run) fetchTrunk(u *user, due time.Time) (node string, err error) {
	s := r.open(u.name, r.Token, due)
	defer s.Close()
	read := r.trunk.beginRead()
	got, err := s.Fetch(remote.Fetch{
		Branch: trunkName, Haves: r.trunk.appendHaves(nil, u.synced), NoTags: r.NoTags, NoDestination: r.Ordinary,
	})
	if err == nil {
		u.synced, err = r.trunk.receive(read, u.synced, got, cargo{})
	}
	r.record.Ended("fetch/trunk", s.Node(), due, err)
	return s.Node(), err
}

// pushToTrunk lands one change the way that any Git server allows, trying until it is too late.
func (r *run) pushToTrunk(due time.Time) {
	u := &user{name: r.name + "-maintainer"}
	r.catchUp(u)
	attempts, err := r.land(u, func() bool { return time.Since(due) < r.Timeout })
	r.record.Ended("trunk push", "", due, err)
	r.record.Size("attempts per trunk push", attempts)
}

// race lands one change of a writer that never gives up. The longest wait may be that of a change that
// has not landed when the run ends, so those are reported too.
func (r *run) race(ctx context.Context, u *user, due time.Time) {
	attempts, err := r.land(u, func() bool { return ctx.Err() == nil && time.Now().Before(r.end) })
	if errors.Is(err, remote.ErrRefused) {
		r.record.Size("attempts of racers that never landed", attempts)
	} else {
		r.record.Ended("trunk race", "", due, err)
		r.record.Size("attempts per raced landing", attempts)
	}
	r.record.Size("ms that a racer waited", int(time.Since(due).Milliseconds()))
}

// land fetches, rebases and pushes one change, for as long as it is refused and there is time.
func (r *run) land(u *user, inTime func() bool) (attempts int, err error) {
	change := newChange(true)
	for attempts = 1; ; attempts++ {
		if _, err = r.fetchTrunk(u, time.Now()); err == nil {
			err = r.pushChange(u, trunkRef, change, time.Now())
		}
		if !errors.Is(err, remote.ErrRefused) || !inTime() {
			return attempts, err
		}
	}
}

// pushToQueue is `git push origin HEAD:refs/for/main` from a stale clone. It gets one try.
func (r *run) pushToQueue(due time.Time) {
	err := errAllBusy
	if u := r.landers.take(1, due.Add(r.Timeout)); u != nil {
		r.record.Size("commits that a lander was behind", r.trunk.newest()-u.synced)
		err = r.pushChange(u, queueRef, newChange(true), due)
		r.landers.release(u)
	}
	r.record.Ended("trunk queue", "", due, err)
}

// pushChange pushes one commit, made on the user's copy of trunk, to trunk or its queue.
func (r *run) pushChange(u *user, ref string, change synth.Change, due time.Time) error {
	work, err := r.trunk.checkout(u.synced)
	if err != nil {
		return err
	}
	s := r.open(u.name, r.Token, due)
	defer s.Close()
	advertised, err := r.advertisement(s)
	if err != nil {
		return err
	}
	update := protocol.Update{Ref: ref, Old: listed(advertised.Refs, ref)}
	if !update.Old.IsZero() && update.Old != work.Head() {
		return fmt.Errorf("%w by the client: fetch first", remote.ErrRefused)
	}
	var pack synth.Pack
	update.New = r.corpus.Commit(work, change, &pack).Head()
	if err := r.resendTrunk(advertisedIDs(advertised), u.synced, u.synced, &pack); err != nil {
		return err
	}
	if _, err = s.Push(pack.Seal(), update); err == nil {
		r.trunk.acknowledged(change)
		r.startHerd()
	}
	return err
}
