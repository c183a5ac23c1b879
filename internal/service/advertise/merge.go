package advertise

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

func byRef(a, b refdb.Tip) int { return strings.Compare(a.Ref, b.Ref) }

// existing keeps, in place and in name order, the first tip of each ref if that ref exists.
func existing(tips []refdb.Tip) []refdb.Tip {
	slices.SortStableFunc(tips, byRef)
	tips = slices.CompactFunc(tips, func(a, b refdb.Tip) bool { return a.Ref == b.Ref })
	return slices.DeleteFunc(tips, func(tip refdb.Tip) bool { return !exists(tip) })
}

func hasAnyPrefix(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// prefixOf returns one of some prefixes that a name has, or "". It tries the likely one first.
func prefixOf(name, likely string, prefixes []string) string {
	if likely != "" && strings.HasPrefix(name, likely) {
		return likely
	}
	if at := slices.IndexFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }); at >= 0 {
		return prefixes[at]
	}
	return ""
}

// interleave puts sorted tips between runs. None of them may fall within a run.
func interleave(runs []Run, tips []refdb.Tip) []Run {
	if len(tips) == 0 {
		return runs
	}
	all := make([]Run, 0, len(runs)+2)
	for _, run := range runs {
		if n, _ := search(tips, run.Tips[0].Ref); n > 0 {
			all, tips = append(all, Run{Tips: tips[:n]}), tips[n:]
		}
		all = append(all, run)
	}
	if len(tips) > 0 {
		all = append(all, Run{Tips: tips})
	}
	return all
}

// split divides runs into what is before a name, and the rest.
func split(runs []Run, name string) (before, rest []Run) {
	for i, run := range runs {
		switch n, _ := search(run.Tips, name); n {
		case len(run.Tips):
		case 0:
			return runs[:i], runs[i:]
		default:
			return append(runs[:i:i], Run{Tips: run.Tips[:n]}), append([]Run{{Tips: run.Tips[n:]}}, runs[i+1:]...)
		}
	}
	return runs, nil
}

// merged yields, in name order and each once, the refs of some runs and every ref below the prefixes.
// Those are streamed from every shard, and end with an error rather than come back short.
func (v *Lister) merged(ctx context.Context, repo cluster.RepoID, runs []Run, prefixes []string) iter.Seq2[Run, error] {
	slices.Sort(prefixes)
	return func(yield func(Run, error) bool) {
		yieldAll := func(runs []Run) bool {
			return !slices.ContainsFunc(runs, func(run Run) bool { return !yield(run, nil) })
		}
		rest, done := runs, refstore.Interval{}
		for _, prefix := range prefixes {
			if done.Contains(prefix) {
				continue
			}
			before, from := split(rest, prefix)
			if !yieldAll(before) || !v.stream(ctx, repo, prefix, yield) {
				return
			}
			done = refstore.Below(prefix)
			_, rest = split(from, done.End)
		}
		yieldAll(rest)
	}
}

// stream yields every ref below a prefix, and reports whether to go on. It uses one Run's memory again.
func (v *Lister) stream(ctx context.Context, repo cluster.RepoID, prefix string, yield func(Run, error) bool) bool {
	completeListings.Inc()
	one := make([]refdb.Tip, 1)
	for tip, err := range v.refDB.List(ctx, refstore.Range{Repo: repo, Prefix: prefix}) {
		if err != nil {
			yield(Run{}, fmt.Errorf("listing %s: %w", prefix, err))
			return false
		}
		one[0] = tip
		if !yield(Run{Tips: one}, nil) {
			return false
		}
	}
	return true
}

// tipsOf yields the tips of runs.
func tipsOf(runs iter.Seq2[Run, error]) iter.Seq2[refdb.Tip, error] {
	return func(yield func(refdb.Tip, error) bool) {
		for run, err := range runs {
			if err != nil {
				yield(refdb.Tip{}, err)
				return
			}
			for _, tip := range run.Tips {
				if !yield(tip, nil) {
					return
				}
			}
		}
	}
}
