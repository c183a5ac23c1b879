// Package cache is `coppice cache`: an HTTP proxy for clients that are far from a cluster, its home. It is no member, and has
// no credential. Every request goes home with its client's own token, and home judges it and gives every tip.
//
// It saves round trips by keeping connections open (home.go), and by answering itself what home always answers alike (opening.go).
// It saves bytes by having packs and LFS files sent as recipes (service/recipe), which it expands (expand.go) from the parts
// on its disk (disk.go). A part that it lacks is fetched once, however many clients wait for it (parts.go), and
// it reads ahead only as far as the link allows (window.go).
package cache

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/express"
)

const (
	serviceFetch, servicePush = "git-upload-pack", "git-receive-pack"

	// A client may take headerTimeout to send its headers, and stallLimit over any one read or write.
	headerTimeout, stallLimit = 10 * time.Second, 2 * time.Minute
	// drainTime is how long requests may go on once the cache is told to stop.
	drainTime = 5 * time.Second
)

// Config is a Cache's settings.
type Config struct {
	// Upstream is the URL of home.
	Upstream string
	// Dir keeps up to DiskBytes of parts.
	Dir       string
	DiskBytes int64
	// Dial, if not nil, connects to home.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Cache serves clients. It is safe for concurrent use.
type Cache struct {
	home  *home
	parts *parts
	proxy *httputil.ReverseProxy
}

// New returns a Cache, whose work in the background ends with ctx.
func New(ctx context.Context, config Config) (*Cache, error) {
	upstream, err := url.Parse(config.Upstream)
	if err != nil || upstream.Host == "" || upstream.Scheme != "http" && upstream.Scheme != "https" {
		return nil, errors.New("--upstream must be the cluster's URL, such as https://git.example.com")
	}
	if upstream.User != nil || upstream.RawQuery != "" || path.Ext(upstream.Path) == ".git" {
		return nil, errors.New("--upstream takes no token, query or repository: each client brings its own")
	}
	upstream.Path, upstream.RawPath = strings.TrimRight(upstream.Path, "/"), ""
	disk, err := openDisk(config.Dir, config.DiskBytes)
	if err != nil {
		return nil, err
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	c := &Cache{home: newHome(upstream, config.Dial)}
	c.parts = newParts(c.home, disk)
	c.proxy = &httputil.ReverseProxy{
		Rewrite: c.rewrite, Transport: openings{c.home}, FlushInterval: -1, ModifyResponse: c.modify, ErrorHandler: c.explain,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	go c.home.keepWarm(ctx)
	go disk.keepExpiring(ctx)
	return c, nil
}

// Serve answers on a listener until ctx ends. With no certificate it speaks plain HTTP.
func (c *Cache) Serve(ctx context.Context, listener net.Listener, certificate *tls.Config) error {
	if certificate != nil {
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: certificate.GetCertificate, MinVersion: certificate.MinVersion})
	}
	server := &http.Server{Handler: c, ReadHeaderTimeout: headerTimeout, IdleTimeout: stallLimit, ErrorLog: c.proxy.ErrorLog}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, socketKey{}, express.Socket(conn))
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTime)
	defer cancel()
	_ = server.Shutdown(draining) // Close ends what is left.
	return server.Close()
}

// ServeHTTP implements http.Handler.
func (c *Cache) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/healthz" {
		fmt.Fprintln(w, "ok")
		return
	}
	socket, _ := r.Context().Value(socketKey{}).(net.Conn)
	if gateway.HasHungUp(socket) {
		panic(http.ErrAbortHandler)
	}
	client := &client{ResponseWriter: w, socket: socket, body: r.Body, control: http.NewResponseController(w)}
	ctx := context.WithValue(r.Context(), clientKey{}, client)
	if postsTo(r, serviceFetch) {
		room, recipeBytes := c.parts.disk.reserve()
		defer room.shrinkTo(0)
		ctx = context.WithValue(ctx, roomKey{}, room)
		r.Header.Set(recipe.RoomHeader, strconv.FormatInt(recipeBytes, 10))
	}
	if r.ContentLength != 0 {
		r.Body = client
	}
	c.proxy.ServeHTTP(client, r.WithContext(ctx))
}

func (c *Cache) rewrite(r *httputil.ProxyRequest) {
	r.SetURL(c.home.url)
	r.Out.Header["X-Forwarded-For"] = r.In.Header["X-Forwarded-For"]
	r.SetXForwarded()
	r.Out.Header.Set(recipe.Header, gateway.Origin(r.In))
}

// postsTo reports whether a request is one to a service of Git.
func postsTo(r *http.Request, service string) bool {
	return r.Method == http.MethodPost && path.Base(r.URL.Path) == service
}

// modify expands an answer that may be a recipe.
func (c *Cache) modify(answer *http.Response) error {
	isFetch, fileBytes := postsTo(answer.Request, serviceFetch), answer.Header.Get(recipe.LengthHeader)
	switch status := answer.StatusCode; {
	case fileBytes != "":
		answer.Header.Del(recipe.LengthHeader)
		answer.Header.Set("Content-Length", fileBytes)
		answer.ContentLength, _ = strconv.ParseInt(fileBytes, 10, 64) // The header is what counts.
		answer.Body = c.expand(answer, true)
	case isFetch && status == http.StatusOK && answer.Header.Get("Content-Encoding") == "":
		answer.Header.Del("Content-Length")
		answer.ContentLength, answer.Body = -1, c.expand(answer, false)
	case isFetch && status >= http.StatusBadRequest && isGitWithToken(answer.Request):
		// Git neither repeats a POST that is refused, nor shows the text.
		return refusalOf(answer)
	}
	return nil
}

func isGitWithToken(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "git/") && r.Header.Get("Authorization") != ""
}

// explain tells a client that its request has failed, in the form that its program shows.
func (c *Cache) explain(w http.ResponseWriter, r *http.Request, err error) {
	message, status := c.home.describe(err), http.StatusServiceUnavailable
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead || postsTo(r, serviceFetch)
	if isRead || errors.Is(err, errUnsent) {
		message += "; nothing was changed, so try again shortly"
	} else {
		message, status = "outcome unknown: "+message+"; the change may or may not have been made", http.StatusGatewayTimeout
	}
	if refused, is := errors.AsType[refusal](err); is {
		message = string(refused)
	}
	// A client that has gone needs no answer.
	switch {
	case postsTo(r, serviceFetch):
		w.Header().Set("Content-Type", "application/x-git-upload-pack-result")
		_ = new(protocol.Position).BreakOff(w, message)
	case postsTo(r, servicePush):
		_, _ = io.Copy(io.Discard, w.(*client)) // Git reads no answer until it has sent all.
		w.Header().Set("Content-Type", "application/x-git-receive-pack-result")
		_ = protocol.NewSideband(w, protocol.Sideband64K).Fatal(message)
	default:
		http.Error(w, message, status)
	}
}
