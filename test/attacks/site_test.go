package attacks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/test/devcluster"
)

const trunk = "refs/heads/main"

// site is a repository on a running cluster, as one credential sees it.
type site struct {
	testing.TB
	*pushtest.Client
	cluster     *devcluster.Cluster
	repo, token string
	// first is trunk's first commit.
	first object.ID
}

// newSite creates a repository with one commit, and returns it as the administrator sees it.
func newSite(t testing.TB, c *devcluster.Cluster, repo string) *site {
	s := &site{TB: t, Client: pushtest.NewClient(), cluster: c, repo: repo, token: c.Token}
	s.admin("repo", "create", repo)
	s.first = s.Commit(pushtest.Files{"README": "hello"})
	s.mustPush(trunk, object.ID{}, s.first, s.Pack(s.first))
	return s
}

func (s *site) admin(args ...string) string {
	out, err := s.cluster.Coppice(args...)
	if err != nil {
		s.Fatal(err)
	}
	return out
}

// as returns the site of a new token, whose holder has cloned trunk's first commit.
func (s *site) as(permission ...string) *site {
	other := *s
	other.token = s.admin(append([]string{"token", "create", "--repo", s.repo}, permission...)...)
	other.Client = pushtest.NewClient()
	other.Commit(pushtest.Files{"README": "hello"})
	return &other
}

// post starts a request at a node. The caller closes the answer.
func (s *site) post(ctx context.Context, node int, service string, body []byte) (io.ReadCloser, error) {
	return s.send(ctx, node, service, bytes.NewReader(body), "identity")
}

func (s *site) send(ctx context.Context, node int, service string, body io.Reader, encoding string) (io.ReadCloser, error) {
	url := s.cluster.Nodes[node%len(s.cluster.Nodes)].URL + "/" + s.repo + ".git/" + service
	method := http.MethodPost
	if strings.HasPrefix(service, "info/") {
		method = http.MethodGet
	}
	request, _ := http.NewRequestWithContext(ctx, method, url, body)
	request.Header.Set("Content-Encoding", encoding)
	request.SetBasicAuth("user", s.token)
	request.Header.Set("Git-Protocol", "version=2")
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s: %s", response.Status, text)
	}
	return response.Body, nil
}

// ask makes a request and reads all of its answer.
func (s *site) ask(ctx context.Context, node int, service string, body []byte) ([]byte, error) {
	answer, err := s.post(ctx, node, service, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

func encode(write func(*protocol.Writer)) []byte {
	var out bytes.Buffer
	w := protocol.NewWriter(&out)
	write(w)
	w.Send()
	return out.Bytes()
}

// push returns the first refusal, if there is any.
func (s *site) push(ctx context.Context, node int, pack []byte, updates ...protocol.Update) error {
	request := protocol.PushRequest{Updates: updates, Capabilities: protocol.Capabilities{"report-status", "side-band-64k"}}
	answer, err := s.ask(ctx, node, "git-receive-pack", append(encode(request.Write), pack...))
	if err != nil {
		return err
	}
	band := protocol.NewSidebandReader(protocol.NewReader(bytes.NewReader(answer)), io.Discard)
	report, err := protocol.ReadReport(protocol.NewReader(band))
	if err != nil {
		return err
	}
	for _, result := range report.Results {
		if result.Reason != "" {
			return errors.New(result.Reason)
		}
	}
	return nil
}

func (s *site) mustPush(ref string, from, to object.ID, pack []byte) {
	s.Helper()
	if err := s.push(s.Context(), 0, pack, protocol.Update{Ref: ref, Old: from, New: to}); err != nil {
		s.Fatalf("pushing %.60s: %v", ref, err)
	}
}

func (s *site) mustRefuse(why, ref string, to object.ID, pack []byte) {
	s.Helper()
	err := s.push(s.Context(), 0, pack, protocol.Update{Ref: ref, New: to})
	if err == nil || !strings.Contains(err.Error(), why) {
		s.Errorf("pushing %.60s: got %v, want a refusal with %q", ref, err, why)
	}
}

// folder makes a tree whose every name leads to one object.
func (s *site) folder(mode object.Mode, id object.ID, names ...string) object.ID {
	var data []byte
	for _, name := range names {
		data = object.SHA1.AppendEntry(data, object.TreeEntry{Mode: mode, Name: []byte(name), ID: id})
	}
	return s.Add(object.TypeTree, data, id)
}

// nest puts a tree so many levels down, under each of the names at every level.
func (s *site) nest(tree object.ID, levels int, names ...string) object.ID {
	for range levels {
		tree = s.folder(object.ModeTree, tree, names...)
	}
	return tree
}

// flood keeps so many requests under way, spread over the nodes, until ctx ends.
func flood(ctx context.Context, count int, request func(i int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() {
			for request(i); wait.For(ctx, 100*time.Millisecond); {
				request(i)
			}
		})
	}
	all.Wait()
}

// bystander pushes to a branch of its own through each node in turn, and sometimes lands a change.
type bystander struct {
	*site
	tip    object.ID
	pushes int
}

// run makes pushes until done says to stop, and returns their waits in order. Every one must succeed.
func (b *bystander) run(done func(pushes int) bool) (waits []time.Duration) {
	for !done(len(waits)) && !b.Failed() {
		b.pushes++
		update := protocol.Update{Ref: "refs/heads/bystander", Old: b.tip}
		parent := cmp.Or(b.tip, b.first)
		if b.pushes%10 == 0 {
			update, parent = protocol.Update{Ref: "refs/for/main"}, b.first
			update.New = b.Commit(pushtest.Files{fmt.Sprint("landed/", b.pushes): "text"}, parent)
		} else {
			update.New = b.Commit(pushtest.Files{"file": pushtest.Text(b.pushes)}, parent)
			b.tip = update.New
		}
		pack, began := b.Pack(update.New, parent), time.Now()
		_, err := b.ask(b.Context(), b.pushes, "info/refs?service=git-receive-pack", nil)
		if err == nil {
			err = b.push(b.Context(), b.pushes, pack, update)
		}
		if err != nil {
			b.Errorf("a bystander's push to %s failed: %v", update.Ref, err)
		}
		waits = append(waits, time.Since(began))
		time.Sleep(5 * time.Millisecond)
	}
	slices.Sort(waits)
	return waits
}
