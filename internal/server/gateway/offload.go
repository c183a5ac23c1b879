package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/offload"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/lobby"
)

// A gateway that is fuller than its peers passes some of Git's short reads to one of them, as a proxy would (package offload).
// The taker treats each as any client's request: it checks the credential, admits it, and confirms the answer. It declines what it has
// not admitted, what proves long, and what it fails at. The first gateway then serves that itself, which is safe since a read may be repeated.
// A notice waits at the node that listed, for the fetch that follows, so a caller for whom either node has one is served by the first.
const (
	maxOffloadedBodyBytes = 16 << 10
	// maxOffloaded bounds the requests that a node has handed over, with their answers (I7).
	maxOffloaded = 512
)

// offload reports whether another gateway has served a request. Otherwise the request is as it was.
func (g *Gateway) offload(w http.ResponseWriter, r *http.Request, route route) bool {
	taker := g.Offloader.TakerOf(r.RemoteAddr)
	if taker == "" || !isWorthOffloading(r, route) {
		return false
	}
	defer g.offloaded.Add(-1)
	var call Call
	if g.offloaded.Add(1) > maxOffloaded || g.authenticate(&call, r) != nil || !lobby.SeatOf(r.Context()).Claim(call.Who.ID) {
		return false
	}
	if route.advertisement && !g.offloadsOpening(route.service, call.Who.ID) {
		return false
	}
	if url, err := cluster.ParseRepoURL(route.repo); err == nil {
		call.Repo = g.Catalog.State().RepoNamed(url.Repo)
	}
	if g.Lister.HasNotice(call.Caller) || g.contention.fruitless(&call) >= contendingTries {
		return false
	}
	asked := offloadedRequest{
		route: route, host: r.Host, isSecure: r.TLS != nil, from: r.RemoteAddr, header: flatten(r.Header), body: make([]byte, r.ContentLength),
	}
	n, readErr := io.ReadFull(r.Body, asked.body)
	err := readErr
	var answer offloadedAnswer
	if err == nil {
		var reply []byte
		if reply, err = g.Offloader.Ask(r.Context(), taker, message.Encode(asked.fields)); err == nil {
			err = message.Decode(reply, answer.fields)
		}
	}
	if err != nil {
		r.Body = &rereadBody{ReadCloser: r.Body, read: asked.body[:n], err: readErr, from: reading{w}}
		return false
	}
	if answer.wasShed {
		g.admission.overload.NoteShed(call.Who.ID)
	} else if route.service == servicePush && answer.status == http.StatusOK {
		g.contention.afterAdvertising(&call)
	}
	unflatten(answer.header, w.Header())
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(readStallLimit)) // It fails only if the write will.
	w.WriteHeader(answer.status)
	_, _ = w.Write(answer.body) // A client that has gone needs no answer.
	return true
}

// rereadBody gives again what has been read of a body, and then any failure. So a client that has stalled is not waited for twice.
type rereadBody struct {
	io.ReadCloser
	read []byte
	err  error
	from reading
}

func (b *rereadBody) Read(p []byte) (int, error) {
	switch {
	case len(b.read) > 0:
		n := copy(p, b.read)
		b.read = b.read[n:]
		return n, nil
	case b.err != nil:
		_ = b.from.setDeadline(time.Now()) // or net/http would wait for the rest
		return 0, b.err
	}
	return b.ReadCloser.Read(p)
}

// isWorthOffloading leaves out a push, whose work goes to a leader in any case.
func isWorthOffloading(r *http.Request, route route) bool {
	if isFromCache(r) || r.ContentLength < 0 || r.ContentLength > maxOffloadedBodyBytes {
		return false
	}
	return route.advertisement || route.service == serviceFetch
}

// offloadsOpening has a command begin at the node that will do its work, if that may have to shed it. Otherwise the capabilities of a
// fetch cost less than a call, and a push's advertisement more.
func (g *Gateway) offloadsOpening(service, credential string) bool {
	if service == servicePush {
		return g.admission.node.Waiting(struct{}{}) == 0
	}
	return g.admission.overload.StageOf(credential) == admit.Surplus
}

