package operations

import (
	"encoding/json"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/devcluster"
)

const timeout = 2 * time.Minute

// site is a cluster, its clients and its operator.
type site struct {
	*devcluster.Cluster
	t       *testing.T
	writers []*writer

	rotation    atomic.Pointer[[]*url.URL]
	failures    atomic.Int64
	lastFailure atomic.Pointer[error]
}

func open(t *testing.T, flags ...string) *site {
	t.Parallel()
	s := &site{Cluster: devcluster.Start(t, flags...), t: t}
	s.sendTo(s.Nodes...)
	return s
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			status, err := s.Coppice("status")
			s.t.Fatalf("gave up waiting for %s; the last failure was: %v\n%s%v", what, s.failure(), status, err)
		}
	}
}

func (s *site) failure() error {
	if err := s.lastFailure.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *site) requireNoFailure() {
	s.t.Helper()
	if count := s.failures.Load(); count > 0 {
		s.t.Errorf("%d pushes failed; the last: %v", count, s.failure())
	}
}

func (s *site) coppice(args ...string) string {
	s.t.Helper()
	out, err := s.Coppice(args...)
	s.must(err)
	return out
}

// awaitStatus asks the first node until it gives an answer that will do.
func (s *site) awaitStatus(what string, done func(catalog.Status) bool) (status catalog.Status) {
	s.t.Helper()
	s.await(what, func() bool {
		time.Sleep(200 * time.Millisecond)
		out, err := s.Coppice("status", "--json")
		status = catalog.Status{}
		return err == nil && json.Unmarshal([]byte(out), &status) == nil && done(status)
	})
	return status
}

func healthy(status catalog.Status) bool { return status.Health == catalog.Healthy }

func holdsMember(status catalog.Status, n *devcluster.Node) bool {
	return slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool {
		return slices.ContainsFunc(g.Members, func(m catalog.MemberStatus) bool { return m.Node == n.Name })
	})
}

func (s *site) others(excluded ...*devcluster.Node) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *devcluster.Node) bool { return slices.Contains(excluded, n) })
}

func (s *site) each(nodes []*devcluster.Node, do func(*devcluster.Node) error) {
	s.t.Helper()
	for _, n := range nodes {
		s.must(do(n))
	}
}

// cutPower ends the nodes at one moment, as far as any other process can tell.
func (s *site) cutPower(nodes ...*devcluster.Node) {
	s.each(nodes, func(n *devcluster.Node) error { return n.Signal(syscall.SIGSTOP) })
	s.each(nodes, (*devcluster.Node).Kill)
}

func (s *site) restart(nodes ...*devcluster.Node) {
	s.t.Helper()
	s.each(nodes, (*devcluster.Node).Restart)
	for _, n := range nodes {
		s.await(n.Name+" to be ready", n.Ready)
	}
}

// backUp copies a stopped node's folder, and returns what puts the copy back.
func (s *site) backUp(n *devcluster.Node) (restore func()) {
	saved := s.t.TempDir()
	s.must(os.CopyFS(saved, os.DirFS(n.Dir)))
	return func() {
		s.must(os.RemoveAll(n.Dir))
		s.must(os.CopyFS(n.Dir, os.DirFS(saved)))
	}
}
