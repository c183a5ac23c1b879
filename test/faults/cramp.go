package faults

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// readGrace is how long the guide says that garbage stays, however full the disks are.
	readGrace = 2 * time.Minute
	// crampedBytes are left free on each disk, once: its reserve of a tenth, and room for about five minutes of writes.
	crampedBytes = 16<<30/10 + 640<<20
	// churnBytes more of garbage are made each second. The rest of the load makes far more live data than garbage,
	// so by itself it fills a disk of any size too soon after garbage may first go.
	churnBytes = 3 << 19
)

// cramp gives the cluster the usual grace period and disks that cannot hold so much garbage. Machines fail until it has
// begun to give garbage up early, and then for as long again as any must stay.
func (r *run) cramp() error { return r.withUsualGrace(r.crampDisks) }

func (r *run) crampDisks() error {
	free, err := fill(r.cluster.Nodes, crampedBytes)
	if err != nil {
		return err
	}
	if err := errors.Join(r.harmWhileGarbageGoes(), free()); err != nil {
		return err
	}
	return r.mend()
}

func (r *run) harmWhileGarbageGoes() error {
	ctx, stop := context.WithCancel(r.ctx)
	var churning sync.WaitGroup
	defer churning.Wait()
	defer stop()
	churning.Go(func() { r.stories.Churn(ctx, churnBytes) })
	harms := []harm{isolate, {name: "pause", begin: (*run).pause}, {name: "power-loss", begin: (*run).losePower}}
	var forfeited time.Time
	for began := time.Now(); forfeited.IsZero() || time.Since(forfeited) < readGrace; {
		if err := r.harmMinority(harms[r.random.IntN(len(harms))]); err != nil {
			return err
		}
		if err := r.recover(); err != nil {
			return err
		}
		status, _ := r.cluster.Status(r.ctx, r.cluster.Nodes[0]) // the next may do
		switch {
		case !forfeited.IsZero():
		case len(status.Forfeits) > 0:
			r.say("  garbage is going early")
			forfeited = time.Now()
		case time.Since(began) > 5*readGrace:
			return errors.New("the run proves nothing, since no garbage went early")
		}
	}
	return nil
}
