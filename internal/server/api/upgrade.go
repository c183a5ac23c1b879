package api

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster/catalog"
)

// Upgrade is the cluster's format, and the one that it is moving to, if any.
type Upgrade struct {
	Format int `json:"format"`
	Target int `json:"target,omitempty"`
}

func (s *server) finishUpgrade(ctx context.Context, _ request) (Upgrade, error) {
	version, err := s.Cluster.FinishUpgrade(ctx)
	if refusal, ok := errors.AsType[catalog.Refusal](err); ok {
		return Upgrade{}, conflict("%v", refusal)
	}
	return Upgrade{Format: version.Format, Target: version.Target}, err
}
