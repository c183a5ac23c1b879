// Package load checks the load generator against a recent Git, and guards what its loads cost a cluster.
package load

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/recent"
)

// tracer serves a repository with stock Git, and keeps the requests of each connection.
type tracer struct {
	t     *testing.T
	url   string
	stock http.Handler

	mu       sync.Mutex
	commands map[net.Conn][]string
}

type connectionKey struct{}

func newTracer(t *testing.T) *tracer {
	stock, err := bench.Stock(t.TempDir(), "secret")
	if err != nil {
		t.Fatal(err)
	}
	tr := &tracer{t: t, stock: stock, commands: map[net.Conn][]string{}}
	server := httptest.NewUnstartedServer(tr)
	server.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.Start()
	t.Cleanup(server.Close)
	tr.url = strings.Replace(server.URL, "//", "//me:secret@", 1) + "/demo.git"
	return tr
}

func (tr *tracer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	connection := r.Context().Value(connectionKey{}).(net.Conn)
	tr.mu.Lock()
	tr.commands[connection] = append(tr.commands[connection], tr.describe(r, body))
	tr.mu.Unlock()
	tr.stock.ServeHTTP(w, r)
}

// take returns the distinct commands since it was last called.
func (tr *tracer) take() (commands []string) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	for requests := range maps.Values(tr.commands) {
		commands = append(commands, strings.Join(requests, "\n"))
	}
	clear(tr.commands)
	slices.Sort(commands)
	return slices.Compact(commands)
}

var (
	someID     = regexp.MustCompile(`[0-9a-f]{40}`)
	someBranch = regexp.MustCompile(`(agents/[^/]+/|codex/\S*)(task|old)-\d+`)
	someSystem = regexp.MustCompile(`(git/[\d.]+)-\w+`)
)

// describe keeps all of a request but its ids, its branch's name, its pack, and how many lines of each kind it has. Of the headers,
// it leaves out those that vary with the machine. What Git accepts as an encoding depends on how curl was built.
func (tr *tracer) describe(r *http.Request, body []byte) string {
	header := r.Header.Clone()
	for _, name := range []string{"Content-Length", "Content-Encoding", "Accept-Encoding", "Accept-Language", "Authorization"} {
		header.Del(name)
	}
	compressed := r.Header.Get("Content-Encoding") == "gzip"
	if compressed {
		zipped, err := gzip.NewReader(bytes.NewReader(body))
		if err == nil {
			body, err = io.ReadAll(zipped)
		}
		if err != nil {
			tr.t.Error(err)
		}
	}
	if strings.HasSuffix(r.URL.Path, "upload-pack") && compressed != (len(body) > 1024) {
		tr.t.Errorf("%s sent %d bytes, and compressed them: %v", r.UserAgent(), len(body), compressed)
	}
	if haves := bytes.Count(body, []byte("have ")); haves > 16 && r.Header.Get("Git-Protocol") != "" {
		tr.t.Errorf("%s sent %d haves", r.UserAgent(), haves)
	}
	_, _, authorized := r.BasicAuth()
	text := fmt.Sprintf("%s %s authorized=%v %v %q", r.Method, r.URL, authorized, header, packetsOf(body))
	return someSystem.ReplaceAllString(text, "$1")
}

// packetsOf sorts the lines of each section, since their order means nothing.
func packetsOf(body []byte) (sections [][]string) {
	var lines []string
	for len(body) > 0 && !bytes.HasPrefix(body, []byte("PACK")) {
		size, _ := strconv.ParseUint(string(body[:4]), 16, 16)
		if size < 4 {
			slices.Sort(lines)
			sections, lines, body = append(sections, append(slices.Compact(lines), string(body[:4]))), nil, body[4:]
			continue
		}
		line := strings.TrimSuffix(string(body[4:size]), "\n")
		line = someID.ReplaceAllString(strings.ReplaceAll(line, strings.Repeat("0", 40), "ZERO"), "ID")
		lines, body = append(lines, someBranch.ReplaceAllString(line, "BRANCH")), body[size:]
	}
	if len(body) > 0 {
		sections = append(sections, []string{"PACK"})
	}
	return sections
}

