package api

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
)

// Client calls the API of any one node.
type Client struct {
	// URL is the node's, such as https://git.example.com.
	URL   string
	Token string
	// Transport, if not nil, replaces the default.
	Transport http.RoundTripper

	// doublings is how often its patience with a silent node has been doubled.
	doublings atomic.Int32
}

// ErrNotTheAPI ends a call whose answer did not come from the API, as when a node has no such route.
var ErrNotTheAPI = errors.New("is that the URL of a node, with no path, and https:// if it has a certificate?")

// RepoPath is the path of a repository, or of something below it, as Do takes it.
func RepoPath(repo, rest string) string { return "/repos/" + url.PathEscape(repo) + rest }

// RefPath is the path of a ref, or of its part of a collection such as "/log".
func RefPath(repo, collection, ref string) string {
	return RepoPath(repo, collection+(&url.URL{Path: "/" + ref}).EscapedPath())
}

// IsNotFound reports whether a call was told that there is no such thing.
func IsNotFound(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return refused && refusal.Status == http.StatusNotFound
}

// Do sends in, unless it is nil, to a path below /api/v1 or to a whole path of GitHub's, and decodes the answer into out. A refusal
// is an *Error.
func (c *Client) Do(ctx context.Context, method, path string, in, out any) error {
	if method == http.MethodGet {
		return Persist(func() error { return c.doOnce(ctx, method, path, in, out) })
	}
	return c.doOnce(ctx, method, path, in, out)
}

func (c *Client) doOnce(ctx context.Context, method, path string, in, out any) error {
	body, err := c.Open(ctx, method, path, in)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(out); err != nil {
		return fmt.Errorf("reading the answer of %s: %w", c.URL, err)
	}
	return nil
}

// Open is Do for an answer that is a stream. If in is an io.Reader, it is sent as it is, and so only once. Any other write says
// which state it is meant for (premise.go).
func (c *Client) Open(ctx context.Context, method, path string, in any) (io.ReadCloser, error) {
	if _, isStream := in.(io.Reader); isStream || method == http.MethodGet {
		return c.open(ctx, method, path, "", in)
	}
	premise := noPremise
	for range maxPremises {
		body, err := c.open(ctx, method, path, premise, in)
		refusal, refused := errors.AsType[*Error](err)
		if !refused || refusal.premise == "" {
			return body, err
		}
		premise = refusal.premise
	}
	return c.open(ctx, method, path, "", in)
}

func (c *Client) open(ctx context.Context, method, path, premise string, in any) (io.ReadCloser, error) {
	body, isStream := in.(io.Reader)
	contentType := "application/octet-stream"
	if !isStream {
		var text bytes.Buffer
		if in != nil {
			if err := json.NewEncoder(&text).Encode(in); err != nil {
				return nil, err
			}
		}
		body, contentType = &text, "application/json"
	}
	if !strings.HasPrefix(path, gitHubRoot) {
		path = "/api/v1" + path
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", contentType)
	if premise != "" {
		request.Header.Set(premiseHeader, premise)
	}
	response, err := c.send(request)
	if _, private := errors.AsType[x509.UnknownAuthorityError](err); private {
		return nil, fmt.Errorf("%w; to trust a private authority, set SSL_CERT_FILE to its certificate", err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot reach the node: %w", err)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated {
		return response.Body, nil
	}
	defer response.Body.Close()
	refusal := &Error{Status: response.StatusCode, premise: response.Header.Get(premiseHeader)}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	var asGitHub gitHubError
	switch {
	case json.Unmarshal(text, refusal) == nil && refusal.Message != "":
		return nil, refusal
	case json.Unmarshal(text, &asGitHub) == nil && asGitHub.Message != "":
		refusal.Message, refusal.RequestID = asGitHub.Message, response.Header.Get("X-Request-Id")
		for _, detail := range asGitHub.Errors {
			refusal.Message = detail.Message
		}
		return nil, refusal
	case response.StatusCode == http.StatusServiceUnavailable: // from a node that is starting, or a load balancer
		return nil, fmt.Errorf("%s is unavailable: %.1000q", c.URL, bytes.TrimSpace(text))
	}
	return nil, fmt.Errorf("%s answered %q; %w", c.URL, response.Status, ErrNotTheAPI)
}
