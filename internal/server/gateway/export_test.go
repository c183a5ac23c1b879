package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/support/admit"
)

// RequestHasHungUp reports whether a request's client has closed its connection.
func RequestHasHungUp(r *http.Request) bool { return HasHungUp(connOf(r.Context())) }

// ShareOpenRequests sets how much memory one credential's open requests may count as.
func (g *Gateway) ShareOpenRequests(bytes int64) { g.admission.open.Most = bytes }

// Fruitless returns how many of a caller's last tries the gateway takes to have come to nothing.
func (g *Gateway) Fruitless(who admit.Caller) int { return g.contention.retries.Fruitless(who) }

// FillDownloads gives each permit for downloads to a stranger, for good. That takes the spare ones too.
func (g *Gateway) FillDownloads(ctx context.Context) {
	fill(ctx, g.admission.downloads, func(i int) string { return fmt.Sprint(i) })
}

// FillLongPushes gives two strangers all the permits for long pushes that they can get, for good.
func (g *Gateway) FillLongPushes(ctx context.Context) {
	fill(ctx, g.admission.uploads, func(i int) string { return fmt.Sprint(i % 2) })
}

func fill(ctx context.Context, queue *admit.Queues[struct{}], credential func(i int) string) {
	ctx, cancel := context.WithCancel(ctx)
	cancel() // so that the first who would have to wait does not
	for i := 0; ; i++ {
		if _, err := queue.Enter(ctx, struct{}{}, admit.Caller{Credential: credential(i)}, admit.Bulk); err != nil {
			return
		}
	}
}

// HTTP2Connections returns how many places for HTTP/2 are taken.
func HTTP2Connections() int {
	http2.mu.Lock()
	defer http2.mu.Unlock()
	return len(http2.open)
}

// SupposePause has the process take itself to be waking from one. It must have a connection of HTTP/2.
func SupposePause(length time.Duration) {
	http2.mu.Lock()
	defer http2.mu.Unlock()
	*http2.pauses = pauses{from: time.Now().Add(-length), until: time.Now().Add(length), looked: time.Now().Add(length)}
}

// ForgetPauses undoes that.
func ForgetPauses() {
	http2.mu.Lock()
	defer http2.mu.Unlock()
	*http2.pauses = pauses{looked: time.Now()}
}
