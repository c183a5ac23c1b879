package operations

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// Every operation meets every one of the storedKinds, and pushes and landings that are under way.
func TestEveryKindOfStateOutlastsEveryOperation(t *testing.T) {
	t.Parallel()
	oneNode := []string{"--nodes=1", "--replicas=1", "--drain=0s"}
	for name, operation := range map[string]struct {
		flags []string
		// drops are the kinds that it does not promise to keep.
		drops []string
		run   func(*stocked)
	}{
		"backup and restore": {oneNode, []string{"undo", "agreements", "waiting events"}, func(s *stocked) {
			place := s.t.TempDir()
			s.amidPushes("backup", s.repo, place, "--credentials")
			s.checkPushes()
			s.amidPushes("restore", "copy", place, "--credentials")
			s.checkPushes()
			s.repo, s.restored = "copy", true
		}},
		"mend": {oneNode, []string{"undo"}, func(s *stocked) {
			place, n := s.t.TempDir(), s.Nodes[0]
			s.coppice("backup", s.repo, place)
			s.must(n.Stop())
			s.must(os.RemoveAll(filepath.Join(n.Dir, "packs")))
			s.restart(n)
			s.amidPushes("mend", s.repo, place)
		}},
		"rename": {oneNode, nil, func(s *stocked) {
			s.amidPushes("repo", "rename", s.repo, "team/renamed")
			s.repo = "team/renamed"
		}},
		"delete and undelete": {oneNode, nil, func(s *stocked) {
			s.amidPushes("repo", "delete", s.repo, "--yes")
			s.coppice("repo", "undelete", s.repo)
		}},
		"recover": {[]string{"--drain=0s"}, nil, func(s *stocked) {
			s.restartWith(s.Nodes[0]) // Once it is ready, it has everything.
			s.holdPushes()
			s.cutPower(s.Nodes[1:]...)
			s.awaitStatus("both groups to be stuck", func(status catalog.Status) bool {
				return len(status.Groups) == 2 && status.Groups[0].Health == catalog.Stuck && status.Groups[1].Health == catalog.Stuck
			})
			s.raceEarlyPushes("recover", "--accept-loss")
			s.restart(s.Nodes[1:]...)
			s.awaitStatus("health", healthy)
			s.hearOfLostNames()
		}},
		"a move of slots": {[]string{"--nodes=5", "--drain=0s"}, nil, func(s *stocked) {
			s.holdPushes()
			s.add()
			s.awaitStatus("a second shard", func(status catalog.Status) bool { return len(status.Groups) == 3 })
			release(s.early)
			s.awaitStatus("even shards", func(status catalog.Status) bool {
				return healthy(status) && len(status.Groups) == 3 && status.Groups[1].Slots == status.Groups[2].Slots
			})
		}},
		"a drain": {oneNode, nil, func(s *stocked) {
			leaving := s.Nodes[0]
			s.add()
			slices.Reverse(s.Nodes)
			s.amidPushes("node", "remove", leaving.Name)
			s.awaitStatus("one node", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 1 })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &stocked{site: open(t, operation.flags...), repo: demo}
			author := gittest.New(t)
			change(author, "README")
			author.Run("push", s.url("author"), "HEAD:refs/heads/main")
			for _, ref := range slices.Concat(earlyRefs, lateRefs) {
				author.Run("push", s.url("author"), "HEAD:refs/heads/"+filepath.Base(ref))
			}
			var checks []func()
			for _, kind := range storedKinds {
				if check := kind.store(s); !slices.Contains(operation.drops, kind.name) {
					checks = append(checks, func() { t.Log("checking", kind.name) }, check)
				}
			}
			operation.run(s)
			s.receiver.up.Store(true)
			s.checkPushes()
			all(checks...)()
			s.coppice("fsck", s.repo)
		})
	}
}

var (
	earlyRefs = []string{"refs/heads/early-push", "refs/for/early-landing"}
	lateRefs  = []string{"refs/heads/late-push", "refs/for/late-landing"}
)

// heldPush has sent all but the end of its pack.
type heldPush struct {
	branch   string
	old, new object.ID
	request  []byte
	rest     *io.PipeWriter
	told     chan string
}

const heldBytes = 20

func (s *stocked) amidPushes(command ...string) {
	s.holdPushes()
	s.raceEarlyPushes(command...)
}

func (s *stocked) raceEarlyPushes(command ...string) {
	released := make(chan struct{})
	go func() {
		defer close(released)
		release(s.early)
	}()
	s.coppice(command...)
	<-released
}

func (s *stocked) holdPushes() {
	hold := func(refs []string) (held []*heldPush) {
		for _, ref := range refs {
			p := &heldPush{branch: filepath.Base(ref), told: make(chan string, 1)}
			listed, _, _ := strings.Cut(gittest.New(s.t).Run("ls-remote", s.url("held"), p.branch), "\t")
			var err error
			p.old, err = object.ParseID(listed)
			s.must(err)
			var pack []byte
			p.new, pack = commitOn(p.old)
			update := protocol.Update{Ref: ref, New: p.new}
			if strings.HasPrefix(ref, "refs/heads/") {
				update.Old = p.old
			}
			var commands bytes.Buffer
			w := protocol.NewWriter(&commands)
			(&protocol.PushRequest{Updates: []protocol.Update{update}, Capabilities: protocol.Capabilities{"report-status"}}).Write(w)
			s.must(w.Send())
			p.request = append(commands.Bytes(), pack...)
			rest, feed := io.Pipe()
			s.t.Cleanup(func() { feed.Close() })
			p.rest = feed
			go func(url string) {
				p.told <- s.send(url, io.MultiReader(bytes.NewReader(p.request[:len(p.request)-heldBytes]), rest))
				rest.Close()
			}(s.url("held"))
			held = append(held, p)
		}
		return held
	}
	s.late = hold(lateRefs)
	s.early = hold(earlyRefs)
}

func release(pushes []*heldPush) {
	for _, p := range pushes {
		p.rest.Write(p.request[len(p.request)-heldBytes:])
		p.rest.Close()
	}
}

// send returns why a push failed, or nothing.
func (s *stocked) send(url string, body io.Reader) string {
	answer, err := http.Post(url+"/git-receive-pack", "application/x-git-receive-pack-request", body)
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	report, err := protocol.ReadReport(protocol.NewReader(bufio.NewReader(bytes.NewReader(text))))
	if err != nil || len(report.Results) != 1 {
		return answer.Status + ": " + string(text)
	}
	return report.Results[0].Reason
}

// checkPushes requires each to have been told the truth, and one that was not made to succeed when it is sent again.
func (s *stocked) checkPushes() {
	release(s.late)
	for _, p := range slices.Concat(s.early, s.late) {
		failure := <-p.told
		made := s.fetchTip(p.branch) != p.old.String()
		s.t.Logf("%s: made is %v, and it was told %q", p.branch, made, failure)
		if made && strings.Contains(failure, "nothing was changed") || !made && failure == "" {
			s.t.Errorf("%s was told wrongly", p.branch)
		}
		if !made {
			s.requireSame("the answer to a repeat of "+p.branch, s.send(s.url("held"), bytes.NewReader(p.request)), "")
		}
		s.requireSame("the tip of "+p.branch, s.fetchTip(p.branch), p.new.String())
	}
	s.early, s.late = nil, nil
}
