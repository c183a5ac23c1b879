package transfer

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

func (s *Service) readLandings(ctx context.Context, asked Listing) (landings []Landing, _ error) {
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return nil, err
	}
	for r, err := range s.Store.RefDB.Page(ctx, asked.Repo, refstore.KindLanding, asked.After, recordsPerPage) {
		var made object.ID
		if err == nil {
			made, err = object.ParseID(r.Key.Name)
		}
		if err != nil {
			return nil, err
		}
		landings = append(landings, Landing{made, r.Landed})
	}
	return landings, nil
}

func (s *Service) writeLandings(ctx context.Context, asked For[[]Landing]) (none struct{}, _ error) {
	if _, err := s.restoring(ctx, asked.Repo); err != nil {
		return none, err
	}
	var writing panics.Group
	writing.SetLimit(heldAtOnce.Items)
	for _, landing := range asked.Body {
		writing.Go(func() error {
			return s.Store.RefDB.PutLanding(ctx, asked.Repo, landing.Made, landing.Pushed)
		})
	}
	return none, writing.Wait()
}
