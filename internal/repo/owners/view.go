package owners

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// These bound one read of a place (I7).
var maxReadCredentials, maxReadNotices = 8192, 8192

var (
	errNoRows  = errors.New("the rows are being built")
	errTooLong = errors.New("the place has too many keys to read")
)

// copied is what one place has of one owner.
type copied struct {
	rows    []byte
	noticed []string
	// wide says that it has a wide notice.
	wide bool
	size size
}

// view is what one place has, by the groups of the owners' labels.
type view map[uint32]copied

// readPlaces reads one credential's keys at some places, each at one moment.
func readPlaces(ctx context.Context, db *refdb.DB, state *cluster.State, group uint32, at ...place) ([]view, []error) {
	return viewsOf(db, state, at, db.Store().Read(ctx, queriesFor(&group, maxReadNotices, at)...))
}

func queriesFor(group *uint32, notices int, at []place) []refstore.Query {
	queries := make([]refstore.Query, 0, 2*len(at))
	for _, p := range at {
		prefix := p.prefix()
		if group != nil {
			prefix = p.ownPrefix(*group)
		}
		queries = append(queries,
			refstore.Query{Key: refstore.Key{Kind: refstore.KindRows, Repo: p.repo, Name: prefix}, Below: maxReadCredentials, Partial: true, WithWatermark: true},
			refstore.Query{Key: refstore.Key{Kind: refstore.KindNotice, Repo: p.repo, Name: prefix}, Below: notices, Partial: true})
	}
	return queries
}

// viewsOf takes the places of a State, and fails if a shard has heard of a later one, in which they may be kept no longer.
func viewsOf(db *refdb.DB, state *cluster.State, at []place, results []refstore.Result) ([]view, []error) {
	views, errs := make([]view, len(at)), make([]error, len(at))
	for i, p := range at {
		switch rows, notices := results[2*i], results[2*i+1]; {
		case rows.Err != nil || notices.Err != nil:
			errs[i] = cmp.Or(rows.Err, notices.Err)
		case rows.Watermark.Policy > state.Revision && !isStillRead(db.State(), p, rows.Watermark.Policy):
			errs[i] = errNoRows
		case rows.More || notices.More:
			errs[i] = errTooLong
		default:
			views[i], errs[i] = viewOf(rows.Below, notices.Below)
		}
	}
	return views, errs
}

// isStillRead reports whether a State is as new as some revision, and has readers believe a place.
func isStillRead(state *cluster.State, p place, revision int64) bool {
	return state.Revision >= revision && state.Rows.Read == p.layout
}

func viewOf(rows, notices []refstore.Entry) (view, error) {
	v := view{}
	for _, e := range rows {
		h, _, err := parseKey(e.Key)
		if err != nil {
			return nil, err
		}
		v[h.group] = copied{rows: e.Value}
	}
	for _, e := range notices {
		n, err := decodeNotice(e)
		if err != nil {
			return nil, err
		}
		c := v[n.group]
		if n.ref == allRefs {
			c.wide, c.size = true, n.size
		} else {
			c.noticed = append(c.noticed, n.ref)
		}
		v[n.group] = c
	}
	return v, nil
}

type reader func(context.Context, ...refstore.Query) []refstore.Result

// readTwo returns the views of a user name's two homes. If one is down, it has that of the spare instead. The spare has no rows, so
// the two then agree on none. If it has any rows to read, it makes its first read with first.
func readTwo(ctx context.Context, db *refdb.DB, repo cluster.RepoID, name uint64, notices int, first reader) ([]view, error) {
	state := db.State()
	layout := state.Rows.Readable(repo)
	if layout == nil {
		return nil, errNoRows
	}
	at := placesOf(layout, repo, name)
	views, errs := viewsOf(db, state, at.homes[:], first(ctx, queriesFor(nil, notices, at.homes[:])...))
	up := slices.Index(errs, nil)
	if up < 0 || !isDown(ctx, errs[1-up]) || !layout.HasSpare() {
		return views, errors.Join(errs...)
	}
	for i, p := range []place{at.spare, at.homes[up]} { // in the order in which notices move
		one, errs := viewsOf(db, state, []place{p}, db.Store().Read(ctx, queriesFor(nil, notices, []place{p})...))
		if errs[0] != nil {
			return nil, errs[0]
		}
		views[i] = one[0]
	}
	return views, nil
}

// agree returns the rows that two places both have, with no notice, and the names of all the others that either knows of.
func agree(a, b copied) (sure []row, doubtful []string, err error) {
	doubtful = slices.Concat(a.noticed, b.noticed)
	if sure, err = decodeRows(a.rows); err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(a.rows, b.rows) {
		others, err := decodeRows(b.rows)
		if err != nil {
			return nil, nil, err
		}
		doubtful = slices.Concat(doubtful, missing(sure, others), missing(others, sure))
	}
	slices.Sort(doubtful)
	doubtful = slices.Compact(doubtful)
	return slices.DeleteFunc(sure, func(r row) bool {
		_, isDoubtful := slices.BinarySearch(doubtful, r.ref)
		return isDoubtful
	}), doubtful, nil
}

// missing names those of some rows that are not among others, which are in order.
func missing(rows, others []row) (refs []string) {
	for _, r := range rows {
		if at, found := slices.BinarySearchFunc(others, r, byRef); !found || others[at] != r {
			refs = append(refs, r.ref)
		}
	}
	return refs
}
