package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// maxNodesEver keeps a run within its ports.
const maxNodesEver = 33

// resize adds a node to every zone, which makes a new shard and moves slots to it. Then it removes a
// node from every zone, which moves members, slots and packs. With crashes, a zone's nodes crash again
// and again meanwhile. Without, no push may fail.
func (r *run) resize(crashes bool) error {
	if r.cluster.Started()+r.Cluster.Replicas > maxNodesEver {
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
		r.load.SetNodes(urls(r.cluster.Nodes))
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

// remove runs `coppice node remove`, and waits until the node has been drained and forgotten.
func (r *run) remove(n *rig.Node, meanwhile func() error) error {
	r.say("  removing %s", n)
	staying := r.others([]*rig.Node{n})
	err := r.await(r.Patience, func() error {
		_, err := r.cluster.Coppice(r.ctx, staying[r.random.IntN(len(staying))], "node", "remove", n.Name)
		return err
	})
	if err == nil {
		err = meanwhile()
	}
	if err == nil {
		err = r.await(3*r.Patience, func() error {
			status, err := r.cluster.Status(r.ctx, staying[0])
			if err == nil && slices.ContainsFunc(status.Nodes, func(s rig.NodeStatus) bool { return s.Name == n.Name }) {
				err = fmt.Errorf("%s is still there: %+v", n, status)
			}
			return err
		})
	}
	r.load.SetNodes(urls(staying))
	if words := n.LastWords(); n.Died() && n.Failed() && !r.excused[n] {
		r.log.Violation("alive", "%s failed while it was being removed: %s", n, words)
	}
	n.Terminate(r.Patience)
	r.cluster.Drop(n)
	return r.broke("recovery", err)
}

// replace loses a node for good, and adds a spare in its zone. With no operator, the spare must take
// its place in every group, and its packs must be copied again.
func (r *run) replace() error {
	if r.cluster.Started()+r.Cluster.Replicas > maxNodesEver {
		return nil
	}
	lost := r.minority()[0]
	return r.span(record.Fault{Name: "replace"}, []*rig.Node{lost}, func() error {
		r.cluster.Drop(lost)
		if _, err := r.cluster.Add(lost.Zone); err != nil {
			return err
		}
		r.load.SetNodes(urls(r.cluster.Nodes))
		time.Sleep(r.ReplaceAfter)
		err := r.await(r.Patience, func() error {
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
		return r.remove(lost, func() error { return nil })
	})
}
