package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"coppice.dev/coppice/internal/server/gateway"
)

func TestAPublicURLWithAPathIsOnlyForThoseWhoCameThroughAProxy(t *testing.T) {
	const public, direct = "https://example.com/git", "http://git1:7400"
	for _, test := range []struct{ name, host, proto, header, want string }{
		{"direct", "git1:7400", "HTTP/1.1", "Accept", direct},
		{"direct, on the proxy's machine", "example.com:7400", "HTTP/1.1", "Accept", "http://example.com:7400"},
		{"the host is passed on", "Example.com", "HTTP/1.1", "Accept", public},
		{"the client is named", "git1:7400", "HTTP/1.1", "X-Forwarded-For", public},
		{"the proxy is named", "git1:7400", "HTTP/1.1", "Via", public},
		{"nginx with no settings", "git1:7400", "HTTP/1.0", "Accept", public},
	} {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Host, r.Proto = test.host, test.proto
		r.Header.Set(test.header, "x")
		gateway.AssumeOrigin(r, public)
		if got := gateway.Origin(r); got != test.want {
			t.Errorf("%s: the client is sent to %s", test.name, got)
		}
	}
}
