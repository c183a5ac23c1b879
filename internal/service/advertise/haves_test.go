package advertise

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

type slowPacks struct{ packstore.Store }

func (s slowPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if err := travel(ctx, timeouts.Listing+1); err != nil {
		return nil, err
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestAColdGatewayWaitsForItsFirstSamples(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(9)
		w.wantHave(New(w.Gateway(w.Refs, slowPacks{w.Packs}).Store, w, w.isDown), w.user("alice"), 0, true)
	})
}
