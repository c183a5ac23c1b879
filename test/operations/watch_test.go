package operations

import (
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

// watch runs `coppice watch` through the first node, and returns a reader of all that it has printed.
func (s *site) watch() (printed func() string) {
	binary, err := devcluster.Binary()
	s.must(err)
	out, err := os.Create(filepath.Join(s.t.TempDir(), "out"))
	s.must(err)
	cmd := exec.CommandContext(s.t.Context(), binary, "watch", "demo", "--json")
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), s.Env()...), out, out
	s.must(cmd.Start())
	s.t.Cleanup(func() { cmd.Wait(); out.Close() })
	printed = func() string {
		text, _ := os.ReadFile(out.Name())
		return string(text)
	}
	s.await("the watch", func() bool { return strings.Contains(printed(), "Watching") })
	return printed
}

// replay returns the tips that the printed events lead to, if each follows on from its ref's last.
func (s *site) replay(printed string) map[string]object.ID {
	tips := map[string]object.ID{}
	for line := range strings.Lines(printed) {
		var event api.Event
		if json.Unmarshal([]byte(line), &event) != nil {
			continue
		}
		if event.Old != tips[event.Ref] {
			s.t.Fatalf("%s was at %v, and then: %s", event.Ref, tips[event.Ref], line)
		}
		tips[event.Ref] = event.New
		if event.New.IsZero() {
			delete(tips, event.Ref)
		}
	}
	return tips
}

func TestAWatchMissesNothingThoughNodesFreezeAndCrash(t *testing.T) {
	s := open(t)
	printed := s.watch()
	s.sendTo(s.Nodes[1:]...)
	stop := s.startWriters()
	s.awaitProgress()

	s.must(s.Nodes[0].Signal(syscall.SIGSTOP))
	s.await("the watch to notice", func() bool { return strings.Contains(printed(), "gone silent") })
	for _, n := range s.Nodes {
		s.must(n.Kill())
		s.restart(n)
		s.awaitProgress()
	}
	stop()

	s.await("the watch to catch up", func() bool {
		var listed api.Refs
		s.must(json.Unmarshal([]byte(s.coppice("ref", "list", "demo", "--json", "--limit=1000")), &listed))
		tips := map[string]object.ID{}
		for _, ref := range listed.Refs {
			tips[ref.Ref] = ref.ID
		}
		return len(tips) > 0 && maps.Equal(s.replay(printed()), tips)
	})
}

// The gateway's peers are paused, which to the gateway is the same as being cut off while they go on taking pushes.
// Its stream must end or fall silent, since nothing else tells a consumer to resume through another node.
func TestACutOffGatewayDoesNotKeepItsWatchers(t *testing.T) {
	s := open(t)
	peers, gateway := s.Nodes[:3:3], s.add("--roles=gateway")
	s.await("the gateway", gateway.Ready)
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL+"/api/v1/repos/demo/events", nil)
	s.must(err)
	req.Header.Set("Authorization", "Bearer "+s.Token)
	resp, err := http.DefaultClient.Do(req)
	s.must(err)
	defer resp.Body.Close()
	events := make(chan api.Event, 1024)
	go func() {
		defer close(events)
		for event, err := range api.ReadEvents(resp.Body) {
			if err == nil {
				events <- event
			}
		}
	}()
	// staysFor reports whether a consumer that does as docs/users.md says would stay with the stream for so long.
	staysFor := func(span time.Duration) bool {
		for until := time.Now().Add(span); time.Now().Before(until); {
			select {
			case _, open := <-events:
				if !open {
					return false
				}
			case <-time.After(api.SilenceLimit):
				return false
			}
		}
		return true
	}
	for range 4 { // The first event and three heartbeats outlast the span in which a node must hear from a shard.
		if _, open := <-events; !open {
			t.Fatal("the control: the stream of a quiet repository did not last")
		}
	}

	s.each(peers, func(n *devcluster.Node) error { return n.Signal(syscall.SIGSTOP) })
	defer s.each(peers, func(n *devcluster.Node) error { return n.Signal(syscall.SIGCONT) })
	if staysFor(time.Minute) {
		t.Errorf("a gateway that has heard from no shard for a minute (ready: %v) still sends heartbeats", gateway.Ready())
	}
}
