package view

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
)

// existing keeps, in place and in name order, the first tip of each ref if that ref exists.
func existing(tips []ledger.Tip) []ledger.Tip {
	slices.SortStableFunc(tips, func(a, b ledger.Tip) int { return strings.Compare(a.Ref, b.Ref) })
	tips = slices.CompactFunc(tips, func(a, b ledger.Tip) bool { return a.Ref == b.Ref })
	return slices.DeleteFunc(tips, func(tip ledger.Tip) bool { return !exists(tip) })
}

func hasAnyPrefix(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// merged yields, in name order and each once, some sorted tips and every ref below the prefixes.
// Those are streamed from every shard, and end with an error rather than come back short.
func (v *Views) merged(
	ctx context.Context, repo cluster.RepoID, tips []ledger.Tip, prefixes []string,
) iter.Seq2[ledger.Tip, error] {
	slices.Sort(prefixes)
	return func(yield func(ledger.Tip, error) bool) {
		rest := tips
		for i, prefix := range prefixes {
			if hasAnyPrefix(prefix, prefixes[:i]) {
				continue
			}
			for ; len(rest) > 0 && (rest[0].Ref < prefix || strings.HasPrefix(rest[0].Ref, prefix)); rest = rest[1:] {
				if rest[0].Ref < prefix && !yield(rest[0], nil) {
					return
				}
			}
			completeListings.Inc()
			for tip, err := range v.ledger.List(ctx, refstore.Range{Repo: repo, Prefix: prefix}) {
				if err != nil {
					err = fmt.Errorf("listing %s: %w", prefix, err)
				}
				if !yield(tip, err) || err != nil {
					return
				}
			}
		}
		for _, tip := range rest {
			if !yield(tip, nil) {
				return
			}
		}
	}
}
