package owners

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/limit"
)

// The bounds of one listing (I7).
var (
	// MaxOwn is that of the refs of the caller's own credential.
	MaxOwn = 50_000
	// MaxOthers is as far as other credentials that are too large for rows may fill it. A push is not shown one that has more by itself.
	MaxOthers = 10_000
)

// Past maxDoubtful records to read, the owner tables take fewer calls, if the answer is small enough to share one.
var maxDoubtful = limit.Of(16, 2)

// sharedRefs is how many of the latest a shared credential is shown.
const sharedRefs = 256

var (
	// ErrTooMany means that a caller owns more refs than a listing may have.
	ErrTooMany = fmt.Errorf("your token and user name own over %d refs, which are too many to list", MaxOwn)
	// ErrUnknown means that a listing failed rather than leave out some of its caller's refs.
	ErrUnknown = fmt.Errorf("%w: the shards that answer cannot say which refs are the caller's", refstore.ErrUnavailable)
)

// Request asks for the refs that a caller is to be shown as its own.
type Request struct {
	Repo   cluster.RepoID
	Caller refdb.Owner
	// Within has the only names that count.
	Within refstore.Intervals
	// Shared says that the caller's credential is declared as a fleet's.
	Shared bool
	// ForPush does without the shards that are down.
	ForPush bool
	// Names, if it has a User, asks for the caller's names too. They come in the same calls as the rows.
	Names NameQuery
}

// Listing answers a Request.
type Listing struct {
	// Tips are current. The caller's own credential owns the first Own of them. Each part is latest first.
	Tips []refdb.Tip
	Own  int
	// Unread are the refs that may be the caller's, and whose shards are down. Only a push has any.
	Unread []string
	// Crowded says that some refs of the user name's other credentials may be left out.
	Crowded bool
	// Named answers the request's Names.
	Named Recalled
}

// Shown returns every ref that a caller owns, or fails. It reads the caller's rows, and asks the owner tables if those will not do.
func Shown(ctx context.Context, db *refdb.DB, req Request) (Listing, error) {
	if req.Names.User == "" {
		return req.own(ctx, db, db.Store().Read)
	}
	var named *batch.Call[Recalled]
	names := Names{db}.beginRecall(db.State(), req.Names)
	first := func(ctx context.Context, queries ...refstore.Query) []refstore.Result {
		results := db.Store().Read(ctx, append(queries, names.queries...)...)
		named = batch.Go(func() (Recalled, error) { return names.finish(ctx, results[len(queries):]) })
		return results
	}
	if rows := &names.state.Rows; rows.Readable(req.Repo) == nil {
		first, named = db.Store().Read, batch.Go(func() (Recalled, error) { return names.Recall(ctx, req.Names) })
	}
	listing, err := req.own(ctx, db, first)
	if err != nil {
		return listing, err
	}
	if named == nil { // The rows have only just ceased to be read.
		listing.Named, err = names.Recall(ctx, req.Names)
	} else {
		listing.Named, err = named.Wait(ctx)
	}
	if req.Shared && req.ForPush { // A fleet is promised no more than the latest.
		return listing, nil
	}
	return listing, err
}

