package api

import (
	"net/http"
	"time"

	"coppice.dev/coppice/internal/maintain/transfer"
)

// readerTimeout is how long a step waits for its caller to take more, as that may be waiting for a bucket.
const readerTimeout = 5 * time.Minute

// transferStep does one step of a backup or a restore.
func (s *server) transferStep(w http.ResponseWriter, r request) error {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Time{})
	_ = control.SetWriteDeadline(time.Time{}) // The answer sets its own.
	w.Header().Set("Content-Type", "application/octet-stream")
	service := transfer.Service{Store: s.ObjectDB, Catalog: s.Catalog, Lister: s.Gateway.Lister}
	err := service.Serve(r.http.Context(), r.http.PathValue("step"), r.http.Body, patientWriter{w})
	if transfer.IsRefusal(err) {
		return conflict("%v", err)
	}
	return err
}

type patientWriter struct{ w http.ResponseWriter }

func (p patientWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(p.w).SetWriteDeadline(time.Now().Add(readerTimeout))
	return p.w.Write(data)
}
