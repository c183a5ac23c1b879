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
			g.serveHTTP(w, r, route)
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

func isService(name string) bool { return contentTypes[route{service: name}] != nil }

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
	call.noteProxy(r.Header["X-Forwarded-For"]...)
	call.traceparent = r.Header.Get("Traceparent")
	call.bodyBytes = min(max(r.ContentLength, 0), freeBufferedBytes)
	control, header := http.NewResponseController(w), w.Header()
	x.encoded = strings.HasSuffix(r.Header.Get("Content-Encoding"), "gzip")

	problem := g.serveExchange(ctx, x, func() error {
		err := g.authenticate(call, r)
		if err == nil {
			err = g.authorizeURL(ctx, call, route.repo, access)
		}
		return cmp.Or(err, route.checkService())
	}, func(ctx context.Context) error {
		client := paced(w, control)
		client.trace, x.out.client = &call.trace, client
		x.stateless, x.origin, x.userAgent = true, Origin(r), r.UserAgent()
		header["Cache-Control"], header["X-Request-Id"] = noCache, []string{call.ID}
		header["Content-Type"] = contentTypes[route.kind()]
		if op != opPush && acceptsGzip(r) {
			x.out.header = header
		}
		if isFromCache(r) {
			x.noteCache(r)
		}
		return g.exchangeHTTP(ctx, x, r, route, control)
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
		header["Content-Length"] = []string{strconv.Itoa(len(x.out.held))}
	}
	_ = x.out.flush() // A client that has gone needs no answer.
}

// paced is for an answer that may last long, to a client that must keep up. It sends each write at once.
func paced(w http.ResponseWriter, control *http.ResponseController) *pacedWriter {
	_ = control.SetWriteDeadline(time.Time{}) // Each write sets its own.
	return &pacedWriter{
		allowance: allowance{limit: readStallLimit, setDeadline: control.SetWriteDeadline},
		write:     func(p []byte) (int, error) { return sendNow(w, p) },
	}
}

func sendNow(w http.ResponseWriter, p []byte) (int, error) {
	n, err := w.Write(p)
	if err != nil {
		return n, err
	}
	return n, http.NewResponseController(w).Flush()
}

func (g *Gateway) exchangeHTTP(
	ctx context.Context, x *exchange, r *http.Request, route route, control *http.ResponseController,
) error {
	version := protocol.Version(r.Header.Get("Git-Protocol"))
	if route.advertisement {
		x.buffered = true
		return g.advertise(ctx, x, route.service, version)
	}
	switch err := g.readBody(ctx, x, r, control); {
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
	noCache      = []string{"no-cache, max-age=0, must-revalidate"}
	contentTypes = map[route][]string{
		{service: servicePush, advertisement: true}:  {"application/x-git-receive-pack-advertisement"},
		{service: servicePush}:                       {"application/x-git-receive-pack-result"},
		{service: serviceFetch, advertisement: true}: {"application/x-git-upload-pack-advertisement"},
		{service: serviceFetch}:                      {"application/x-git-upload-pack-result"},
		{service: serviceArchive}:                    {"application/x-git-upload-archive-result"},
	}
)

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
	header.Set("Content-Length", strconv.Itoa(len(text)))
	header.Set("Content-Type", contentType)
	header.Set("X-Request-Id", call.ID)
	switch problem.Status {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", `Basic realm="Coppice"`)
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
