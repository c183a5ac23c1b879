package webhook_test

import (
	"net/http"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/service/webhook"
)

func TestEventsThatTheFeedFindsAfterADeletionComeOnceThatIsUndone(t *testing.T) {
	s := newSite(t, always(http.StatusOK))
	s.Repo.Hidden = &cluster.Hidden{Phase: cluster.Deleted}
	s.push(3, 1)
	s.Repo.Hidden = nil
	s.run(webhook.UsualRoomBytes)
	s.expectInOrder(3)
}
