package gateway_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestATableThatIsBeingBuiltDelaysOnlyThoseWhoNeedIt(t *testing.T) {
	late := func(c *pushtest.Cluster) *pushtest.Cluster {
		built := time.Now().Add(20 * time.Second)
		return c.Gateway(pushtest.Searched{Store: c.Refs, Before: func(refstore.RootQuery) error {
			if time.Now().Before(built) {
				return refstore.ErrBuilding
			}
			return nil
		}}, c.Packs)
	}
	onSiteOf(t, late, func(t *testing.T, s *site) {
		var waiting sync.WaitGroup
		defer waiting.Wait()
		for range 512 { // as many as any node gives one user
			waiting.Go(func() {
				fetch := protocol.FetchRequest{Wants: []object.ID{{1}}}
				if answer := s.command(fetch.Write); !strings.Contains(answer, "not our ref") {
					t.Errorf("a fetch of no commit got %q", answer)
				}
			})
		}
		time.Sleep(10 * time.Second)
		began := time.Now()
		fetch := protocol.FetchRequest{Wants: []object.ID{s.First}}
		if answer := s.command(fetch.Write); !strings.Contains(answer, "PACK") || time.Since(began) > 0 {
			t.Errorf("a fetch of trunk got %.100q after %v", answer, time.Since(began))
		}
	})
}
