package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
)

// audits notes a branch that a user is the first to work on, if every branch is to be fetched at the end.
func (r *run) audits(u *user, b *branch) {
	if r.Audit {
		u.begun = append(u.begun, b)
	}
}

// audit checks, once the load has stopped, that nothing acknowledged was lost or landed twice.
func (r *run) audit(ctx context.Context) {
	const during = "final check"
	var checked, sound atomic.Int64
	check := func(u *user, b *branch, owned *commit) {
		s := r.open(u.name, r.Token, time.Now())
		defer s.Close()
		checked.Add(1)
		if _, _, err := r.fetchBranch(s, b, owned, remote.Fetch{NoDestination: r.Ordinary}); err != nil {
			r.record.Failed(during, err)
		} else {
			sound.Add(1)
		}
	}
	_ = inParallel(ctx, r.Users, func(i int) error { // every failure is recorded instead
		u := &r.users.users[i]
		if u.branch != nil && !r.Audit {
			check(u, u.branch, u.branch.tip)
		}
		for _, b := range u.begun {
			check(u, b, nil)
		}
		return nil
	})
	fmt.Fprintf(r.Progress, "%s: %d of %d branches are as acknowledged\n", during, sound.Load(), checked.Load())
	if _, err := r.fetchTrunk(&user{name: r.name, synced: r.trunk.newest()}, untimed()); err != nil {
		return // which has recorded it
	}
	for _, message := range r.trunk.landed {
		if times := r.trunk.messages[message]; times != 1 {
			r.record.Failed(during, wrong("the change %q is on trunk %d times", message, times))
		}
	}
}
