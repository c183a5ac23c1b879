package faults

import (
	"errors"
	"time"
)

const (
	// readGrace is how long the guide says that garbage stays, however full the disks are.
	readGrace = 2 * time.Minute
	// crampedBytes are left free before each fault: a disk's reserve of a tenth, and room for a minute of a light load.
	crampedBytes = 16<<30/10 + 96<<20
)

// cramp gives the cluster the usual grace period and disks that cannot hold so much garbage. Machines fail until it has
// begun to give garbage up early, and then for as long again as any must stay.
func (r *run) cramp() (err error) {
	setGrace := func(grace time.Duration) error {
		_, err := r.cluster.Coppice(r.ctx, r.cluster.Nodes[0], "settings", "set", "grace", grace.String())
		return err
	}
	if err := setGrace(time.Hour); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, setGrace(r.Grace)) }()
	harms := []harm{isolate, {name: "pause", begin: (*run).pause}, {name: "power-loss", begin: (*run).losePower}}
	var forfeited time.Time
	for began := time.Now(); forfeited.IsZero() || time.Since(forfeited) < readGrace; {
		if err := r.harmCramped(harms[r.random.IntN(len(harms))]); err != nil {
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
	return r.mend()
}

func (r *run) harmCramped(h harm) error {
	free, err := fill(r.cluster.Nodes, crampedBytes)
	if err != nil {
		return err
	}
	if err = r.harmMinority(h); err == nil {
		err = r.recover()
	}
	return errors.Join(err, free())
}
