package cache

import (
	"io"
	"net/http"
	"strconv"
	"strings"
)

// openings is a transport in front of home. It answers two requests with which Git opens a command, and which home always answers
// alike: one with no token, which is challenged, and the empty one before a large push.
//
// The capabilities come from home each time. They name the object format, and are where Git heeds a 401 or a 429.
type openings struct{ home *home }

// RoundTrip implements http.RoundTripper.
func (o openings) RoundTrip(r *http.Request) (*http.Response, error) {
	repo, isAdvertisement := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, o.home.url.Path), "/info/refs")
	isAdvertisement = isAdvertisement && r.Method == http.MethodGet && !strings.HasPrefix(repo, "/api/v")
	hasToken := r.Header.Get("Authorization") != ""
	switch {
	case isAdvertisement && !hasToken:
		answer := answerOf(r, "text/plain", "a token is needed: give it as the password, with any user name, or as a bearer token\n")
		answer.StatusCode = http.StatusUnauthorized
		answer.Header.Set("WWW-Authenticate", `Basic realm="Coppice"`)
		return answer, nil
	case postsTo(r, servicePush) && hasToken && r.ContentLength == int64(len("0000")): // No command is as short.
		return answerOf(r, "application/x-git-receive-pack-result", ""), nil
	}
	return o.home.RoundTrip(r)
}

func answerOf(r *http.Request, contentType, text string) *http.Response {
	return &http.Response{
		Request: r, StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(text)),
		Header: http.Header{"Content-Type": {contentType}, "Content-Length": {strconv.Itoa(len(text))}, "Cache-Control": {"no-cache"}},
	}
}
