package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
)

const (
	// ordinaryUsers is how many users pull in each check, over all nodes.
	ordinaryUsers = 48
	// stubbornFailures is the least number of failures in a row that no stall of the machine explains.
	stubbornFailures = 3
)

// checkOrdinary requires ordinary requests to succeed at each of some nodes that is ready, while every group has a leader.
// Progress alone does not show that: it needs only some requests of some users to succeed.
func (r *run) checkOrdinary(nodes []*rig.Node) error {
	var checks errgroup.Group
	for _, n := range nodes {
		checks.Go(func() error {
			for _, errand := range r.stories.Errands(n.URL, ordinaryUsers/len(nodes)+1) {
				if err := r.runErrand(n, errand); err != nil {
					return fmt.Errorf("%s at %s: %w", errand.Name, n, err)
				}
			}
			return nil
		})
	}
	return r.broke("ordinary", checks.Wait())
}

// runErrand ends only in success or a violation. On a crowded machine any one request may meet an election or a stall, so
// an errand may fail for a sixth of the timeout under the same leaders, and for the whole of it while they change.
func (r *run) runErrand(n *rig.Node, errand workload.Errand) error {
	var failing streak
	for began := time.Now(); ; time.Sleep(pollInterval) {
		err := errand.Run(r.ctx)
		if err == nil || r.ctx.Err() != nil {
			return nil
		}
		if failing.failures == 0 {
			r.say("  %s at %s failed: %.300v", errand.Name, n, err)
		}
		failing = failing.with(r.leadersSeenBy(n), time.Since(began))
		if failing.inexcusable(r.Timeout) {
			return fmt.Errorf("it failed for %v, the last %d times under the leaders %q: %w",
				failing.last.Round(time.Second), failing.failures, failing.leaders, err)
		}
	}
}

// leadersSeenBy names every group's leader. It is empty if one has none, or if the node is not ready.
func (r *run) leadersSeenBy(n *rig.Node) (leaders []string) {
	status, _ := r.cluster.Status(r.ctx, n) // without it, no node is known to lead
	for _, g := range status.Groups {
		leaders = append(leaders, g.Leader)
	}
	if slices.Contains(leaders, "") || workload.CheckReady(n.URL) != nil {
		return nil
	}
	return leaders
}

// streak is an errand's latest failures in a row under the same leaders. Times count from its first attempt.
type streak struct {
	leaders     []string
	failures    int
	first, last time.Duration
}

func (s streak) with(leaders []string, at time.Duration) streak {
	if s.failures == 0 || !slices.Equal(leaders, s.leaders) {
		s = streak{leaders: leaders, first: at}
	}
	s.failures, s.last = s.failures+1, at
	return s
}

func (s streak) inexcusable(timeout time.Duration) bool {
	stubborn := s.failures >= stubbornFailures && s.last-s.first >= timeout/6
	return stubborn && len(s.leaders) > 0 || s.last > timeout
}

// twoApart kills one node, and then restarts another that shares no group with it, if there is one. No group loses
// more than a minority, though what is placed without regard to groups may.
func (r *run) twoApart() error {
	status, err := r.cluster.Status(r.ctx, r.cluster.Nodes[0])
	if len(status.Groups) == 0 {
		return r.broke("recovery", errors.Join(errors.New("a healthy cluster gave no status"), err))
	}
	dead := r.minority()[:1]
	apart := slices.DeleteFunc(r.others(dead), func(n *rig.Node) bool {
		hasBoth := func(g rig.Group) bool { return len(among(g, []*rig.Node{n, dead[0]})) == 2 }
		return n.Zone == dead[0].Zone || slices.ContainsFunc(status.Groups, hasBoth)
	})
	r.random.Shuffle(len(apart), func(i, j int) { apart[i], apart[j] = apart[j], apart[i] })
	restarted := apart[:min(1, len(apart))]
	err = r.span(record.Fault{Name: "two apart"}, slices.Concat(dead, restarted), func() error {
		if err := errors.Join(r.crash(dead...), r.awaitMajority(dead)); err != nil {
			return err
		}
		if err := errors.Join(r.crash(restarted...), starter(restarted)(), each(restarted, r.awaitReady)); err != nil {
			return err
		}
		return r.awaitMajority(dead)
	})
	return errors.Join(err, starter(dead)())
}
