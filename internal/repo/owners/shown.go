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
var sharedRefs = 256

var (
	// ErrTooMany means that a caller owns more refs than a listing may have.
	ErrTooMany = fmt.Errorf("your token and user name own over %d refs, which are too many to list", MaxOwn)
	// ErrUnknown means that a push's listing failed rather than leave out some of its caller's refs, though others can be pushed.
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
	// MayChange is set for a minted token that may change only the refs which match, if any. Past MaxOwn, only those are its own.
	MayChange *[]cluster.Pattern
	// ForPush does without the shards that are down. Any other listing's reads are unhurried, since it also waits for a refresh.
	ForPush bool
	// Names, if it has a User, asks for the caller's names too. They come in the same calls as the rows.
	Names NameQuery
	// Meanwhile, if set, is called if the rows leave more to be read, so that the caller's next reads can overlap that. It must not block.
	Meanwhile func(Draft)
}

// Draft is what the first read of a listing has shown.
type Draft struct {
	Named Recalled
	// Refs may be the caller's, and hardly any others are. The first Changing of them have lately been pushed to.
	Refs     []string
	Changing int
}

// Listing answers a Request.
type Listing struct {
	// Tips are current. The caller's own credential owns the first Own of them. Each part is latest first.
	Tips []refdb.Tip
	Own  int
	// Unread are the refs that may be the caller's, and whose shards are down. Only a push has any.
	Unread []string
	// Crowded says that the user name's other credentials have over MaxOthers refs, and that some may be left out.
	Crowded bool
	// Named answers the request's Names.
	Named Recalled
}

// Shown returns every ref that a caller owns, or fails. It reads the caller's rows, and asks the owner tables if those will not do.
func Shown(ctx context.Context, db *refdb.DB, req Request) (Listing, error) {
	names := Names{db}.beginRecall(db.State(), req.Names)
	if hasNoRows := names.state.Rows.Readable(req.Repo) == nil; hasNoRows || req.Names.User == "" {
		return req.shownApart(ctx, db)
	}
	var ofNames []refstore.Result
	rows, unread := req.readRows(ctx, db, req.mostNotices(), func(ctx context.Context, queries ...refstore.Query) []refstore.Result {
		all := slices.Concat(queries, names.queries)
		for i := range all {
			all[i].Unhurried = !req.ForPush
		}
		results := db.Store().Read(ctx, all...)
		ofNames = results[len(queries):]
		return results
	})
	if ofNames == nil { // The rows have only just ceased to be read.
		return req.shownApart(ctx, db)
	}
	named, unnamed := names.finish(ctx, ofNames)
	if needsMore := len(rows.doubtful) > 0 || rows.isCut; needsMore && req.Meanwhile != nil && unread == nil && unnamed == nil {
		req.Meanwhile(Draft{named, rows.refs(), len(rows.doubtful)})
	}
	listing, err := req.own(ctx, db, rows, unread)
	listing.Named = named
	return listing, cmp.Or(err, unnamed)
}

// shownApart is Shown where the names have no rows to come with.
func (req Request) shownApart(ctx context.Context, db *refdb.DB) (Listing, error) {
	var named *batch.Call[Recalled]
	if req.Names.User != "" {
		named = batch.Go(func() (Recalled, error) { return Names{db}.Recall(ctx, req.Names) })
	}
	rows, unread := req.readRows(ctx, db, req.mostNotices(), db.Store().Read)
	listing, err := req.own(ctx, db, rows, unread)
	if err == nil && named != nil {
		listing.Named, err = named.Wait(ctx)
	}
	return listing, err
}

// known is what the rows or the tables say of a caller's refs.
type known struct {
	own, others []row
	// doubtful are the refs whose records must be read.
	doubtful []string
	// isCut says that some refs which the caller is promised may be missing, and isCrowded that some are which it is not.
	isCut, isCrowded bool
}

func (k *known) add(caller, group uint32, rows ...row) {
	if isOwn, isShown := relate(caller, group); isOwn {
		k.own = append(k.own, rows...)
	} else if isShown {
		k.others = append(k.others, rows...)
	}
}

// refs has those in doubt first.
func (k *known) refs() []string {
	refs := append(make([]string, 0, len(k.doubtful)+len(k.own)+len(k.others)), k.doubtful...)
	for _, rows := range [][]row{k.own, k.others} {
		for _, r := range rows {
			refs = append(refs, r.ref)
		}
	}
	return refs
}

func (req Request) mostNotices() int {
	if req.Shared {
		return sharedRefs
	}
	return maxReadNotices
}

