// Package remote makes the requests of an unconfigured stock Git client, at a small part of its
// cost: a new connection for each command, the 401, the advertisement, ls-refs and negotiation.
package remote

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/git/protocol"
)

const (
	agent = "git/2.56.0-Linux"

	// postBufferBytes is the size above which Git probes the server, and then sends in chunks.
	postBufferBytes = 1<<20 - 64<<10
	// plainBytes is the size above which Git compresses a request of a fetch.
	plainBytes      = 1 << 10
	readBufferBytes = 16 << 10
	dialTimeout     = 2 * time.Second
)

// Caller is whom a session speaks for.
type Caller struct {
	User, Token string
	// Key takes the place of Token for a URL of SSH.
	Key ssh.Signer
	// From, if not nil, is the address that it calls from.
	From net.IP
}

// Session is the connection of one Git command. What it returns is valid until its next request.
type Session struct {
	urls     []*url.URL
	at       int
	caller   Caller
	deadline time.Time
	// scattered moves the session to another node before each request that has a body.
	scattered bool

	// offered is what the server's last advertisement said it can do.
	offered protocol.Capabilities

	authorization string // empty until the server has asked
	conn          net.Conn
	reader        *bufio.Reader
	head          bytes.Buffer
	reply         *reply // nil while it waits for one
	// command is the input of the service that runs over SSH.
	command io.WriteCloser
}

var sessions = sync.Pool{New: func() any { return &Session{reader: bufio.NewReaderSize(nil, readBufferBytes)} }}

// Open starts a command against the repository at urls[first]. Like curl with a name that has several
// addresses, it goes on to the next only if it cannot connect.
func Open(urls []*url.URL, first int, caller Caller, deadline time.Time) *Session {
	s := sessions.Get().(*Session)
	s.urls, s.at, s.caller, s.deadline = urls, first, caller, deadline
	s.authorization, s.scattered, s.offered = "", false, nil
	return s
}

// Node is the address that the session speaks to.
func (s *Session) Node() string { return s.urls[s.at].Host }

// Close ends the command. The session and all that it returned must not be used again.
func (s *Session) Close() {
	s.hangUp()
	s.dropReply()
	s.reader.Reset(nil)
	sessions.Put(s)
}

func (s *Session) dropReply() {
	if s.reply != nil {
		s.reply.release()
		s.reply = nil
	}
}

func (s *Session) hangUp() {
	s.endCommand()
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

func (s *Session) dial() (err error) {
	// A generator opens connections faster than a real client could, so it must leave no TIME_WAIT.
	dialer := net.Dialer{Timeout: dialTimeout, Deadline: s.deadline, KeepAlive: -1}
	if s.caller.From != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: s.caller.From}
	}
	for range s.urls {
		u := s.urls[s.at]
		address := u.Host
		if u.Port() == "" {
			address = net.JoinHostPort(u.Hostname(), u.Scheme)
		}
		if s.conn, err = dialer.Dial("tcp", address); err == nil {
			err = errors.Join(s.conn.(*net.TCPConn).SetLinger(0), s.conn.SetDeadline(s.deadline))
			if u.Scheme == "https" {
				// Like curl, it takes a ticket for resuming the session, and forgets that when the command ends.
				s.conn = tls.Client(s.conn, &tls.Config{ServerName: u.Hostname(), ClientSessionCache: tls.NewLRUClientSessionCache(1)})
			}
			s.reader.Reset(s.conn)
			return err
		}
		s.at = (s.at + 1) % len(s.urls)
	}
	return err
}

// advertisement begins a command. It also returns the advertisement's size before any compression.
func (s *Session) advertisement(service string) (advertised *protocol.Advertisement, size int, err error) {
	reply, err := s.request(service)
	if err == nil {
		advertised, err = protocol.ReadAdvertisement(reader(reply))
	}
	if err == nil {
		s.offered = advertised.Capabilities
	}
	return advertised, len(reply), err
}

// ifOffered returns those of some capabilities that the server has.
func (s *Session) ifOffered(wanted ...string) protocol.Capabilities {
	return slices.DeleteFunc(wanted, func(capability string) bool {
		name, _, _ := strings.Cut(capability, "=")
		return !s.offered.Has(name)
	})
}

