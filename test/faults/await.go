package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
)

const pollInterval = 200 * time.Millisecond

// broke records a violation that ends the run.
func (r *run) broke(rule string, err error) error {
	if err == nil || r.ctx.Err() != nil {
		return r.ctx.Err()
	}
	r.say("VIOLATION %s: %v", rule, err)
	r.log.Violation(rule, "%v", err)
	return errBroken
}

// await polls until check passes, and returns its last complaint if its time runs out first. It tells of a long wait.
func (r *run) await(timeout time.Duration, check func() error) error {
	began := time.Now()
	for last := error(nil); ; time.Sleep(pollInterval) {
		err := check()
		if took := time.Since(began); err == nil && took > timeout/3 {
			r.say("  that took %.0f s of %.0f; the last complaint: %.300q", took.Seconds(), timeout.Seconds(), fmt.Sprint(last))
		}
		if err == nil || r.ctx.Err() != nil {
			return err
		}
		if time.Since(began) > timeout {
			return fmt.Errorf("after %v: %w", timeout, err)
		}
		last = err
	}
}

// revive starts nodes that stopped by themselves, as a service manager would.
func (r *run) revive() (err error) {
	for _, n := range r.cluster.Nodes {
		if n.Died() {
			time.Sleep(time.Second)
			err = errors.Join(err, n.Start())
		}
		for _, words := range n.Deaths {
			r.say("%s stopped by itself", n)
			if !r.excused[n] {
				r.log.Violation("alive", "%s stopped by itself: %s", n, words)
			}
		}
		n.Deaths = nil
	}
	return err
}

// awaitHealth waits until every node is ready and `coppice status` is content.
func (r *run) awaitHealth() error {
	return r.broke("recovery", r.await(r.Timeout, func() error {
		if err := r.revive(); err != nil {
			return err
		}
		if err := each(r.cluster.Nodes, ready); err != nil {
			return err
		}
		status, err := r.cluster.Status(r.ctx, r.cluster.Nodes[0])
		if err == nil && status.Health != "healthy" {
			err = fmt.Errorf("the status is %+v", status)
		}
		return err
	}))
}

func (r *run) awaitReady(n *rig.Node) error {
	return r.broke("recovery", r.await(r.Timeout, func() error { return ready(n) }))
}

func ready(n *rig.Node) error {
	if err := workload.CheckReady(n.URL); err != nil {
		return fmt.Errorf("%s is not ready: %w; its log ends: %s", n, err, n.LastWords())
	}
	return nil
}

// recover waits until the cluster is whole, and works through every node.
func (r *run) recover() error {
	if err := r.awaitHealth(); err != nil {
		return err
	}
	return r.awaitWork("recovery", r.cluster.Nodes)
}

// awaitMajority waits until the cluster works through every node but the victims.
func (r *run) awaitMajority(victims []*rig.Node) error {
	return r.awaitWork("progress", r.others(victims))
}

// awaitWork waits for progress through some nodes, whose lack breaks a rule. They then owe every ordinary request.
func (r *run) awaitWork(rule string, nodes []*rig.Node) error {
	if err := r.broke(rule, r.load.AwaitProgress(r.ctx, urls(nodes))); err != nil {
		return err
	}
	return r.checkOrdinary(nodes)
}

// awaitRepair waits until `coppice fsck` finds every copy in place. Until then, harming another disk
// would be a fault of the majority.
func (r *run) awaitRepair() error {
	for _, name := range []string{repo, rewrittenRepo, storiesRepo} {
		if err := r.awaitRepairOf(name); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) awaitRepairOf(repo string) error {
	var report struct {
		Done, OK           bool
		ShortPacks         int `json:"short_packs"`
		Failures, Warnings []struct{ Ref, Message string }
	}
	err := r.await(3*r.Timeout, func() error {
		ctx, cancel := context.WithTimeout(r.ctx, 3*r.Timeout)
		defer cancel()
		if err := r.revive(); err != nil {
			return err
		}
		out, err := r.cluster.Coppice(ctx, r.cluster.Nodes[0], "fsck", "--json", repo)
		if failure := json.Unmarshal([]byte(out), &report); failure != nil || !report.Done {
			return errors.Join(errors.New("fsck did not finish"), err)
		}
		if report.OK && report.ShortPacks > 0 {
			return fmt.Errorf("%d packs are short of copies: %.600s", report.ShortPacks, fmt.Sprint(report.Warnings))
		}
		return nil
	})
	if err == nil && !report.OK {
		return r.broke("saved", fmt.Errorf("fsck fails: %.1000s", fmt.Sprint(report.Failures)))
	}
	return r.broke("repair", err)
}

func (r *run) others(victims []*rig.Node) []*rig.Node {
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *rig.Node) bool { return slices.Contains(victims, n) })
}

// linger lets between one and three grace periods pass.
func (r *run) linger() { time.Sleep(r.Grace + time.Duration(r.random.Int64N(int64(2*r.Grace)))) }

// blink lets a moment pass, so that the next step falls anywhere in what the last one set off.
func (r *run) blink() { time.Sleep(time.Duration(r.random.Int64N(int64(1500 * time.Millisecond)))) }
