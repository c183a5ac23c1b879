// Package faults is the fault checker. It runs a cluster under load, does to it what a seed says, and
// checks all that clients saw against the promises. It was written from the documents alone, without
// reading the server. See docs/faults.md.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/judge"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/rig"
	"coppice.dev/coppice/test/faults/workload"
	"coppice.dev/coppice/test/lyingbucket"
	"coppice.dev/coppice/test/seaweed"
)

// A run has three repositories. The trunk of the first only grows, and is landed on. That of the second is
// force-pushed. Each has a recorder, whose name its refs bear. The third is for workload.Stories.
const (
	repo, recorder = "checked", "local"
	rewrittenRepo  = "rewritten"
	storiesRepo    = "stories"
)

// TinyLimits is the variable that makes a node take, with small inputs, the paths that large ones do.
const TinyLimits = "COPPICE_TINY_LIMITS=1"

// UsualLoad is a load that a few cores can carry, along with the cluster.
var UsualLoad = workload.Config{Rate: 150, TrunkRate: 8, LogRate: 5, LargeShare: 0.002, Users: 200, Stock: 3}

// Config describes a run on this machine.
type Config struct {
	Cluster rig.Config
	// Load needs only the fields that UsualLoad has. Its Format is that of every repository but the second, which has SHA-1.
	Load workload.Config
	// Bucket, unless it is nil, is where the cluster keeps bulk history. Its servers fail too.
	Bucket *seaweed.Engine
	// Liar, unless it is nil, stands between the cluster and Bucket.
	Liar *lyingbucket.Proxy
	// TrustDisks turns on the setting of that name. No disk is then rolled back.
	TrustDisks bool
	// Fleet adds a repository with a checked queue and a webhook. No fault of the run may lose data.
	Fleet bool
	// Cache adds readers who go through a `coppice cache`.
	Cache bool
	Seed  uint64
	// Faults names the faults to draw from. If it is empty, they are all that can be had.
	Faults []string
	// Each fault is drawn once before any is drawn again. With no Duration, that is the whole run.
	Duration            time.Duration
	Grace, ReplaceAfter time.Duration
	// UsualGrace gives the cluster its default grace period while the faults are played, so that what they leave behind stays.
	// Grace still sets the pace of the run, and is the cluster's for the final checks.
	UsualGrace bool
	// Timeout bounds each wait for something that is promised to happen.
	Timeout time.Duration
	Out     io.Writer
}

