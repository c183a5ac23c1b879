package faults

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
)

// slips are an operator's mistakes. None may cost more than the absence of the nodes that it befalls.
var slips = []harm{
	{name: "wrong-node", absent: true, destroys: true, begin: (*run).leadToOthers},
	{name: "wrong-cluster", absent: true, destroys: true, begin: (*run).leadToStranger},
	{name: "no-peers", absent: true, destroys: true, begin: (*run).forgetPeers},
	{name: "wrong-flags", begin: (*run).mistypeSettings},
}

// restartWith crashes nodes, and starts them with a mistake or, given the zero Slip, without.
func restartWith(nodes []*rig.Node, slip rig.Slip) error {
	return each(nodes, func(n *rig.Node) error {
		n.Kill()
		n.Slip = slip
		return n.Start()
	})
}

// misdirect kills the victims, and has their addresses lead to impostors. It ends as a DNS record is
// put right: the connections that went astray stay open.
func (r *run) misdirect(victims, impostors []*rig.Node) func() error {
	for _, n := range victims {
		r.cluster.Net.Misdirect(n, impostors[r.random.IntN(len(impostors))])
		n.Kill()
	}
	return func() error {
		err := starter(victims)()
		r.blink()
		for _, n := range victims {
			r.cluster.Net.Misdirect(n, nil)
		}
		return err
	}
}

func (r *run) leadToOthers(victims []*rig.Node) (func() error, error) {
	return r.misdirect(victims, r.others(victims)), nil
}

// leadToStranger has the victims' addresses lead to another cluster, with the same secret and repositories.
func (r *run) leadToStranger(victims []*rig.Node) (func() error, error) {
	stranger, err := r.cluster.StartStranger()
	if err != nil {
		return nil, err
	}
	dismiss := func() error { return errors.Join(stranger.Close(), os.RemoveAll(stranger.Dir)) }
	for _, name := range []string{repo, rewrittenRepo, storiesRepo} {
		err = errors.Join(err, r.await(r.Timeout, func() error {
			if err := each(stranger.Nodes, ready); err != nil {
				return err
			}
			_, err := stranger.Coppice(r.ctx, stranger.Nodes[0], "repo", "create", name)
			return err
		}))
	}
	if err != nil {
		return dismiss, err
	}
	end := r.misdirect(victims, stranger.Nodes)
	return func() error { return errors.Join(end(), dismiss()) }, nil
}

// forgetPeers wipes the victims and starts them with no peers, so that each founds a cluster of its own
// at its old address. It ends as the guide says.
func (r *run) forgetPeers(victims []*rig.Node) (func() error, error) {
	wipeAndStart := func(slip rig.Slip) error {
		for _, n := range victims {
			n.Slip = slip
		}
		_, err := r.emptyDisks(victims)
		return err
	}
	err := errors.Join(wipeAndStart(rig.Slip{NoPeers: true, Flags: []string{"--expect=1"}}), each(victims, r.awaitStandingBack))
	return func() error { return wipeAndStart(rig.Slip{}) }, err
}

