package owners

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	maxCachedNotices = 1 << 16
	// maxTries bounds the transactions that one notice may take.
	maxTries = 16
	// A node asks whether an owner is large each time that it has given it so many notices in one epoch.
	noticesPerLook = 32
)

// Notifier gives notice of updates to their refs' owners. It is safe for concurrent use.
type Notifier struct {
	db *refdb.DB
	// stamps has those of the notices that this node has seen at two places.
	stamps *otter.Cache[subject, cluster.Epoch]
	counts *otter.Cache[burst, *atomic.Int64]
}

// subject is what a notice is about. Its holding has no salt.
type subject struct {
	holding
	ref string
}

// burst is the notices of one owner in one epoch.
type burst struct {
	holding
	epoch cluster.Epoch
}

// NewNotifier returns a Notifier that has yet to give any notice.
func NewNotifier(db *refdb.DB) *Notifier {
	return &Notifier{
		db:     db,
		stamps: otter.Must(&otter.Options[subject, cluster.Epoch]{MaximumSize: maxCachedNotices}),
		counts: otter.Must(&otter.Options[burst, *atomic.Int64]{MaximumSize: maxCachedNotices}),
	}
}

// Notify is a refdb.Update's. It tells those who own a ref before or after a swap, and returns what the swap must rely on.
func (n *Notifier) Notify(ctx context.Context, from, next *refdb.Record, watermark cluster.Epoch) (refstore.Fence, error) {
	before, after := labelsOf(from), labelsOf(next)
	if from.Tip == next.Tip && slices.Equal(before, after) {
		return refstore.Fence{}, nil
	}
	return n.notifyAll(ctx, from.Key, append(before, after...), watermark)
}

// NotifyEarly begins to tell a ref's pusher, so that this overlaps the building of a pack. It returns the function that waits for it.
func (n *Notifier) NotifyEarly(ctx context.Context, repo cluster.RepoID, ref string, pusher refdb.Owner) (wait func()) {
	key, labels := refstore.Key{Repo: repo, Name: ref}, []refstore.Label{labelOf(pusher)}
	var notifying panics.WaitGroup
	if _, due := n.plan(n.db.State(), key, labels, 0); len(due) > 0 {
		notifying.Go(func() { _, _ = n.notifyAll(ctx, key, labels, 0) }) // Notify will meet any error again.
	}
	return notifying.Wait
}

// NotifyOfMany tells a pusher of up to refstore.MaxSteps distinct refs, in one swap at each home. It only saves Notify its calls, and
// leaves every hard case to that. It reports false if it met one.
func (n *Notifier) NotifyOfMany(ctx context.Context, repo cluster.RepoID, refs []string, pusher refdb.Owner) bool {
	state, labels, byHolding := n.db.State(), []refstore.Label{labelOf(pusher)}, map[holding][]subject{}
	for _, ref := range refs {
		_, due := n.plan(state, refstore.Key{Repo: repo, Name: ref}, labels, 0)
		for _, s := range due {
			byHolding[s.holding] = append(byHolding[s.holding], s)
		}
	}
	for h, due := range byHolding {
		at, stamp := placesOf(state.Rows.Layout(h.layout), repo, h.name), n.db.Epoch()
		if n.suitsWideNotice(ctx, at, burst{h, stamp}, len(due)) {
			return false
		}
		var homes panics.Group
		for _, home := range at.homes {
			txn := refstore.Txn{Partial: true}
			for _, s := range due {
				txn.Steps = append(txn.Steps, notice{holding: holding{home, h.group}, ref: s.ref, stamp: stamp}.put())
			}
			homes.Go(func() error { _, err := n.db.Store().Swap(ctx, txn); return err })
		}
		if homes.Wait() != nil {
			return false
		}
		for _, s := range due {
			n.stamps.Set(s, stamp)
		}
	}
	return true
}

func (n *Notifier) notifyAll(ctx context.Context, ref refstore.Key, labels []refstore.Label, watermark cluster.Epoch) (refstore.Fence, error) {
	state := n.db.State()
	oldest, due := n.plan(state, ref, labels, watermark)
	stamp := max(n.db.Epoch(), watermark)
	var all panics.Group
	for _, s := range due {
		oldest = min(oldest, stamp)
		all.Go(func() error { return n.notify(ctx, state.Rows.Layout(s.layout), s, stamp) })
	}
	if err := all.Wait(); isLate(err) {
		return refstore.Fence{}, fmt.Errorf("%w: %w: noting the update for the ref's owners", admit.ErrOverloaded, refstore.ErrUnavailable)
	} else if err != nil {
		// It is quoted and not wrapped, so that the unknown outcome of a notice does not pass for the swap's.
		return refstore.Fence{}, fmt.Errorf("%w: noting the update for the ref's owners: %s", refstore.ErrUnavailable, err.Error())
	}
	return refstore.Fence{Rows: oldest, Policy: state.Revision}, nil
}

