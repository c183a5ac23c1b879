package express

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"
)

const get, post = "GET /a?b=c HTTP/1.1\r\nHost: h\r\n", "POST /a HTTP/1.1\r\nHost: h\r\n"

var heads = map[string]bool{
	get + "accept:  */* ":                           true,
	get + "Connection: close":                       true,
	post + "Content-Length: 3":                      true,
	post + "Content-Length: +3":                     false,
	post + "Content-Length : 3":                     false,
	post + "Content-Length: 3\r\ncontent-length: 4": false,
	post + "transfer-encoding: chunked":             false,
	post + "A: b\nContent-Length: 3":                false,
	post + "A: b\r\n Content-Length: 3":             false,
	post + "Expect: 100-continue":                   false,
	get + "Host: other":                             false,
	"GET /a HTTP/1.1\r\nA: b":                       false,
	"GET /a HTTP/1.0\r\nHost: h":                    false,
	"GET /a b HTTP/1.1\r\nHost: h":                  false,
	"GET http://other/a HTTP/1.1\r\nHost: h":        false,
	"HEAD /a HTTP/1.1\r\nHost: h":                   false,
}

func FuzzAPlainHeadMeansTheSameToNetHTTP(f *testing.F) {
	for head := range heads {
		f.Add(head)
	}
	f.Fuzz(func(t *testing.T, head string) {
		ours := &http.Request{Header: http.Header{}}
		plain := parse(ours, head, make([]string, maxFields))
		if want, known := heads[head]; known && plain != want {
			t.Fatalf("%q is plain: %v", head, plain)
		} else if !plain {
			return
		}
		in := bufio.NewReader(strings.NewReader(head + "\r\n\r\n"))
		theirs, err := http.ReadRequest(in)
		if err != nil || in.Buffered() > 0 {
			t.Fatalf("net/http leaves %d bytes of %q: %v", in.Buffered(), head, err)
		}
		meaning := func(r *http.Request) []any {
			r.Header.Del("Cache-Control") // which net/http infers from Pragma
			return []any{r.Method, r.URL, r.Host, r.Header, r.ContentLength, r.Close}
		}
		if !reflect.DeepEqual(meaning(ours), meaning(theirs)) {
			t.Errorf("%q means %v, and to net/http %v", head, meaning(ours), meaning(theirs))
		}
	})
}

// dial starts a server that takes every path but /other, and connects to it.
func dial(t *testing.T, handler http.HandlerFunc) (*Server, net.Conn) {
	s := &Server{Takes: func(r *http.Request) bool { return r.URL.Path != "/other" }, Server: &http.Server{
		Handler: handler, ReadHeaderTimeout: time.Minute, ReadTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: time.Hour,
		ConnContext: WithProbes,
		ConnState:   func(net.Conn, http.ConnState) {},
	}}
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	go s.Serve(listener)
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close(); conn.Close() })
	return s, conn
}

// answers returns the bodies that come before the server hangs up.
func answers(conn net.Conn) string {
	var bodies []string
	for in := bufio.NewReader(conn); ; {
		answer, err := http.ReadResponse(in, nil)
		if err != nil {
			return strings.Join(bodies, ", ")
		}
		body, err := io.ReadAll(answer.Body)
		if answer.Body.Close(); err != nil {
			body = []byte("cut short")
		}
		bodies = append(bodies, string(body))
	}
}

func TestEachRequestIsAnsweredOnceAndInOrderWhoeverServesIt(t *testing.T) {
	const last = get + "Connection: close\r\n\r\n"
	with := func(path string) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(last), last)
	}
	for sent, want := range map[string]string{
		post + "Content-Length: 2\r\n\r\nab":                                          "express ab, express ",
		get + "\r\n" + post + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n": "express , net/http a, net/http ",
		"GET /other HTTP/1.1\r\nHost: h\r\n\r\n":                                      "net/http , net/http ",
		with("/unread"):                                                               "",
		with("/short"):                                                                "cut short",
		with("/panic"):                                                                "cut short",
	} {
		_, conn := dial(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/unread":
				return
			case "/short":
				w.Header().Set("Content-Length", "100")
			case "/panic":
				defer panic(http.ErrAbortHandler)
			}
			body, _ := io.ReadAll(r.Body)
			_, ours := w.(*response)
			fmt.Fprintf(w, "%s %s", map[bool]string{true: "express", false: "net/http"}[ours], body)
		})
		io.WriteString(conn, sent+last)
		if got := answers(conn); got != want {
			t.Errorf("%q was answered %q, not %q", sent, got, want)
		}
	}
}

func TestShutdownWaitsForAnAnswerAndNotForAnIdleClient(t *testing.T) {
	steps := make(chan struct{})
	s, conn := dial(t, func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, "begun")
		<-steps
		<-steps
		io.WriteString(w, " and ended")
	})
	io.WriteString(conn, get+"\r\n")
	steps <- struct{}{}
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if s.Shutdown(brief) == nil {
		t.Error("it did not wait")
	}
	steps <- struct{}{}
	if err, got := s.Shutdown(t.Context()), answers(conn); err != nil || got != "begun and ended" {
		t.Errorf("the client got %q: %v", got, err)
	}
}
