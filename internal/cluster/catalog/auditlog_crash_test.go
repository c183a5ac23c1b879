package catalog

import (
	"context"
	stdlog "log"
	"log/slog"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/audit"
)

// watchedOrigin calls a function the moment that a change is made.
type watchedOrigin struct {
	origin
	made func()
}

func (o watchedOrigin) commit(ctx context.Context, p proposal) (change, error) {
	defer o.made()
	return o.origin.commit(ctx, p)
}

func TestAChangeIsInTheAuditLogByTheTimeThatItIsMade(t *testing.T) {
	defer stdlog.SetFlags(stdlog.Flags())
	defer stdlog.SetOutput(stdlog.Writer())
	defer slog.SetDefault(slog.Default())
	var log strings.Builder
	const onlyAudits = slog.LevelError + 1
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: onlyAudits})))
	c, atCrash := NewMemory(cluster.State{Repos: cluster.ReposOf(&cluster.Repo{ID: 1, Name: "demo"})}), ""
	c.origin = watchedOrigin{c.origin, func() { atCrash = log.String() }}
	err := c.UpdateRepo(audit.WithActor(t.Context(), audit.Actor{Name: "carol"}), "demo", func(r *cluster.Repo) error {
		r.Trunk = "refs/heads/next"
		return nil
	})
	if err != nil || !strings.Contains(atCrash, "action=change kind=repository name=demo by=carol") || !strings.Contains(atCrash, "heads/next") {
		t.Errorf("a crash would have left %q: %v", atCrash, err)
	}
}