// run is a run under way. One goroutine makes all the faults.
type run struct {
	Config
	ctx     context.Context
	random  *rand.Rand
	cluster *rig.Cluster
	cache   *rig.Cache
	// load works on repo, and rewriter on rewrittenRepo.
	load, rewriter *workload.Load
	stories        workload.Stories
	idle           []*workload.Load // repositories that faults have made
	played         int              // how many faults are over
	log            *record.Writer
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
		r.Cluster.Flags = append(r.Cluster.Flags, "--bucket="+r.bucketAddress())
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

func (c Config) bucketAddress() string {
	if c.Liar == nil {
		return c.Bucket.Address()
	}
	return strings.Replace(c.Bucket.Address(), c.Bucket.Endpoint, c.Liar.Endpoint, 1)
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
	if r.Fleet {
		finishFleet, err := r.startFleet()
		if err != nil {
			return err
		}
		defer finishFleet()
	}
	stopCache := func() {}
	if r.Cache {
		stop, err := r.startCache()
		if err != nil {
			return err
		}
		stopCache = stop
	}
	backingUp, abandon := context.WithCancel(r.ctx)
	defer abandon()
	loading, stop := context.WithCancel(r.ctx)
	var loads sync.WaitGroup
	loads.Go(func() { r.load.Run(loading) })
	loads.Go(func() { r.rewriter.Run(loading) })
	// While history is lost, a backup is right to fail. So a run with such faults has only one, at its end.
	finishBackups := func() { r.startBackups(backingUp)() }
	if !slices.ContainsFunc(deck, func(f fault) bool { return f.loses }) {
		loads.Go(func() { r.stories.Run(loading) })
		finishBackups = r.startBackups(backingUp)
	}
	deal := func() error { return r.deal(deck) }
	var err error
	if r.UsualGrace {
		err = r.withUsualGrace(deal)
	} else {
		err = deal()
	}
	stop()
	if err != nil { // whatever went wrong, see what survived it
		r.cluster.Net.Set(nil)
		for _, n := range r.cluster.Nodes {
			n.Resume()
		}
	}
	stopCache()
	loads.Wait()
	if err != nil && !errors.Is(err, errBroken) {
		return err
	}
	defer finishBackups()
	return r.finish()
}

// withUsualGrace does something while the grace period is an hour.
func (r *run) withUsualGrace(do func() error) error {
	setGrace := func(grace time.Duration) error {
		_, err := r.cluster.Coppice(r.ctx, r.cluster.Nodes[0], "settings", "set", "grace", grace.String())
		return err
	}
	if err := setGrace(time.Hour); err != nil {
		return err
	}
	return errors.Join(do(), setGrace(r.Grace))
}

func (r *run) prepare() error {
	if err := r.awaitHealth(); err != nil {
		return err
	}
	key := filepath.Join(r.Cluster.Dir, "key")
	if out, err := exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key).CombinedOutput(); err != nil {
		return fmt.Errorf("ssh-keygen: %w: %s", err, out)
	}
	// A repository that is large lists less, and takes some pushes that a small one refuses.
	large, listing := r.Seed%2 == 0, []string{"--list=refs/"}
	if large {
		listing = []string{"--list-limit=20", "--unlist=refs/", "--list=refs/tags/"}
	}
	trunk := workload.RewrittenTrunk(rewrittenRepo)
	commands := [][]string{
		{"repo", "create", repo},
		append([]string{"policy", "config", repo}, listing...),
		{"key", "add", key + ".pub", "--repo", repo, "--write"},
		{"repo", "create", rewrittenRepo, "--trunk", trunk},
		{"policy", "config", rewrittenRepo, "--list=refs/"},
		{"policy", "set", rewrittenRepo, trunk, "--allow-force"},
		{"repo", "create", storiesRepo},
		{"policy", "config", storiesRepo, "--unlist=" + workload.StoryPrefix},
		{"policy", "set", storiesRepo, "refs/tags/*", "--no-force"},
	}
	if r.TrustDisks {
		commands = append(commands, []string{"settings", "set", "trust-disks", "true"})
	}
	for _, command := range commands {
		if _, err := r.cluster.Coppice(r.ctx, r.cluster.Nodes[0], command...); err != nil {
			return err
		}
	}
	c := r.Load
	c.URLs, c.Token, c.Dir, c.Log = urls(r.cluster.Nodes), r.cluster.Token, r.Cluster.Dir, r.log
	c.Grace, c.Stall, c.Timeout = r.Grace, 3*r.Grace, r.Timeout
	rewriting, telling := c, c
	c.Repo, c.Name, c.Unlisted, c.SSH, c.SSHKey = repo, recorder, large, rig.SSH, key
	rewriting.Repo, rewriting.Name, rewriting.Rewrites = rewrittenRepo, rewrittenRepo, true
	rewriting.Format = object.SHA1
	rewriting.Rate, rewriting.TrunkRate, rewriting.LogRate, rewriting.Stock = c.Rate/10, min(c.TrunkRate, 2), c.LogRate/10, min(c.Stock, 1)
	telling.Repo, telling.Name, telling.Rate = storiesRepo, storiesRepo, c.Rate/40
	r.load, r.rewriter, r.stories = workload.New(c), workload.New(rewriting), workload.NewStories(telling)
	return errors.Join(r.load.Prepare(r.ctx), r.rewriter.Prepare(r.ctx), r.stories.Prepare(r.ctx))
}

// deal plays the faults in an order that the seed decides, and lets the cluster recover after each.
func (r *run) deal(deck []fault) error {
	err := r.recover()
	if err == nil && r.Cluster.OneZone {
		r.random = r.reseed(-1)
		r.say("spread")
		err = r.spread()
	}
	for played := 0; err == nil; played++ {
		r.played = played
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
	// A cluster that has lost a pack is never healthy, and it is the reading that shows what was lost.
	if err := r.awaitHealth(); err != nil && !errors.Is(err, errBroken) {
		return err
	}
	var loads sync.WaitGroup
	loads.Go(func() { r.load.Finish(r.ctx) })
	loads.Go(func() { r.rewriter.Finish(r.ctx) })
	loads.Go(func() { r.stories.Finish(r.ctx) })
	loads.Wait()
	return r.awaitRepair()
}

// sendTo changes the nodes that clients go to.
func (r *run) sendTo(nodes []*rig.Node) {
	r.load.SetNodes(urls(nodes))
	r.rewriter.SetNodes(urls(nodes))
	r.stories.SetNodes(urls(nodes))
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
