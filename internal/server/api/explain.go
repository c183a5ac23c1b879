package api

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/fetch"
)

func (s *server) explainRef(ctx context.Context, r request) (fetch.Explanation, error) {
	var haves []object.ID
	for _, digits := range r.http.URL.Query()["have"] {
		id, err := object.ParseID(digits)
		if err != nil {
			return fetch.Explanation{}, invalid("give each have as the full id of a commit")
		}
		if err := r.Repo.CheckIDs(id); err != nil {
			return fetch.Explanation{}, err
		}
		haves = append(haves, id)
	}
	record, err := s.liveRecord(ctx, r)
	if err != nil {
		return fetch.Explanation{}, err
	}
	return s.Gateway.Fetcher.Explain(ctx, r.Repo, record, haves)
}
