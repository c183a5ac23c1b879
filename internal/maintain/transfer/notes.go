package transfer

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// Note is a commit's statuses, or a record of a checked queue, as it is stored.
type Note struct {
	Kind        refstore.Kind
	Name, Value []byte
}

// readNotes returns the next notes of one kind, after one that has only its kind and name.
func (s *Service) readNotes(ctx context.Context, after For[Note]) (notes []Note, _ error) {
	if _, err := s.served(ctx, after.Repo); err != nil {
		return nil, err
	}
	if after.Body.Kind == KindName {
		return s.readNames(ctx, after)
	}
	page := refstore.Range{Kind: after.Body.Kind, Repo: after.Repo, After: string(after.Body.Name), Limit: recordsPerPage}
	if page.Kind == refstore.KindAgreement {
		page.Prefix = refstore.SkippedLFS
	}
	var size int64
	for r, err := range s.Store.RefDB.Notes(ctx, page) {
		if err != nil {
			return nil, err
		}
		note := Note{r.Key.Kind, []byte(r.Key.Name), r.Encode()}
		if notes, size = append(notes, note), size+int64(len(note.Value)); size >= pageBytes {
			break
		}
	}
	return notes, nil
}

// whileRestoring permits writes for as long as a repository is being restored.
func (s *Service) whileRestoring(repo cluster.RepoID) refdb.Permit {
	return func(ctx context.Context, watermark int64) (int64, error) {
		state, err := s.Catalog.Reach(ctx, watermark)
		if err != nil {
			return 0, err
		}
		_, err = s.restoring(ctx, repo)
		return state.Revision, err
	}
}

func (s *Service) writeNotes(ctx context.Context, asked For[[]Note]) (none struct{}, _ error) {
	if len(asked.Body) > 0 && asked.Body[0].Kind == KindName { // A page has one kind.
		return none, s.writeNames(ctx, asked)
	}
	var writing panics.Group
	writing.SetLimit(heldAtOnce.Items)
	for _, note := range asked.Body {
		writing.Go(func() error {
			key := refstore.Key{Kind: note.Kind, Repo: asked.Repo, Name: string(note.Name)}
			r, err := refdb.Decode(refstore.Entry{Key: key, Version: 1, Value: note.Value})
			isNote := err == nil && r.Kind == refdb.Note
			isSkip := key.Kind == refstore.KindAgreement && strings.HasPrefix(key.Name, refstore.SkippedLFS)
			isOfFiles := isSkip || key.Kind == refstore.KindDeletedLFS
			isSaved := isOfFiles || slices.Contains(refstore.NoteKinds, note.Kind)
			if !isNote || !isSaved {
				return refusef("the backup has a record, %.100q, that this cluster cannot read", note.Name)
			}
			if _, err = s.Store.RefDB.SwapNotes(ctx, s.whileRestoring(asked.Repo), refstore.Step{Key: key, Put: note.Value}); checks.IsConflict(err) {
				return nil // An earlier try wrote it.
			}
			return err
		})
	}
	return none, writing.Wait()
}
