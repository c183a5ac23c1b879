package catalog

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestTheAuditLogDoesNotShowARepositorysKey(t *testing.T) {
	repo := cluster.NewRepo("demo")
	entries := NewMemory(cluster.State{}).auditEntries([]row{{Key: repoPrefix + repo.Name, Value: encode(repo)}})
	if len(entries) != 1 || !strings.Contains(string(entries[0].after), repo.Trunk) || strings.Contains(string(entries[0].after), repo.LandingKey.Salt) {
		t.Errorf("the log has %s", entries)
	}
}

func TestEveryChangeOfAWebhookIsLoggedWithNoSecret(t *testing.T) {
	c, repo := NewMemory(cluster.State{}), cluster.NewRepo("demo")
	for _, hook := range []cluster.Webhook{
		{URL: "https://ci.invalid/?token=hush"}, {URL: "https://hush@ci.invalid/"}, {URL: "https://ci.invalid/hush"},
		{URL: "https://ci.invalid/hush", Secret: "hush"}, {URL: "https://ci.invalid/", Origin: "https://ci:hush@git.invalid"},
	} {
		repo.Webhooks = []cluster.Webhook{hook}
		rows := []row{{Key: repoPrefix + repo.Name, Value: encode(repo)}}
		if entries := c.auditEntries(rows); len(entries) != 1 || strings.Contains(string(entries[0].before)+string(entries[0].after), "hush") {
			t.Errorf("for %+v, the log has %s", hook, entries)
		}
		must(c.propose(t.Context(), proposal{Rows: rows}))
	}
}
