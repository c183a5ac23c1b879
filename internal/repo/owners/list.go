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
const usualRefs = 256

// Query asks every shard for the refs of a caller's person.
type Query struct {
	Repo   cluster.RepoID
	Caller refdb.Owner
	// Within has the only names that count.
	Within refstore.Intervals
	// Limit is the most refs to return. Those of the caller's own credential come first, so no other can crowd them out.
	// The person's other credentials share the rest fairly, and each loses its oldest.
	Limit int
	// OwnLimit, if it is higher, takes the place of Limit when the caller's own credential reaches that by itself.
	OwnLimit int
	// Most, if set, leaves out each other credential that has more refs than that in one shard.
	Most int
	// Partial does without the shards that are slow or down. If there are any, the answer comes with refstore.ErrPartial.
	Partial bool
}

// Owned answers a Query.
type Owned struct {
	// Tips are current. The caller's own credential owns the first Own of them. Each part is latest first.
	Tips []refdb.Tip
	Own  int
	// Full says that the answer has reached its limit, so there may be more.
	Full bool
}

// List finds a caller's refs in the shards' tables.
func List(ctx context.Context, db *refdb.DB, q Query) (Owned, error) {
	usual := q
	usual.Limit = min(q.Limit, usualRefs)
	owned, err := list(ctx, db, usual)
	if owned.Full && usual.Limit < q.Limit {
		owned, err = list(ctx, db, q)
	}
	if owned.Own >= q.Limit && q.Limit < q.OwnLimit {
		q.Limit = q.OwnLimit
		owned, err = list(ctx, db, q)
	}
	return owned, err
}

func list(ctx context.Context, db *refdb.DB, q Query) (owned Owned, _ error) {
	caller := labelOf(q.Caller)
	found, short := db.Labelled(ctx, refstore.LabelQuery{
		Repo: q.Repo, Name: caller.Name, Group: caller.Group, Within: &q.Within, Limit: q.Limit, Reserved: q.Limit,
		Most: q.Most, Partial: q.Partial,
	})
	if short != nil && !errors.Is(short, refstore.ErrPartial) {
		return Owned{}, short
	}
	var own, others []refstore.Labelled
	placed := map[string]bool{}
	for _, ref := range slices.SortedFunc(slices.Values(found), refstore.LatestFirst) {
		placed[ref.Key.Name] = true
		switch isOwn, isShown := relate(caller.Group, ref.Label.Group); {
		case isOwn:
			own = append(own, ref)
		case isShown:
			others = append(others, ref)
		}
	}
	owned.Full = len(placed) >= q.Limit
	for i, ref := range slices.Concat(own, others) {
		if !placed[ref.Key.Name] {
			continue
		}
		delete(placed, ref.Key.Name)
		tip, err := refdb.DecodeTip(ref.Entry)
		if err != nil {
			return Owned{}, err
		}
		owned.Tips = append(owned.Tips, tip)
		if i < len(own) {
			owned.Own++
		}
	}
	return owned, short
}
