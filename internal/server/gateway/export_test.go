package gateway

import (
	"context"
	"fmt"
	"net/http"

	"coppice.dev/coppice/internal/support/admit"
)

// HasHungUp reports whether a request's client has closed its connection.
func HasHungUp(r *http.Request) bool { return hasHungUp(connOf(r.Context())) }

// ShareOpenRequests sets how much memory one credential's open requests may count as.
func (g *Gateway) ShareOpenRequests(bytes int64) { g.admission.open.Most = bytes }

// FillDownloads gives each permit for downloads to a stranger, for good.
func (g *Gateway) FillDownloads(ctx context.Context) {
	for i := range downloadPermits {
		g.admission.downloads.Enter(ctx, struct{}{}, admit.Caller{Credential: fmt.Sprint(i)}, admit.Bulk)
	}
}
