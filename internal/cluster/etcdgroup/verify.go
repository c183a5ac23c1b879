package etcdgroup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

const digestTimeout = time.Minute

var (
	errDiffers   = errors.New("this member's data differs from that of the others")
	errUndecided = errors.New("waiting for a third to decide")
)

// digest sums up a member's data as of one revision.
type digest struct {
	Revision int64
	Sum      uint64
}

// verify compares this member's data with the others', because no checksum shows a member that has gone astray.
// One that agrees is proof enough. Two that differ from it, but agree with each other, condemn it. If only one
// can be reached, and it differs, then either may be wrong.
func (m *Member) verify(ctx context.Context, e *engine) error {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	if err := e.catchUp(ctx); err != nil {
		return err
	}
	if e.isOnlyVoter() {
		return nil
	}
	var revision int64 // The first member to answer chooses it.
	var own *batch.Call[digest]
	dissent := map[uint64]bool{}
	err := errors.New("no other member can be reached to compare data with")
	for _, addr := range m.comparisonOrder(e) {
		if own == nil {
			latest, askErr := ask[digest](ctx, m.host.client, addr, m.group, methodDigest, revision)
			if askErr != nil {
				continue
			}
			revision = latest.Revision
			own = batch.Go(func() (digest, error) { return e.digest(ctx, revision) })
		}
		theirs, askErr := ask[digest](ctx, m.host.client, addr, m.group, methodDigest, revision)
		if askErr != nil {
			continue
		}
		ours, ourErr := own.Wait(ctx)
		switch {
		case ourErr != nil:
			return ourErr
		case ours == theirs:
			return nil
		case dissent[theirs.Sum]:
			return errDiffers
		}
		dissent[theirs.Sum] = true
		err = fmt.Errorf("this member's data differs from that of %s; %w", addr, errUndecided)
	}
	return err
}

// comparisonOrder lists the other members, those that are likely to answer and are least busy first.
func (m *Member) comparisonOrder(e *engine) []string {
	var followers, leader, silent []string
	for _, member := range e.members() {
		switch {
		case member.Addr == m.host.addr:
		case !m.host.client.Healthy(member.Addr):
			silent = append(silent, member.Addr)
		case member.ID == e.Lead():
			leader = append(leader, member.Addr)
		default:
			followers = append(followers, member.Addr)
		}
	}
	return append(append(followers, leader...), silent...)
}

// digestNow answers another member. Revision zero asks only which is the latest.
func (m *Member) digestNow(ctx context.Context, revision int64) (digest, error) {
	e := m.engine.Load()
	if e == nil || m.distrusted.Load() {
		return digest{}, errNotRunning
	}
	return e.digest(ctx, revision)
}

func (e *engine) digest(ctx context.Context, revision int64) (digest, error) {
	if !e.inUse.TryRLock() {
		return digest{}, errNotRunning
	}
	defer e.inUse.RUnlock()
	if err := e.catchUp(ctx); err != nil {
		return digest{}, err
	}
	if revision == 0 {
		return digest{Revision: e.KV().Rev()}, nil
	}
	sum, err := e.sumAt(ctx, revision)
	if errors.Is(err, ErrFutureRevision) {
		return digest{Revision: revision}, nil // It has caught up, so it has skipped writes.
	}
	return digest{revision, sum}, err
}

// catchUp waits until the member has applied everything that was committed before the call.
func (e *engine) catchUp(ctx context.Context) error {
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.Probe)
	defer cancel()
	if e.Lead() == 0 {
		return errors.New("waiting for a leader")
	}
	if err := e.LinearizableReadNotify(ctx); err != nil {
		return fmt.Errorf("catching up with the leader: %w", err)
	}
	return nil
}
