package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"unicode"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/support/timeouts"
)

// maxUserBytes bounds the part of a user name that counts.
const maxUserBytes = 128

var errNoToken = Problemf(http.StatusUnauthorized,
	"a token is needed: give it as the password, with any user name, or as a bearer token")

var crossOrigin http.CrossOriginProtection

// authenticate learns who makes an HTTP request.
func (g *Gateway) authenticate(c *Call, r *http.Request) error {
	user, token, basic := r.BasicAuth()
	if scheme, value, _ := strings.Cut(field(r, "Authorization"), " "); strings.EqualFold(scheme, "Bearer") || strings.EqualFold(scheme, "token") {
		token = value
	} else if token == "" || token == "x-oauth-basic" {
		user, token = "", user // as in https://TOKEN@host, or with the password that GitHub's clients then give
	}
	if token == "" {
		return errNoToken
	}
	if basic && isFromAnotherSite(r) {
		return Problemf(http.StatusForbidden, "another site's page may not use a password that the browser remembers")
	}
	return g.recognise(r.Context(), func() (err error) {
		c.Who, err = g.Tokens.Check(r.Context(), userName(user), token)
		c.Who.Subject = userName(c.Who.Subject)
		return err
	})
}

// isFromAnotherSite judges every request as the library judges a POST. A page cannot read the answer to its GET, but can
// tell by its success which repositories, refs and files exist.
func isFromAnotherSite(r *http.Request) bool {
	return crossOrigin.Check(&http.Request{Method: http.MethodPost, Host: r.Host, URL: r.URL, Header: r.Header}) != nil
}

// recognise checks what a caller has presented, and catches up before it calls that unknown. Git forgets a token that is
// refused, and this one may be new.
func (g *Gateway) recognise(ctx context.Context, check func() error) error {
	err := check()
	if errors.Is(err, auth.ErrUnrecognised) {
		if g.Catalog.CatchUp(ctx) != nil {
			return errMayBeNew("token")
		}
		err = check()
	}
	return unauthorized(err)
}

func errMayBeNew(what string) error {
	return Problemf(http.StatusServiceUnavailable, "this node does not know that %s, and cannot reach the catalog group "+
		"to ask whether it is new; nothing was changed, so check it, or try again shortly", what)
}

// userName makes what a client gave fit to be kept in a ref's log, and shown on a terminal.
func userName(given string) string {
	if given = auth.Redact(given); given == auth.Redacted {
		return ""
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return '?'
		}
		return r
	}, given[:min(len(given), maxUserBytes)])
}

// Recheck fails once the call's credential has expired or been revoked, or its issuer has withdrawn the key that signed it.
func (c *Call) Recheck() error {
	if c.Who.Expired() {
		return unauthorized(auth.ErrExpired)
	}
	return c.stands()
}

// stands is Recheck, except that expiry does not count, nor a key's retirement after that.
func (c *Call) stands() error {
	return unauthorized(c.permits.gateway.resolve(context.Background(), c.issue())) // A call to an issuer has its own timeout.
}

// issue is the credential of the caller, or of their link.
func (c *Call) issue() auth.Issue {
	if c.link != nil {
		return *c.link
	}
	return c.Who.Issue().Lasting()
}

// resolve judges a credential by this node's copy of the catalog.
func (g *Gateway) resolve(ctx context.Context, issue auth.Issue) error {
	if issue.ID == "" {
		return nil
	}
	return g.Tokens.Confirm(ctx, issue)
}

var errBehind = Problemf(http.StatusServiceUnavailable,
	"this node has yet to hear of a change of policy, and nothing was changed; try again shortly")

// recheckAt is stands by a catalog that has reached a revision, which it returns. It is for writes, so the call must still be
// Awaited, and the key counts even after the token's expiry, which whoever has stolen the key chooses.
func (g *Gateway) recheckAt(ctx context.Context, c *Call, revision int64) (*cluster.State, error) {
	state, err := g.Catalog.Reach(ctx, revision)
	if err != nil {
		return nil, errBehind
	}
	if err := c.Awaited(); err != nil {
		return nil, err
	}
	if issue := c.Who.Issue(); issue.HasSigner() {
		return state, unauthorized(g.Tokens.Confirm(ctx, issue))
	}
	return state, c.stands() // Credentials are never older than a state that was read before them.
}

// Permit is for a call's writes that are no push. They fail once its client has left, its credential is revoked, or its
// repository is deleted or renamed.
func (g *Gateway) Permit(c *Call) refdb.Permit {
	return g.pushRequest(c, change{}).Permit
}

