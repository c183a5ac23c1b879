package workload

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// Probes are branches that no other client writes to. They show which refs a fault stops.
type Probes struct {
	load     *Load
	branches []*branch
	// created holds each one's first commit. Its tip will not do: a reader who began earlier may set that to nil.
	created []*commit
	// maker is the user name that created them all.
	maker string
	// WithoutGit leaves out the last step of a probe, for a caller that can start no process.
	WithoutGit bool
}

// NewProbes creates some branches off trunk, in a cluster that is whole. Their names start with
// RECORDER/GROUP/.
func (l *Load) NewProbes(ctx context.Context, group string, count int) (*Probes, error) {
	p := &Probes{load: l, maker: "maker-" + group}
	for range count {
		b, trunk := l.branches.apart(group), l.trunk.Load()
		w := write{ref: b.ref, base: trunk, new: l.edit(trunk)}
		if !l.insist(ctx, func(c client) bool { c.user = p.maker; return c.send(ctx, w).Outcome == record.OK }) {
			return nil, fmt.Errorf("%s could not be created in %v", b.ref, l.Timeout)
		}
		b.tip.Store(w.new)
		p.branches, p.created = append(p.branches, b), append(p.created, w.new)
	}
	return p, nil
}

// Try works on every probe through the nodes at urls, until its time runs out. It returns, by ref,
// whether that went well.
func (p *Probes) Try(ctx context.Context, urls []string) map[string]bool {
	var running sync.WaitGroup
	ok, deadline := make([]bool, len(p.branches)), time.Now().Add(p.load.Timeout)
	for i, b := range p.branches {
		running.Go(func() {
			for ; !ok[i] && ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
				c := p.load.at(p.load.nodeAt(oneOf(urls)))
				maker := c
				maker.user = p.maker
				isShown := maker.checkPushIsShown(ctx, b.ref)
				ok[i] = c.probe(ctx, b, p.WithoutGit) && isShown
			}
		})
	}
	running.Wait()
	worked := map[string]bool{}
	for i, b := range p.branches {
		worked[b.ref] = ok[i]
	}
	return worked
}

// Attack tries to rewind or delete every probe through the nodes at urls, once a rule against both has been
// acknowledged. Then it reads them, which shows the judge any attempt that took effect unannounced.
func (p *Probes) Attack(ctx context.Context, urls []string) {
	var running sync.WaitGroup
	defer running.Wait()
	for i, b := range p.branches {
		running.Go(func() {
			tip := p.created[i]
			w := write{ref: b.ref, old: tip, base: tip.back(1), forbidden: true}
			if chance(0.7) {
				w.new = p.load.edit(w.base)
			}
			p.load.at(p.load.nodeAt(urls[i%len(urls)])).send(ctx, w)
			p.load.elsewhere().read(ctx, b.ref)
		})
	}
}

// probe does a user's round on a branch: it fetches it by name, pushes on top, and has stock Git fetch
// the result. It does not use read, whose lone prefix is a listing, and so needs every shard.
func (c client) probe(ctx context.Context, b *branch, withoutGit bool) bool {
	c.sticky = true
	tip, ok := c.fetch(ctx, b.ref, object.ID{}, delivery{haves: []*commit{c.trunk.Load()}})
	if !ok || tip == nil {
		return false
	}
	if _, err := c.advertised(ctx, b.ref); err != nil {
		return c.end(c.begin(record.Push, b.ref), err)
	}
	if c.send(ctx, write{ref: b.ref, old: tip, base: tip, new: c.work(tip)}).Outcome != record.OK {
		return false
	}
	if withoutGit {
		return true
	}
	s := stock{client: c, dir: filepath.Join(c.Dir, "probe-"+path.Base(b.ref))}
	defer os.RemoveAll(s.dir)
	if s.init(ctx) != nil {
		return false
	}
	tip, _ = s.pull(ctx, b.ref, "refs/heads/topic")
	return tip != nil
}
