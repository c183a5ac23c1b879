package api

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/store/packstore/s3"
)

// Settings is every setting of the whole cluster.
type Settings struct {
	Settings []catalog.Setting `json:"settings"`
}

// NewValue is what a setting is to become.
type NewValue struct {
	Value string `json:"value"`
}

func (s *server) listSettings(ctx context.Context, _ request) (Settings, error) {
	if err := s.catchUp(ctx); err != nil {
		return Settings{}, err
	}
	return Settings{s.Catalog.Settings()}, nil
}

func (s *server) changeSetting(ctx context.Context, r request) (catalog.Setting, error) {
	var asked NewValue
	if err := r.decode(&asked); err != nil {
		return catalog.Setting{}, err
	}
	name := r.http.PathValue("name")
	if name == "bucket" {
		if err := s3.CheckMove(ctx, s.Catalog.State(), asked.Value); err != nil {
			return catalog.Setting{}, invalid("%v for bucket: %.300v", catalog.ErrInvalid, err)
		}
	}
	setting, err := s.Catalog.Set(ctx, name, asked.Value)
	needsFence := name == "bucket" || name == "grace"
	switch {
	case errors.Is(err, catalog.ErrNotFound):
		err = notFound("there is no setting %.100q; `coppice settings` lists them", name)
	case errors.Is(err, catalog.ErrInvalid):
		err = invalid("%.300v", err)
	case err == nil && needsFence:
		// From here on, no record can come to name a pack that went to the old bucket, or expire by the old grace period.
		err = s.enforce(ctx)
	}
	if refusal, ok := errors.AsType[catalog.Refusal](err); ok {
		err = unfinished("%v", refusal)
	}
	return setting, err
}