// awaitStandingBack waits until a node has founded a cluster, has done all that it takes to be ready, and says that it is
// not because the real cluster calls it.
func (r *run) awaitStandingBack(n *rig.Node) error {
	return r.broke("recovery", r.await(r.Timeout, func() error {
		response, err := (&http.Client{Timeout: time.Second}).Get(n.URL + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if words, _ := io.ReadAll(response.Body); !strings.Contains(string(words), "takes it for one of its own") {
			return fmt.Errorf("%s has founded a cluster by mistake, and says: %s", n, words)
		}
		return nil
	}))
}

// mistypeSettings restarts the victims with flags that disagree with the cluster's settings, which must stay as they are.
func (r *run) mistypeSettings(victims []*rig.Node) (func() error, error) {
	elsewhere := "s3://nowhere?endpoint=http://127.0.0.1:1"
	if r.Bucket != nil {
		elsewhere = strings.Replace(r.bucketAddress(), "?", "-mistyped?", 1)
	}
	settings := func() (text string, err error) {
		err = r.await(r.Timeout, func() (err error) {
			text, err = r.cluster.Coppice(r.ctx, r.others(victims)[0], "settings", "--json")
			return err
		})
		return text, err
	}
	before, err := settings()
	slip := rig.Slip{Flags: []string{"--grace=100ms", "--replace-after=1s", "--bucket=" + elsewhere}}
	return func() error {
		r.linger()
		after, err := settings()
		if err == nil && after != before {
			r.log.Violation("settings", "the flags of %v changed %s to %s", victims, before, after)
		}
		return errors.Join(err, restartWith(victims, rig.Slip{}))
	}, errors.Join(err, restartWith(victims, slip), each(victims, r.awaitReady))
}

// mislabel starts a node with the name of another zone, so that copies which seem apart are not. Once
// that has been put right, its true zone is lost.
func (r *run) mislabel() error {
	zones := r.zones()
	victim, label := zones[0][:1], zones[1][0].Zone
	if len(zones[0]) > 1 && r.random.IntN(2) == 0 {
		label = "mistyped"
	}
	err := r.span(record.Fault{Name: "zone " + label + " for"}, victim, func() error {
		if err := errors.Join(restartWith(victim, rig.Slip{Flags: []string{"--zone=" + label}}), r.awaitReady(victim[0])); err != nil {
			return err
		}
		defer r.linger()
		return r.awaitMajority(victim)
	})
	if err := errors.Join(err, restartWith(victim, rig.Slip{})); err != nil {
		return err
	}
	return r.loseWhenHealthy(zones[r.random.IntN(2)])
}

// spread adds the other zones to a cluster that was founded in one, and then loses that one.
func (r *run) spread() error {
	founders := r.cluster.Nodes
	r.linger()
	for zone := 1; zone < r.Cluster.Replicas; zone++ {
		if _, err := r.cluster.Add(rig.Zone(zone)); err != nil {
			return err
		}
	}
	for _, n := range founders { // or, once wiped, they would found a cluster again
		r.cluster.Introduce(n)
	}
	r.sendTo(r.cluster.Nodes)
	return r.loseWhenHealthy(founders)
}

// loseWhenHealthy destroys a zone the moment that `coppice status` says healthy. It does not first run
// `coppice fsck`, as mend does, since an operator is told that the word is enough.
func (r *run) loseWhenHealthy(zone []*rig.Node) error {
	if err := r.awaitHealth(); err != nil {
		return err
	}
	if err := errors.Join(r.crash(zone...), each(zone, func(n *rig.Node) error { return n.Disk.Wipe() })); err != nil {
		return err
	}
	err := r.span(record.Fault{Name: "lost when healthy"}, zone, func() error { return r.awaitMajority(zone) })
	if err := errors.Join(err, starter(zone)()); err != nil {
		return err
	}
	return r.mend()
}

// skewClocks has branches expire after two weeks, and then sets one node's clock at a time wrong by more
// than that: one is slow, and then each of three is fast, since any may be the worker. No branch may go.
func (r *run) skewClocks() error {
	const skew = 15 * 24 * time.Hour
	for _, rule := range [][]string{{recorder + "/g*", "--ttl=14d"}, {"brief", "--ttl=1s"}} {
		if _, err := r.cluster.Coppice(r.ctx, r.cluster.Nodes[0], append([]string{"policy", "set", repo}, rule...)...); err != nil {
			return r.broke("progress", err)
		}
	}
	order := r.random.Perm(len(r.cluster.Nodes))
	for i, offset := range []time.Duration{-skew, skew, skew, skew} {
		victim := []*rig.Node{r.cluster.Nodes[order[i%len(order)]]}
		err := r.span(record.Fault{Name: fmt.Sprint("clock off by ", offset)}, victim, func() error {
			if err := errors.Join(restartWith(victim, rig.Slip{Env: []string{devcluster.ClockEnv(offset)}}), r.recover()); err != nil {
				return err
			}
			if shown := clockOffset(victim[0]); (shown - offset).Abs() > time.Hour {
				return fmt.Errorf("the clock of %s is off by %v: only a binary that devcluster builds obeys", victim[0], shown)
			}
			return r.awaitExpiry(r.others(victim)[0])
		})
		if err := errors.Join(err, restartWith(victim, rig.Slip{})); err != nil {
			return err
		}
		if err := r.awaitHealth(); err != nil {
			return err
		}
	}
	return nil
}

// clockOffset is how wrong the date of a node's answers is, or zero if it gives none.
func clockOffset(n *rig.Node) time.Duration {
	response, err := http.Head(n.URL + "/healthz")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	date, _ := http.ParseTime(response.Header.Get("Date")) // no date is wrong by centuries
	return time.Until(date)
}

// awaitExpiry makes a branch that is meant to expire, and waits until it has. So a worker has been round.
func (r *run) awaitExpiry(through *rig.Node) error {
	coppice := func(args ...string) (string, error) { return r.cluster.Coppice(r.ctx, through, args...) }
	if _, err := coppice("ref", "set", repo, "brief", r.load.Trunk().String()); err != nil {
		return r.broke("progress", err)
	}
	return r.broke("progress", r.await(r.Timeout, func() error {
		listing, err := coppice("ref", "list", repo, "brief")
		if slices.ContainsFunc(strings.Fields(listing), func(word string) bool { return strings.HasSuffix(word, "brief") }) {
			return errors.New("a branch with a --ttl of 1s has not expired")
		}
		return err
	}))
}
