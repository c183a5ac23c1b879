package history

import (
	"context"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/pack"
	"coppice.dev/coppice/internal/packstore"
)

// Outlines caches the outlines of small packs.
type Outlines = otter.Cache[packstore.Name, *pack.Outline]

// NewOutlines keeps up to so many bytes.
func NewOutlines(bytes int64) *Outlines {
	return otter.Must(&otter.Options[packstore.Name, *pack.Outline]{
		MaximumWeight: uint64(max(bytes, 1)),
		Weigher:       func(_ packstore.Name, o *pack.Outline) uint32 { return uint32(o.Bytes()) + cacheOverheadBytes },
	})
}

func (s *Store) openPack(ctx context.Context, at packstore.Location) (*pack.Reader, error) {
	if s.Outlines == nil {
		return pack.Open(ctx, s.Packs, at)
	}
	if outline, ok := s.Outlines.GetIfPresent(at.Name); ok {
		return outline.Open(s.Packs, at), nil
	}
	p, err := pack.Open(ctx, s.Packs, at)
	if err != nil {
		return nil, err
	}
	outline, err := p.Outline(ctx)
	if outline != nil && err == nil {
		s.Outlines.Set(at.Name, outline)
	}
	return p, err
}
