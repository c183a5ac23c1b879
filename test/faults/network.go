package faults

import (
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// Clients reach every node throughout. Only the traffic between nodes is harmed.
var (
	isolate = partition("isolate", true, func(rig.Flow, bool) time.Duration { return rig.Held })

	networkHarms = []harm{
		isolate,
		partition("mute", true, func(_ rig.Flow, outward bool) time.Duration { return heldIf(outward) }),
		partition("deaf", true, func(_ rig.Flow, outward bool) time.Duration { return heldIf(!outward) }),
		// The victims' requests are carried out, but they never hear so.
		partition("lost-replies", false, func(f rig.Flow, outward bool) time.Duration { return heldIf(f.Reply && !outward) }),
		// The victims can call others, but no one can call them, as behind a bad firewall.
		partition("unreachable", false, func(f rig.Flow, outward bool) time.Duration { return heldIf(f.Reply == outward) }),
		partition("slow-network", false, func(rig.Flow, bool) time.Duration { return rand.N(300 * time.Millisecond) }),
		{name: "resets", begin: func(r *run, victims []*rig.Node) (func() error, error) {
			return repeat(func() error {
				r.cluster.Net.Reset(victims...)
				time.Sleep(rand.N(500 * time.Millisecond))
				return nil
			}), nil
		}},
	}
)

func heldIf(held bool) time.Duration {
	if held {
		return rig.Held
	}
	return 0
}

// partition delays the flows between the victims and the rest. When it ends, what was held up either
// arrives late or is lost with its connection.
func partition(name string, cutsOff bool, delay func(f rig.Flow, outward bool) time.Duration) harm {
	return harm{name: name, cutsOff: cutsOff, begin: func(r *run, victims []*rig.Node) (func() error, error) {
		r.cluster.Net.Set(func(f rig.Flow) time.Duration {
			if outward := slices.Contains(victims, f.From); outward != slices.Contains(victims, f.To) {
				return delay(f, outward)
			}
			return 0
		})
		lost := r.random.IntN(3) == 0
		return func() error {
			if lost {
				r.cluster.Net.Reset(victims...)
			}
			r.cluster.Net.Set(nil)
			return nil
		}, nil
	}}
}

// cutOneLink parts two nodes that both still reach all the others.
func (r *run) cutOneLink() error {
	pair := r.minority()[:1]
	rest := r.others(pair)
	pair = append(pair, rest[r.random.IntN(len(rest))])
	r.cluster.Net.Set(func(f rig.Flow) time.Duration {
		return heldIf(f.From != f.To && slices.Contains(pair, f.From) && slices.Contains(pair, f.To))
	})
	defer r.cluster.Net.Set(nil)
	return r.span(record.Fault{Name: "one-link"}, pair, func() error {
		defer r.linger()
		return r.awaitMajority(pair)
	})
}