// serveOffloaded answers a request that another gateway has handed over.
func (g *Gateway) serveOffloaded(ctx context.Context, request []byte) ([]byte, error) {
	var asked offloadedRequest
	if err := message.Decode(request, asked.fields); err != nil {
		return nil, err
	}
	w := &offloadedWriter{header: http.Header{}}
	r := (&http.Request{
		URL: new(url.URL), Host: asked.host, Header: http.Header{}, RemoteAddr: asked.from,
		Body: io.NopCloser(bytes.NewReader(asked.body)), ContentLength: int64(len(asked.body)),
	}).WithContext(ctx)
	unflatten(asked.header, r.Header)
	if asked.isSecure {
		r.TLS = new(tls.ConnectionState)
	}
	g.serveHTTP(w, r, asked.route)
	if w.reply == nil || w.call.isDeclined.Load() || !w.call.admitted || ctx.Err() != nil || g.Lister.HasNotice(w.call.Caller) {
		return nil, offload.ErrDeclined
	}
	return w.reply, nil
}

// noteOffloaded marks a call that serveOffloaded has made.
func (c *Call) noteOffloaded(w http.ResponseWriter) {
	if taken, ok := w.(*offloadedWriter); ok {
		taken.call, c.Offloaded = c, true
	}
}

// unlessDeclined declines an offloaded call whose failure may be this node's own. That its shards are overloaded is an answer.
func (c *Call) unlessDeclined(err error) error {
	if !c.Offloaded {
		return err
	}
	problem := problemFrom(err)
	if errors.Is(err, advertise.ErrOffloaded) || problem.Status >= http.StatusInternalServerError && problem != errOverloaded {
		return c.decline()
	}
	return err
}

// decline ends an offloaded call, and leaves it to its own gateway.
func (c *Call) decline() error {
	c.isDeclined.Store(true)
	return context.Canceled
}

// offloadedWriter takes an answer that comes whole, in one write.
type offloadedWriter struct {
	call   *Call
	header http.Header
	status int
	reply  []byte
}

func (w *offloadedWriter) Header() http.Header    { return w.header }
func (w *offloadedWriter) WriteHeader(status int) { w.status = status }
func (w *offloadedWriter) Flush()                 {}

// These spare http.ResponseController the making of an error.
func (w *offloadedWriter) SetReadDeadline(time.Time) error  { return nil }
func (w *offloadedWriter) SetWriteDeadline(time.Time) error { return nil }

func (w *offloadedWriter) Write(p []byte) (int, error) {
	if w.reply != nil || w.header.Get("Content-Length") != strconv.Itoa(len(p)) {
		return 0, w.call.decline()
	}
	answer := offloadedAnswer{status: max(w.status, http.StatusOK), header: flatten(w.header), body: p, wasShed: w.call.wasShed}
	const framingBytes = 32
	w.reply = message.Append(rpc.ReplyBuffer(len(p)+len(answer.header)+framingBytes), answer.fields)
	return len(p), nil
}

type offloadedRequest struct {
	route              route
	host, from, header string
	isSecure           bool
	body               []byte
}

func (r *offloadedRequest) fields(c *message.Codec) {
	message.Text(c, 1, &r.route.repo)
	message.Text(c, 2, &r.route.service)
	message.Bool(c, 3, &r.route.advertisement)
	message.Text(c, 4, &r.host)
	message.Text(c, 5, &r.from)
	message.Text(c, 6, &r.header)
	message.Bytes(c, 7, &r.body)
	message.Bool(c, 8, &r.isSecure)
}

type offloadedAnswer struct {
	status  int
	header  string
	body    []byte
	wasShed bool
}

func (a *offloadedAnswer) fields(c *message.Codec) {
	message.Int(c, 1, &a.status)
	message.Text(c, 2, &a.header)
	message.Bytes(c, 3, &a.body)
	message.Bool(c, 4, &a.wasShed)
}

// flatten gives each name and each value a line. HTTP lets neither hold a line's end.
func flatten(header http.Header) string {
	var lines strings.Builder
	lines.Grow(512)
	for name, values := range header {
		for _, value := range values {
			for _, text := range [...]string{name, "\n", value, "\n"} {
				lines.WriteString(text)
			}
		}
	}
	return lines.String()
}

func unflatten(lines string, into http.Header) {
	texts := strings.Split(lines, "\n")
	for i := 1; i < len(texts); i += 2 {
		if name := texts[i-1]; into[name] == nil {
			into[name] = texts[i : i+1 : i+1]
		} else {
			into[name] = append(into[name], texts[i])
		}
	}
}
