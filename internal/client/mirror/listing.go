package mirror

import (
	"context"
	"maps"

	"coppice.dev/coppice/internal/git/protocol"
)

// readyListing unlists what it was asked to, once, and checks that the listing has room for some updates.
func (r *round) readyListing(ctx context.Context, in []protocol.Update) error {
	if err := r.target.Unlist(ctx, r.Unlist); err != nil {
		return err
	}
	r.Unlist = nil
	var coming []string
	staying := maps.Clone(r.here)
	for _, u := range in {
		if isDeletion(u) {
			delete(staying, u.Ref)
		} else {
			coming = append(coming, u.Ref)
		}
	}
	warning, err := r.target.CheckRoom(ctx, staying, coming)
	if warning != "" && !r.warnedOfListing {
		r.warnedOfListing = true
		r.progress.Tell(warning)
	}
	return err
}
