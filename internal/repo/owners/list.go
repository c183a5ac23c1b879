package owners

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// usualRefs is how many refs are asked for at first. Small queries share their calls, and few people own more.
var usualRefs = 256

var allNames = refstore.Intervals{refstore.Below("refs/")}

// askTables asks every shard for a caller's refs, up to the counts that users are told of. If partial is set and a shard is down,
// the answer comes with refstore.ErrPartial.
func (req Request) askTables(ctx context.Context, db *refdb.DB, partial bool) (known, error) {
	q := queryFor(req.Repo, labelOf(req.Caller), req.Within)
	q.Partial, q.Deepest = partial, MaxOwn
	if req.Shared { // To filter first would be to pass over all of a fleet's refs, if few of them count.
		q.Within, q.Limit, q.Reserved, q.ByAge = &allNames, sharedRefs, sharedRefs, true
		found, err := db.Labelled(ctx, q)
		return req.sortOut(slices.DeleteFunc(slices.Clone(found), func(ref refstore.Labelled) bool { return !req.Within.Contains(ref.Key.Name) }), err)
	}
	if req.ForPush {
		q.Most = MaxOthers
	}
	k, err := req.list(ctx, db, q)
	if !errors.Is(err, ErrTooMany) || req.MayChange == nil {
		return k, err
	}
	// The caller's siblings may have made them. Those that it may not change count as another credential's.
	changeable, asAStranger := q, q
	changeable.Matching, asAStranger.Group = *req.MayChange, q.Group^(2*verifiedBit)
	if len(changeable.Matching) > 0 {
		if k, err = req.list(ctx, db, changeable); err != nil {
			return k, err
		}
	}
	rest, err := req.list(ctx, db, asAStranger)
	return known{own: k.own, others: slices.Concat(rest.own, rest.others), isCrowded: true}, err
}

func queryFor(repo cluster.RepoID, owner refstore.Label, within refstore.Intervals) refstore.LabelQuery {
	return refstore.LabelQuery{Repo: repo, Name: owner.Name, Group: owner.Group, Within: &within}
}

// list finds all the refs of a query's own group, and MaxOthers of the rest. It reads on for as long as an answer is cut short of that.
func (req Request) list(ctx context.Context, db *refdb.DB, q refstore.LabelQuery) (known, error) {
	for q.Limit = usualRefs; ; {
		q.Reserved = q.Limit
		found, err := db.Labelled(ctx, q)
		if err != nil && !errors.Is(err, refstore.ErrPartial) {
			return known{}, err
		}
		own, all, isCut := q.Tally(found)
		switch enough := own + MaxOthers; {
		case own > MaxOwn:
			return known{}, ErrTooMany
		case all > enough:
			q.Limit = enough
			k, err := req.sortOut(q.Choose(slices.Clone(found)), err)
			k.isCrowded = true
			return k, err
		case !isCut:
			return req.sortOut(found, err)
		case own == q.Limit && own > usualRefs:
			q.Limit = MaxOwn + 1
		case q.Limit <= enough:
			q.Limit = enough + usualRefs // The caller may be making more.
		default:
			q.Limit *= 2
		}
	}
}

// sortOut takes an answer of the tables.
func (req Request) sortOut(found []refstore.Labelled, short error) (k known, _ error) {
	caller := labelOf(req.Caller)
	for _, ref := range found {
		r, err := rowFrom(ref)
		if err != nil {
			return known{}, err
		}
		k.add(caller.Group, ref.Label.Group, r)
	}
	return k, short
}

func rowFrom(ref refstore.Labelled) (row, error) {
	tip, err := refdb.DecodeTip(ref.Entry)
	return row{tip.Ref, tip.ID, tip.Peeled, ref.Label.Time}, err
}

// Exceeds reports whether an owner has over so many refs.
func Exceeds(ctx context.Context, db *refdb.DB, repo cluster.RepoID, owner refdb.Owner, most int) (bool, error) {
	label := labelOf(owner)
	rows, err := holding{place{repo: repo, name: label.Name}, label.Group}.listRows(ctx, db, most+1)
	return len(rows) > most, err
}

// listRows asks the owner tables for an owner's rows, up to so many.
func (h holding) listRows(ctx context.Context, db *refdb.DB, most int) (rows []row, _ error) {
	q := queryFor(h.repo, refstore.Label{Name: h.name, Group: h.group}, allNames)
	for _, q.Limit = range []int{min(usualRefs, most), most} {
		q.Reserved, rows = q.Limit, rows[:0]
		found, err := db.Labelled(ctx, q)
		if err != nil {
			return nil, err
		}
		for _, ref := range found {
			r, err := rowFrom(ref)
			if err != nil {
				return nil, err
			}
			if h.isFor(ref.Label) {
				rows = append(rows, r)
			}
		}
		if len(rows) < q.Limit { // They all have a place before any other owner's.
			break
		}
	}
	return rows, nil
}
