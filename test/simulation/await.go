package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/faults/workload"
)

// Await polls until check passes. If its time runs out first, that breaks a rule and ends the scenario.
func (c *Cluster) Await(rule string, timeout time.Duration, check func() error) {
	for began := time.Now(); ; time.Sleep(pollInterval) {
		for _, n := range c.Nodes {
			n.revive()
		}
		err := check()
		if err == nil {
			return
		}
		if time.Since(began) > timeout {
			c.Abort(rule, fmt.Errorf("after %v: %w", timeout, err))
		}
	}
}

// Status is `coppice status`, through the node.
func (n *Node) Status() (status catalog.Status, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	err = n.API().Do(ctx, http.MethodGet, "/status", nil, &status)
	return status, err
}

// Leaders returns the leader of the catalog group, and then that of each shard. Every group must soon have one.
func (c *Cluster) Leaders() (leaders []*Node) {
	c.Await("recovery", Timeout, func() error {
		status, err := c.Nodes[0].Status()
		leaders = nil
		for _, g := range status.Groups {
			i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == g.Leader })
			if i < 0 {
				return fmt.Errorf("%s has no leader", g.Name)
			}
			leaders = append(leaders, c.Nodes[i])
		}
		return err
	})
	return leaders
}

// AwaitHealth waits until every node is ready, and the status is healthy. A disk may then be destroyed.
func (c *Cluster) AwaitHealth() {
	c.Await("recovery", Timeout, c.checkHealth)
	c.Say("healthy")
}

func (c *Cluster) checkHealth() error {
	for _, n := range c.Nodes {
		if err := workload.CheckReady(n.URL); err != nil {
			return fmt.Errorf("%s is not ready: %w", n, err)
		}
	}
	status, err := c.Nodes[0].Status()
	if err == nil && status.Health != catalog.Healthy {
		text, _ := json.Marshal(status)
		err = fmt.Errorf("the status is %s", text)
	}
	return err
}

// ResumeIfAdvised is an operator who waits for health, and runs `coppice resume` for each group that the status says it for.
// That may be needed once a majority has stopped and one of its disks is lost. It excuses no loss.
func (c *Cluster) ResumeIfAdvised() {
	c.Await("recovery", 2*Timeout, func() error {
		var status catalog.Status
		var through *Node
		for _, through = range c.Nodes { // One with an empty disk cannot answer.
			if status, _ = through.Status(); len(status.Groups) > 0 {
				break
			}
		}
		for _, g := range status.Groups {
			if len(g.ResumesWithout) > 0 {
				err := through.API().Do(context.Background(), http.MethodPost, "/groups/"+g.Name+"/resume", nil, new(api.Resumed))
				c.Say("  coppice resume %s, without %v: %v", g.Name, g.ResumesWithout, err)
			}
		}
		return c.checkHealth()
	})
}

// Recover waits until the cluster is healthy, and works through every node.
func (c *Cluster) Recover() {
	c.AwaitHealth()
	c.awaitWork("recovery", c.Nodes)
}

// AwaitProgress waits until the cluster works through some nodes.
func (c *Cluster) AwaitProgress(through []*Node) { c.awaitWork("progress", through) }

// awaitWork waits for a streak of good answers, whose lack breaks a rule. The nodes then owe every ordinary request.
func (c *Cluster) awaitWork(rule string, nodes []*Node) {
	const pullers = 2
	if err := c.Load.AwaitProgress(context.Background(), urls(nodes)); err != nil {
		c.Abort(rule, err)
	}
	for _, n := range nodes {
		for _, errand := range c.Stories.Errands(n.URL, pullers) {
			c.Await("ordinary", Timeout/6, func() error {
				if err := errand.Run(context.Background()); err != nil {
					return fmt.Errorf("%s at %s: %w", errand.Name, n, err)
				}
				return nil
			})
		}
	}
	c.Say("working through %v", nodes)
}

// AwaitRepair waits until `coppice fsck` finds every copy of every pack in place.
func (c *Cluster) AwaitRepair() {
	for _, repo := range []string{Repo, storiesRepo} {
		c.Await("repair", 3*Timeout, func() error {
			report, err := c.Nodes[0].fsck(repo)
			switch {
			case err != nil:
				return err
			case !report.OK:
				c.Abort("saved", fmt.Errorf("fsck of %s fails: %.1000s", repo, fmt.Sprint(report.Failures)))
			case report.ShortPacks > 0:
				return fmt.Errorf("%d packs of %s are short of copies: %.600s", report.ShortPacks, repo, fmt.Sprint(report.Warnings))
			}
			return nil
		})
	}
}

func (n *Node) fsck(repo string) (report fsck.Report, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*Timeout)
	defer cancel()
	body, err := n.API().Open(ctx, http.MethodPost, api.RepoPath(repo, "/fsck"), nil)
	if err != nil {
		return report, err
	}
	defer body.Close()
	for reports := json.NewDecoder(body); !report.Done; {
		if err := reports.Decode(&report); err != nil {
			return report, errors.Join(errors.New("fsck did not finish"), err)
		}
	}
	return report, nil
}
