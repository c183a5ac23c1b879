package audit

import (
	"log/slog"
	"strings"
	"testing"
)

func TestAChangeIsLoggedAtAnyLevel(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	var log strings.Builder
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError})))
	Record(t.Context(), "delete", "token", "bot", nil)
	if !strings.Contains(log.String(), "msg=audit action=delete kind=token name=bot") {
		t.Errorf("the log has %q", log.String())
	}
}
