package faults

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// zones returns the nodes of each zone, the zones in a drawn order.
func (r *run) zones() (zones [][]*rig.Node) {
	for _, z := range r.random.Perm(r.Cluster.Replicas) {
		zones = append(zones, slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *rig.Node) bool {
			return n.Zone != rig.Zone(z)
		}))
	}
	return zones
}

// amnesia is the trap that I8 is about. A bare majority acknowledges writes. One of its zones comes back
// with old or empty disks, and the others freeze. The zones that were left out now make a majority with
// the forgetful one, none of which has those writes. It must not serve.
func (r *run) amnesia() error {
	zones, half := r.zones(), r.Cluster.Replicas/2
	forgetful, behind, witnesses := zones[0], slices.Concat(zones[1:1+half]...), slices.Concat(zones[1+half:]...)
	old := r.random.IntN(3) > 0 && !r.TrustDisks
	err := r.span(record.Fault{Name: fmt.Sprint("amnesia of ", forgetful)}, r.cluster.Nodes, func() error {
		if old {
			if err := errors.Join(r.backUp(forgetful), r.awaitHealth()); err != nil {
				return err
			}
		}
		heal, _ := isolate.begin(r, behind) // it never fails
		if err := r.awaitMajority(behind); err != nil {
			return err
		}
		resume, err := r.pause(witnesses)
		if old {
			err = errors.Join(err, r.rollBack(forgetful))
		} else {
			_, failure := r.emptyDisks(forgetful)
			err = errors.Join(err, failure)
		}
		r.cluster.Net.Reset(behind...)
		err = errors.Join(err, heal())
		time.Sleep(3 * time.Second) // for elections
		r.linger()
		return errors.Join(err, resume())
	})
	if err != nil {
		return err
	}
	return r.mend()
}

// loseMajority crashes a majority of zones. What is left may acknowledge nothing.
func (r *run) loseMajority() error {
	lost := slices.Concat(r.zones()[r.Cluster.Replicas/2:]...)
	if err := r.crash(lost...); err != nil {
		return err
	}
	left := r.others(lost)
	err := r.span(record.Fault{Name: "majority lost", CutOff: true}, r.cluster.Nodes, func() error {
		return r.broke("minority", r.load.AwaitRefusal(r.ctx, left[0].URL))
	})
	return errors.Join(err, starter(lost)())
}

// blackout crashes every node at once, and brings them back one by one.
func (r *run) blackout() error {
	nodes := r.cluster.Nodes
	return r.span(record.Fault{Name: "blackout"}, nodes, func() error {
		err := r.crash(nodes...)
		for _, i := range r.random.Perm(len(nodes)) {
			time.Sleep(time.Duration(r.random.Int64N(int64(3*time.Second))) / time.Duration(len(nodes)))
			err = errors.Join(err, nodes[i].Start())
		}
		return err
	})
}

// rollingRestart restarts up to three nodes as an upgrade does, each once the last is ready.
func (r *run) rollingRestart() error {
	return r.span(record.Fault{Name: "rolling restart", Gentle: true}, nil, func() error {
		for _, i := range r.random.Perm(len(r.cluster.Nodes))[:3] {
			n := r.cluster.Nodes[i]
			r.say("  restarting %s", n)
			if !n.Terminate(r.Timeout) {
				r.log.Violation("gentle", "%s outlived SIGTERM by %v", n, r.Timeout)
			}
			if err := n.Start(); err != nil {
				return err
			}
			if err := r.awaitReady(n); err != nil {
				return err
			}
		}
		return nil
	})
}

// wipeInTurn gives every zone empty disks, each as soon as the last is ready.
func (r *run) wipeInTurn() error {
	for _, zone := range r.zones() {
		err := r.span(record.Fault{Name: "wipe in turn"}, zone, func() error {
			if _, err := r.emptyDisks(zone); err != nil {
				return err
			}
			return each(zone, r.awaitReady)
		})
		if err != nil {
			return err
		}
	}
	return r.mend()
}

// starve leaves a majority of zones too little room for packs, though enough for records. Then it
// wipes the others, which loses any pack that was acknowledged short of a write quorum.
func (r *run) starve() error {
	const spareBytes = 200 << 20
	zones, half := r.zones(), r.Cluster.Replicas/2
	full := slices.Concat(zones[half:]...)
	err := r.span(record.Fault{Name: fmt.Sprint("starve ", full)}, r.cluster.Nodes, func() error {
		free, err := fill(full, spareBytes)
		if err != nil {
			return err
		}
		time.Sleep(3 * time.Second) // for the nodes to notice
		r.linger()
		_, err = r.emptyDisks(r.others(full))
		return errors.Join(err, free())
	})
	if err != nil {
		return err
	}
	return r.mend()
}

