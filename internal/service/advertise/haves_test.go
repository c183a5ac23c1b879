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

// Some libraries keep only the last have line. The gateway's copy of trunk's record may still have that commit as its tip.
func TestTheLatestServedCommitIsTheLastHave(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(9)
		v, alice := w.gateway(), w.user("alice")
		w.serve(v, alice, 3, true)
		w.serve(v, alice, 9, false)
		w.forPush(v, alice)
		w.grow(2)
		if _, haves := w.forPush(v, alice); haves[len(haves)-1] != w.commits[9] {
			t.Errorf("the haves are %v, and should end with %s", haves, w.commits[9])
		}
	})
}
