package gateway

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/recipe"
)

const (
	// A client may keep us waiting this long for what it sends, and for it to read what we send.
	httpStallLimit = 30 * time.Second
	readStallLimit = 2 * time.Minute

	maxRetrySeconds = 5

	advertisementPath = "/info/refs"
)

// Handler serves Git's smart HTTP protocol, and passes every other request to rest.
func (g *Gateway) Handler(rest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if route, ok := routeOf(r); ok {
			if !g.offload(w, r, route) {
				g.serveHTTP(w, r, route)
			}
		} else if strings.HasPrefix(r.URL.Path, fetch.DownloadPath) {
			g.serveLink(w, r)
		} else if r.URL.Path == recipe.PartsPath {
			g.serveParts(w, r)
		} else if !g.serveLFS(w, r) {
			rest.ServeHTTP(w, r)
		}
	})
}

// route is what an HTTP request asks for: a service's advertisement, or the service itself.
type route struct {
	repo, service string
	advertisement bool
}

func routeOf(r *http.Request) (route, bool) {
	switch path := r.URL.Path; {
	case r.Method == http.MethodGet && strings.HasSuffix(path, advertisementPath) && !strings.HasPrefix(path, "/api/v"):
		service, known := strings.CutPrefix(r.URL.RawQuery, "service=")
		if !known || strings.Contains(service, "&") {
			service = r.URL.Query().Get("service")
		}
		return route{strings.TrimSuffix(path, advertisementPath), service, true}, true
	case r.Method == http.MethodPost:
		last := strings.LastIndexByte(path, '/')
		service := path[last+1:]
		return route{repo: path[:max(last, 0)], service: service}, isService(service)
	}
	return route{}, false
}

func isService(name string) bool {
	return name == serviceFetch || name == servicePush || name == serviceArchive
}

func (route route) op() (string, auth.Access) {
	switch {
	case route.service == servicePush && route.advertisement:
		return opAdvertisePush, auth.Write
	case route.service == servicePush:
		return opPush, auth.Write
	case route.advertisement:
		return opAdvertiseFetch, auth.Read
	}
	return opFetch, auth.Read
}

func (route route) checkService() error {
	if contentTypes[route.kind()] == nil {
		return Problemf(http.StatusForbidden, "this server speaks only Git's smart protocol")
	}
	return nil
}

func (g *Gateway) serveHTTP(w http.ResponseWriter, r *http.Request, route route) {
	ctx := r.Context()
	op, access := route.op()
	x := g.newExchange(ctx, op, r.RemoteAddr)
	defer x.close()
	call := x.Call
	call.noteOffloaded(w)
	call.noteSharing(r)
	call.noteProxy(r.Header["X-Forwarded-For"]...)
	call.traceparent = field(r, "Traceparent")
	call.bodyBytes = min(max(r.ContentLength, 0), freeBufferedBytes)
	header := w.Header()
	x.encoded = strings.HasSuffix(field(r, "Content-Encoding"), "gzip")

	problem := g.serveExchange(ctx, x, func() error {
		err := g.authenticate(call, r)
		if err == nil {
			err = g.authorizeURL(ctx, call, route.repo, access)
		}
		return cmp.Or(err, route.checkService())
	}, func(ctx context.Context) error {
		client := paced(w)
		client.trace, x.out.client = &call.trace, client
		x.stateless, x.request = true, r
		header["Cache-Control"], header["X-Request-Id"] = noCache, call.headerOf(0, call.ID)
		header["Content-Type"] = contentTypes[route.kind()]
		if op != opPush && acceptsGzip(r) {
			x.out.header = header
		}
		if isFromCache(r) {
			x.noteCache(r)
		}
		return g.exchangeHTTP(ctx, x, w, r, route)
	})
	if problem != nil {
		if !call.admitted || route.advertisement && x.out.retract() {
			skipBody(w, r, call)
			refuseHTTP(w, call, problem)
			return
		}
		// Git does not show the body of a POST that failed, so that one succeeds and carries an error.
		x.finishReading()
		x.tell(problem)
	}
	x.out.end()
	if !x.out.begun {
		header["Content-Length"] = call.headerOf(1, strconv.Itoa(len(x.out.held)))
	}
	_ = x.out.flush() // A client that has gone needs no answer.
}

func (g *Gateway) exchangeHTTP(ctx context.Context, x *exchange, w http.ResponseWriter, r *http.Request, route route) error {
	version := protocol.Version(field(r, "Git-Protocol"))
	if route.advertisement {
		x.buffered = true
		return g.advertise(ctx, x, route.service, version)
	}
	if route.service == servicePush && (r.ContentLength < 0 || r.ContentLength > leastSocketBuffer) {
		x.noteLead()
	}
	switch err := g.readBody(ctx, x, w, r); {
	case err != nil && route.service == servicePush:
		return x.tellOnSideband(err)
	case err != nil:
		return err
	case route.service == servicePush:
		return g.receivePack(ctx, x)
	case route.service == serviceArchive:
		return g.uploadArchive(ctx, x)
	case version == 2:
		return ignoreEOF(g.serveCommand(ctx, x))
	}
	return g.uploadPackV0(ctx, x)
}

var (
	challenge    = []string{`Basic realm="Coppice"`}
	noCache      = []string{"no-cache, max-age=0, must-revalidate"}
	contentTypes = map[route][]string{
		{service: servicePush, advertisement: true}:  {"application/x-git-receive-pack-advertisement"},
		{service: servicePush}:                       {"application/x-git-receive-pack-result"},
		{service: serviceFetch, advertisement: true}: {"application/x-git-upload-pack-advertisement"},
		{service: serviceFetch}:                      {"application/x-git-upload-pack-result"},
		{service: serviceArchive}:                    {"application/x-git-upload-archive-result"},
	}
)

// field is r.Header.Get for a name that is canonical already.
func field(r *http.Request, name string) string {
	if values := r.Header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// headerOf returns a value as a header holds it, in one of the call's places for those.
func (c *Call) headerOf(place int, value string) []string {
	c.headers[place] = value
	return c.headers[place : place+1 : place+1]
}

// kind is the route without its repository.
func (route route) kind() route {
	route.repo = ""
	return route
}

// refuseHTTP answers with a status, and with text that Git shows if the request was a GET.
func refuseHTTP(w http.ResponseWriter, call *Call, problem *Problem) {
	writeRefusal(w, call, problem, "text/plain; charset=utf-8", call.quote(problem.Message)+"\n")
}

func writeRefusal(w http.ResponseWriter, call *Call, problem *Problem, contentType, text string) {
	header := w.Header()
	header["X-Request-Id"], header["Content-Length"] = call.headerOf(0, call.ID), call.headerOf(1, strconv.Itoa(len(text)))
	header["Content-Type"] = call.headerOf(2, contentType)
	switch problem.Status {
	case http.StatusUnauthorized:
		header["Www-Authenticate"] = challenge
	case http.StatusServiceUnavailable:
		header.Set("Retry-After", "2")
	case http.StatusTooManyRequests:
		if call.isGit() || problem == errShed { // Git waits for exactly as long, so a herd would come back together.
			header.Set("Retry-After", strconv.Itoa(1+rand.N(maxRetrySeconds)))
		}
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpStallLimit))
	w.WriteHeader(problem.Status)
	_, _ = io.WriteString(w, text)
}