// own takes what readRows has returned.
func (req Request) own(ctx context.Context, db *refdb.DB, rows known, unread error) (Listing, error) {
	areWhole := unread == nil && !rows.isCut
	costMore := len(rows.doubtful) > maxDoubtful && len(rows.doubtful)+len(rows.own)+len(rows.others) < usualRefs
	if areWhole && !costMore {
		reads.WithLabelValues("rows").Inc()
		return req.resolve(ctx, db, rows)
	} else if isLate(unread) {
		return Listing{}, unread
	}
	reads.WithLabelValues("tables").Inc()
	// A push does without a shard only if the rows can stand in for it. A fleet that is too large for rows is promised no more.
	isLargeFleet := req.Shared && rows.isCut
	tables, err := req.askTables(ctx, db, req.ForPush && (areWhole || isLargeFleet))
	switch isPartial := errors.Is(err, refstore.ErrPartial); {
	case err != nil && !isPartial:
		// The URL for one branch gets round that, unless the caller's notices cannot be given either.
		canSwap := !errors.Is(unread, refstore.ErrUnavailable) && len(db.State().Shards) > 1
		if req.ForPush && isDown(ctx, err) && canSwap {
			err = fmt.Errorf("%w: %w", ErrUnknown, err)
		}
		return Listing{}, err
	case isPartial && isLargeFleet: // It may only have been busy.
		if rows, err = req.readRows(ctx, db, maxReadNotices, db.Store().Read); err != nil {
			return Listing{}, err
		}
	case !isPartial && !tables.isCrowded:
		rows = known{}
	}
	return req.resolve(ctx, db, known{
		own: append(rows.own, tables.own...), others: append(rows.others, tables.others...),
		doubtful: rows.doubtful, isCrowded: rows.isCrowded || tables.isCrowded,
	})
}

// readRows reads no more than so many notices at a place.
func (req Request) readRows(ctx context.Context, db *refdb.DB, notices int, first reader) (k known, _ error) {
	caller := labelOf(req.Caller)
	views, err := readTwo(ctx, db, req.Repo, caller.Name, notices, first)
	if errors.Is(err, errTooLong) {
		return known{isCut: true}, nil
	} else if err != nil {
		return known{}, err
	}
	groups := maps.Clone(views[0])
	maps.Copy(groups, views[1])
	for group := range groups {
		a, b := views[0][group], views[1][group]
		switch isOwn, isShown := relate(caller.Group, group); {
		case !isShown:
		case !isOwn && max(a.size, b.size) == huge && req.ForPush && !req.Shared:
			k.isCrowded = true
		case a.wide || b.wide:
			k.isCut = true
		default:
			sure, doubtful, err := agree(a, b)
			if err != nil {
				return known{}, err
			}
			k.add(caller.Group, group, slices.DeleteFunc(sure, func(r row) bool { return !req.Within.Contains(r.ref) })...)
			k.doubtful = append(k.doubtful, slices.DeleteFunc(doubtful, func(ref string) bool { return !req.Within.Contains(ref) })...)
		}
	}
	slices.Sort(k.doubtful)
	k.doubtful = slices.Compact(k.doubtful)
	return k, nil
}

// resolve reads the records of the refs that are in doubt, and lists each ref once.
func (req Request) resolve(ctx context.Context, db *refdb.DB, k known) (Listing, error) {
	listing, caller := Listing{Crowded: k.isCrowded}, labelOf(req.Caller)
	for _, result := range readRefs(ctx, db, req.Repo, k.doubtful, refstore.Query{Partial: req.ForPush, Unhurried: !req.ForPush}) {
		if req.ForPush && isDown(ctx, result.Err) {
			listing.Unread = append(listing.Unread, result.Key.Name)
			continue
		}
		r, err := recordOf(result)
		if err != nil {
			return Listing{}, err
		}
		for _, label := range labelsOf(r) {
			if label.Name == caller.Name {
				k.add(caller.Group, label.Group, rowOf(r))
			}
		}
	}
	placed := make(map[string]bool, len(k.own)+len(k.others))
	for _, rows := range [][]row{k.own, k.others} {
		listing.Own = len(listing.Tips)
		slices.SortFunc(rows, func(a, b row) int { return cmp.Or(cmp.Compare(b.time, a.time), byRef(a, b)) })
		for _, r := range rows {
			if isFull := req.Shared && len(listing.Tips) == sharedRefs; !isFull && !placed[r.ref] {
				placed[r.ref], listing.Tips = true, append(listing.Tips, refdb.Tip{Ref: r.ref, ID: r.tip, Peeled: r.peeled})
			}
		}
	}
	listing.Unread = slices.DeleteFunc(listing.Unread, func(ref string) bool { return placed[ref] })
	return listing, nil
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
