package catalog

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestTheAuditLogDoesNotShowARepositorysKey(t *testing.T) {
	repo := cluster.NewRepo("demo")
	entries := NewMemory(cluster.State{}).auditEntries([]row{{Key: repoPrefix + repo.Name, Value: encode(repo)}})
	if len(entries) != 1 || !strings.Contains(string(entries[0].after), repo.Trunk) || strings.Contains(string(entries[0].after), repo.LandingKey) {
		t.Errorf("the log has %s", entries)
	}
}
