package api

import (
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
	write := func(report fsck.Report) {
		_ = control.SetWriteDeadline(time.Now().Add(callTimeout))
		_ = out.Encode(report)
		_ = control.Flush()
	}
	write(s.Checker.Check(r.http.Context(), r.Repo, write))
	return nil
}
