package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// flapTime is how long a node flaps. It is several times ReplaceAfter.
const flapTime = 3 * time.Minute

// scrubInterval is how often the reference says that a running member reads all its rows.
const scrubInterval = 5 * time.Minute

// wear is what a machine does that is going bad.
var wear = []fault{
	harm{name: "flipped-rows", destroys: true, begin: (*run).flipRows}.alone(),
	harm{name: "short-packs", destroys: true, begin: (*run).shortenPacks}.alone(),
	{name: "rot", play: (*run).rot},
	{name: "cramp", play: (*run).cramp},
	{name: "flap", play: (*run).flap},
	{name: "wipe-beside-slow", play: (*run).wipeBesideSlow},
}

// flipRows damages running members, and then restarts them, so that they come back with damaged disks.
func (r *run) flipRows(victims []*rig.Node) (func() error, error) {
	stop := r.keepFlipping(victims)
	return func() error {
		r.linger()
		return errors.Join(stop(), restartWith(victims, rig.Slip{}))
	}, nil
}

// keepFlipping flips bits in the rows that running members have of the clients' refs and repositories, until it is
// stopped. Random bits of a file seldom hit one that is in use.
func (r *run) keepFlipping(victims []*rig.Node) (stop func() error) {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	for _, n := range victims {
		r.excused[n] = true
	}
	return repeat(func() error {
		defer time.Sleep(time.Second)
		return each(victims, func(n *rig.Node) error {
			n.Disk.FlipRows(random, recorder+"/", rewrittenRepo)
			return nil
		})
	})
}

// rot damages the running members of one zone, and leaves them to find that out. Once each has had the time to read all
// its rows, healthy must mean that another zone can be wiped. The first restarts in that moment, and so meets any damage
// that is left. Its group would then need a recovery, and not just the `coppice resume` that a restart beside an empty voter does.
func (r *run) rot() error {
	zones := r.zones()
	err := r.span(record.Fault{Name: "rot"}, zones[0], func() error {
		stop := r.keepFlipping(zones[0])
		r.linger()
		err := stop()
		for end := time.Now().Add(scrubInterval + r.Timeout); err == nil && time.Now().Before(end); time.Sleep(pollInterval) {
			err = errors.Join(r.ctx.Err(), r.revive())
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := r.mend(); err != nil {
		return err
	}
	err = r.span(record.Fault{Name: fmt.Sprint("wipe of ", zones[1])}, r.cluster.Nodes, func() error {
		if err := errors.Join(r.wipe(zones[1]), r.crash(zones[0]...), starter(slices.Concat(zones[:2]...))()); err != nil {
			return err
		}
		if err := r.resumeAsAdvised(zones[2][0]); err != nil {
			return err
		}
		return r.awaitHealth()
	})
	if err != nil {
		return err
	}
	return r.mend()
}

// shortenPacks deletes some of the victims' pack files while they are down, and cuts others short.
func (r *run) shortenPacks(victims []*rig.Node) (func() error, error) {
	return nil, each(victims, func(n *rig.Node) error {
		n.Kill()
		return errors.Join(n.Disk.ShortenPacks(r.random), n.Start())
	})
}

// flap takes one node away and brings it back for minutes, now and then for long enough to be given up.
func (r *run) flap() error {
	victim := r.minority()[:1]
	return r.span(record.Fault{Name: "flap"}, victim, func() error {
		begins := []func(*run, []*rig.Node) (func() error, error){(*run).kill, (*run).pause, isolate.begin}
		for end := time.Now().Add(flapTime); time.Now().Before(end); r.blink() {
			comeBack, _ := begins[r.random.IntN(len(begins))](r, victim) // none of them fails
			r.blink()
			var err error
			switch r.random.IntN(24) {
			case 0:
				time.Sleep(r.ReplaceAfter)
				fallthrough
			case 1, 2, 3:
				err = r.awaitMajority(victim)
			}
			if err := errors.Join(err, comeBack()); err != nil {
				return err
			}
		}
		return nil
	})
}

// wipeBesideSlow wipes one node while the network to one of another zone is slow. It must get ready all the same.
func (r *run) wipeBesideSlow() error {
	zones := r.zones()
	wiped, slow := zones[0][:1], zones[1][0]
	r.cluster.Net.Set(func(f rig.Flow) time.Duration {
		if f.From != f.To && (f.From == slow || f.To == slow) {
			return rand.N(100 * time.Millisecond)
		}
		return 0
	})
	err := r.span(record.Fault{Name: "wipe beside a slow node"}, append(wiped, slow), func() error {
		r.linger()
		if _, err := r.emptyDisks(wiped); err != nil {
			return err
		}
		return r.awaitReady(wiped[0])
	})
	r.cluster.Net.Set(nil)
	if err != nil {
		return err
	}
	return r.mend()
}
