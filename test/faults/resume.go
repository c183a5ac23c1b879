package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// powerCut stops every node, and a minority of zones do not return with their disks. The rest must wait for the one command
// that `coppice status` gives. The fault excuses no loss.
type powerCut struct {
	// wiped has the minority start at once, with empty disks. Otherwise it is dead until the rest have shown that they work.
	wiped bool
}

func (p powerCut) play(r *run) error {
	if err := r.mend(); err != nil { // A pack that is short of a copy might have none outside the minority.
		return err
	}
	lost := slices.Concat(r.zones()[:r.Cluster.Replicas/2]...)
	rest := r.others(lost)
	err := r.span(record.Fault{Name: fmt.Sprint("power cut that takes ", lost)}, r.cluster.Nodes, func() error {
		err := errors.Join(r.crash(r.cluster.Nodes...), starter(rest)())
		if p.wiped {
			err = errors.Join(err, r.wipe(lost), starter(lost)())
		}
		if err != nil {
			return err
		}
		if err := r.resumeAsAdvised(rest[0]); err != nil {
			return err
		}
		return r.awaitMajority(lost)
	})
	if err == nil && !p.wiped {
		err = starter(lost)()
	}
	if err != nil {
		return err
	}
	return r.mend()
}

// resumeAsAdvised requires every group to stay stuck for a while, and then runs `coppice resume` once.
func (r *run) resumeAsAdvised(through *rig.Node) error {
	const unattended = 5 * time.Second
	awaitsCommand := func() error {
		status, err := r.cluster.Status(r.ctx, through)
		advice := strings.Join(status.Advice, " ")
		advised := strings.Contains(advice, "`coppice resume`") && !strings.Contains(advice, "coppice recover")
		if !advised || slices.ContainsFunc(status.Groups, func(g rig.Group) bool { return g.Health != "stuck" }) {
			return errors.Join(fmt.Errorf("not every group waits for `coppice resume`: %+v", status), err)
		}
		return nil
	}
	err := r.await(r.Timeout, awaitsCommand)
	if err == nil {
		time.Sleep(unattended)
		err = r.await(r.Timeout, awaitsCommand)
	}
	if err == nil {
		_, err = r.cluster.Coppice(r.ctx, through, "resume")
	}
	return r.broke("recovery", err)
}
