package express

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestTLSSaysFarewellOnlyToAClientThatHasNot(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	s := &Server{Takes: func(*http.Request) bool { return true }, Server: &http.Server{
		Handler:   http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "0") }),
		TLSConfig: keys.TLS, ReadHeaderTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: time.Hour,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
		ConnState:   func(net.Conn, http.ConnState) {},
	}}
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	go s.Serve(listener)
	defer s.Close()

	for _, clientCloses := range []bool{true, false} {
		conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, get+"\r\n")
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		if date, err := http.ParseTime(answer.Header.Get("Date")); err != nil || time.Since(date).Abs() > time.Minute {
			t.Errorf("the answer is dated %v: %v", date, err)
		}
		if clientCloses {
			conn.CloseWrite()
			if rest, _ := io.ReadAll(conn.NetConn()); len(rest) > 0 {
				t.Errorf("%d bytes followed the client's farewell", len(rest))
			}
			continue
		}
		io.WriteString(conn, get+"Connection: close\r\n\r\n")
		if records := countRecords(conn.NetConn()); records != 2 {
			t.Errorf("the last answer and the farewell took %d records", records)
		}
	}
}

func countRecords(socket net.Conn) (records int) {
	for rest, _ := io.ReadAll(socket); len(rest) > 0; records++ {
		rest = rest[5+int(rest[3])<<8+int(rest[4]):]
	}
	return records
}

func TestTheDateMovesOn(t *testing.T) {
	for _, second := range []int64{7, 7, 8, 7} {
		at := time.Unix(second, 5)
		if got, want := dateOf(at), at.UTC().Format(http.TimeFormat); got != want {
			t.Errorf("%s is not %s", got, want)
		}
	}
}
