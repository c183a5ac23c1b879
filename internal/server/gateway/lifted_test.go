package gateway_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
)

func (s *site) editRepo(edit func(*cluster.Repo)) {
	if err := s.Catalog.Update(s.t.Context(), func(state *cluster.State) error {
		repo := *state.Repos.Get("demo")
		edit(&repo)
		state.Repos.Put(&repo)
		return nil
	}); err != nil {
		s.t.Fatal(err)
	}
}

var (
	denyFile = func(r *cluster.Repo) {
		r.ContentRules = []cluster.ContentRule{{Name: "no", DenyPaths: []string{"file"}}}
	}
	allowNone = func(r *cluster.Repo) {
		r.Rules = []cluster.Rule{{Refs: "refs/heads/x", Pushers: []cluster.Pattern{"other"}}}
	}
	liftAll = func(r *cluster.Repo) { r.Rules, r.ContentRules = nil, nil }
)

// onRead is an empty part of a body, which does something when it is reached.
type onRead func()

func (f onRead) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestNoPushIsRefusedByARuleThatHasBeenLifted(t *testing.T) {
	for name, c := range map[string]struct {
		rule     func(*cluster.Repo)
		isUpload bool
		want     string
	}{
		"a rule on content":                       {denyFile, false, "ok"},
		"a rule on pushers":                       {allowNone, false, "ok"},
		"a rule on pushers, before an upload":     {allowNone, true, "ok"},
		"a rule on content, once a pack has gone": {denyFile, true, "try again shortly"},
	} {
		onSite(t, func(t *testing.T, s *site) {
			s.editRepo(c.rule)
			body := s.pushOf("refs/heads/x", object.ID{}, "x")
			if outcome := s.push("", s.writer, bytes.NewReader(body)); outcome == "ok" || strings.Contains(outcome, "try again") {
				t.Fatalf("%s does not refuse: %s", name, outcome)
			}
			if !c.isUpload {
				call := s.Call(s.writer)
				call.Repo = s.Catalog.State().Repos.Get("demo")
				tip := s.Client.Commit(map[string]string{"file": "x"}, s.First)
				s.Cluster.Push("refs/heads/source", tip, s.Client.Pack(tip, s.First))
				s.editRepo(liftAll)
				if _, err := s.Swap(t.Context(), call, protocol.Update{Ref: "refs/heads/x", New: tip}); err != nil {
					t.Errorf("after %s was lifted: %v", name, err)
				}
				return
			}
			lift := onRead(func() { synctest.Wait(); s.editRepo(liftAll) })
			if outcome := s.push("", s.writer, io.MultiReader(bytes.NewReader(body[:8]), lift, bytes.NewReader(body[8:]))); !strings.Contains(outcome, c.want) {
				t.Errorf("after %s was lifted: %s", name, outcome)
			}
		})
	}
}

func TestARuleThatIsNewToANodeRefusesInItsOwnWords(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		call := s.Call(s.writer)
		call.Repo = s.Catalog.State().Repos.Get("demo")
		s.editRepo(allowNone)
		if _, err := s.Swap(t.Context(), call, protocol.Update{Ref: "refs/heads/x", New: s.First}); push.ReasonOf(err) != push.Policy {
			t.Errorf("the update ends in %v", err)
		}
	})
}

func TestASecretInTheNameOfARefusedRefIsNotLogged(t *testing.T) {
	log, secret := captureLog(t), "ghp_"+strings.Repeat("a1B2c3D4e", 4)
	onSite(t, func(t *testing.T, s *site) {
		s.editRepo(denyFile)
		s.push(secret, s.writer, bytes.NewReader(s.pushOf("refs/heads/"+secret, object.ID{}, "x")))
		if synctest.Wait(); !strings.Contains(log(), `msg="request refused"`) || strings.Contains(log(), secret) {
			t.Errorf("the log has:\n%s", log())
		}
	})
}
