// Package lyingbucket is a proxy that makes a sound S3 engine misbehave, in the ways that real ones do.
package lyingbucket

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"
)

// Fault is one way to misbehave.
type Fault string

// The faults. The three that lie touch only packs, so that the bucket passes every other check.
const (
	Honest Fault = "honest"
	// Drop acknowledges the upload of a pack, and does not store it.
	Drop Fault = "drop"
	// Flip stores a pack with the first bit of its first byte changed, for as long as the Proxy runs.
	Flip Fault = "flip"
	// Cut ends each download of a pack after half of its bytes, unless it has only a few.
	Cut Fault = "cut"
	// Hang answers no request until the fault ends, and then carries them all out.
	Hang Fault = "hang"
	// Slow delays every request by SlowDelay.
	Slow Fault = "slow"
	// Refuse answers every request with 503.
	Refuse Fault = "refuse"
	// Dated is an engine from before the newer checksums, behind a front end that rewrites Accept-Encoding. It refuses
	// a deletion without an MD5, and a request that has signed that header.
	Dated Fault = "dated"
)

const (
	// SlowDelay is what Slow adds to a request.
	SlowDelay = 2 * time.Second
	// uncutBytes is the size of the longest body that Cut lets through.
	uncutBytes = 4 << 10
)

// Proxy stands in front of one engine. It is safe for concurrent use.
type Proxy struct {
	// Endpoint is what to give clients in place of the engine's.
	Endpoint string

	engine *httputil.ReverseProxy

	mu    sync.Mutex
	fault Fault
	// ended is closed when the present fault ends.
	ended   chan struct{}
	struck  int
	flipped map[string]bool
}

// Start runs an honest Proxy for the engine at an endpoint, until the test ends.
func Start(t testing.TB, endpoint string) *Proxy {
	t.Helper()
	target, err := url.Parse(endpoint)
	if err != nil {
		t.Fatal(err)
	}
	p := &Proxy{fault: Honest, ended: make(chan struct{}), flipped: map[string]bool{}}
	p.engine = httputil.NewSingleHostReverseProxy(target) // It keeps the Host header, which is signed.
	p.engine.ModifyResponse = p.spoil
	p.engine.FlushInterval = -1
	p.engine.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(p.serve))
	t.Cleanup(func() {
		p.Set(Honest)
		server.CloseClientConnections()
		server.Close()
	})
	p.Endpoint = server.URL
	return p
}

// Set ends the present fault, and begins another.
func (p *Proxy) Set(fault Fault) {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.ended)
	p.fault, p.ended, p.struck = fault, make(chan struct{}), 0
}

// Struck returns how many requests the present fault has affected.
func (p *Proxy) Struck() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.struck
}

// choose returns the fault that affects a request, and a channel that is closed when that fault ends.
func (p *Proxy) choose(r *http.Request) (Fault, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.fault == Honest, p.fault == Cut, (p.fault == Drop || p.fault == Flip) && !storesPack(r):
		return Honest, nil
	case p.fault == Dated && suitsDatedEngine(r):
		return Honest, nil
	case p.fault == Flip:
		p.flipped[r.URL.Path] = true
	}
	p.struck++
	return p.fault, p.ended
}

func suitsDatedEngine(r *http.Request) bool {
	if r.URL.Query().Has("delete") && r.Header.Get("Content-MD5") == "" {
		return false
	}
	signed := r.Header.Get("Authorization")
	return !strings.Contains(signed, "accept-encoding") && !strings.Contains(signed, "x-amz-checksum")
}

func isPack(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, ".pack") }

// storesPack reports whether a request uploads a whole pack, or completes the upload of its parts.
func storesPack(r *http.Request) bool {
	multipart := r.URL.Query().Has("uploadId")
	return isPack(r) && (r.Method == http.MethodPut && !multipart || r.Method == http.MethodPost && multipart)
}

func (p *Proxy) serve(w http.ResponseWriter, r *http.Request) {
	switch fault, ended := p.choose(r); fault {
	case Drop:
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodPost {
			fmt.Fprint(w, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
		}
		return
	case Refuse:
		http.Error(w, "<Error><Code>ServiceUnavailable</Code></Error>", http.StatusServiceUnavailable)
		return
	case Dated:
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		return
	case Hang:
		<-ended
	case Slow:
		select {
		case <-ended:
		case <-time.After(SlowDelay):
		}
	case Honest, Flip, Cut:
	}
	p.engine.ServeHTTP(w, r)
}

// spoil changes the engine's answer to a download. An engine would refuse an upload that was changed
// on its way, so a flipped bit is shown here.
func (p *Proxy) spoil(answer *http.Response) error {
	r := answer.Request
	if r.Method != http.MethodGet || !isPack(r) || answer.StatusCode >= http.StatusMultipleChoices {
		return nil
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	span := r.Header.Get("Range")
	if p.flipped[r.URL.Path] && len(body) > 0 && (span == "" || strings.HasPrefix(span, "bytes=0-")) {
		body[0] ^= 1
	}
	if p.fault == Cut && len(body) > uncutBytes {
		body = body[:len(body)/2]
		p.struck++
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}
