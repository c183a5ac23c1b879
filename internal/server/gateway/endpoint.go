package gateway

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/budget"
)

// Endpoint is a handler of HTTP, with what the wrapper must know of it.
type Endpoint struct {
	// Op labels its metrics, so it must not come from the client.
	Op string
	// Access is needed to Repo, or to any repository if that is empty.
	Access auth.Access
	Repo   string
	Proof  Proof
	// Signable lets a signed URL stand for a token.
	Signable bool

	// Serve writes the answer, unless it fails. Its writes fail once the caller may no longer be told anything.
	Serve func(http.ResponseWriter, *http.Request, *Call) error
	// Refuse answers in place of a Serve that has written nothing.
	Refuse func(http.ResponseWriter, *Call, *Problem)
	// BreakOff, if not nil, ends an answer that has begun, and reports whether it could say why. If not, the connection is
	// dropped, so that half an answer cannot pass for a whole one.
	BreakOff func(http.ResponseWriter, *Call, *Problem) bool
}

// Serve answers a request that carries a token.
func (g *Gateway) Serve(w http.ResponseWriter, r *http.Request, e Endpoint) {
	c := g.begin(new(Call), e.Op, r.RemoteAddr)
	switch {
	case e.Access == auth.Admin:
		c.limits = &budget.Operator
	case r.Method == http.MethodGet, r.Method == http.MethodHead:
		c.limits = &budget.Fetch
	default:
		c.limits = &budget.Push
	}
	g.serveEndpoint(w, r, e, c, func() error {
		var err error
		if e.Signable && r.URL.Query().Has(signatureParameter) {
			err = g.checkSignedURL(c, r)
		} else {
			err = g.authenticate(c, r)
		}
		switch {
		case err != nil:
			return err
		case e.Repo != "":
			return g.Authorize(r.Context(), c, e.Repo, e.Access)
		case c.Who.Access < e.Access:
			return Problemf(http.StatusForbidden, "this needs %v access, and the token has only %v access", e.Access, c.Who.Access)
		}
		return nil
	})
}

var errBadLink = Problemf(http.StatusForbidden, "this link is wrong or has expired, or its token was revoked; fetch again")

// serveLink answers a request for a pack. Git sends no token with that, so the link is the credential.
func (g *Gateway) serveLink(w http.ResponseWriter, r *http.Request) {
	e := Endpoint{Op: opDownload, Refuse: refuseHTTP, Serve: func(w http.ResponseWriter, r *http.Request, _ *Call) error {
		g.Fetcher.Download(w, r)
		return nil
	}}
	g.serveByLink(w, r, e, func() (auth.Issue, cluster.RepoID, bool) { return g.Fetcher.LinkHolder(r.URL.Path) })
}

// serveByLink answers a request that has something signed in place of a token. Check returns whose that is, and of which
// repository, and whether it is sound.
func (g *Gateway) serveByLink(w http.ResponseWriter, r *http.Request, e Endpoint, check func() (auth.Issue, cluster.RepoID, bool)) {
	c := g.begin(new(Call), e.Op, r.RemoteAddr)
	c.limits = &budget.Fetch
	g.serveEndpoint(w, r, e, c, func() error {
		holder, id, ok := check()
		c.link = &holder
		if !ok {
			return errBadLink
		}
		if err := g.checkHolder(r.Context(), c); err != nil {
			return err
		}
		if repo := g.Catalog.State().RepoByID(id); repo.Is(cluster.Deleted) || repo.Is(cluster.Purging) {
			return Problemf(http.StatusForbidden, "this link's repository has been deleted")
		}
		host, _, _ := net.SplitHostPort(c.from)
		c.Who.ID = cmp.Or(holder.ID, host) // A link that is everyone's counts for its user's address.
		return nil
	})
}

func (g *Gateway) serveEndpoint(w http.ResponseWriter, r *http.Request, e Endpoint, c *Call, identify func() error) {
	defer c.releaseMemory()
	c.proof, c.traceparent = e.Proof, r.Header.Get("Traceparent")
	c.noteProxy(r.Header["X-Forwarded-For"]...)
	c.noteSharing(r)
	w.Header().Set("X-Request-Id", c.ID)
	answer := &vettedAnswer{ResponseWriter: w, call: c}
	problem := g.wrap(r.Context(), c, identify, func(ctx context.Context) error {
		answer.ctx = ctx
		r := r.WithContext(ctx)
		r.Body = vettedBody{r.Body, answer}
		err := e.Serve(answer, r, c)
		if onlyStatus := !answer.begun && answer.status != 0; onlyStatus && err == nil {
			answer.mayGoOn()
		}
		return cmp.Or(answer.err, err)
	})
	switch {
	case problem == nil:
	case !answer.begun:
		for _, name := range []string{"Content-Length", "Content-Encoding", "Content-Range", "Content-Disposition", "Etag", recipe.LengthHeader} {
			w.Header().Del(name)
		}
		w.Header().Set("Cache-Control", "no-store")
		skipBody(w, r, c)
		e.Refuse(w, c, problem)
	case e.BreakOff == nil || !e.BreakOff(w, c, problem):
		control := http.NewResponseController(w)
		_ = control.Flush()
		_ = control.SetWriteDeadline(time.Unix(1, 0))
	}
}

// skipBody keeps a refusal from waiting for the body of a request that was not admitted.
func skipBody(w http.ResponseWriter, r *http.Request, c *Call) {
	if !c.admitted && r.ContentLength != 0 {
		w.Header().Set("Connection", "close")
	}
}

// vettedBody is an upload that fails once its sender's credential has been revoked.
type vettedBody struct {
	io.ReadCloser
	answer *vettedAnswer
}

func (b vettedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if refusal := b.answer.call.vet(b.answer.ctx); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// vettedAnswer confirms the caller's credential before each part of an answer leaves.
type vettedAnswer struct {
	http.ResponseWriter
	ctx  context.Context
	call *Call
	// status waits for the body, so that a refusal between the two does not leave as a success.
	status int
	begun  bool
	err    error
}

// mayGoOn begins the answer, if it has not begun and the caller may be told.
func (a *vettedAnswer) mayGoOn() bool {
	if a.err == nil {
		a.err = a.call.vetPart(a.ctx)
	}
	if a.err != nil {
		return false
	}
	if !a.begun && a.status != 0 {
		a.call.status = a.status
		a.ResponseWriter.WriteHeader(a.status)
	}
	a.begun = true
	return true
}

func (a *vettedAnswer) WriteHeader(status int) { a.status = cmp.Or(a.status, status) }

func (a *vettedAnswer) Write(p []byte) (int, error) {
	if !a.mayGoOn() {
		return 0, a.err
	}
	budget.Earn(a.ctx, len(p))
	return a.ResponseWriter.Write(p)
}

func (a *vettedAnswer) FlushError() error {
	if !a.mayGoOn() {
		return a.err
	}
	return http.NewResponseController(a.ResponseWriter).Flush()
}

// Unwrap lets a handler set deadlines.
func (a *vettedAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }
