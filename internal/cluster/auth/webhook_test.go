package auth

import (
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestAWebhooksOriginKeepsItsPathThroughAFreshSecret(t *testing.T) {
	keys := func(s Secrets) Keys { return s.Keys(s.NewKeys()) }
	sealed := must(keys(Secrets{"old"}).SealWebhook(cluster.Webhook{URL: "https://ci.invalid/", Origin: "https://ci:hush@git.invalid/git?hush"}))
	left, err := keys(Secrets{"fresh"}).OpenWebhook(sealed)
	if !errors.Is(err, ErrSealedAway) || left.Origin != "https://git.invalid/git" || sealed.Origin != left.Origin {
		t.Errorf("the origin is stored as %q, and left as %q: %v", sealed.Origin, left.Origin, err)
	}
}