// plan returns the notices that have yet to be given, and an epoch that is no later than the stamp of any other.
func (n *Notifier) plan(state *cluster.State, ref refstore.Key, labels []refstore.Label, watermark cluster.Epoch) (oldest cluster.Epoch, due []subject) {
	oldest = max(n.db.Epoch(), watermark)
	usable := max(oldest-1, watermark, 1) // The watermark keeps an epoch behind.
	for _, layout := range state.Rows.Layouts {
		if layout.Count == 0 {
			continue
		}
		for _, label := range labels {
			s := subject{holding{place{repo: ref.Repo, layout: layout.ID, name: label.Name}, label.Group}, ref.Name}
			narrow, _ := n.stamps.GetIfPresent(s)
			wide, _ := n.stamps.GetIfPresent(subject{s.holding, allRefs})
			if stamp := max(narrow, wide); stamp >= usable {
				oldest = min(oldest, stamp)
			} else if !slices.Contains(due, s) {
				due = append(due, s)
			}
		}
	}
	return oldest, due
}

// notify gives one owner a notice at each home, or at the spare of one that is down.
func (n *Notifier) notify(ctx context.Context, layout *cluster.RowLayout, s subject, stamp cluster.Epoch) error {
	at := placesOf(layout, s.repo, s.name)
	if n.suitsWideNotice(ctx, at, burst{s.holding, stamp}, 1) {
		s.ref = allRefs
	}
	give := func(to place) error {
		return post(ctx, n.db.Store(), notice{holding: holding{to, s.group}, ref: s.ref}, stamp)
	}
	var failures [2]error
	var second panics.Group
	second.Go(func() error { return give(at.homes[1]) })
	failures[0] = give(at.homes[0])
	failures[1] = second.Wait()
	err := cmp.Or(failures[:]...)
	if layout.HasSpare() && needsSpare(failures[:]) {
		err = give(at.spare)
	}
	if err == nil {
		n.stamps.Set(s, stamp)
	}
	return err
}

// needsSpare reports whether just one of the two homes has failed, and not by being late.
func needsSpare(failures []error) bool {
	err := cmp.Or(failures...)
	return err != nil && !isLate(err) && slices.Contains(failures, nil)
}

// suitsWideNotice counts some notices, and reports whether their owner is large, or is having more refs changed than rows could hold.
func (n *Notifier) suitsWideNotice(ctx context.Context, at places, b burst, notices int) bool {
	counter, _ := n.counts.SetIfAbsent(b, new(atomic.Int64))
	count := int(counter.Add(int64(notices)))
	if count%noticesPerLook >= notices || count > MaxRows {
		return count > MaxRows
	}
	var queries []refstore.Query
	for _, home := range at.homes {
		queries = append(queries, refstore.Query{Key: holding{home, b.group}.key(refstore.KindNotice, allRefs), Partial: true})
	}
	return slices.ContainsFunc(n.db.Store().Read(ctx, queries...), func(r refstore.Result) bool {
		wide, _ := decodeNotice(r.Entry) // Narrow notices are always right.
		return wide.size > small
	})
}

// post sees to it that a notice exists, with at least a stamp.
func post(ctx context.Context, store refstore.Store, n notice, stamp cluster.Epoch) error {
	_, err := amend(ctx, store, n, func(n *notice) bool {
		isEnough := n.exists() && n.stamp >= stamp
		n.stamp = max(n.stamp, stamp)
		return !isEnough
	})
	return err
}

// amend writes a notice as edit leaves it, unless that returns false. It supposes that there is none, until a conflict shows one.
func amend(ctx context.Context, store refstore.Store, n notice, edit func(*notice) bool) (_ notice, err error) {
	hasSentAgain := false
	for range maxTries {
		next := n
		if !edit(&next) {
			return n, nil
		}
		next.version, err = store.Swap(ctx, refstore.Txn{Steps: []refstore.Step{next.put()}, Partial: true})
		switch conflict, isConflict := errors.AsType[*refstore.ConflictError](err); {
		case isConflict:
			conflict.Current[0].Key = n.key()
			if n, err = decodeNotice(conflict.Current[0]); err != nil {
				return n, err
			}
		case errors.Is(err, refstore.ErrUnknown) && !hasSentAgain:
			hasSentAgain = true
		default:
			return next, err
		}
	}
	return n, refstore.ErrBusy
}
