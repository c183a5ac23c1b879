package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/maintain/fsck"
)

// checkRepo answers with a line of JSON about once a second, of which the last is the verdict.
func (s *server) checkRepo(w http.ResponseWriter, r request) error {
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("X-Accel-Buffering", "no")
	control, out := http.NewResponseController(w), json.NewEncoder(w)
	// A caller who has gone ends the request's context, and so the check. So does one who has been revoked.
	ctx, cancel := context.WithCancel(r.http.Context())
	defer cancel()
	write := func(report fsck.Report) {
		if ctx.Err() != nil || r.confirm() != nil {
			cancel()
			return
		}
		_ = control.SetWriteDeadline(time.Now().Add(callTimeout))
		_ = out.Encode(report)
		_ = control.Flush()
	}
	write(s.Checker.Check(ctx, r.Repo, write))
	return nil
}
