package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
)

// startBackups has each busy repository backed up and restored again and again, whatever is being done to the cluster.
// The function that it returns is for when the cluster is whole, and waits for the rounds that are under way.
func (r *run) startBackups(run context.Context) (finish func()) {
	// A node that has founded a cluster by mistake takes the secret's own token, and would say that a repository is gone.
	token, err := r.cluster.Coppice(run, &rig.Node{URL: r.load.AnyURL()}, "token", "create", "--admin", "--name=backups")
	if err != nil {
		r.log.Violation("backup", "%v", err)
		return func() {}
	}
	ctx, giveUp := context.WithCancel(run)
	resting, stop := context.WithCancel(ctx)
	var rounds sync.WaitGroup
	for _, load := range []*workload.Load{r.load, r.rewriter} {
		rounds.Go(func() {
			for again := true; again; {
				began := time.Now()
				if err := r.backUpAndRestore(ctx, token, load); run.Err() != nil {
					return
				} else if err != nil {
					r.log.Violation("backup", "%v", err)
					return
				}
				r.say("(%s was backed up and restored)", load.Repo)
				again = wait.For(resting, 3*time.Since(began)) // to leave the cluster time for all else
			}
		})
	}
	return func() {
		defer giveUp()
		defer time.AfterFunc(3*r.Timeout, giveUp).Stop()
		stop()
		rounds.Wait()
	}
}

// backUpAndRestore repeats each of its steps, through any node, until that succeeds.
func (r *run) backUpAndRestore(ctx context.Context, token string, load *workload.Load) error {
	dest, restored := filepath.Join(r.Cluster.Dir, "backups-"+load.Repo), "restored-"+load.Repo
	var start, end time.Duration
	// A command that was cut short may have done its work, and its repeat then fails with those words.
	command := func(done string, args ...string) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := r.cluster.CoppiceAs(ctx, token, &rig.Node{URL: load.AnyURL()}, args...)
			if err != nil && done != "" && strings.Contains(err.Error(), done) {
				return nil
			}
			return err
		}
	}
	for _, step := range []func(context.Context) error{
		func(ctx context.Context) error {
			start = r.log.Now()
			defer func() { end = r.log.Now() }()
			return command("", "backup", load.Repo, dest)(ctx)
		},
		command("", "backups", "prune", dest, "--keep=2"),
		command("already exists", "restore", restored, dest),
		func(ctx context.Context) error { return load.RecordBackup(ctx, restored, start, end) },
		command("", "fsck", restored),
		command("there is no repository", "repo", "delete", restored, "--yes"),
	} {
		if err := r.insist(ctx, step); err != nil {
			return fmt.Errorf("backing up and restoring %s: %w", load.Repo, err)
		}
	}
	return nil
}

// insist kills the first try of a step at some early moment, and doubles the time of each that runs out of it. If ctx
// ends, it returns the last failure that the step itself reported.
func (r *run) insist(ctx context.Context, step func(context.Context) error) (failure error) {
	for limit := rand.N(500 * time.Millisecond); ; limit = max(2*limit, 2*r.Grace) {
		try, cancel := context.WithTimeout(ctx, limit)
		err := step(try)
		if try.Err() == nil || failure == nil {
			failure, limit = err, limit/2
		}
		cancel()
		if err == nil {
			return nil
		}
		if !wait.For(ctx, 200*time.Millisecond) {
			return failure
		}
	}
}
