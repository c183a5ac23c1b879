package gateway

import "net/http"

// HasHungUp reports whether a request's client has closed its connection.
func HasHungUp(r *http.Request) bool { return hasHungUp(connOf(r.Context())) }

// ShareOpenRequests sets how much memory one credential's open requests may count as.
func (g *Gateway) ShareOpenRequests(bytes int64) { g.admission.open.Most = bytes }
