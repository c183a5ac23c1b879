package gateway

import "net/http"

// HasHungUp reports whether a request's client has closed its connection.
func HasHungUp(r *http.Request) bool { return hasHungUp(connOf(r.Context())) }
