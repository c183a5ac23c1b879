package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/test/faults/record"
)

// This file is what users and operators do about a loss. Only one goroutine may call it.

// HoldLandings stops the merge queue's clients until resume is called, and fetches trunk. The queue makes commits of
// its own, so only then do the clients have every commit.
func (l *Load) HoldLandings(ctx context.Context) (resume func(), err error) {
	l.landing.Lock()
	time.Sleep(l.Grace) // for those whose clients hung up
	if !l.insist(ctx, func(c client) bool { return c.fetchTrunk(ctx, c.trunk.Load()) }) {
		err = fmt.Errorf("trunk could not be fetched in %v", l.Timeout)
	}
	return l.landing.Unlock, err
}

// Survey asks for each ref that has lately been in use, through the nodes at urls. During an outage, the answers show
// the judge which refs are on other shards.
func (l *Load) Survey(ctx context.Context, urls []string) {
	const families, atOnce, patience = 256, 128, 3 * time.Second
	var clients errgroup.Group
	clients.SetLimit(atOnce)
	for _, ref := range slices.Concat([]string{l.trunkRef}, l.branches.recent(families), l.tags.recent(families)) {
		clients.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			l.at(l.nodeAt(oneOf(urls))).resolve(ctx, ref)
			return nil
		})
	}
	_ = clients.Wait() // none of them fails
}

// Tips lists all the recorder's branches and tags.
func (l *Load) Tips(ctx context.Context) (map[string]object.ID, error) {
	tips := map[string]object.ID{}
	for _, prefix := range []string{l.branches.prefix, l.tags.prefix} {
		ok := l.insist(ctx, func(c client) bool {
			listed, ok := c.list(ctx, prefix)
			maps.Copy(tips, listed)
			return ok
		})
		if !ok {
			return nil, fmt.Errorf("%s could not be listed in %v", prefix, l.Timeout)
		}
	}
	return tips, nil
}

// Reset has the clients build on the refs as they now are, and no longer on what a recovery has undone.
func (l *Load) Reset(ctx context.Context) error {
	tips, err := l.Tips(ctx)
	if err != nil {
		return err
	}
	for _, bs := range []*branches{l.branches, l.tags} {
		bs.moveTo(func(ref string) *commit { return l.graph.commit(tips[ref]) })
	}
	ok := l.insist(ctx, func(c client) bool {
		tip, _ := c.fetch(ctx, c.trunkRef, object.ID{}, delivery{})
		if tip != nil {
			c.trunk.Store(tip)
		}
		return tip != nil
	})
	if !ok {
		return fmt.Errorf("%s could not be fetched in %v", l.trunkRef, l.Timeout)
	}
	return nil
}

// Clone brings up to date a repository that has every object which a client has made or fetched, and returns its path.
func (l *Load) Clone(ctx context.Context) (string, error) {
	s := stock{client: l.elsewhere(), dir: filepath.Join(l.Dir, "clone-"+l.Name)}
	if l.cloned == nil {
		if err := s.init(ctx); err != nil {
			return "", err
		}
		l.cloned = map[object.ID]bool{}
	}
	l.graph.mu.RLock()
	fresh := maps.Clone(l.graph.objects)
	l.graph.mu.RUnlock()
	maps.DeleteFunc(fresh, func(id object.ID, _ *item) bool { return l.cloned[id] })
	var pack bytes.Buffer
	w := packfile.NewWriter(l.Format, &pack, uint32(len(fresh)))
	for id, it := range fresh {
		_, _ = w.Write(packfile.AppendWhole(nil, it.typ, it.content())) // a bytes.Buffer never fails
		l.cloned[id] = true
	}
	_ = w.Close()
	_, _, err := s.git(ctx, pack.Bytes(), "index-pack", "--stdin")
	return s.dir, err
}

// Delete deletes a ref unless it has moved from tip, and reports whether it did. Severed says that a recovery is blamed.
func (l *Load) Delete(ctx context.Context, ref string, tip object.ID, severed bool) (deleted bool, err error) {
	op, err := l.settle(ctx, write{ref: ref, old: l.graph.commit(tip), severed: severed})
	return op.Outcome == record.OK, err
}

// PushAgain creates a ref at tip, sending all of its history. Another user may have taken the name meanwhile.
func (l *Load) PushAgain(ctx context.Context, ref string, tip object.ID) error {
	_, err := l.settle(ctx, write{ref: ref, new: l.graph.commit(tip), option: createOnly})
	return err
}

// settle repeats a write until it is answered.
func (l *Load) settle(ctx context.Context, w write) (op *record.Op, err error) {
	answered := l.insist(ctx, func(c client) bool {
		op = c.send(ctx, w)
		return op.Answered()
	})
	if !answered {
		err = errors.New("to no avail, the operator repeated " + op.String())
	}
	return op, err
}
