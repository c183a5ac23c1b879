package advertise

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// The rule for a crowd names its makers, and *spares* the refs that any other credential creates under its prefix. A fetch's listing has
// those like any listed ref, though it reads them from their stubs (see refdb/stubs.go). They count toward the limit, and
// may become a crowd in their turn. A push's advertisement goes by names alone, and treats them as unlisted.

const (
	// maxMakers is the most that a rule names. Past that, its crowd is one of many credentials.
	maxMakers = 64
	// stubsRemovedAtOnce bounds the swaps of one sweep.
	stubsRemovedAtOnce = 16
)

// lists reports whether a fetch is shown a ref that a credential creates.
func (s *repoState) lists(ref, credential string) bool {
	return !s.unlisted.Contains(ref) || s.Listing.Over(ref).Spares(credential)
}

// spares reports whether the listing takes a ref from its stub.
func (s *repoState) spares(stub *refdb.Record) bool {
	return stub.Kind == refdb.Stub && s.unlisted.Contains(stub.Ref()) && s.lists(stub.Ref(), credentialOf(stub))
}

func (s *repoState) sparesAny() bool {
	return slices.ContainsFunc(s.Listing.Unlisted, func(u cluster.Unlisted) bool { return len(u.Makers) > 0 })
}

// unspared returns all the tips of a chunk or none, since it crosses no border.
func (k *chunk) unspared(c *policy) []refdb.Tip {
	if c.unlisted.Contains(k.tips[0].Ref) {
		return nil
	}
	return k.tips
}

// spared yields the stubs of the spared refs that have a prefix.
func (v *Views) spared(ctx context.Context, s *repoState, prefix string, partial bool) iter.Seq2[*refdb.Record, error] {
	return func(yield func(*refdb.Record, error) bool) {
		if !s.sparesAny() {
			return
		}
		for stub, err := range v.refDB.Stubs(ctx, refstore.Range{Repo: s.ID, Prefix: prefix, Partial: partial}) {
			if (err != nil || s.spares(stub)) && !yield(stub, err) {
				return
			}
		}
	}
}

// listedRecords yields the records of a range of listed refs, and then the stubs of the spared ones. It goes on past ErrPartial.
func (v *Views) listedRecords(ctx context.Context, s *repoState, r refstore.Range) iter.Seq2[*refdb.Record, error] {
	return func(yield func(*refdb.Record, error) bool) {
		for record, err := range v.refDB.Records(ctx, r) {
			if !yield(record, err) {
				return
			}
		}
		v.spared(ctx, s, r.Prefix, r.Partial)(yield)
	}
}

// checkpoint is how far a listing has followed the refs' changes, and the stubs'. No name is taken from both, so the two need not agree.
type checkpoint struct{ refs, stubs refstore.Checkpoint }

// changes is refdb's Changes for all that a listing has.
func (v *Views) changes(ctx context.Context, s *repoState, since checkpoint) (tips []refdb.Tip, next checkpoint, err error) {
	var stubs []*refdb.Record
	var reading errgroup.Group
	if s.sparesAny() {
		reading.Go(func() (err error) {
			defer panics.Catch(&err)
			stubs, next.stubs, err = v.refDB.StubChanges(ctx, refstore.Range{Repo: s.ID, Prefix: allRefs}, since.stubs)
			return err
		})
	}
	tips, next.refs, err = v.refDB.Changes(ctx, s.listedRange(allRefs), since.refs)
	if err := cmp.Or(err, reading.Wait()); err != nil {
		return nil, since, err
	}
	for _, stub := range stubs {
		if s.spares(stub) {
			tips = append(tips, tipOf(stub))
		} else if s.unlisted.Contains(stub.Ref()) {
			tips = append(tips, refdb.Tip{Ref: stub.Ref()})
		}
	}
	return tips, next, nil
}

func tipOf(stub *refdb.Record) refdb.Tip {
	return refdb.Tip{Ref: stub.Ref(), ID: stub.Tip, Peeled: stub.Peeled}
}

// joining returns the crowds of a verdict. One that a few credentials have made of spared refs joins the crowd whose rule
// spared them, since no narrower prefix is needed to part it from others' refs.
func (s *repoState) joining(crowds []crowd) []crowd {
	for i, found := range crowds {
		if over := s.Listing.Over(found.prefix); found.makers != nil && len(over.Makers) > 0 {
			crowds[i].prefix = over.Prefix
		}
	}
	slices.SortStableFunc(crowds, func(a, b crowd) int { return strings.Compare(a.prefix, b.prefix) })
	return slices.CompactFunc(crowds, func(a, b crowd) bool { return a.prefix == b.prefix })
}

// makersOf returns those that the rule for a crowd names. They include the makers of the crowds within it, whose rules it replaces.
func (s *repoState) makersOf(found crowd) []string {
	makers := slices.Clone(found.makers)
	for _, u := range s.Listing.Unlisted {
		if strings.HasPrefix(u.Prefix, found.prefix) {
			makers = append(makers, u.Makers...)
		}
	}
	slices.Sort(makers)
	if makers = slices.Compact(makers); found.makers == nil || len(makers) > maxMakers {
		return nil
	}
	return makers
}

// sweep follows a verdict. It removes the stubs of the refs that are no longer spared, which every scan would have to pass over (I7).
// The next sweep removes any that it leaves.
func (v *Views) sweep(repo *cluster.Repo) {
	ctx, cancel := detached(reviewTimeout)
	defer cancel()
	revision := v.catalog.State().Revision // The policy is at least as new.
	s := v.stateOf(repo)
	removing, ctx := errgroup.WithContext(ctx)
	removing.SetLimit(stubsRemovedAtOnce)
	var unread error
	for stub, err := range v.refDB.Stubs(ctx, refstore.Range{Repo: s.ID, Prefix: allRefs}) {
		if err != nil {
			unread = err
		} else if !s.lists(stub.Ref(), credentialOf(stub)) {
			removing.Go(func() (err error) {
				defer panics.Catch(&err)
				return v.refDB.RemoveStub(ctx, stub, revision)
			})
		}
	}
	if err := cmp.Or(removing.Wait(), unread); err != nil {
		slog.Debug("some stubs of unlisted refs are left", "repo", s.Name, "err", err)
	}
}
