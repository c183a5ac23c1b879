package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// misleading are the faults that pass, but that a cluster might take for lasting.
var misleading = []fault{
	{name: "failed-starts", play: (*run).failStarts},
	{name: "long-cut", play: func(r *run) error { return r.outlastReplacement(r.cutFromOtherZones) }},
	{name: "long-pause", play: func(r *run) error { return r.outlastReplacement(r.pause) }},
	{name: "zone-returns", play: (*run).returnZone},
}

// failStarts follows power cuts with starts that get nowhere: without the role packs, and without that folder.
func (r *run) failStarts() error {
	packs := func(n *rig.Node) string { return filepath.Join(n.Disk.Dir(), "packs") }
	for i, slip := range []struct {
		name       string
		make, undo func(*rig.Node) error
	}{
		{
			"refused roles",
			func(n *rig.Node) error { n.Slip.Flags = []string{"--roles=gateway,refs,worker"}; return nil },
			func(n *rig.Node) error { n.Slip = rig.Slip{}; return nil },
		},
		{
			"unmounted packs",
			func(n *rig.Node) error {
				// Or pushes would be stored beneath the mount point.
				r.cluster.Net.Set(func(rig.Flow) time.Duration { return rig.Held })
				return os.Rename(packs(n), packs(n)+".unmounted")
			},
			func(n *rig.Node) error {
				r.cluster.Net.Set(nil)
				return errors.Join(os.RemoveAll(packs(n)), os.Rename(packs(n)+".unmounted", packs(n)))
			},
		},
	} {
		// The power goes just after a push, before any disk knows that it is committed.
		if _, err := r.load.NewProbes(r.ctx, fmt.Sprintf("starts%d-%d", r.played, i), lastPushes); err != nil {
			return r.broke("progress", err)
		}
		nodes := r.cluster.Nodes
		err := r.span(record.Fault{Name: slip.name}, nodes, func() error {
			err := errors.Join(r.crash(nodes...), each(nodes, slip.make), starter(nodes)())
			time.Sleep(failedStartLasts)
			for _, n := range nodes {
				n.Dismiss()
			}
			return errors.Join(err, each(nodes, slip.undo), starter(nodes)())
		})
		if err := errors.Join(err, r.recover()); err != nil {
			return err
		}
	}
	return nil
}

const lastPushes, failedStartLasts = 8, 10 * time.Second

// outlastReplacement harms the catalog's leader for longer than ReplaceAfter. It finds the others silent, and no mark may come of that.
func (r *run) outlastReplacement(begin func([]*rig.Node) (end func() error, err error)) error {
	status, err := r.cluster.Status(r.ctx, r.cluster.Nodes[0])
	victim := slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *rig.Node) bool {
		return !slices.ContainsFunc(status.Groups, func(g rig.Group) bool { return g.Name == "catalog" && g.Leader == n.Name })
	})
	if len(victim) == 0 {
		return r.broke("recovery", errors.Join(errors.New("the catalog group has no leader"), err))
	}
	before := r.deadMarks(r.others(victim))
	end, err := begin(victim)
	if err != nil {
		return err
	}
	err = r.span(record.Fault{Name: "outlasting replace-after"}, victim, func() error { return r.outwait(victim) })
	if err := errors.Join(err, end(), r.mend()); err != nil {
		return err
	}
	if marks := r.deadMarks(r.others(victim)) - before; marks > 0 {
		r.log.Violation("marked", "only %v was harmed, and others were marked dead %d times", victim, marks)
	}
	return nil
}

// outwait lets the cluster give some nodes up, and requires that it then work without them.
func (r *run) outwait(victims []*rig.Node) error {
	time.Sleep(2 * r.ReplaceAfter)
	return r.awaitMajority(victims)
}

// cutFromOtherZones leaves the victims their own zone, through which they can still change the catalog.
func (r *run) cutFromOtherZones(victims []*rig.Node) (func() error, error) {
	r.cluster.Net.Set(func(f rig.Flow) time.Duration {
		touches := slices.Contains(victims, f.From) || slices.Contains(victims, f.To)
		return heldIf(touches && f.From != nil && f.To != nil && f.From.Zone != f.To.Zone)
	})
	return func() error { r.cluster.Net.Set(nil); return nil }, nil
}

// deadMarks counts how often any node has marked one of these dead. It reads the logs, since a false mark is soon cleared.
func (r *run) deadMarks(of []*rig.Node) (count int) {
	for _, n := range r.cluster.Nodes {
		log, _ := os.ReadFile(n.Log) // no log has no marks
		for _, marked := range of {
			count += strings.Count(string(log), fmt.Sprintf("node=%s dead=true", marked.Name))
		}
	}
	return count
}

// returnZone cuts a zone off for longer than ReplaceAfter. As it returns, the zone that now has most members is cut off.
func (r *run) returnZone() error {
	zones := r.zones()
	end, _ := isolate.begin(r, zones[0]) // it never fails
	var status rig.Status
	err := r.span(record.Fault{Name: "long isolation", CutOff: true}, zones[0], func() (err error) {
		if err = r.outwait(zones[0]); err == nil {
			status, err = r.cluster.Status(r.ctx, zones[1][0])
		}
		return err
	})
	if err := errors.Join(err, end()); err != nil {
		return err
	}
	next, most := zones[1], 0
	for _, zone := range zones[1:] {
		for _, group := range status.Groups {
			members := len(among(group, zone))
			if members > most {
				next, most = zone, members
			}
			if 2*members > len(group.Members) {
				r.log.Violation("spread", "%v are a majority of %+v", zone, group)
			}
		}
	}
	return errors.Join(r.harm(next, isolate), r.mend())
}
