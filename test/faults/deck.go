package faults

import (
	"fmt"
	"slices"
)

// fault is one episode. It leaves every node running and the network whole.
type fault struct {
	name string
	play func(*run) error
	// needs says which runs can play it. If it is nil, all can.
	needs func(Config) bool
	// loses says that it may undo what was acknowledged, which no story allows for.
	loses bool
}

func ownDisks(c Config) bool       { return c.Cluster.Disks }
func trustedDisks(c Config) bool   { return c.TrustDisks }
func untrustedDisks(c Config) bool { return !c.TrustDisks }
func bucket(c Config) bool         { return c.Bucket != nil }
func lyingBucket(c Config) bool    { return c.Liar != nil }

func (c Config) has(needs func(Config) bool) bool { return needs == nil || needs(c) }

// faults lists every fault: each harm to a minority alone, two harms together, and the scenarios.
func faults() (all []fault) {
	for _, h := range slices.Concat(networkHarms, machineHarms, slips) {
		all = append(all, h.alone())
	}
	return append(slices.Concat(all, bucketFaults, lies(), cacheFaults),
		fault{name: "combined", play: (*run).combine},
		fault{name: "cut-and-wipe", play: func(r *run) error { return r.harmMinority(isolate, emptyDisk) }},
		fault{name: "one-link", play: (*run).cutOneLink},
		fault{name: "two-apart", play: (*run).twoApart},
		fault{name: "amnesia", play: (*run).amnesia},
		fault{name: "wipe-in-turn", play: (*run).wipeInTurn},
		fault{name: "starve", play: (*run).starve, needs: ownDisks},
		fault{name: "stutter", play: (*run).stutter},
		fault{name: "majority", play: (*run).loseMajority},
		fault{name: "blackout", play: (*run).blackout},
		fault{name: "rolling", play: (*run).rollingRestart},
		fault{name: "resize", play: func(r *run) error { return r.resize(false) }},
		fault{name: "resize-crash", play: func(r *run) error { return r.resize(true) }},
		fault{name: "replace", play: (*run).replace},
		fault{name: "former-member", play: (*run).formerMember},
		fault{name: "supervisor", play: (*run).supervise},
		fault{name: "wrong-zone", play: (*run).mislabel},
		fault{name: "wrong-clock", play: (*run).skewClocks},
		fault{name: "forbid", play: (*run).forbidAndRevoke},
		fault{name: "two-down", play: (*run).twoDown, needs: trustedDisks},
	)
}

func (h harm) alone() fault {
	return fault{name: h.name, play: func(r *run) error { return r.harmMinority(h) }, needs: h.needs}
}

// byNameOnly are the faults that need a cluster of their own, or take long, and so are in no deck unless they are named.
var byNameOnly = slices.Concat([]fault{{name: "outages", play: (*run).outages}}, disasters, wear, misleading)

// Names lists the faults that Config.Faults may name.
func Names() (names []string) {
	for _, f := range slices.Concat(faults(), byNameOnly) {
		names = append(names, f.name)
	}
	return names
}

// deck returns the faults of a run. One that is named twice is played twice as often.
func (r *run) deck() (deck []fault, err error) {
	all := slices.DeleteFunc(faults(), func(f fault) bool { return !r.has(f.needs) })
	if len(r.Faults) == 0 {
		return all, nil
	}
	all = append(all, byNameOnly...)
	for _, name := range r.Faults {
		i := slices.IndexFunc(all, func(f fault) bool { return f.name == name })
		if i < 0 {
			return nil, fmt.Errorf("%q is no fault, or needs what this run does not have", name)
		}
		deck = append(deck, all[i])
	}
	return deck, nil
}
