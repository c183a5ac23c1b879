// Package faults is the fault checker. It runs a cluster under load, does to it what a seed says, and
// holds all that clients saw against the promises. It was written from the documents alone, without
// reading the server. See docs/faults.md.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"coppice.dev/coppice/test/faults/judge"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
	"coppice.dev/coppice/test/seaweed"
)

const repo = "checked"

// UsualLoad is a load that a few cores can carry, along with the cluster.
var UsualLoad = workload.Config{Rate: 150, TrunkRate: 8, LargeShare: 0.002, Users: 200, Stock: 2}

// Config describes a run on this machine.
type Config struct {
	Cluster rig.Config
	// Load needs only the fields that UsualLoad has.
	Load workload.Config
	// Bucket, unless it is nil, is where the cluster keeps bulk history. Its servers fail too.
	Bucket *seaweed.Engine
	Seed   uint64
	// Faults names the faults to draw from. If it is empty, they are all that can be had.
	Faults []string
	// Each fault is drawn once before any is drawn again. With no Duration, that is the whole run.
	Duration            time.Duration
	Grace, ReplaceAfter time.Duration
	// Patience bounds each wait for something that is promised to happen.
	Patience time.Duration
	Out      io.Writer
}

// run is a run under way. One goroutine makes all the faults.
type run struct {
	Config
	ctx     context.Context
	random  *rand.Rand
	cluster *rig.Cluster
	load    *workload.Load
	log     *record.Writer
	// excused nodes have a disk so bad that they may stop.
	excused map[*rig.Node]bool
}

// errBroken ends a run whose cluster is past testing, once the violation has been recorded.
var errBroken = errors.New("the cluster does not work")

// Run makes a run, prints its summary and returns its violations. The record and the nodes' logs are
// left in the cluster's folder. An error means that the checker itself could not go on.
func Run(ctx context.Context, config Config) ([]*record.Violation, error) {
	r := &run{Config: config, ctx: ctx, excused: map[*rig.Node]bool{}}
	deck, err := r.deck()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(r.Cluster.Dir, "record.gz")
	if r.log, err = record.Create(path); err != nil {
		return nil, err
	}
	r.Cluster.Flags = append(r.Cluster.Flags, "--grace="+r.Grace.String(), "--replace-after="+r.ReplaceAfter.String(),
		"--cache-memory=16", "--cache-disk=64") // a large cache would hide a lost pack
	if r.Bucket != nil {
		r.Cluster.Flags = append(r.Cluster.Flags, "--bucket="+r.Bucket.Address())
	}
	if r.cluster, err = rig.Start(r.Cluster); err != nil {
		return nil, errors.Join(err, r.log.Close())
	}
	if err = r.play(deck); errors.Is(err, errBroken) {
		err = nil
	}
	if err := errors.Join(err, r.cluster.Close(), r.log.Close()); err != nil {
		return nil, err
	}
	return Judge(r.Out, path)
}

// Judge reads a record, prints its summary and returns its violations.
func Judge(out io.Writer, path string) ([]*record.Violation, error) {
	r, err := record.Load(path)
	if err != nil {
		return nil, err
	}
	violations := judge.Violations(r)
	judge.Summarize(out, r, violations)
	return violations, nil
}

func (r *run) play(deck []fault) error {
	if err := r.prepare(); err != nil {
		return err
	}
	loading, stop := context.WithCancel(r.ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		r.load.Run(loading)
	}()
	err := r.deal(deck)
	stop()
	if err != nil { // whatever went wrong, see what survived it
		r.cluster.Net.Set(nil)
		for _, n := range r.cluster.Nodes {
			n.Resume()
		}
	}
	<-stopped
	if err != nil && !errors.Is(err, errBroken) {
		return err
	}
	return r.finish()
}

func (r *run) prepare() error {
	if err := r.awaitHealth(); err != nil {
		return err
	}
	// A repository that is large lists less, and takes some pushes that a small one refuses.
	listing := [][]string{{"--list-limit=20", "--unlist=refs/"}, {"--list-limit=10000"}}[r.Seed%2]
	for _, command := range [][]string{{"repo", "create", repo}, append([]string{"policy", "config", repo}, listing...)} {
		if _, err := r.cluster.Coppice(r.ctx, r.cluster.Nodes[0], command...); err != nil {
			return err
		}
	}
	c := r.Load
	c.URLs, c.Token, c.Repo, c.Name = urls(r.cluster.Nodes), r.cluster.Token, repo, "local"
	c.Stall, c.Patience, c.Dir, c.Log = 3*r.Grace, r.Patience, r.Cluster.Dir, r.log
	r.load = workload.New(c)
	return r.load.Prepare(r.ctx)
}

// deal plays the faults in an order that the seed decides, and lets the cluster recover after each.
func (r *run) deal(deck []fault) error {
	err := r.recover()
	for played := 0; err == nil; played++ {
		if r.Duration == 0 && played == len(deck) || r.Duration > 0 && r.log.Now() > r.Duration {
			break
		}
		if played%len(deck) == 0 {
			r.reseed(played).Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		r.random = r.reseed(played)
		r.say("%s", deck[played%len(deck)].name)
		if err = deck[played%len(deck)].play(r); err == nil {
			err = r.recover()
		}
	}
	return err
}

// reseed gives each fault draws of its own, which do not depend on how many the last one made.
func (r *run) reseed(played int) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, uint64(played))) }

// finish crashes every node and empties its cache, so that what is read back comes from the disks.
func (r *run) finish() error {
	r.say("reading everything back")
	if err := r.crash(r.cluster.Nodes...); err != nil {
		return err
	}
	for _, n := range r.cluster.Nodes {
		if err := errors.Join(os.RemoveAll(filepath.Join(n.Disk.Dir(), "cache")), n.Start()); err != nil {
			return err
		}
	}
	if err := r.awaitHealth(); err != nil {
		return err
	}
	r.load.Finish(r.ctx)
	return r.awaitRepair()
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Out, "%s %6.1fs %s\n", time.Now().Format("15:04:05.000"), r.log.Now().Seconds(), fmt.Sprintf(format, args...))
}

func urls(nodes []*rig.Node) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	return urls
}
