package activity

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/service/rules"
)

const (
	methodViolations rpc.Method = "activity.violations"

	shownViolations  = 100
	violationsWithin = 5 * time.Second
)

// Violations are the latest of a repository's rules on content, newest first, as far as running nodes remember them.
type Violations struct {
	Violations []rules.Violation `json:"violations"`
	// Silent is how many nodes did not answer.
	Silent int `json:"silent"`
}

// Violations asks every node that judges updates.
func (m *Monitor) Violations(ctx context.Context, repo cluster.RepoID) Violations {
	ctx, cancel := context.WithTimeout(ctx, violationsWithin)
	defer cancel()
	all := Violations{Violations: []rules.Violation{}}
	all.Silent = askAll(ctx, m, methodViolations, repo, func(_ cluster.Roles, some []rules.Violation) {
		all.Violations = append(all.Violations, some...)
		slices.SortStableFunc(all.Violations, func(a, b rules.Violation) int { return b.Time.Compare(a.Time) })
		all.Violations = all.Violations[:min(len(all.Violations), shownViolations)]
	})
	return all
}
