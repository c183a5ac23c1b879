package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/pires/go-proxyproto"
	"golang.org/x/net/http/httpguts"

	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/lobby"
)

// What a proxy says of a request, a client can say too. So it decides nothing but hints, and the addresses in that
// client's own answer. The log has it beside the address of the connection, never in its place.

// maxHops is how many of the nearest addresses in X-Forwarded-For are kept.
const maxHops = 4

// noteProxy takes the client's address, and those of any proxies before the nearest.
func (c *Call) noteProxy(lists ...string) {
	var hops []string
	for hop := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		hop = strings.TrimSpace(hop)
		if hop == "" {
			continue
		}
		if host, _, err := net.SplitHostPort(hop); err == nil {
			hop = host
		}
		if addr, err := netip.ParseAddr(hop); err == nil {
			c.Address = addr.WithZone("").Unmap().String()
			hops = append(hops[max(len(hops)+1-maxHops, 0):], c.Address)
		}
	}
	c.forwardedFor = strings.Join(hops, ",")
}

// Origin returns the URL at which a client reached the root of this server, with no slash at its end.
func Origin(r *http.Request) string {
	if cache := r.Header[recipe.Header]; len(cache) > 0 { // A proxy at home would replace the usual headers.
		return cache[0]
	}
	origin := url.URL{Scheme: "http", Host: r.Host}
	if r.TLS != nil || firstValue(r, "X-Forwarded-Proto") == "https" {
		origin.Scheme = "https"
	}
	if host := firstValue(r, "X-Forwarded-Host"); httpguts.ValidHostHeader(host) {
		origin.Host = cmp.Or(host, r.Host)
	}
	origin.Path = strings.Trim(firstValue(r, "X-Forwarded-Prefix"), "/")
	return origin.String()
}

// firstValue returns what the proxy that is nearest to the client put in a header.
func firstValue(r *http.Request, header string) string {
	value, _, _ := strings.Cut(field(r, header), ",")
	return strings.TrimSpace(value)
}

// AssumeOrigin lets a public URL that has a path, and so can only be a proxy's, stand for that proxy's headers.
// A client that came directly may be unable to reach the proxy, and so is not sent there.
func AssumeOrigin(r *http.Request, publicURL string) {
	scheme, rest, _ := strings.Cut(publicURL, "://")
	if host, path, _ := strings.Cut(rest, "/"); path != "" && isProxied(r, host) {
		r.Header.Set("X-Forwarded-Proto", scheme)
		r.Header.Set("X-Forwarded-Host", host)
		r.Header.Set("X-Forwarded-Prefix", path)
	}
}

// isProxied reports whether a request bears any sign of a proxy. With no settings, nginx gives none but HTTP/1.0.
func isProxied(r *http.Request, publicHost string) bool {
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Forwarded-") || slices.Contains([]string{"Forwarded", "Via", "X-Real-Ip"}, name) {
			return true
		}
	}
	return strings.EqualFold(r.Host, publicHost) || r.Proto == "HTTP/1.0"
}

// proxied is a connection that may begin with a header of the PROXY protocol. That is looked for only at the first read,
// since an SSH client may wait for the server to speak.
type proxied struct {
	net.Conn
	seat   *lobby.Seat
	in     *bufio.Reader
	client string
}

func (p *proxied) Read(into []byte) (int, error) {
	if p.in == nil {
		const longestLine = 256
		p.in = bufio.NewReaderSize(p.Conn, longestLine)
		header, err := proxyproto.Read(p.in)
		if err != nil && !errors.Is(err, proxyproto.ErrNoProxyProtocol) {
			return 0, err
		}
		if header != nil && header.SourceAddr != nil {
			p.client = header.SourceAddr.String()
			p.seat.IsFor(header.SourceAddr)
		}
	}
	return p.in.Read(into)
}
