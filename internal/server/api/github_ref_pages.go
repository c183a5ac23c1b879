package api

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

// A deletion moves every later ref to an earlier place, so a page that is found by counting may begin past a ref that its client has
// not seen. The link to a page therefore has the name that ended the one before. For a client that sends only a number, the cache has
// that name. If it has none, the page is refused once a ref before it has been deleted.

// pageEndsLast is how long the end of a page is remembered.
const pageEndsLast = 5 * time.Minute

var errPagesShifted = gateway.Problemf(http.StatusConflict, "refs before this page have been deleted lately, so it might skip one; "+
	`begin again at the first page and take them in order, or follow the "next" link of the Link header`)

// listTips returns a page of the refs with a prefix, as present shows them. That also says which of them count.
func listTips[T any](ctx context.Context, r *reading, p *page, prefix string, present func(refdb.Tip) (T, bool)) ([]T, error) {
	ends := r.pageEnds(ctx, p, prefix)
	skip, isCounted := p.start(), p.after == ""
	var skipped []uint64
	var lastSkipped string
	items, err := takePage(p, 0, func(yield func(T, error) bool) {
		for tip, err := range r.objects.RefDB.List(ctx, refstore.Range{Repo: r.Repo.ID, Prefix: prefix, After: p.after}) {
			shown, counts := present(tip)
			if err == nil && isCounted && skip > 0 && (len(ends) == 0 || tip.Ref <= string(ends[0].Value)) {
				skipped, lastSkipped = append(skipped, xxhash.Sum64String(tip.Ref)), tip.Ref
				if counts {
					skip--
				}
				continue
			}
			isReported := counts || err != nil
			if isReported && !yield(shown, err) {
				return
			}
			p.end = tip.Ref
		}
	})
	if err == nil && len(ends) == 0 && len(skipped) > 0 {
		err = r.checkNoneLost(ctx, prefix, lastSkipped, skipped)
	}
	if err != nil {
		return nil, err
	}
	var news []cache.Entry
	// Walks that look alike cannot be told apart, so each begins at the least end and takes away the greatest, unless it names its own.
	for _, end := range slices.Backward(ends) {
		if end.Removed = isCounted || string(end.Value) == p.after; end.Removed {
			news = append(news, end)
			break
		}
	}
	if isCounted && p.more {
		member := fmt.Sprint(clock.Now().Unix(), "-", rand.Text())
		news = append(news, cache.Entry{Key: r.pageKey(prefix, p.size, p.number+1), Member: member, Value: []byte(p.end)})
	}
	if len(news) > 0 {
		r.objects.RefDB.Cache().Put(ctx, news...)
	}
	return items, nil
}

func (r *reading) pageKey(prefix string, size, number int) cache.Key {
	walk := fmt.Sprintf("%q", []string{r.Who.ID, r.Who.Minted, r.Who.Subject, r.Who.User, r.http.URL.Path, prefix})
	return cache.Key{Kind: cache.KindPaged, Repo: r.Repo.ID, Name: fmt.Sprint(xxhash.Sum64String(walk), size, number)}
}

// pageEnds returns where the page before ended in each of the caller's walks that has got so far, the least first. It returns none
// if there are so many that the cache may have dropped one.
func (r *reading) pageEnds(ctx context.Context, p *page, prefix string) []cache.Entry {
	if p.number == 1 {
		return nil
	}
	since := clock.Now().Add(-pageEndsLast).Unix()
	ends := slices.DeleteFunc(slices.Clone(r.objects.RefDB.Cache().Get(ctx, r.pageKey(prefix, p.size, p.number))[0]), func(e cache.Entry) bool {
		at, _, _ := strings.Cut(e.Member, "-")
		seconds, err := strconv.ParseInt(at, 10, 64)
		return err != nil || seconds < since
	})
	if len(ends) >= cache.UsualMembers {
		return nil
	}
	slices.SortFunc(ends, func(a, b cache.Entry) int { return slices.Compare(a.Value, b.Value) })
	return ends
}

// checkNoneLost fails if a ref before last was there within the grace period, and is not among those that a listing has just counted.
func (r *reading) checkNoneLost(ctx context.Context, prefix, last string, counted []uint64) error {
	slices.Sort(counted)
	since := clock.Earliest().Add(-r.catalog.State().Grace)
	for e, err := range r.objects.RefDB.Store().List(ctx, refstore.Range{Kind: refstore.KindPin, Repo: r.Repo.ID, Prefix: prefix}) {
		if err != nil || e.Key.Name >= last {
			return err
		}
		pin, err := refdb.Decode(e)
		if err != nil {
			return err
		}
		_, isCounted := slices.BinarySearch(counted, xxhash.Sum64String(pin.Ref()))
		if !isCounted && (pin.Discarded || pin.IsTombstone()) && pin.Time.After(since) {
			return errPagesShifted
		}
	}
	return nil
}