// stutter freezes one node again and again, so that some pushes wake between writing their pack and
// swapping their record, after reclaim has had its chance at the pack (I5).
func (r *run) stutter() error {
	victim := r.minority()[:1]
	return r.span(record.Fault{Name: "stutter"}, victim, func() error {
		for range 6 {
			victim[0].Pause()
			time.Sleep(r.Grace + time.Duration(r.random.Int64N(int64(4*time.Second))))
			victim[0].Resume()
			time.Sleep(time.Duration(r.random.Int64N(int64(100 * time.Millisecond))))
		}
		return nil
	})
}

// twoDown is what trust-disks buys: with a minority of zones dead, one more loses power and returns,
// and the cluster resumes without the dead.
func (r *run) twoDown() error {
	zones, half := r.zones(), r.Cluster.Replicas/2
	dead, restarted := slices.Concat(zones[:half]...), zones[half]
	err := r.span(record.Fault{Name: fmt.Sprint("restart of ", restarted, " without")}, dead, func() error {
		if err := errors.Join(r.crash(dead...), r.awaitMajority(dead)); err != nil {
			return err
		}
		if err := errors.Join(r.crash(restarted...), starter(restarted)()); err != nil {
			return err
		}
		return r.awaitMajority(dead)
	})
	return errors.Join(err, starter(dead)())
}

// hide freezes nodes, or less often cuts them off.
func (r *run) hide(victims []*rig.Node) (end func() error) {
	begin := []func(*run, []*rig.Node) (func() error, error){(*run).pause, (*run).pause, isolate.begin}[r.random.IntN(3)]
	end, _ = begin(r, victims) // none of them fails
	return end
}

// forbid freezes a node, or cuts it off, and has a rule against force-pushes and deletions acknowledged
// meanwhile. Requests that break the rule then wait for the node, and race the news when it returns.
func (r *run) forbid() error {
	const branches = 16
	group := fmt.Sprint("kept", r.played)
	probes, err := r.load.NewProbes(r.ctx, group, branches)
	if err != nil {
		return r.broke("progress", err)
	}
	victim := r.minority()[:1]
	rest := r.others(victim)
	return r.span(record.Fault{Name: "forbid"}, victim, func() error {
		end := r.hide(victim)
		err := r.await(r.Timeout, func() error {
			_, err := r.cluster.Coppice(r.ctx, rest[0], "policy", "set", repo, recorder+"/"+group+"/*", "--no-force", "--no-delete")
			return err
		})
		var attack sync.WaitGroup
		defer attack.Wait()
		if err == nil {
			attack.Go(func() { probes.Attack(r.ctx, urls(slices.Concat(victim, victim, victim, rest[len(rest)-1:]))) })
			r.blink()
		}
		return errors.Join(r.broke("progress", err), end())
	})
}

// revoke is like forbid, but what the node sleeps through is the revocation of a token that it knows. Another
// token is revoked first, while the cluster is whole and so is quick to acknowledge that.
func (r *run) revoke() error {
	first, firstErr := r.stories.NewStolenToken(r.ctx)
	token, err := r.stories.NewStolenToken(r.ctx)
	if err := errors.Join(firstErr, err); err != nil {
		return r.broke("progress", err)
	}
	victim := r.minority()[:1]
	rest := r.others(victim)
	if err := r.await(r.Timeout, func() error { return first.Revoke(r.ctx, rest[0].URL) }); err != nil {
		return r.broke("progress", err)
	}
	return r.span(record.Fault{Name: "revoke"}, victim, func() error {
		end := r.hide(victim)
		err := r.await(r.Timeout, func() error { return token.Revoke(r.ctx, rest[0].URL) })
		var attack sync.WaitGroup
		defer attack.Wait()
		if err == nil {
			attack.Go(func() { token.Attack(r.ctx, urls(slices.Concat(slices.Repeat(victim, 8), rest))) })
			r.blink()
		}
		return errors.Join(r.broke("progress", err), end())
	})
}

func (r *run) forbidAndRevoke() error {
	if err := r.forbid(); err != nil {
		return err
	}
	if err := r.recover(); err != nil {
		return err
	}
	return r.revoke()
}
