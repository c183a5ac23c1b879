package gateway

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/wire"
)

// A signed URL lets whoever has it make one GET of the API with no token, as GitHub's links to downloads do. The request
// counts as its signer's, and the URL dies with that credential.
const (
	signatureParameter = "token"
	signedURLLife      = 5 * time.Minute
)

// SignURL returns the query for a signed URL, given its unescaped path and its other parameters.
func (g *Gateway) SignURL(c *Call, path string, query url.Values) string {
	expires, issue := clock.Now().Add(signedURLLife), c.Who.Issue()
	if !c.Who.Expires.IsZero() && c.Who.Expires.Before(expires) {
		expires = c.Who.Expires
	}
	var claims wire.Writer
	claims.Text(issue.ID)
	claims.Int(issue.Created)
	claims.Text(issue.Minted)
	claims.Uint(uint64(c.Repo.ID))
	claims.Int(expires.Unix())
	issue.Signer.EncodeLast(&claims)
	query.Set(signatureParameter, base64.RawURLEncoding.EncodeToString(append(g.urlMAC(claims, path, query), claims...)))
	return query.Encode()
}

func (g *Gateway) urlMAC(claims []byte, path string, query url.Values) []byte {
	mac := hmac.New(sha256.New, append([]byte("signed URL "), g.Catalog.Keys().Links...))
	fmt.Fprintf(mac, "%x %q %s", claims, path, query.Encode())
	return mac.Sum(nil)
}

// BySignedURL reports whether the caller has a signed URL in place of a token.
func (c *Call) BySignedURL() bool { return c.link != nil }

// checkSignedURL is authenticate for a request that has a signatureParameter.
func (g *Gateway) checkSignedURL(c *Call, r *http.Request) error {
	query := r.URL.Query()
	signed, err := base64.RawURLEncoding.DecodeString(query.Get(signatureParameter))
	query.Del(signatureParameter)
	wellFormed := err == nil && len(signed) > sha256.Size
	if !wellFormed || g.Catalog.Keys().Links == nil {
		return errBadLink
	}
	if !hmac.Equal(signed[:sha256.Size], g.urlMAC(signed[sha256.Size:], r.URL.Path, query)) {
		return errBadLink
	}
	claims := wire.NewReader(signed[sha256.Size:])
	c.link = &auth.Issue{ID: claims.Text(), Created: claims.Int(), Minted: claims.Text()}
	c.Who.Grant = auth.Grant{Access: auth.Read, Repos: []cluster.RepoID{cluster.RepoID(claims.Uint())}}
	c.Who.ID, c.Who.Expires = c.link.ID, time.Unix(claims.Int(), 0)
	c.link.Signer = auth.DecodeSigner(claims)
	if c.Who.Expired() {
		return errBadLink
	}
	return g.checkHolder(r.Context(), c)
}

// checkHolder resolves the credential of a link whose signature is sound.
func (g *Gateway) checkHolder(ctx context.Context, c *Call) error {
	err := g.recognise(ctx, func() error { return g.resolve(ctx, c.issue()) })
	if isUnauthorized(err) {
		return errBadLink
	}
	return err
}

// isUnauthorized tells a verdict on a credential from a failure to reach one.
func isUnauthorized(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Status == http.StatusUnauthorized
}
