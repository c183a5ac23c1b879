package etcdgroup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	digestPageKeys = 1000
	digestTimeout  = time.Minute
	// A digest takes one core in so many.
	coresPerDigester = 4
)

var (
	errDiffers   = errors.New("this member's data differs from that of the others")
	errUndecided = errors.New("waiting for a third to decide")
)

// digest sums up a member's data as of one revision.
type digest struct {
	Revision int64
	Sum      uint64
}

// verify compares this member's data with the others', because no checksum shows a member that has gone astray.
// One that agrees is proof enough. Two that differ from it, but agree with each other, condemn it. If only one
// can be reached, and it differs, then either may be wrong.
func (m *Member) verify(ctx context.Context, e *engine) error {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	if err := e.catchUp(ctx); err != nil {
		return err
	}
	if e.isOnlyVoter() {
		return nil
	}
	var revision int64 // The first member to answer chooses it.
	var own *batch.Call[digest]
	dissent := map[uint64]bool{}
	err := errors.New("no other member can be reached to compare data with")
	for _, addr := range m.comparisonOrder(e) {
		if own == nil {
			latest, askErr := ask[digest](ctx, m.host.client, addr, m.group, methodDigest, revision)
			if askErr != nil {
				continue
			}
			revision = latest.Revision
			own = batch.Go(func() (digest, error) { return e.digest(ctx, revision) })
		}
		theirs, askErr := ask[digest](ctx, m.host.client, addr, m.group, methodDigest, revision)
		if askErr != nil {
			continue
		}
		ours, ourErr := own.Wait(ctx)
		switch {
		case ourErr != nil:
			return ourErr
		case ours == theirs:
			return nil
		case dissent[theirs.Sum]:
			return errDiffers
		}
		dissent[theirs.Sum] = true
		err = fmt.Errorf("this member's data differs from that of %s; %w", addr, errUndecided)
	}
	return err
}

// comparisonOrder lists the other members, those that are likely to answer and are least busy first.
func (m *Member) comparisonOrder(e *engine) []string {
	var followers, leader, silent []string
	for _, member := range e.members() {
		switch {
		case member.Addr == m.host.addr:
		case !m.host.client.Healthy(member.Addr):
			silent = append(silent, member.Addr)
		case member.ID == e.Lead():
			leader = append(leader, member.Addr)
		default:
			followers = append(followers, member.Addr)
		}
	}
	return append(append(followers, leader...), silent...)
}

// digestNow answers another member. Revision zero asks only which is the latest.
func (m *Member) digestNow(ctx context.Context, revision int64) (digest, error) {
	e := m.engine.Load()
	if e == nil || m.distrusted.Load() {
		return digest{}, errNotRunning
	}
	return e.digest(ctx, revision)
}

// digest reads a page at a time, unlike etcd's own hash, which holds up every commit until it ends.
func (e *engine) digest(ctx context.Context, revision int64) (digest, error) {
	if !e.inUse.TryRLock() {
		return digest{}, errNotRunning
	}
	defer e.inUse.RUnlock()
	if err := e.catchUp(ctx); err != nil {
		return digest{}, err
	}
	if revision == 0 {
		return digest{Revision: e.KV().Rev()}, nil
	}
	var sum atomic.Uint64
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(max(runtime.GOMAXPROCS(0)/coresPerDigester, 1))
	err := e.eachPage(ctx, revision, func(from, to []byte) {
		pages.Go(func() error {
			page, err := e.readPage(from, to, RangeOptions{Rev: revision})
			sum.Add(hashOf(page))
			return err
		})
	})
	if err = cmp.Or(pages.Wait(), err); errors.Is(err, ErrFutureRevision) {
		return digest{Revision: revision}, nil // It has caught up, so it has skipped writes.
	}
	return digest{revision, sum.Load()}, err
}

// eachPage divides the keys of a revision into ranges. It reads no value.
func (e *engine) eachPage(ctx context.Context, revision int64, visit func(from, to []byte)) error {
	from, toTheEnd := []byte{0}, []byte{}
	for ctx.Err() == nil && !e.stopping.Load() {
		keys, err := e.readPage(from, toTheEnd, RangeOptions{Rev: revision, Limit: digestPageKeys, FastKeysOnly: true})
		if err != nil || len(keys) == 0 {
			return err
		}
		to := append(slices.Clip(keys[len(keys)-1].Key), 0)
		visit(from, to)
		from = to
	}
	return errNotRunning
}

func (e *engine) readPage(from, to []byte, options RangeOptions) ([]*mvccpb.KeyValue, error) {
	tx := e.public.Read(Lengthy)
	defer tx.End()
	return tx.Range(from, to, options)
}

func hashOf(page []*mvccpb.KeyValue) uint64 {
	sum, row := xxhash.New(), []byte(nil)
	for _, kv := range page {
		row = row[:0]
		for _, n := range [...]int64{kv.CreateRevision, kv.ModRevision, kv.Version, int64(len(kv.Key))} {
			row = binary.AppendVarint(row, n)
		}
		row = append(append(row, kv.Key...), kv.Value...)
		_, _ = sum.Write(row)
	}
	return sum.Sum64()
}

// catchUp waits until the member has applied everything that was committed before the call.
func (e *engine) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	if e.Lead() == 0 {
		return errors.New("waiting for a leader")
	}
	if err := e.LinearizableReadNotify(ctx); err != nil {
		return fmt.Errorf("catching up with the leader: %w", err)
	}
	return nil
}
