package push

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/namesake"
)

// RefuseReserved gives an error to each result that has none, if only an administrator may change its ref.
func (s *Pusher) RefuseReserved(ctx context.Context, repo *cluster.Repo, results []Result) {
	var doubtful []*Result
	var mustBeAbsent []string // one for each of those
	for i := range results {
		verdict := namesake.Decide(repo, namesake.Change{Ref: results[i].Ref})
		if results[i].Err = cmp.Or(results[i].Err, byPolicy(verdict.Refusal)); results[i].Err != nil {
			continue
		}
		for _, ref := range verdict.MustBeAbsent {
			doubtful, mustBeAbsent = append(doubtful, &results[i]), append(mustBeAbsent, ref)
		}
	}
	for refs := range slices.Chunk(mustBeAbsent, precheckBatchRefs) {
		for i, tip := range s.store.RefDB.Tips(ctx, repo.ID, refs) {
			doubtful[i].Err = cmp.Or(doubtful[i].Err, tip.Err)
			if !tip.ID.IsZero() {
				doubtful[i].Err = byPolicy(namesake.ErrTakenFor(refs[i]))
			}
		}
		doubtful = doubtful[len(refs):]
	}
}

// decideCreation is asked just before a ref is created. The swap sees to it that the verdict's refs are absent.
func (p *push) decideCreation(repo *cluster.Repo, ref string) namesake.Verdict {
	verdict := namesake.Decide(repo, namesake.Change{Ref: ref, Creates: true, Admin: p.Admin, Imports: p.Lenient})
	verdict.Refusal = byPolicy(verdict.Refusal)
	return verdict
}

func byPolicy(err error) error {
	if err == nil {
		return nil
	}
	return refuse(Policy, "%v", err)
}