// commandsOfGit runs the commands that the loads stand for, and returns the name of each by what it sent.
func commandsOfGit(t *testing.T) map[string]string {
	const branch = "agents/ann/task-1"
	tr, author, reader := newTracer(t), gittest.New(t), gittest.New(t)
	commit := func() string {
		author.Write("file", []byte(time.Now().String()))
		return author.Commit()
	}
	move := func(ref string) string {
		id := commit()
		author.Run("push", "--force", "origin", "HEAD:refs/heads/"+ref)
		return id
	}
	names := map[string]string{}
	trace := func(name string, clone *gittest.Repo, args ...string) {
		tr.take()
		clone.Run(args...)
		sent := tr.take()
		if len(sent) != 1 {
			t.Fatalf("%s made %d connections", name, len(sent))
		}
		names[sent[0]] = name
	}
	author.Run("remote", "add", "origin", tr.url)
	reader.Run("remote", "add", "origin", tr.url)
	move("main")
	reader.Run("fetch", "origin")
	reader.Run("checkout", "-B", "main", "--track", "origin/main")

	commit()
	trace("a first push", author, "push", "origin", "HEAD:refs/heads/"+branch)
	commit()
	trace("a push", author, "push", "origin", "HEAD:refs/heads/"+branch)
	trace("a fetch by name", reader, "fetch", "origin", branch)
	trace("a fetch by name of nothing new", reader, "fetch", "origin", branch)
	trace("a fetch by id", reader, "fetch", "origin", move(branch))
	move(branch)
	trace("a fetch into a ref", reader, "fetch", "origin", branch+":copy")
	move("main")
	trace("a fetch of trunk", reader, "fetch", "origin", "main")
	trace("a fetch of trunk of nothing new", reader, "fetch", "origin", "main")
	move("main")
	trace("a fetch of trunk into a ref", reader, "fetch", "origin", "main:other")
	move(branch)
	trace("a plain fetch", reader, "fetch")
	trace("a plain fetch of nothing new", reader, "fetch")
	trace("a deletion", author, "push", "origin", "--delete", branch)
	commit()
	trace("a push to trunk", author, "push", "origin", "HEAD:main")
	return names
}

func TestTheLoadsSendOnlyWhatGitSends(t *testing.T) {
	recent.Use(t)
	names := commandsOfGit(t)
	for _, load := range []struct {
		ordinary bool
		sends    []string
	}{
		{false, []string{"a first push", "a push", "a deletion", "a fetch into a ref", "a fetch of trunk into a ref"}},
		{true, []string{"a first push", "a push", "a deletion", "a fetch by name", "a fetch by id", "a fetch of trunk", "a plain fetch"}},
	} {
		tr, c := newTracer(t), bench.Defaults()
		c.Ordinary, c.Timeout, c.Files, c.Users, c.Own, c.Finish, c.Fetches = load.ordinary, 2*time.Minute, 50, 5, 2, 0.4, 2
		c.Rate = 5 // So one push in five is followed by one to trunk.
		if err := c.AddURL(tr.url); err != nil {
			t.Fatal(err)
		}
		player, err := bench.NewPlayer(t.Context(), c)
		if err != nil {
			t.Fatal(err)
		}
		tr.take()
		for unseen, rounds := load.sends, 0; len(unseen) > 0 || rounds < 2; rounds++ {
			if result := player.Play(20); len(result.Errors) > 0 || result.OwnRefs.Missing > 0 || rounds == 30 {
				t.Fatalf("the load has yet to send %q, and went so:\n%v", unseen, result)
			}
			for _, sent := range tr.take() {
				if names[sent] == "" {
					t.Fatalf("the load sent:\n%s\n\nGit sends only:\n%s", sent, strings.Join(slices.Sorted(maps.Keys(names)), "\n\n"))
				}
				unseen = slices.DeleteFunc(unseen, func(name string) bool { return name == names[sent] })
			}
		}
	}
}
