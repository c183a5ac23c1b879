package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// resize adds a node to every zone, which makes a new shard and moves slots to it. Then it removes a
// node from every zone, which moves members, slots and packs. With crashes, a zone's nodes crash again
// and again meanwhile. Without, no push may fail.
func (r *run) resize(crashes bool) error {
	if r.cluster.Started()+r.Cluster.Replicas > rig.MaxNodes {
		return nil
	}
	f, zones := record.Fault{Name: "resize", Gentle: true}, r.zones()
	var leaving, victims []*rig.Node
	for _, zone := range zones {
		leaving = append(leaving, zone[r.random.IntN(len(zone))])
	}
	if crashes {
		f, victims = record.Fault{Name: "resize with crashes"}, zones[0]
	}
	disturb := func() error {
		for range 3 {
			r.blink()
			victims := slices.DeleteFunc(slices.Clone(victims), func(n *rig.Node) bool { return !n.Running() })
			if err := errors.Join(r.crash(victims...), starter(victims)()); err != nil {
				return err
			}
		}
		return nil
	}
	return r.span(f, victims, func() error {
		for _, zone := range zones {
			n, err := r.cluster.Add(zone[0].Zone)
			if err != nil {
				return err
			}
			if crashes && n.Zone == victims[0].Zone {
				victims = append(victims, n)
			}
		}
		r.sendTo(r.cluster.Nodes)
		if err := errors.Join(disturb(), r.recover()); err != nil {
			return err
		}
		r.linger()
		for _, n := range slices.Backward(leaving) {
			if err := r.remove(n, disturb); err != nil {
				return err
			}
		}
		return r.mend()
	})
}

// expel runs `coppice node remove` through one of staying, and waits until the node has been drained and forgotten.
func (r *run) expel(n *rig.Node, staying []*rig.Node, meanwhile func() error) error {
	r.say("  removing %s", n)
	err := r.await(r.Timeout, func() error {
		_, err := r.cluster.Coppice(r.ctx, staying[r.random.IntN(len(staying))], "node", "remove", n.Name)
		return err
	})
	if err == nil {
		err = meanwhile()
	}
	if err != nil {
		return err
	}
	return r.await(3*r.Timeout, func() error { return r.forgotten(n, staying[0]) })
}

func (r *run) forgotten(n, through *rig.Node) error {
	status, err := r.cluster.Status(r.ctx, through)
	if err == nil && slices.ContainsFunc(status.Nodes, func(s rig.NodeStatus) bool { return s.Name == n.Name }) {
		err = fmt.Errorf("%s is still there: %+v", n, status)
	}
	return err
}

func nothing() error { return nil }

// remove expels a node, and ends it for good.
func (r *run) remove(n *rig.Node, meanwhile func() error) error {
	staying := r.others([]*rig.Node{n})
	err := r.expel(n, staying, meanwhile)
	r.sendTo(staying)
	words := n.LastWords()
	if n.Died() && n.Failed() && !r.excused[n] {
		r.log.Violation("alive", "%s failed while it was being removed: %s", n, words)
	}
	n.Terminate(r.Timeout)
	r.cluster.Drop(n)
	return r.broke("recovery", err)
}

// replace loses a node for good, and adds a spare in its zone. With no operator, the spare must take
// its place in every group, and its packs must be copied again.
func (r *run) replace() error {
	if r.cluster.Started()+r.Cluster.Replicas > rig.MaxNodes {
		return nil
	}
	lost := r.minority()[0]
	return r.span(record.Fault{Name: "replace"}, []*rig.Node{lost}, func() error {
		r.cluster.Drop(lost)
		if _, err := r.cluster.Add(lost.Zone); err != nil {
			return err
		}
		r.sendTo(r.cluster.Nodes)
		time.Sleep(r.ReplaceAfter)
		err := r.await(r.Timeout, func() error {
			status, err := r.cluster.Status(r.ctx, r.cluster.Nodes[0])
			for _, group := range status.Groups {
				if slices.Contains(group.Members, rig.Member{Node: lost.Name}) || group.Health != "healthy" {
					return fmt.Errorf("%s has not been replaced: %+v", lost, group)
				}
			}
			return err
		})
		if err != nil {
			return r.broke("recovery", err)
		}
		if err := r.awaitRepair(); err != nil {
			return err
		}
		return r.remove(lost, nothing)
	})
}

