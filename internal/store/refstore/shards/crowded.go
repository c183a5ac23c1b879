package shards

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/panics"
)

// The listing of a prefix, and a read of keys on most shards, differ from one caller to the next. An aggregator can still put many
// into one call to each shard. That costs each a trip and a wait, so it is done only while the cluster is crowded.
// See journal/many-nodes-few-cores.md.
const methodAllBelow rpc.Method = "refs.all_below"

// minWideShards is the fewest shards that a read must call to be worth an aggregator.
const minWideShards = 5

var errLongListing = errors.New("the listing is too long to share a scan")

// readAtAggregator reports whether it has answered some queries.
func (c *Client) readAtAggregator(ctx context.Context, queries []refstore.Query) ([]refstore.Result, bool) {
	if !c.suitsAggregator(queries) || c.hasShardDown() { // An aggregator answers for all the shards or for none.
		return nil, false
	}
	var reply proto.ReadReply
	request := proto.ReadRequest(queries)
	err := c.callAggregator(ctx, uint64(queries[0].Key.Repo), methodRelay, request.Fields, reply.Fields)
	if errors.Is(err, errAskShards) || err == nil && len(reply) != len(queries) {
		return nil, false
	}
	results := make([]refstore.Result, len(queries))
	for i := range results {
		results[i].Err = err
		if err == nil {
			results[i] = reply[i].Result
		}
		results[i].Key = queries[i].Key
	}
	return results, true
}

func (c *Client) suitsAggregator(queries []refstore.Query) bool {
	routes := c.currentRoutes()
	most := max(len(routes.state.Shards)/2+1, minWideShards)
	if fits := most <= len(queries) && len(queries) < readKeys; !fits || !c.Crowded() {
		return false
	}
	asked := map[cluster.ShardID]bool{}
	for _, q := range queries {
		if q.Attach != "" {
			return false
		}
		asked[routes.owners[q.Key.Slot()]] = true
	}
	return len(asked) >= most
}

// isPrefix reports whether a range is all the names below a prefix, of every shard.
func isPrefix(r refstore.Range) bool {
	plain := r == refstore.Range{Kind: r.Kind, Repo: r.Repo, Prefix: r.Prefix, HeadBytes: r.HeadBytes}
	return plain && r.Prefix != "" && r.Prefix < lastName
}

// lastName follows every prefix that may share a scan.
const lastName = "\xff"

// prefixCall is one listing, which waits at an aggregator for the next round.
type prefixCall struct {
	refstore.Range
	done  chan struct{}
	found proto.Page
	err   error
}

func (*prefixCall) Weight() int { return 1 }

func (c *Client) allBelow(ctx context.Context, a *aggregate, req rangeRequest) (*proto.Page, error) {
	call := &prefixCall{Range: req.Range, done: make(chan struct{})}
	call.Prefix = req.below
	if !isPrefix(call.Range) {
		return nil, message.ErrMalformed
	}
	if !a.prefixes.AddUnhurried(call, c.roundRest()) {
		return nil, errTooManyReaders
	}
	select {
	case <-call.done:
		return &call.found, call.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// listPrefixes makes one scan, which steps over the names between the calls' prefixes.
func (c *Client) listPrefixes(calls []*prefixCall) {
	slices.SortFunc(calls, func(a, b *prefixCall) int { return strings.Compare(a.Prefix, b.Prefix) })
	all := calls[0].Range
	all.Prefix, all.Except, all.Limit = "", new(between(calls)), proto.PageEntries
	var page *proto.Page
	err := panics.Guard(func() (err error) {
		page, err = c.listWhole(all)
		return err
	})
	for _, call := range calls {
		call.err = err
		if err == nil {
			call.found.Entries, call.err = entriesBelow(page.Entries, call.Prefix, all.Limit)
		}
		close(call.done)
	}
}

// between returns the names that are below none of some sorted calls' prefixes.
func between(calls []*prefixCall) (gaps refstore.Intervals) {
	var covered string
	for _, call := range calls {
		if covered < call.Prefix {
			gaps = append(gaps, refstore.Interval{Start: covered, End: call.Prefix})
		}
		covered = max(covered, refstore.Below(call.Prefix).End)
	}
	return append(gaps, refstore.Interval{Start: covered, End: lastName})
}

// entriesBelow fails if a listing reached its limit before the end of the prefix.
func entriesBelow(listed []refstore.Entry, prefix string, limit int) ([]refstore.Entry, error) {
	byName := func(e refstore.Entry, name string) int { return strings.Compare(e.Key.Name, name) }
	start, _ := slices.BinarySearchFunc(listed, prefix, byName)
	end, _ := slices.BinarySearchFunc(listed, refstore.Below(prefix).End, byName)
	if end == limit {
		return nil, errLongListing
	}
	return listed[start:end], nil
}
