package operations

import (
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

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
