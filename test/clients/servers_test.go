package clients

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

// servers are a Coppice cluster and a recent Git's own server, each with HTTP and SSH.
type servers struct {
	cluster *devcluster.Cluster
	git     string
	// root holds Git's repositories.
	root string
	// stock has the address of Git's server for each scheme.
	stock map[string]string
	// home is that of every client, and has its SSH key.
	home string
}

var schemes = []string{"http", "ssh"}

func startServers(t *testing.T) *servers {
	s := &servers{git: recent.Git(t), cluster: devcluster.Start(t), root: t.TempDir(), home: t.TempDir()}
	web := httptest.NewServer(http.HandlerFunc(s.serveStockHTTP))
	t.Cleanup(web.Close)
	s.stock = map[string]string{"http": web.Listener.Addr().String(), "ssh": listen(t, s.serveStockSSH)}

	must(0, os.Mkdir(filepath.Join(s.home, ".ssh"), 0o700))
	run(t, s.home, "ssh-keygen", "-q", "-t", "ecdsa", "-N", "", "-f", ".ssh/id_ecdsa")
	// JGit saves known hosts by renaming a file over the old one, so that must never be the null device.
	config := fmt.Sprintf("Host *\nIdentityFile %s\nStrictHostKeyChecking no\nUserKnownHostsFile %s/.ssh/known_hosts\nLogLevel ERROR\n",
		s.key(), s.home)
	must(0, os.WriteFile(filepath.Join(s.home, ".ssh", "config"), []byte(config), 0o600))
	must(s.cluster.Coppice("key", "add", s.key()+".pub", "--admin"))
	return s
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *servers) key() string { return filepath.Join(s.home, ".ssh", "id_ecdsa") }

func (s *servers) env() []string {
	return []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.home, "GIT_CONFIG_NOSYSTEM=1",
		"GIT_SSH_COMMAND=ssh -F " + filepath.Join(s.home, ".ssh", "config"),
	}
}

func (s *servers) serveStockHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body) // Package cgi takes no chunks.
	if err != nil {
		return
	}
	r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	if _, token, _ := r.BasicAuth(); token != s.cluster.Token {
		w.Header().Set("WWW-Authenticate", `Basic realm="Git"`)
		w.WriteHeader(http.StatusUnauthorized)
		return
	}
	backend := cgi.Handler{
		Path: s.git, Args: []string{"http-backend"}, Stderr: io.Discard, Logger: log.New(io.Discard, "", 0),
		Env: append(s.env(), "GIT_PROJECT_ROOT="+s.root, "GIT_HTTP_EXPORT_ALL=1", "REMOTE_USER=someone"),
	}
	backend.ServeHTTP(w, r)
}

// serveStockSSH runs Git's two services for the holder of the clients' key.
func (s *servers) serveStockSSH(conn net.Conn) {
	config := &ssh.ServerConfig{PublicKeyCallback: func(_ ssh.ConnMetadata, key ssh.PublicKey) (*ssh.Permissions, error) {
		if !bytes.HasPrefix(must(os.ReadFile(s.key()+".pub")), bytes.TrimSpace(ssh.MarshalAuthorizedKey(key))) {
			return nil, os.ErrPermission
		}
		return &ssh.Permissions{}, nil
	}}
	config.AddHostKey(must(ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))
	_, offers, requests, err := ssh.NewServerConn(conn, config)
	if err != nil {
		return
	}
	go ssh.DiscardRequests(requests)
	for offer := range offers {
		if channel, requests, err := offer.Accept(); err == nil {
			go s.serveStockSession(channel, requests)
		}
	}
}

func (s *servers) serveStockSession(channel ssh.Channel, requests <-chan *ssh.Request) {
	defer channel.Close()
	env := s.env()
	for request := range requests {
		var variable struct{ Name, Value string }
		var command struct{ Line string }
		_ = request.Reply(request.Type == "env" || request.Type == "exec", nil)
		if request.Type == "env" && ssh.Unmarshal(request.Payload, &variable) == nil && variable.Name == "GIT_PROTOCOL" {
			env = append(env, "GIT_PROTOCOL="+variable.Value)
		}
		if request.Type != "exec" || ssh.Unmarshal(request.Payload, &command) != nil {
			continue
		}
		go ssh.DiscardRequests(requests)
		service, repo, _ := strings.Cut(command.Line, " ")
		if service != "git-receive-pack" {
			service = "git-upload-pack"
		}
		cmd := exec.Command(s.git, strings.TrimPrefix(service, "git-"), filepath.Join(s.root, filepath.Base(strings.Trim(repo, "'"))))
		cmd.Env, cmd.Stdout, cmd.Stderr = env, channel, channel.Stderr()
		stdin := must(cmd.StdinPipe())
		go func() {
			_, _ = io.Copy(stdin, channel)
			_ = stdin.Close()
		}()
		_ = cmd.Run()
		_ = channel.CloseWrite()
		_, _ = channel.SendRequest("exit-status", false, ssh.Marshal(&struct{ Status uint32 }{uint32(cmd.ProcessState.ExitCode())}))
		return
	}
}

// listen serves each connection to a new address, until the test ends.
func listen(t *testing.T, serve func(net.Conn)) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
	return listener.Addr().String()
}

// remote is one repository on one server, behind a proxy that counts bytes.
type remote struct {
	server, scheme, address, repo, token string
	// direct is a URL that goes round the proxy, and lists every ref.
	direct   string
	up, down atomic.Int64
}

// create makes an empty repository on each server, and returns Coppice's first.
func (s *servers) create(t *testing.T, repo, scheme string, flags ...string) [2]*remote {
	must(s.cluster.Coppice(append([]string{"repo", "create", repo}, flags...)...))
	path := filepath.Join(s.root, repo+".git")
	run(t, ".", s.git, "init", "--quiet", "--bare", "--initial-branch=main", path)
	for _, setting := range []string{"uploadpack.allowFilter", "uploadpack.allowAnySHA1InWant", "receive.advertisePushOptions"} {
		run(t, path, s.git, "config", setting, "true")
	}
	run(t, path, s.git, "config", "receive.autoGC", "false") // It would repack in the background, beside the next step.
	node := s.cluster.Nodes[1]
	coppice := map[string]string{"http": strings.TrimPrefix(node.URL, "http://"), "ssh": node.SSH}
	remotes := [2]*remote{{server: "Coppice", direct: s.cluster.GitURL(0, "author", repo) + "/~"}, {server: "Git", direct: path}}
	for i, target := range []string{coppice[scheme], s.stock[scheme]} {
		r := remotes[i]
		r.scheme, r.repo, r.token = scheme, repo, s.cluster.Token
		r.address = listen(t, func(conn net.Conn) { r.relay(conn, target) })
	}
	return remotes
}

func (r *remote) path() string { return "/" + r.repo + ".git" }

func (r *remote) url(user string) string {
	if r.scheme == "http" {
		user += ":" + r.token
	}
	return fmt.Sprintf("%s://%s@%s%s", r.scheme, user, r.address, r.path())
}

func (r *remote) relay(client net.Conn, target string) {
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	pipe := func(to, from net.Conn, bytes *atomic.Int64) {
		_, _ = io.Copy(to, io.TeeReader(from, counter{bytes}))
		_ = to.(*net.TCPConn).CloseWrite()
	}
	var wg sync.WaitGroup
	wg.Go(func() { pipe(server, client, &r.up) })
	pipe(client, server, &r.down)
	wg.Wait()
}

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return len(p), nil
}