// request sends a POST with the given body to a service, or with no body gets its advertisement.
func (s *Session) request(service string, body ...[]byte) ([]byte, error) {
	if s.urls[s.at].Scheme == "ssh" {
		return s.converse(service, body)
	}
	others := len(s.urls) - 1
	movesOn := s.scattered && body != nil
	if movesOn && others > 0 {
		s.hangUp()
		s.at = (s.at + 1 + rand.N(others)) % len(s.urls)
	}
	status, reply, err := s.exchange(service, body)
	asksForToken := status == http.StatusUnauthorized && s.authorization == ""
	if err == nil && asksForToken {
		s.authorization = base64.StdEncoding.EncodeToString([]byte(s.caller.User + ":" + s.caller.Token))
		status, reply, err = s.exchange(service, body)
	}
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s answered %s: %.200s", service, http.StatusText(status), bytes.TrimSpace(reply))
	}
	return reply, err
}

func (s *Session) exchange(service string, body [][]byte) (status int, _ []byte, err error) {
	s.dropReply()
	if s.conn == nil {
		if err := s.dial(); err != nil {
			return 0, nil, err
		}
	}
	message := s.frame(service, body)
	if _, secure := s.conn.(*tls.Conn); secure { // It would send each piece in a packet of its own.
		message = net.Buffers{slices.Concat(message...)}
	}
	if _, err := message.WriteTo(s.conn); err != nil {
		return 0, nil, err
	}
	response, err := http.ReadResponse(s.reader, nil)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if response.Close {
		defer s.hangUp()
	}
	s.reply = newReply()
	answer, err := s.reply.read(response.Body, response.Header.Get("Content-Encoding") == "gzip")
	if err != nil {
		s.hangUp() // or closing the body would read the rest
	}
	return response.StatusCode, answer, err
}

// frame wraps a body in the headers that Git sends.
func (s *Session) frame(service string, body [][]byte) net.Buffers {
	u, h := s.urls[s.at], &s.head
	path := strings.TrimSuffix(u.Path, "/")
	h.Reset()
	if body == nil {
		fmt.Fprintf(h, "GET %s/info/refs?service=%s HTTP/1.1\r\nAccept: */*\r\nPragma: no-cache\r\n", path, service)
	} else {
		fmt.Fprintf(h, "POST %s/%s HTTP/1.1\r\nContent-Type: application/x-%[2]s-request\r\n"+
			"Accept: application/x-%[2]s-result\r\n", path, service)
	}
	fmt.Fprintf(h, "Host: %s\r\nUser-Agent: %s\r\nAccept-Encoding: deflate, gzip\r\n", u.Host, agent)
	if s.authorization != "" {
		fmt.Fprintf(h, "Authorization: Basic %s\r\n", s.authorization)
	}
	if service == uploadPack {
		h.WriteString("Git-Protocol: version=2\r\n")
	}
	if service == uploadPack && length(body) > plainBytes {
		h.WriteString("Content-Encoding: gzip\r\n")
		body = [][]byte{compress(body)}
	}
	switch size := length(body); {
	case body == nil:
		h.WriteString("\r\n")
	case size > postBufferBytes:
		fmt.Fprintf(h, "Transfer-Encoding: chunked\r\n\r\n%x\r\n", size)
		return append(append(net.Buffers{h.Bytes()}, body...), []byte("\r\n0\r\n\r\n"))
	default:
		fmt.Fprintf(h, "Content-Length: %d\r\n\r\n", size)
	}
	return append(net.Buffers{h.Bytes()}, body...)
}

var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

func compress(pieces [][]byte) []byte {
	var out bytes.Buffer
	w := compressors.Get().(*gzip.Writer)
	defer compressors.Put(w)
	w.Reset(&out)
	_, _ = w.Write(slices.Concat(pieces...)) // a bytes.Buffer never fails
	_ = w.Close()
	return out.Bytes()
}

func length(pieces [][]byte) (bytes int) {
	for _, piece := range pieces {
		bytes += len(piece)
	}
	return bytes
}
