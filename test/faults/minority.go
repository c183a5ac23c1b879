package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
)

// harm is something that can befall a minority while the rest must work on.
type harm struct {
	name  string
	begin func(r *run, victims []*rig.Node) (end func() error, err error)
	needs func(Config) bool
	// cutsOff says that the victims can reach no majority, destroys that they lose data, and absent
	// that they are not running as members, whoever answers for them.
	cutsOff, destroys, absent bool
}

// minority draws some nodes that no group has a majority in: a node or a whole zone, or with five
// replicas up to two of them. Half the time, a leader is among them.
func (r *run) minority() (victims []*rig.Node) {
	nodes := r.cluster.Nodes
	status, _ := r.cluster.Status(r.ctx, nodes[0]) // without it, no node is known to lead
	for range 1 + r.random.IntN(r.Cluster.Replicas/2) {
		victim, aim, group := nodes[r.random.IntN(len(nodes))], r.random.IntN(2) == 0, r.random.Int()
		for _, n := range nodes {
			if aim && len(status.Groups) > 0 && n.Name == status.Groups[group%len(status.Groups)].Leader {
				victim = n
			}
		}
		wholeZone := r.random.IntN(3) == 0
		for _, n := range nodes {
			if (n == victim || wholeZone && n.Zone == victim.Zone) && !slices.Contains(victims, n) {
				victims = append(victims, n)
			}
		}
	}
	return victims
}

// span records a fault that lasts as long as during does.
func (r *run) span(f record.Fault, victims []*rig.Node, during func() error) error {
	for _, n := range victims {
		f.Victims = append(f.Victims, workload.NodeName(n.URL))
	}
	if len(victims) > 0 && len(r.others(victims)) > 0 {
		f.Name += fmt.Sprint(" ", victims)
	}
	r.say("  %s", f.Name)
	f.Start = r.log.Now()
	err := during()
	f.End = r.log.Now()
	r.log.Fault(&f)
	r.say("  over")
	return err
}

func (r *run) harmMinority(harms ...harm) error { return r.harm(r.minority(), harms...) }

// harm does one or more harms to the same minority. They last until the majority has shown
// that it works, and then for longer than the grace period.
func (r *run) harm(victims []*rig.Node, harms ...harm) (err error) {
	var names []string
	var ends []func() error
	for _, h := range harms {
		names = append(names, h.name)
	}
	f := record.Fault{Name: strings.Join(names, "+"), CutOff: harms[0].cutsOff}
	begin := func(h harm) error {
		end, err := h.begin(r, victims)
		if end != nil {
			ends = append(ends, end)
		}
		return err
	}
	if err = begin(harms[0]); err == nil {
		err = r.span(f, victims, func() error {
			for _, h := range harms[1:] {
				r.blink()
				if err := begin(h); err != nil {
					return err
				}
			}
			if f.CutOff && len(harms) == 1 {
				if err := r.broke("minority", r.load.AwaitRefusal(r.ctx, victims[0].URL)); err != nil {
					return err
				}
			}
			defer r.linger()
			if err := r.awaitMajority(victims); err != nil || !harms[0].absent {
				return err
			}
			return r.checkMissed(victims)
		})
	}
	for _, end := range slices.Backward(ends) {
		err = errors.Join(err, end())
	}
	if err == nil && slices.ContainsFunc(harms, func(h harm) bool { return h.destroys }) {
		err = r.mend()
	}
	return err
}

// checkMissed fails if `coppice status` takes nodes that are gone for ready.
func (r *run) checkMissed(gone []*rig.Node) error {
	return r.broke("healthy", r.await(r.Timeout, func() error {
		status, err := r.cluster.Status(r.ctx, r.others(gone)[0])
		for _, n := range gone {
			if slices.Contains(status.Nodes, rig.NodeStatus{Name: n.Name, State: "ready"}) {
				return fmt.Errorf("%s is gone, and the status is %+v", n, status)
			}
		}
		return err
	}))
}

// mend waits until all that was destroyed has been copied again.
func (r *run) mend() error {
	if err := r.awaitHealth(); err != nil {
		return err
	}
	return r.awaitRepair()
}

// combine harms a minority's network and then its machines.
func (r *run) combine() error {
	harms := slices.DeleteFunc(slices.Clone(machineHarms), func(h harm) bool { return !r.has(h.needs) })
	return r.harmMinority(networkHarms[r.random.IntN(len(networkHarms))], harms[r.random.IntN(len(harms))])
}

// each does something to every node, and gathers the errors.
func each(nodes []*rig.Node, do func(*rig.Node) error) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, do(n))
	}
	return err
}

// repeat does something over and over in the background, until the returned function is called.
func repeat(do func() error) (end func() error) {
	stop, result := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for {
			select {
			case <-stop:
				result <- err
				return
			default:
				err = errors.Join(err, do())
			}
		}
	}()
	return func() error {
		close(stop)
		return <-result
	}
}
