package gateway

import (
	"cmp"
	"context"
	"hash/crc32"
	"log/slog"
	"regexp"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/activity"
	"coppice.dev/coppice/internal/support/trace"
)

// DefaultSlowRequest is how long a request may take before it is logged, apart from its waits for its client.
const DefaultSlowRequest = 500 * time.Millisecond

// traceparentPattern is the header of W3C's Trace Context. Anything else might be a secret.
var traceparentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$`)

// wait is how long the call has kept its client waiting. A stream of the API, or a transfer by a link or of Git LFS, has none.
func (c *Call) wait() time.Duration {
	if !c.isGit() && !c.isDocument {
		return 0
	}
	return time.Since(c.start) - c.trace.Took(trace.Client)
}

func (c *Call) isSlow() bool {
	return c.wait() >= cmp.Or(c.permits.gateway.SlowRequest, DefaultSlowRequest)
}

// logIfSlow is for a call whose outcome alone would earn it no line.
func (c *Call) logIfSlow(ctx context.Context, to *logs, outcome string, err error) {
	if c.isSlow() {
		slow := &to.slow[crc32.ChecksumIEEE([]byte(c.Who.ID))%uint32(len(to.slow))]
		c.log(ctx, slow.level(slog.LevelInfo), "was slow", err)
	} else {
		c.log(ctx, slog.LevelDebug, outcome, err)
	}
}

// explain adds to a line of the log what the call was about, and where its time went if it was slow.
func (c *Call) explain(attrs []any) []any {
	if c.ref != "" {
		attrs = append(attrs, "ref", loggable(c.ref))
	}
	if traceparentPattern.MatchString(c.traceparent) {
		attrs = append(attrs, "traceparent", c.traceparent)
	}
	if c.isSlow() {
		stages, peers := c.trace.Describe()
		attrs = append(attrs, "stages", stages, "peers", peers)
	}
	return attrs
}

// noteActivity counts the call for its credential, while someone watches.
func (c *Call) noteActivity() {
	if monitor := c.permits.gateway.Activity; c.Who.ID != "" && monitor.Watched() {
		monitor.NoteRequest(activity.Credential{
			ID: auth.ShortID(c.Who.ID), Name: c.Who.Name, Requests: 1, WorkBytes: float64(c.workBytes),
			Longest: c.wait().Seconds() * 1000, Request: c.ID,
		})
	}
}