// KeepsName fails unless the name by which the call found its repository leads there in a later catalog too.
func (c *Call) KeepsName(state *cluster.State) error {
	if repo := state.Repos.Get(c.Repo.Name); repo == nil || repo.ID != c.Repo.ID {
		return errBehind
	}
	return nil
}

// Renew follows a read from a shard, whose reply tells of every policy that was acknowledged before the call began.
// It gives the call its repository as that is now, and reports whether it has changed.
func (g *Gateway) Renew(ctx context.Context, c *Call) (changed bool, _ error) {
	if err := g.Confirm(ctx, c); err != nil {
		return false, err
	}
	state := g.Catalog.State()
	if err := c.KeepsName(state); err != nil || state.Repos.Get(c.Repo.Name) == c.Repo {
		return false, err
	}
	c.Repo = state.Repos.Get(c.Repo.Name)
	return true, nil
}

// byCurrentPolicy works out an answer that rests on a shard and on the repository's policy. It does that again if the
// policy turns out to have changed.
func byCurrentPolicy[T any](ctx context.Context, g *Gateway, c *Call, read func() (T, error)) (T, error) {
	answer, err := read()
	_, isToldOnce := errors.AsType[*advertise.ForgottenError](err)
	if changed, refusal := g.Renew(ctx, c); changed && !isToldOnce {
		return read()
	} else if refusal != nil {
		return answer, refusal
	}
	return answer, err
}

// TryCatchUp is the catalog's CatchUp for an answer that must not wait long for the catalog group. It reports whether
// it succeeded.
func (g *Gateway) TryCatchUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogCall)
	defer cancel()
	return g.Catalog.CatchUp(ctx) == nil
}

var errRevoked = Problemf(http.StatusUnauthorized, "%v; ask an administrator for a new one", auth.ErrUnrecognised)

func unauthorized(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, auth.ErrIssuerAway):
		return Problemf(http.StatusServiceUnavailable, "%v", err)
	case errors.Is(err, auth.ErrExpired):
		return Problemf(http.StatusUnauthorized, "%v; get a new one", err)
	case errors.Is(err, auth.ErrUnrecognised):
		return Problemf(http.StatusUnauthorized, "%v; ask an administrator for a new one", err)
	}
	return Problemf(http.StatusUnauthorized, "%v", err)
}

// Authorize gives the call its repository, if its credential allows that access.
func (g *Gateway) Authorize(ctx context.Context, c *Call, name string, access auth.Access) error {
	// This node may have missed a creation, a rename, an undeletion or a restore.
	known := g.Catalog.State().RepoNamed(name)
	mayBeNew := known == nil || !c.Who.Allows(known.ID, auth.Read)
	if mayBeNew && g.Catalog.CatchUp(ctx) != nil {
		return errMayBeNew("repository")
	}
	state, err := g.enforcedState(ctx)
	if err != nil {
		return errBehind
	}
	if mayBeNew {
		c.Who.Refresh(g.Catalog)
	}
	repo := state.RepoNamed(name)
	switch {
	case repo == nil && c.Who.Access == auth.Admin:
		return Problemf(http.StatusNotFound, "there is no such repository; `coppice repo create NAME` makes one")
	case repo == nil || !c.Who.Allows(repo.ID, auth.Read):
		// One answer for both, so that a token does not reveal which other repositories exist.
		return Problemf(http.StatusNotFound, "there is no such repository, or the credential is for another one")
	case !c.Who.Allows(repo.ID, access):
		return Problemf(http.StatusForbidden, "this needs %v access to %s, and the credential has only %v access",
			access, repo.Name, c.Who.Access)
	}
	c.Repo, c.Quota = repo, g.Quotas.Account(c.Who)
	return nil
}

// enforcedState returns a catalog that is as new as the shards require. They often hear of a change a moment before
// this node does, so it waits briefly.
func (g *Gateway) enforcedState(ctx context.Context) (*cluster.State, error) {
	if state := g.Catalog.State(); g.PolicyWatermark == nil || state.Revision >= g.PolicyWatermark() {
		return state, nil
	}
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.Probe)
	defer cancel()
	return g.Catalog.Reach(ctx, g.PolicyWatermark())
}

// authorizeURL is Authorize for the path of a Git URL.
func (g *Gateway) authorizeURL(ctx context.Context, c *Call, path string, access auth.Access) error {
	url, err := cluster.ParseRepoURL(path)
	if err != nil {
		return Problemf(http.StatusNotFound, "%v", err)
	}
	c.Scope, c.Branch = url.Prefix, url.Branch
	return g.Authorize(ctx, c, url.Repo, access)
}
