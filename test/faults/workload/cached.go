package workload

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

const cachedReaders = 4

// ReadThrough has more readers go through a `coppice cache` until ctx ends. They are recorded and judged like any others.
// One of them is stock Git, and clones each time.
func (l *Load) ReadThrough(ctx context.Context, url string) {
	cache, lasting := l.nodeAt(url), context.WithoutCancel(ctx)
	var readers sync.WaitGroup
	for range cachedReaders {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pollInterval) {
				switch c := l.at(cache); {
				case chance(0.1):
					c.fetchTrunk(lasting)
				case chance(0.1):
					c.fetch(lasting, l.trunkRef, object.ID{}, delivery{shallow: true})
				case chance(0.2):
					c.poll(lasting)
				default:
					c.fetchBranch(lasting, l.branches.pick())
				}
			}
		})
	}
	s := stock{client: l.at(cache), dir: filepath.Join(l.Dir, "cached-"+l.Name)}
	defer os.RemoveAll(s.dir)
	for ; ctx.Err() == nil && s.init(lasting) == nil; time.Sleep(5 * pollInterval) {
		s.pull(lasting, l.trunkRef, "refs/heads/main")
	}
	readers.Wait()
}

// CloneThrough clones trunk through a cache. It reports whether a failure is the cache's own, and not a refusal of the cluster's.
func (l *Load) CloneThrough(ctx context.Context, url string) (isOwn bool, _ error) {
	c := l.at(l.nodeAt(url))
	op := c.begin(record.Want, "")
	op.New = l.Trunk()
	d := delivery{tip: op.New}
	var err error
	if d.pack, err = c.download(ctx, &protocol.FetchRequest{Wants: []object.ID{op.New}}); err != nil {
		_, isRefusal := errors.AsType[protocol.RemoteError](err)
		c.end(op, err)
		return !isRefusal || strings.Contains(err.Error(), "this cache"), err
	}
	op.Extras, err = c.graph.receive(d, c.Dir)
	c.end(op, nil)
	return true, err
}
