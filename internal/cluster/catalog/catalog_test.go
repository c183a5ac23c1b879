package catalog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/timeouts"
)

func TestAChangeThatRivalsKeepBeatingDoesNotCallTheGroupUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewMemory(cluster.State{})
		c.origin = timelyOrigin{c.origin}
		rival, began := &Catalog{replica: c.replica, origin: c.origin, secrets: c.secrets}, time.Now()
		count := func(s *cluster.State) error { s.LastRepo++; return nil }
		err := c.Update(t.Context(), func(s *cluster.State) error {
			if time.Since(began) < 3*timeouts.CatalogChange {
				must(0, rival.Update(t.Context(), count))
			}
			return count(s)
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

// timelyOrigin fails a call whose time has run out, as the real one does.
type timelyOrigin struct{ origin }

func (o timelyOrigin) sync(ctx context.Context) error {
	if ctx.Err() != nil {
		return ErrUnavailable
	}
	return o.origin.sync(ctx)
}

func (o timelyOrigin) commit(ctx context.Context, p proposal) (change, error) {
	if ctx.Err() != nil {
		return change{}, ErrUnavailable
	}
	return o.origin.commit(ctx, p)
}

func TestAChangeThatIsSlowToWorkOutDoesNotCallTheGroupUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewMemory(cluster.State{})
		c.origin = timelyOrigin{c.origin}
		err := c.Update(t.Context(), func(s *cluster.State) error {
			time.Sleep(2 * timeouts.CatalogChange)
			s.LastRepo++
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
