package api

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// maxQuotas bounds the patterns that every push tries (I7).
const maxQuotas = 256

// Quotas are tried in order. The first whose pattern matches a credential's name limits it.
type Quotas struct {
	Quotas []cluster.Quota `json:"quotas"`
}

func (s *server) listQuotas(ctx context.Context, _ request) (Quotas, error) {
	if err := s.catchUp(ctx); err != nil {
		return Quotas{}, err
	}
	return Quotas{append([]cluster.Quota{}, s.Catalog.State().Quotas...)}, nil
}

// setQuota replaces the quota for a pattern. A new one goes before any that has covered that pattern until now.
func (s *server) setQuota(ctx context.Context, r request) (asked cluster.Quota, err error) {
	if err := r.decode(&asked); err != nil {
		return asked, err
	}
	asked.Credentials = cluster.Pattern(r.http.PathValue("credentials"))
	isNegative := asked.PushesPerSecond < 0 || asked.BytesPerDay < 0 || asked.RefsPerDay < 0
	if isNegative || len(asked.Credentials) > maxNameBytes {
		return asked, invalid("no limit may be negative, and a pattern has at most %d bytes", maxNameBytes)
	}
	return asked, s.Catalog.Update(ctx, func(state *cluster.State) error {
		exact := slices.IndexFunc(state.Quotas, func(q cluster.Quota) bool { return q.Credentials == asked.Credentials })
		wider := slices.IndexFunc(state.Quotas, func(q cluster.Quota) bool { return q.Credentials.Match(string(asked.Credentials)) })
		switch {
		case exact >= 0:
			state.Quotas[exact] = asked
		case len(state.Quotas) == maxQuotas:
			return conflict("there may be at most %d quotas; one pattern can cover many credentials", maxQuotas)
		case wider >= 0:
			state.Quotas = slices.Insert(state.Quotas, wider, asked)
		default:
			state.Quotas = append(state.Quotas, asked)
		}
		return nil
	})
}

func (s *server) removeQuota(ctx context.Context, r request) (removed cluster.Quota, err error) {
	pattern := cluster.Pattern(r.http.PathValue("credentials"))
	err = s.Catalog.Update(ctx, func(state *cluster.State) error {
		at := slices.IndexFunc(state.Quotas, func(q cluster.Quota) bool { return q.Credentials == pattern })
		if at < 0 {
			return notFound("there is no quota for %.100q; `coppice quota list` shows them", pattern)
		}
		removed = state.Quotas[at]
		state.Quotas = slices.Delete(state.Quotas, at, at+1)
		return nil
	})
	return removed, err
}
