package monorepo

import (
	"bufio"
	"encoding/binary"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
)

// tap is a proxy that adds up what passes through it. It charges the server's CPU only while a request
// is open, because a client may work for a minute on an answer, and even idle nodes use some.
type tap struct {
	proxy *httputil.ReverseProxy
	cpu   func() time.Duration

	mu        sync.Mutex
	idle      *sync.Cond
	open      int
	cpuAtOpen time.Duration
	sum       Cost
}

func newTap(server *url.URL, cpu func() time.Duration) *tap {
	t := &tap{cpu: cpu, proxy: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: server.Scheme, Host: server.Host})}
	t.idle = sync.NewCond(&t.mu)
	t.proxy.Transport = &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	t.proxy.ErrorLog = log.New(io.Discard, "", 0) // the client reports the failure
	t.proxy.ModifyResponse = func(response *http.Response) error {
		findPack := noPack
		if strings.HasSuffix(response.Request.URL.Path, "/git-upload-pack") {
			findPack = fetchedPack
		}
		response.Body = t.watch(response.Body, findPack)
		return nil
	}
	return t
}

func (t *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	t.enter()
	defer t.leave()
	findPack := noPack
	if strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
		findPack = pushedPack
	}
	_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/1.1 has it
	r.Body = t.watch(r.Body, findPack)
	t.proxy.ServeHTTP(w, r)
}

func (t *tap) enter() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == 0 {
		t.cpuAtOpen = t.cpu()
	}
	t.open++
}

func (t *tap) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open--
	if t.open == 0 {
		t.sum.CPUSeconds += (t.cpu() - t.cpuAtOpen).Seconds()
		t.idle.Broadcast()
	}
}

// take waits for open requests to end, and returns what has passed since it was last called.
func (t *tap) take() Cost {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.open > 0 {
		t.idle.Wait()
	}
	sum := t.sum
	t.sum = Cost{}
	return sum
}

// watch counts a body's bytes, and the objects in its pack. It reads ahead as far as the pack's header.
func (t *tap) watch(body io.ReadCloser, findPack func(*bufio.Reader) io.Reader) io.ReadCloser {
	counted := io.TeeReader(body, byteCounter{t})
	var ahead strings.Builder
	var header [12]byte
	if pack := findPack(bufio.NewReader(io.TeeReader(counted, &ahead))); pack != nil {
		if _, err := io.ReadFull(pack, header[:]); err == nil {
			t.mu.Lock()
			t.sum.Objects += int64(binary.BigEndian.Uint32(header[8:]))
			t.mu.Unlock()
		}
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(strings.NewReader(ahead.String()), counted), body}
}

type byteCounter struct{ *tap }

func (c byteCounter) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sum.Bytes += int64(len(p))
	return len(p), nil
}

func noPack(*bufio.Reader) io.Reader { return nil }

func fetchedPack(answer *bufio.Reader) io.Reader {
	for in := protocol.NewReader(answer); ; {
		if _, line, err := in.Line(); err != nil {
			return nil
		} else if string(line) == "packfile" {
			return protocol.NewSidebandReader(in, io.Discard)
		}
	}
}

func pushedPack(request *bufio.Reader) io.Reader {
	for in := protocol.NewReader(request); ; {
		if next, err := request.Peek(4); err != nil {
			return nil
		} else if string(next) == "PACK" {
			return request
		}
		if _, _, err := in.Line(); err != nil {
			return nil
		}
	}
}
