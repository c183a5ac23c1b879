package faults

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"coppice.dev/coppice/test/faults/rig"
)

var (
	emptyDisk = harm{name: "empty-disk", destroys: true, begin: (*run).emptyDisks}

	machineHarms = []harm{
		{name: "kill", absent: true, begin: (*run).kill},
		{name: "pause", begin: (*run).pause},
		{name: "crash-loop", begin: (*run).crashLoop},
		emptyDisk,
		{name: "old-disk", destroys: true, needs: untrustedDisks, begin: (*run).oldDisks},
		{name: "flipped-bits", destroys: true, begin: (*run).flipBits},
		{name: "power-loss", needs: ownDisks, begin: (*run).losePower},
		{name: "slow-disk", needs: ownDisks, begin: (*run).slowDisks},
		{name: "stalled-disk", needs: ownDisks, begin: (*run).stallDisks},
		{name: "full-disk", needs: ownDisks, begin: (*run).fillDisks},
	}
)

func starter(nodes []*rig.Node) func() error {
	return func() error { return each(nodes, (*rig.Node).Start) }
}

func (r *run) kill(victims []*rig.Node) (func() error, error) {
	for _, n := range victims {
		n.Kill()
	}
	return starter(victims), nil
}

func (r *run) pause(victims []*rig.Node) (func() error, error) {
	for _, n := range victims {
		n.Pause()
	}
	return func() error {
		for _, n := range victims {
			n.Resume()
		}
		return nil
	}, nil
}

// crash stops nodes at the same instant. Where it can, it drops what they had not synced.
func (r *run) crash(nodes ...*rig.Node) error {
	for _, n := range nodes {
		n.Pause()
	}
	return each(nodes, func(n *rig.Node) error {
		if !r.Cluster.Disks {
			n.Kill()
			return nil
		}
		err := n.Disk.CutPower()
		n.Kill()
		return errors.Join(err, n.Disk.RestorePower())
	})
}

func (r *run) losePower(victims []*rig.Node) (func() error, error) {
	return starter(victims), r.crash(victims...)
}

// crashLoop crashes nodes at every stage of starting and catching up.
func (r *run) crashLoop(victims []*rig.Node) (func() error, error) {
	return repeat(func() error {
		defer time.Sleep(rand.N(1500 * time.Millisecond))
		return errors.Join(r.crash(victims...), starter(victims)())
	}), nil
}

func (r *run) emptyDisks(victims []*rig.Node) (func() error, error) {
	return nil, each(victims, func(n *rig.Node) error {
		n.Kill()
		return errors.Join(n.Disk.Wipe(), n.Start())
	})
}

// backUp restarts nodes, and copies their disks while they are down.
func (r *run) backUp(nodes []*rig.Node) error {
	return each(nodes, func(n *rig.Node) error {
		n.Kill()
		return errors.Join(n.Disk.Save(), n.Start())
	})
}

func (r *run) rollBack(nodes []*rig.Node) error {
	return each(nodes, func(n *rig.Node) error {
		n.Kill()
		return errors.Join(n.Disk.Restore(), n.Start())
	})
}

func (r *run) oldDisks(victims []*rig.Node) (func() error, error) {
	if err := r.backUp(victims); err != nil {
		return nil, err
	}
	r.linger()
	return nil, r.rollBack(victims)
}

// flipBits damages any of the victims' files while they run. They are restarted later, so that they
// read what they had cached.
func (r *run) flipBits(victims []*rig.Node) (func() error, error) {
	for _, n := range victims {
		r.excused[n] = true
		damaged := n.Disk.FlipBits(rand.New(rand.NewPCG(r.random.Uint64(), 0)))
		r.say("  flipped bits on %s in %.400s", n, strings.Join(damaged, " "))
	}
	return func() error {
		return each(victims, func(n *rig.Node) error {
			n.Kill()
			return n.Start()
		})
	}, nil
}

func stall(victims []*rig.Node) (resume func() error, err error) {
	var resumes []func()
	err = each(victims, func(n *rig.Node) error {
		resume, err := n.Disk.Stall()
		resumes = append(resumes, resume)
		return err
	})
	return func() error {
		for _, resume := range resumes {
			resume()
		}
		return nil
	}, err
}

func (r *run) stallDisks(victims []*rig.Node) (func() error, error) { return stall(victims) }

// slowDisks makes most writes take some hundreds of milliseconds.
func (r *run) slowDisks(victims []*rig.Node) (func() error, error) {
	return repeat(func() error {
		defer time.Sleep(10 * time.Millisecond)
		resume, err := stall(victims)
		time.Sleep(rand.N(600 * time.Millisecond))
		return errors.Join(err, resume())
	}), nil
}

// fillDisks leaves a little room or none.
func (r *run) fillDisks(victims []*rig.Node) (func() error, error) {
	spareBytes := []uint64{0, 0, 1 << 20, 200 << 20}[r.random.IntN(4)]
	return fill(victims, spareBytes)
}

func fill(victims []*rig.Node, spareBytes uint64) (free func() error, err error) {
	frees := map[*rig.Node]func() error{}
	err = each(victims, func(n *rig.Node) (err error) {
		frees[n], err = n.Disk.Fill(spareBytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	return func() error { return each(victims, func(n *rig.Node) error { return frees[n]() }) }, nil
}
