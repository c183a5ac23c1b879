package api

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/timeouts"
)

// adviseOnCrowds reads afresh the listings that gateways have found over their limits, since those may have shrunk.
func (s *server) adviseOnCrowds(ctx context.Context, crowded []*cluster.Repo) (advice []string) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	for _, repo := range crowded {
		if words := s.Gateway.Lister.AdviseOnCrowd(ctx, repo); words != "" {
			advice = append(advice, words)
		}
	}
	return advice
}