func (req Request) own(ctx context.Context, db *refdb.DB, first reader) (Listing, error) {
	known, rowsErr := req.readRows(ctx, db, nil, first)
	if rowsErr == nil && known.suffices(req) {
		reads.WithLabelValues("rows").Inc()
		return req.resolve(ctx, db, known)
	}
	if isLate(rowsErr) {
		return Listing{}, rowsErr
	}
	reads.WithLabelValues("tables").Inc()
	listing, err := req.askTables(ctx, db, req.ForPush && db.State().Rows.Newest().Count > 0)
	isPartial := errors.Is(err, refstore.ErrPartial)
	if !isPartial && (err != nil || !listing.Crowded) {
		return listing, err
	}
	if errors.Is(rowsErr, errTooLong) { // No other credential may stop the caller's.
		known, rowsErr = req.readRows(ctx, db, new(labelOf(req.Caller).Group), db.Store().Read)
		known.lacksOthers = true
	}
	switch {
	case rowsErr == nil && !known.lacksOwn:
		more, err := req.resolve(ctx, db, known)
		more.Crowded = more.Crowded || listing.Crowded
		return req.join(more, listing), err
	case !isPartial || req.Shared: // A fleet is promised no more than the latest.
		return listing, nil
	}
	if listing, err = req.askTables(ctx, db, false); errors.Is(err, refstore.ErrUnavailable) {
		err = fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return listing, err
}

// known is what the rows say of a caller's refs.
type known struct {
	own, others []row
	doubtful    []string
	// Some credentials have wide notices, and so may have refs that are not named here. They are the caller's own, others
	// that are huge, or the rest.
	lacksOwn, lacksHuge, lacksOthers bool
}

// suffices reports whether the owner tables have nothing to add, and would cost no less. A push does without huge strangers.
func (k known) suffices(req Request) bool {
	lacksOthers := k.lacksOthers || k.lacksHuge && !req.sparesHuge()
	costsMore := len(k.doubtful) > maxDoubtful && len(k.doubtful)+len(k.own)+len(k.others) < usualRefs
	return !k.lacksOwn && !lacksOthers && !costsMore
}

func (req Request) sparesHuge() bool { return req.ForPush && !req.Shared }

func (k *known) lack(isOwn bool, s size) {
	switch {
	case isOwn:
		k.lacksOwn = true
	case s == huge:
		k.lacksHuge = true
	default:
		k.lacksOthers = true
	}
}

func (req Request) readRows(ctx context.Context, db *refdb.DB, only *uint32, first reader) (k known, _ error) {
	caller := labelOf(req.Caller)
	views, err := readTwo(ctx, db, req.Repo, caller.Name, only, first)
	if err != nil {
		return k, err
	}
	groups := maps.Clone(views[0])
	maps.Copy(groups, views[1])
	for group := range groups {
		a, b := views[0][group], views[1][group]
		isOwn, isShown := relate(caller.Group, group)
		if !isShown {
			continue
		}
		if a.wide || b.wide {
			k.lack(isOwn, max(a.size, b.size))
			continue
		}
		sure, doubtful, err := agree(a, b)
		if err != nil {
			return k, err
		}
		sure = slices.DeleteFunc(sure, func(r row) bool { return !req.Within.Contains(r.ref) })
		if isOwn {
			k.own = append(k.own, sure...)
		} else {
			k.others = append(k.others, sure...)
		}
		k.doubtful = append(k.doubtful, slices.DeleteFunc(doubtful, func(ref string) bool { return !req.Within.Contains(ref) })...)
	}
	slices.Sort(k.doubtful)
	k.doubtful = slices.Compact(k.doubtful)
	return k, nil
}

// resolve reads the records of the refs that are in doubt.
func (req Request) resolve(ctx context.Context, db *refdb.DB, k known) (Listing, error) {
	listing, caller := Listing{Crowded: (k.lacksHuge || k.lacksOthers) && !req.Shared}, labelOf(req.Caller)
	for _, result := range readRefs(ctx, db, req.Repo, k.doubtful, refstore.Query{Partial: req.ForPush}) {
		if req.ForPush && isDown(ctx, result.Err) {
			listing.Unread = append(listing.Unread, result.Key.Name)
			continue
		}
		r, err := recordOf(result)
		if err != nil {
			return Listing{}, err
		}
		for _, label := range labelsOf(r) {
			switch isOwn, isShown := relate(caller.Group, label.Group); {
			case label.Name != caller.Name:
			case isOwn:
				k.own = append(k.own, rowOf(r))
			case isShown:
				k.others = append(k.others, rowOf(r))
			}
		}
	}
	return req.join(Listing{Tips: tipsOf(k.own), Own: len(k.own), Unread: listing.Unread, Crowded: listing.Crowded}, Listing{Tips: tipsOf(k.others)}), nil
}

// tipsOf puts the latest first.
func tipsOf(rows []row) []refdb.Tip {
	slices.SortFunc(rows, func(a, b row) int { return cmp.Or(cmp.Compare(b.time, a.time), byRef(a, b)) })
	tips := make([]refdb.Tip, len(rows))
	for i, r := range rows {
		tips[i] = refdb.Tip{Ref: r.ref, ID: r.tip, Peeled: r.peeled}
	}
	return tips
}

// join adds the tips of more to a listing, as others'. It leaves each ref in once.
func (req Request) join(listing, more Listing) Listing {
	all, own := slices.Concat(listing.Tips, more.Tips), listing.Own
	placed := make(map[string]bool, len(all))
	listing.Tips, listing.Own = all[:0], 0
	for i, tip := range all {
		if placed[tip.Ref] || req.Shared && len(listing.Tips) == sharedRefs {
			continue
		}
		placed[tip.Ref], listing.Tips = true, append(listing.Tips, tip)
		if i < own {
			listing.Own++
		}
	}
	listing.Unread = slices.DeleteFunc(listing.Unread, func(ref string) bool { return placed[ref] })
	return listing
}

func (req Request) askTables(ctx context.Context, db *refdb.DB, partial bool) (Listing, error) {
	q := Query{Repo: req.Repo, Caller: req.Caller, Within: req.Within, Limit: MaxOthers + 1, OwnLimit: MaxOwn + 1, Partial: partial}
	if req.Shared {
		q.Limit, q.OwnLimit = sharedRefs, 0
	}
	if req.sparesHuge() {
		q.Most = MaxOthers
	}
	owned, err := List(ctx, db, q)
	if owned.Own > MaxOwn {
		return Listing{}, ErrTooMany
	}
	return Listing{Tips: owned.Tips, Own: owned.Own, Crowded: owned.Full && !req.Shared}, err
}

// readRefs reads whole records, by queries like one.
func readRefs(ctx context.Context, db *refdb.DB, repo cluster.RepoID, refs []string, like refstore.Query) (results []refstore.Result) {
	const refsPerRead = 1024
	for some := range slices.Chunk(refs, refsPerRead) {
		queries := slices.Repeat([]refstore.Query{like}, len(some))
		for i, ref := range some {
			queries[i].Key = refstore.Key{Kind: refstore.KindRef, Repo: repo, Name: ref}
		}
		for i, result := range db.Store().Read(ctx, queries...) {
			result.Key = queries[i].Key
			results = append(results, result)
		}
	}
	return results
}

func recordOf(result refstore.Result) (*refdb.Record, error) {
	if result.Err != nil {
		return nil, fmt.Errorf("reading %s: %w", result.Key.Name, result.Err)
	}
	return refdb.Decode(result.Entry)
}

func isLate(err error) bool { return errors.Is(err, admit.ErrOverloaded) }

// isDown tells a shard that is away from one that is only overloaded. What a client is shown must not depend on how busy that is.
func isDown(ctx context.Context, err error) bool {
	return errors.Is(err, refstore.ErrUnavailable) && !isLate(err) && ctx.Err() == nil
}
