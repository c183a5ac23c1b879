package api

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/maintain"
)

func TestALongPurgeKeepsItsClientWaiting(t *testing.T) {
	defer func(every time.Duration) { blankEvery = every }(blankEvery)
	blankEvery = 0
	n := start(t, nil)
	n.force("refs/heads/twin", n.commit("refs/heads/leak", n.First, writing("a", "secret")).Commit)
	var text []byte
	tap := roundTripper(func(r *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(r)
		if err == nil {
			text, err = io.ReadAll(response.Body)
			response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(text))
		}
		return response, err
	})
	var purged Purge
	err := (&Client{URL: n.url, Token: n.admin, Transport: tap}).Do(t.Context(), "POST", "/repos/demo/purge/refs/heads/leak", nil, &purged)
	if err != nil || purged.Unsure != "" || !slices.Equal(purged.Refs, []maintain.Holder{{Ref: "refs/heads/twin"}}) || text[0] != ' ' {
		t.Errorf("the answer is %q: %v", text, err)
	}
}
