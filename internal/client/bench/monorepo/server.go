package monorepo

import (
	"context"
	"fmt"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	coppiceName, stockName = "coppice", "git"
	repoName               = "demo"

	// A server is idle once it uses under a third of a core. It is measured anyway after maxBusy.
	idleWindow = 500 * time.Millisecond
	maxBusy    = 2 * time.Minute
)

// server is a cluster or stock Git, run as a child process, with a trunk that can be moved.
type server struct {
	name, dir string
	port      int
	command   []string

	process *exec.Cmd
	exited  chan struct{}
	target  atomic.Pointer[bench.Target] // changes at a restart
	tap     *tap
	front   *httptest.Server // serves the tap

	// stage has all of the history, and a trunk that is at tip. Stock Git serves it as it is.
	stage repository
	tip   string

	project     string // the folder that sparse clones check out
	staleClones map[cloneKind]repository
	costs       []namedCost
}

func newServer(name, parent string, port int, command []string) *server {
	dir := filepath.Join(parent, name)
	stage := repository{dir: filepath.Join(dir, repoName+".git")}
	return &server{name: name, dir: dir, port: port, command: command, stage: stage, staleClones: map[cloneKind]repository{}}
}

func (s *server) open(ctx context.Context, h history) error {
	s.project = h.project
	// A local clone links the packs, with their bitmaps, and the commit graph.
	if err := h.run(ctx, "clone", "--quiet", "--bare", "--single-branch", "--no-tags", ".", s.stage.dir); err != nil {
		return err
	}
	if err := s.stage.run(ctx, "branch", "-M", h.branch, trunkName); err != nil {
		return err
	}
	// New commits are made on a ref that is not served, and are pushed as thin as their authors would push them.
	for key, value := range map[string]string{"transfer.hideRefs": "refs/bench", "push.useBitmaps": "false"} {
		if err := s.stage.run(ctx, "config", key, value); err != nil {
			return err
		}
	}
	if err := s.start(ctx); err != nil {
		return err
	}
	s.tap = newTap(s.target.Load().URLs[0], s.cpu)
	s.front = httptest.NewServer(s.tap)
	return nil
}

func (s *server) close() {
	s.stop()
	if s.front != nil {
		s.front.Close()
	}
}

func (s *server) start(ctx context.Context) error {
	manifest := filepath.Join(s.dir, "cluster.json")
	if err := os.RemoveAll(manifest); err != nil {
		return err
	}
	var log strings.Builder
	process := exec.Command(s.command[0], slices.Concat(s.command[1:], []string{"--dir", s.dir, "--port", strconv.Itoa(s.port)})...)
	process.Stderr = &log
	if err := process.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.process, s.exited = process, exited
	go func() {
		_ = process.Wait() // its log says why
		close(exited)
	}()
	for wait.For(ctx, 20*time.Millisecond) {
		select {
		case <-exited:
			return fmt.Errorf("the server stopped: %s", &log)
		default:
		}
		if target := new(bench.Target); target.AddCluster(manifest, repoName) == nil {
			s.target.Store(target)
			return nil
		}
	}
	return ctx.Err()
}

func (s *server) stop() {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGTERM) // it may have exited
		<-s.exited
	}
}

// restart empties the server's caches, though not the kernel's. Stock Git has none.
func (s *server) restart(ctx context.Context) error {
	if s.name == stockName {
		return nil
	}
	s.stop()
	err := s.start(ctx)
	s.awaitIdle(ctx)
	return err
}

func (s *server) cpu() time.Duration {
	cpu, _ := s.target.Load().Usage()
	return cpu
}

// awaitIdle lets background work end, so that the next case is not charged for it.
func (s *server) awaitIdle(ctx context.Context) {
	for deadline := time.Now().Add(maxBusy); time.Now().Before(deadline); {
		before := s.cpu()
		if !wait.For(ctx, idleWindow) || s.cpu()-before < idleWindow/3 {
			return
		}
	}
}

// url is the repository's address through the tap.
func (s *server) url(user, token string) *url.URL {
	host := s.front.Listener.Addr().String()
	return &url.URL{Scheme: "http", User: url.UserPassword(user, token), Host: host, Path: "/" + repoName + ".git"}
}

// advance moves trunk forward to a commit of the stage.
func (s *server) advance(ctx context.Context, commit string) error {
	s.tip = commit
	err := s.stage.run(ctx, "update-ref", trunkRef, commit)
	if err == nil && s.name == coppiceName {
		_, err = s.administer(ctx, "import", repoName, s.stage.dir)
	}
	return err
}

// change adds a commit to trunk, from commands to `git fast-import`.
func (s *server) change(ctx context.Context, commands string) error {
	commit, err := s.stage.commit(ctx, s.tip, "Move trunk", commands)
	if err != nil {
		return err
	}
	return s.advance(ctx, commit)
}

// advanceTrunk adds a file to trunk, so that no answer can be given twice.
func (s *server) advanceTrunk(ctx context.Context) error {
	return s.change(ctx, newFile("nudges/"+s.tip))
}

// newToken takes --read or --write. Stock Git has only one token, and remembers nothing of who used it.
func (s *server) newToken(ctx context.Context, access string) (string, error) {
	if s.name == stockName {
		return s.target.Load().Token, nil
	}
	return s.administer(ctx, "token", "create", "--repo", repoName, access)
}

func (s *server) administer(ctx context.Context, args ...string) (string, error) {
	var stderr strings.Builder
	target := s.target.Load()
	cmd := exec.CommandContext(ctx, s.command[0], args...)
	cmd.Env = append(os.Environ(), "COPPICE_URL=http://"+target.URLs[0].Host, "COPPICE_TOKEN="+target.Token)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("coppice %s: %w: %s", args[0], err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
