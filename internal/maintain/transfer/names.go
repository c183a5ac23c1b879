package transfer

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/store/refstore"
)

// KindName is that of the notes which are no records, but each have one caller's names.
const KindName refstore.Kind = 'N'

func (s *Service) readNames(ctx context.Context, after For[Note]) (notes []Note, _ error) {
	page, err := owners.Names{DB: s.Store.RefDB}.Save(ctx, after.Repo, after.Body.Name)
	for _, saved := range page {
		notes = append(notes, Note{KindName, saved.Key, saved.Value})
	}
	return notes, err
}

func (s *Service) writeNames(ctx context.Context, asked For[[]Note]) error {
	page := make([]owners.Saved, len(asked.Body))
	for i, note := range asked.Body {
		page[i] = owners.Saved{Key: note.Name, Value: note.Value}
	}
	if _, err := s.whileRestoring(asked.Repo)(ctx, 0); err != nil {
		return err
	}
	err := owners.ErrNotSaved
	if !slices.ContainsFunc(asked.Body, func(note Note) bool { return note.Kind != KindName }) {
		err = owners.Names{DB: s.Store.RefDB}.Restore(ctx, asked.Repo, page)
	}
	if errors.Is(err, owners.ErrNotSaved) {
		return refusef("the backup has names that this cluster cannot read")
	}
	return err
}
