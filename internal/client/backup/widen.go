package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/store/packstore"
)

// The program of 0.4 cut each id of a SHA-256 repository to 20 bytes, in the entries of refs and lines. The slices are whole, and
// each such id is of an object in one. So a reader widens it again.

// holder is an entry that has ids.
type holder interface {
	held() ([]*object.ID, []savedSlice)
}

func (l *savedLine) held() ([]*object.ID, []savedSlice) { return rootsOf(l.Slices), l.Slices }

func (r *savedRef) held() ([]*object.ID, []savedSlice) {
	return append(rootsOf(r.Slices), &r.Tip, &r.Peeled), r.Slices
}

func rootsOf(saved []savedSlice) (roots []*object.ID) {
	for i := range saved {
		roots = append(roots, &saved[i].Root)
	}
	return roots
}

func cutShort(id object.ID) (cut object.ID) {
	copy(object.SHA1.Bytes(&cut), object.SHA1.Bytes(&id))
	return cut
}

// widen mends an entry, if its backup needs that.
func (s *snapshot) widen(ctx context.Context, entry any) error {
	h, hasIDs := entry.(holder)
	if !s.isCutShort || !hasIDs {
		return nil
	}
	if err := s.findWholeIDs(ctx); err != nil {
		return err
	}
	ids, _ := h.held()
	for _, id := range ids {
		*id = s.wholeIDs[*id]
	}
	return nil
}

// findWholeIDs fails unless each id that was cut begins just one object's.
func (s *snapshot) findWholeIDs(ctx context.Context) error {
	if !s.isCutShort || s.wholeIDs != nil {
		return nil
	}
	whole := map[object.ID]object.ID{}
	err := s.eachHolder(ctx, func(h holder) error {
		ids, _ := h.held()
		for _, id := range ids {
			whole[*id] = object.ID{}
		}
		return nil
	})
	if err != nil {
		return err
	}
	delete(whole, object.ID{})
	err = s.eachHolder(ctx, func(h holder) (err error) {
		_, saved := h.held()
		for i := 0; i < len(saved) && err == nil; i++ {
			err = s.match(ctx, saved[i], whole)
		}
		return err
	})
	if err != nil {
		return err
	}
	for cut, id := range whole {
		if id.IsZero() {
			return s.errCutShort(cut, "no")
		}
	}
	s.wholeIDs = whole
	return nil
}

func (s *snapshot) errCutShort(id object.ID, howMany string) error {
	return &DamageError{manifestPath(backupsDir, s.ID), fmt.Sprintf(
		"was written by the program of 0.4 or earlier, which cut each SHA-256 id short, and has %s object that begins %s", howMany, id)}
}

func (s *snapshot) eachHolder(ctx context.Context, visit func(holder) error) error {
	for l, err := range storedEntries[savedLine](ctx, s, partLines) {
		if err == nil {
			err = visit(&l)
		}
		if err != nil {
			return err
		}
	}
	for ref, err := range storedEntries[savedRef](ctx, s, partRefs) {
		if err == nil {
			err = visit(&ref)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// match fills in those ids that are wanted, and are of objects in a slice. A tag may lead to one that is no root.
func (s *snapshot) match(ctx context.Context, slice savedSlice, whole map[object.ID]object.ID) error {
	p, err := pack.Open(ctx, &slicePack{from: s.store, spans: slice.Spans, read: map[span][]byte{}}, packstore.Location{Size: slice.Size})
	if err != nil || p.Format() == object.SHA1 {
		return err
	}
	all, err := p.Stretch(ctx, slice.After, slice.Last)
	if err != nil {
		return err
	}
	for number := range all.Count() {
		entry, err := p.Entry(ctx, number)
		if err != nil {
			return err
		}
		cut := cutShort(entry.ID)
		switch found, isWanted := whole[cut]; {
		case !isWanted:
		case found.IsZero():
			whole[cut] = entry.ID
		case found != entry.ID:
			return s.errCutShort(cut, "more than one")
		}
	}
	return nil
}

// slicePack is a saved slice as a store of one pack, which can only be read. It reads whole spans, for their checksums.
type slicePack struct {
	packstore.Store
	from  Store
	spans []span
	// read has the spans that were needed, which are those of the pack's tables.
	read map[span][]byte
}

func (p *slicePack) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) (blocks [][]byte, _ error) {
	from, to := first*packstore.BlockBytes, min((first+int64(count))*packstore.BlockBytes, at.Size)
	var data []byte
	for _, s := range p.spans {
		if from < s.Size && to > 0 {
			if p.read[s] == nil {
				var whole bytes.Buffer
				if err := copySpans(ctx, p.from, &whole, []span{s}); err != nil {
					return nil, err
				}
				p.read[s] = whole.Bytes()
			}
			data = append(data, p.read[s][max(from, 0):min(to, s.Size)]...)
		}
		from, to = from-s.Size, to-s.Size
	}
	return slices.Collect(slices.Chunk(data, packstore.BlockBytes)), nil
}