// addSpares adds a node to the zone of each of some others.
func (r *run) addSpares(beside ...*rig.Node) error {
	err := each(beside, func(n *rig.Node) error {
		_, err := r.cluster.Add(n.Zone)
		return err
	})
	r.sendTo(r.cluster.Nodes)
	if err != nil {
		return err
	}
	return r.recover()
}

// supervise removes a node, and then starts it again as its supervisor would: with its folder, with one
// from before the removal, and with none. Each time it must stop by itself, and must not rejoin.
func (r *run) supervise() error {
	if r.cluster.Started() == rig.MaxNodes {
		return nil
	}
	removed := r.minority()[:1]
	n := removed[0]
	return r.span(record.Fault{Name: "supervisor"}, removed, func() error {
		if err := errors.Join(r.backUp(removed), r.addSpares(n)); err != nil {
			return err
		}
		if err := r.remove(n, nothing); err != nil {
			return err
		}
		r.sendTo(slices.Concat(r.cluster.Nodes, removed))
		defer r.sendTo(r.cluster.Nodes)
		defer n.Kill()
		r.cluster.Introduce(n)
		for _, folder := range []func() error{nothing, n.Disk.Restore, n.Disk.Wipe} {
			if err := errors.Join(folder(), n.Start()); err != nil {
				return err
			}
			err := r.await(r.Timeout, func() error {
				if n.Running() {
					return fmt.Errorf("%s was removed, and runs on: %s", n, n.LastWords())
				}
				return r.forgotten(n, r.cluster.Nodes[0])
			})
			if err != nil {
				return r.broke("removed", err)
			}
		}
		return r.mend()
	})
}

// formerMember cuts a minority of a group off, and has it replaced. Then another member is wiped, and
// as it catches up reaches only the former ones. By their lights they now are a majority, and must not act as one.
func (r *run) formerMember() error {
	half := r.Cluster.Replicas / 2
	status, err := r.cluster.Status(r.ctx, r.cluster.Nodes[0])
	if err != nil || r.cluster.Started()+half > rig.MaxNodes {
		return err
	}
	members := among(status.Groups[r.random.IntN(len(status.Groups))], r.cluster.Nodes)
	r.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	former, wiped, side := members[:half], members[half:half+1], members[:half+1]
	if err := r.addSpares(former...); err != nil {
		return err
	}
	cut := func(nodes []*rig.Node, delay time.Duration) {
		r.cluster.Net.Set(func(f rig.Flow) time.Duration {
			if slices.Contains(nodes, f.From) != slices.Contains(nodes, f.To) {
				return rig.Held
			} else if f.To == wiped[0] {
				return delay
			}
			return 0
		})
	}
	defer r.cluster.Net.Set(nil)
	defer func() {
		for _, n := range former {
			r.cluster.Drop(n)
		}
		r.sendTo(r.cluster.Nodes)
	}()
	cut(former, 0)
	err = r.span(record.Fault{Name: "replace across a partition", CutOff: true}, former, func() error {
		for _, n := range former {
			r.cluster.Disown(n)
		}
		if err := each(former, func(n *rig.Node) error { return r.expel(n, r.cluster.Nodes, nothing) }); err != nil {
			return r.broke("recovery", err)
		}
		return r.awaitHealth()
	})
	for round := 0; round < 3 && err == nil; round++ {
		cut(former, 20*time.Millisecond) // so that catching up takes long enough to be interrupted
		if _, err := r.emptyDisks(wiped); err != nil {
			return err
		}
		r.blink()
		r.blink()
		cut(side, 0)
		err = r.span(record.Fault{Name: "former members", CutOff: true}, side, func() error {
			defer r.linger()
			return errors.Join(starter(former)(), r.awaitMajority(side))
		})
	}
	if err != nil {
		return err
	}
	cut(former, 0)
	return r.mend()
}
