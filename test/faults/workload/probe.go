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
}

// NewProbes creates some branches off trunk, in a cluster that is whole.
func (l *Load) NewProbes(ctx context.Context, count int) (*Probes, error) {
	p := &Probes{load: l}
	for range count {
		b, trunk := l.branches.fresh(), l.trunk.Load()
		w := write{ref: b.ref, base: trunk, new: l.work(trunk)}
		if !l.insist(ctx, func(c client) bool { return c.send(ctx, w).Outcome == record.OK }) {
			return nil, fmt.Errorf("%s could not be created in %v", b.ref, l.Patience)
		}
		p.branches = append(p.branches, b)
	}
	return p, nil
}

// Try works on every probe through the nodes at urls, until patience runs out. It returns, by ref,
// whether that went well.
func (p *Probes) Try(ctx context.Context, urls []string) map[string]bool {
	var running sync.WaitGroup
	ok, deadline := make([]bool, len(p.branches)), time.Now().Add(p.load.Patience)
	for i, b := range p.branches {
		running.Go(func() {
			for ; !ok[i] && ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
				ok[i] = p.load.at(p.load.nodeAt(oneOf(urls))).probe(ctx, b)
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

// probe does a user's round on a branch: it fetches it by name, pushes on top, and has stock Git fetch
// the result. It does not use read, whose lone prefix is a listing, and so needs every shard.
func (c client) probe(ctx context.Context, b *branch) bool {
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
	s := stock{c, filepath.Join(c.Dir, "probe-"+path.Base(b.ref))}
	defer os.RemoveAll(s.dir)
	if s.init(ctx) != nil {
		return false
	}
	tip, _ = s.pull(ctx, b.ref, "refs/heads/topic")
	return tip != nil
}
