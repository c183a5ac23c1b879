package fetch

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/index"
)

// A partial clone later asks for a file by its id alone, and a shallow one asks to deepen commits that it does not say
// which refs reach. A large repository has too many refs to search them all, but only those that the clone has fetched
// matter. So such a fetch notes its refs in the index, under its credential and under its user name, since either may
// have changed by the time of the later request.

// cloneKind keeps the notes of shallow clones, which are many, from crowding out those of partial ones.
type cloneKind string

const (
	partialClone cloneKind = "partial"
	shallowClone cloneKind = "shallow"
)

// maxNotedRefs is the most wants whose refs one fetch notes. More than that come from a listing, whose refs are
// searched anyway, and would crowd the others out.
const maxNotedRefs = index.MaxMembers / 4

func (s *session) noteKeys(kind cloneKind) []index.Key {
	keys := []index.Key{{Kind: index.KindFetched, Repo: s.Repo.ID, Name: string(kind) + " credential " + s.Caller.Credential}}
	if s.Caller.User != "" {
		keys = append(keys, index.Key{Kind: index.KindFetched, Repo: s.Repo.ID, Name: string(kind) + " user " + s.Caller.User})
	}
	return keys
}

// noteWantedRefs waits for the notes of a partial clone, whose next request comes at once and may need them.
func (s *session) noteWantedRefs(ctx context.Context) error {
	if s.filter != (filter{}) {
		if err := s.noteRefs(ctx, partialClone, index.Quorum); err != nil {
			return err
		}
	}
	if s.Args.Deepens() {
		return s.noteRefs(ctx, shallowClone, index.Async)
	}
	return nil
}

func (s *session) noteRefs(ctx context.Context, kind cloneKind, consistency index.Consistency) error {
	if len(s.wants) > maxNotedRefs {
		return nil
	}
	for _, w := range s.wants {
		if w.content || w.line.Ref == s.Repo.Trunk {
			continue
		}
		for _, key := range s.noteKeys(kind) {
			note := index.Entry{Key: key, Member: w.line.Ref, Value: w.line.ID[:], Stamp: clock.Now(), Consistency: consistency}
			if err := s.index(ctx, note); err != nil {
				return err
			}
		}
	}
	return nil
}

// notedLines returns the lines that the caller's clones of one kind have fetched, latest first in each set.
func (s *session) notedLines(ctx context.Context, kind cloneKind) (names []line.Name, _ error) {
	for _, key := range s.noteKeys(kind) {
		notes, err := s.reader.Index.Get(ctx, key, index.MaxMembers)
		if err != nil {
			return names, err
		}
		for _, note := range notes {
			name := line.Name{Ref: note.Member}
			copy(name.ID[:], note.Value)
			names = append(names, name)
		}
	}
	return names, nil
}

// onNotedRefs searches what the caller has fetched with a filter.
func (s *search) onNotedRefs(ctx context.Context) error {
	if s.Args.Filter == "" {
		return nil
	}
	noted, err := s.notedLines(ctx, partialClone)
	if err := s.tolerate(ctx, err); err != nil {
		return err
	}
	var names []line.Name
	for _, name := range noted {
		names = append(names, name, line.Name{Ref: name.Ref}) // The ref may have left the line since.
	}
	for batch := range inGrowingBatches(slices.Values(names)) {
		if err := s.onHeads(ctx, batch); err != nil || s.scanIsOver() {
			return err
		}
	}
	return nil
}
