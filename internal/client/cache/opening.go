package cache

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/recipe"
)

const (
	// maxOpenings bounds the pairs of a token and a repository that are remembered, and maxOpeningBytes each (I7).
	maxOpenings, maxOpeningBytes = 1 << 17, 1 << 10
	refreshTimeout               = 30 * time.Second

	advertisementType = "application/x-git-upload-pack-advertisement"
)

// openings is a transport in front of home. It answers the requests with which Git opens a command, and which tell it nothing of any ref:
//
//   - one with no token, which is always challenged;
//   - the empty one before a large push;
//   - and that for the capabilities of version 2. Those show that a repository exists, so they are repeated only to a token
//     that home has given them to. Home is asked again meanwhile, and they are forgotten unless it agrees.
type openings struct {
	home       *home
	known      *otter.Cache[string, opening]
	refreshing singleflight.Group
}

type opening struct {
	capabilities string
	until        time.Time
}

func newOpenings(home *home) *openings {
	return &openings{home: home, known: otter.Must(&otter.Options[string, opening]{MaximumSize: maxOpenings})}
}

// RoundTrip implements http.RoundTripper.
func (o *openings) RoundTrip(r *http.Request) (*http.Response, error) {
	repo, isAdvertisement := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, o.home.url.Path), "/info/refs")
	isAdvertisement = isAdvertisement && r.Method == http.MethodGet && !strings.HasPrefix(repo, "/api/v")
	asksCapabilities := r.URL.RawQuery == "service="+serviceFetch && protocol.Version(r.Header.Get("Git-Protocol")) == 2
	hasToken := r.Header.Get("Authorization") != ""
	switch {
	case isAdvertisement && !hasToken:
		answer := answerOf(r, "text/plain", "a token is needed: give it as the password, with any user name, or as a bearer token\n")
		answer.StatusCode = http.StatusUnauthorized
		answer.Header.Set("WWW-Authenticate", `Basic realm="Coppice"`)
		return answer, nil
	case postsTo(r, servicePush) && hasToken && r.ContentLength == int64(len("0000")): // No command is as short.
		return answerOf(r, "application/x-git-receive-pack-result", ""), nil
	case isAdvertisement && asksCapabilities:
		if url, err := cluster.ParseRepoURL(repo); err == nil {
			return o.capabilities(r, openingKey(r, url.Repo))
		}
	}
	return o.home.RoundTrip(r)
}

func answerOf(r *http.Request, contentType, text string) *http.Response {
	return &http.Response{
		Request: r, StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(text)),
		Header: http.Header{"Content-Type": {contentType}, "Content-Length": {strconv.Itoa(len(text))}, "Cache-Control": {"no-cache"}},
	}
}

// openingKey leaves out the user name, which is free, and keeps no token.
func openingKey(r *http.Request, repo string) string {
	token := r.Header.Get("Authorization")
	if _, password, _ := r.BasicAuth(); password != "" && password != "x-oauth-basic" {
		token = password
	}
	sum := sha256.Sum256([]byte(token + "\n" + repo))
	return string(sum[:])
}

func (o *openings) capabilities(r *http.Request, key string) (*http.Response, error) {
	known, _ := o.known.GetIfPresent(key)
	if !time.Now().Before(known.until) {
		return o.ask(r, key)
	}
	again := r.Clone(context.WithoutCancel(r.Context()))
	o.refreshing.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(again.Context(), refreshTimeout)
		defer cancel()
		answer, err := o.ask(again.WithContext(ctx), key)
		if err != nil {
			return nil, err
		}
		return nil, answer.Body.Close()
	})
	return answerOf(r, advertisementType, known.capabilities), nil
}

// ask asks home, and remembers or forgets.
func (o *openings) ask(r *http.Request, key string) (*http.Response, error) {
	answer, err := o.home.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	seconds, _ := strconv.Atoi(answer.Header.Get(recipe.LastingHeader)) // With none, it does not last.
	lasts := answer.StatusCode == http.StatusOK && seconds > 0
	isPlain := answer.ContentLength > 0 && answer.ContentLength <= maxOpeningBytes && answer.Header.Get("Content-Encoding") == ""
	if !lasts || !isPlain {
		o.known.Invalidate(key)
		return answer, nil
	}
	defer answer.Body.Close()
	capabilities, err := io.ReadAll(answer.Body)
	if err != nil {
		return nil, err
	}
	o.known.Set(key, opening{string(capabilities), time.Now().Add(time.Duration(seconds) * time.Second)})
	return answerOf(r, advertisementType, string(capabilities)), nil
}
