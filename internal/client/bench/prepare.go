package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/protocol"
)

const (
	// setupTimeout is the extra time that a large or untimed request gets.
	setupTimeout = 5 * time.Minute
	// setupClients bounds the requests at once before and after the run.
	setupClients = 32
)

// prepare does all that comes before the clock starts.
func (r *run) prepare(ctx context.Context) error {
	r.unlist(ctx, taskPrefixes...)
	if r.Fleet != "" {
		if err := r.equipFleet(ctx); err != nil {
			return fmt.Errorf("making the fleet's tokens: %w", err)
		}
	}
	if r.SSH {
		if err := r.switchToSSH(ctx); err != nil {
			return fmt.Errorf("switching to SSH: %w", err)
		}
	}
	if err := r.cloneTrunk(); err != nil {
		return fmt.Errorf("cloning trunk: %w", err)
	}
	// Stock Git advertises no history, so once trunk moves a push needs some ref that its clone has.
	work, err := r.trunk.checkout(r.trunk.newest() - 1)
	if err == nil {
		err = r.pushUntimed(new(synth.Pack), protocol.Update{Ref: "refs/heads/bench/" + r.name, New: work.Head()})
	}
	if err != nil {
		return fmt.Errorf("creating a first branch: %w", err)
	}
	if r.Ordinary {
		if err := r.fillShelves(ctx); err != nil {
			return fmt.Errorf("creating the users' old branches: %w", err)
		}
	}
	if r.QueueRate > 0 {
		err = inParallel(ctx, landers, func(i int) (err error) {
			r.catchUp(&r.landers.users[i])
			_, err = r.fetchTrunk(&r.landers.users[i], untimed())
			return err
		})
	}
	if err == nil && r.GitClients > 0 {
		r.gits, err = r.cloneWithGit(ctx)
	}
	return err
}

// cloneTrunk fills the mirror with trunk's last two commits, first making them if there are none.
func (r *run) cloneTrunk() error {
	s := r.open(r.name, r.Token, untimed())
	defer s.Close()
	clone := remote.Fetch{Branch: trunkName, Depth: 2, NoTags: true}
	got, err := s.Fetch(clone)
	if err == nil && got.Tip.IsZero() {
		fmt.Fprintf(r.Progress, "pushing a first commit of about %d files\n", r.Files)
		var pack synth.Pack
		first := r.corpus.Snapshot(r.Files, newChange(true), &pack)
		err = r.pushUntimed(&pack, protocol.Update{Ref: trunkRef, New: first})
		// Another generator may have been quicker, and its commit is as good.
		var failed error
		if got, failed = s.Fetch(clone); failed != nil || !got.Tip.IsZero() {
			err = failed
		}
	}
	if err == nil {
		_, err = r.trunk.receive(r.trunk.beginRead(), -1, got, cargo{})
	}
	if err != nil || r.trunk.newest() > 0 {
		return err
	}
	u := &user{name: r.name}
	if err := r.pushChange(u, trunkRef, newChange(true), untimed()); err != nil && !errors.Is(err, remote.ErrRefused) {
		return err
	}
	if _, err = r.fetchTrunk(u, untimed()); err == nil && u.synced == 0 {
		err = errors.New("trunk takes no pushes")
	}
	return err
}

func (r *run) pushUntimed(pack *synth.Pack, updates ...protocol.Update) error {
	return r.pushSealed(r.name, pack.Seal(), updates...)
}

func (r *run) pushSealed(user string, pack []byte, updates ...protocol.Update) error {
	s := r.open(user, r.Token, untimed())
	defer s.Close()
	_, _, err := s.Advertisement()
	if err == nil {
		_, err = s.Push(pack, updates...)
	}
	return err
}

// untimed is the due time of a request that is no part of the load.
func untimed() time.Time { return time.Now().Add(setupTimeout) }

func inParallel(ctx context.Context, count int, do func(i int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(setupClients)
	for i := 0; i < count && running.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}
