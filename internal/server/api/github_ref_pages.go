package api

import (
	"context"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/refstore"
)

// A deletion moves every later ref to an earlier place, so a page that is found by counting may begin past a ref that its client has
// not seen. There are three ways to ask for the next page:
//
//   - By the link, which has the last name.
//   - By the link's number alone, as go-github does. While refs are being deleted, that number is a bookmark: a hash of the name.
//   - By counting. That is refused while refs are being deleted.

const (
	// Bookmarks have this bit, and none above it, so that JavaScript reads them exactly.
	bookmarkBit = 1 << 52
	// A list with over maxPinsSeen pins is taken to have lost a ref (I7).
	maxPinsSeen = 4096
)

var errPagesShifted = gateway.Problemf(http.StatusConflict, "refs have been deleted lately, so this page might skip one; "+
	`begin again at the first, and take each page from the "next" link of the Link header`)

func bookmarkOf(ref string) int { return int(bookmarkBit | xxhash.Sum64String(ref)%bookmarkBit) }

// listTips returns a page of the refs with a prefix, as present shows them. That also says which of them count.
func listTips[T any](ctx context.Context, r *reading, p *page, prefix string, present func(refdb.Tip) (T, bool)) ([]T, error) {
	skip := p.start()
	number, _ := strconv.Atoi(r.query("page"))
	p.isBookmark = number/bookmarkBit == 1
	if p.after != "" || p.isBookmark {
		skip = 0
	}
	seeks := p.isBookmark && p.after == ""
	items, err := takePage(p, skip, func(yield func(T, error) bool) {
		for tip, err := range r.objects.RefDB.List(ctx, refstore.Range{Repo: r.Repo.ID, Prefix: prefix, After: p.after}) {
			if seeks && err == nil {
				seeks = bookmarkOf(tip.Ref) != number
				continue
			}
			shown, counts := present(tip)
			isReported := counts || err != nil
			if isReported && !yield(shown, err) {
				return
			}
			p.end = tip.Ref
		}
	})
	shifts := p.isBookmark
	if isByNumber := p.after == "" && !p.isBookmark; err == nil && isByNumber && (skip > 0 || p.more) {
		shifts, err = r.hasLostRefs(ctx, prefix)
	}
	switch {
	case err != nil:
		return nil, err
	case seeks || shifts && skip > 0:
		return nil, errPagesShifted
	case shifts:
		p.next = bookmarkOf(p.end)
	}
	return items, nil
}

// hasLostRefs reports whether any ref with a prefix was deleted within the grace period.
func (r *reading) hasLostRefs(ctx context.Context, prefix string) (bool, error) {
	var discarded []string
	seen, since := 0, clock.Earliest().Add(-r.catalog.State().Grace)
	for e, err := range r.objects.RefDB.Store().List(ctx, refstore.Range{Kind: refstore.KindPin, Repo: r.Repo.ID, Prefix: prefix, Limit: maxPinsSeen}) {
		if seen++; err != nil || seen == maxPinsSeen {
			return true, err
		}
		if pin, err := refdb.Decode(e); err != nil {
			return true, err
		} else if pin.Discarded && pin.Time.After(since) {
			discarded = append(discarded, pin.Ref())
		}
	}
	records, errs := r.objects.RefDB.ReadAll(ctx, r.Repo.ID, discarded)
	for i, record := range records {
		if errs[i] != nil || !record.Exists() {
			return true, errs[i]
		}
	}
	return false, nil
}
