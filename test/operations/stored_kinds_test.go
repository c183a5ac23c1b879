package operations

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// storedKinds has every kind of state that a repository holds. Each function stores some, and returns the check that it is whole.
var storedKinds = []struct {
	name  string
	store func(*stocked) (check func())
}{
	{"refs", func(s *stocked) func() {
		author := s.checkOut("author")
		s.pushChange(author, "author", "refs/heads/kept/base")
		s.pushChange(author, "author", "refs/heads/kept/stacked")
		author.Run("tag", "-m", "a release", "kept/tag")
		author.Run("push", s.url("author"), "kept/tag")
		return all(s.stays(func() string { return author.Run("ls-remote", s.url("author"), "kept/*") }), func() {
			reader := gittest.New(s.t)
			reader.Run("fetch", s.url("reader"), "kept/stacked:stacked", "tag", "kept/tag")
			s.requireGitRefusal(author, "rejected", "push", s.url("author"), "HEAD:refs/heads/kept")
		})
	}},
	{"owners", func(s *stocked) func() {
		s.coppice("policy", "config", s.repo, "--unlist", "agents/")
		agent := s.checkOut("ann")
		own, other := s.pushChange(agent, "ann", "refs/heads/agents/ann"), s.pushChange(agent, "bob", "refs/heads/agents/bob")
		return func() {
			s.requireSame("Ann's listing", agent.Run("ls-remote", s.url("ann"), "agents/*"), own+"\trefs/heads/agents/ann")
			gittest.New(s.t).Run("fetch", s.url("ci"), other) // by its id
		}
	}},
	{"undo", func(s *stocked) func() {
		author := s.checkOut("author")
		tip := s.pushChange(author, "author", "refs/heads/deleted")
		author.Run("push", s.url("author"), ":deleted")
		return func() {
			s.coppice("ref", "restore", s.repo, "deleted")
			s.requireSame("the restored tip", s.fetchTip("deleted"), tip)
		}
	}},
	{"log", func(s *stocked) func() {
		return s.stays(func() string { return s.coppice("ref", "log", s.repo, "kept/stacked", "--json") })
	}},
	{"landings", func(s *stocked) func() {
		first, second := s.checkOut("first"), s.checkOut("second")
		s.pushChange(first, "first", "refs/heads/landed")
		s.pushChange(second, "second", "refs/for/landed")
		first.Run("pull", "--ff-only", s.url("first"), "landed")
		first.Run("revert", "--no-edit", "HEAD")
		first.Run("push", s.url("first"), "HEAD:refs/for/landed")
		return func() {
			second.Run("push", s.url("second"), "HEAD:refs/for/landed")
			s.requireSame("the tip after a reverted change was sent again", s.fetchTip("landed"), first.Run("rev-parse", "HEAD"))
		}
	}},
	{"waiting changes", func(s *stocked) func() {
		author := s.checkOut("author")
		author.Run("push", s.url("author"), "HEAD:refs/heads/checked")
		s.coppice("policy", "set", s.repo, "checked", "--require-check", "tests")
		tip := s.pushChange(author, "author", "refs/for/checked")
		candidate := func() (id string) {
			s.await("a candidate", func() bool {
				id, _, _ = strings.Cut(author.Run("ls-remote", s.url("ci"), "refs/queue/*"), "\t")
				return id != ""
			})
			return id
		}
		candidate()
		return func() {
			s.coppice("check", "set", s.repo, candidate(), "tests", "pass")
			s.coppice("queue", "wait", s.repo, tip, "--branch", "checked")
			author.Run("fetch", s.url("author"), "checked")
			author.Run("diff", "--exit-code", tip, "FETCH_HEAD")
		}
	}},
	{"statuses", func(s *stocked) func() {
		tip := s.fetchTip("main")
		s.coppice("check", "set", s.repo, tip, "lint", "fail")
		return s.stays(func() string {
			return regexp.MustCompile(`"url": .*`).ReplaceAllString(s.coppice("check", "show", s.repo, tip, "--json"), "")
		})
	}},
	{"policy", func(s *stocked) func() {
		s.coppice("policy", "set", s.repo, "kept/*", "--no-delete")
		return all(s.stays(func() string { return s.coppice("policy", "show", s.repo, "--json") }), func() {
			s.requireGitRefusal(gittest.New(s.t), "rejected", "push", s.url("author"), ":refs/heads/kept/base")
		})
	}},
	{"credentials", func(s *stocked) func() {
		token := s.coppice("token", "create", "--repo", s.repo, "--write", "--refs", "narrow/*", "--name", "narrow")
		return func() {
			author, url := s.checkOut("author"), strings.Replace(s.url("narrow"), s.Token, token, 1)
			author.Run("push", url, "HEAD:refs/heads/narrow/x")
			s.requireGitRefusal(author, "rejected", "push", url, "HEAD:refs/heads/wide")
		}
	}},
	{"files in LFS", func(s *stocked) func() {
		author, content := s.checkOut("author"), rand.Text()
		author.Run("lfs", "install", "--local")
		author.Run("lfs", "track", "*.bin")
		author.Write("file.bin", []byte(content))
		s.pushChange(author, "author", "refs/heads/large")
		return func() {
			reader := gittest.New(s.t)
			reader.Run("lfs", "install", "--local")
			reader.Run("remote", "add", "origin", s.url("reader"))
			reader.Run("pull", "origin", "large")
			got, err := os.ReadFile(filepath.Join(reader.Dir, "file.bin"))
			s.must(err)
			s.requireSame("the file in LFS", string(got), content)
		}
	}},
	{"agreements", func(s *stocked) func() {
		call := func(method, rest string, in any) string {
			var out struct{ Agreements []struct{ Ref, ID string } }
			client := &api.Client{URL: s.Nodes[0].URL, Token: s.Token}
			s.must(client.Do(s.t.Context(), method, api.RepoPath(s.repo, "/agreements/old/refs"+rest), in, &out))
			return fmt.Sprint(out.Agreements)
		}
		tip := object.ID{1}
		call(http.MethodPut, "/heads/main", map[string]object.ID{"old": {}, "new": tip})
		return func() {
			s.requireSame("the agreements", call(http.MethodGet, "", nil), fmt.Sprintf("[{refs/heads/main %v}]", tip))
		}
	}},
	{"webhooks", func(s *stocked) func() {
		s.receiver = s.newReceiver()
		var hook api.Webhook
		s.must(json.Unmarshal([]byte(s.coppice("webhook", "add", s.repo, s.receiver.URL, "--secret", receiverSecret, "--json")), &hook))
		return func() {
			if s.restored {
				s.coppice("webhook", "set", s.repo, hook.ID, "--on")
			}
			s.receiver.await(s.pushChange(s.checkOut("author"), "author", "refs/heads/announced"))
		}
	}},
	{"waiting events", func(s *stocked) func() {
		tip := s.pushChange(s.checkOut("author"), "author", "refs/heads/unannounced")
		return func() { s.receiver.await(tip) }
	}},
}

// stocked is a site with a repository that has all the storedKinds.
type stocked struct {
	*site
	repo     string
	restored bool
	receiver *receiver
	// early and late are pushes that have begun. The first go on as the operation does, and the others after it.
	early, late []*heldPush
	users       sync.Map
}

func (s *stocked) url(user string) string {
	s.users.Store(user, true)
	return s.GitURL(0, user, s.repo)
}

// hearOfLostNames has each user list the refs after a recovery. That fails, once, for those who may have lost a name.
func (s *stocked) hearOfLostNames() {
	git, told := gittest.New(s.t), 0
	for user := range s.users.Range {
		if _, err := git.Try(nil, "ls-remote", s.url(user.(string))); err != nil {
			if told++; !strings.Contains(err.Error(), "This server lost some disks") {
				s.t.Fatal(err)
			}
		}
	}
	if told == 0 {
		s.t.Error("no one was told that names may be lost")
	}
}

func (s *stocked) checkOut(user string) *gittest.Repo {
	r := gittest.New(s.t)
	r.Run("pull", s.url(user), "main")
	return r
}

func (s *stocked) pushChange(r *gittest.Repo, user, ref string) (tip string) {
	tip = change(r, rand.Text())
	r.Run("push", s.url(user), "HEAD:"+ref)
	return tip
}

func (s *stocked) fetchTip(branch string) string {
	r := gittest.New(s.t)
	r.Run("fetch", s.url("reader"), branch)
	return r.Run("rev-parse", "FETCH_HEAD")
}

// stays returns the check that an answer is still what it is now.
func (s *stocked) stays(ask func() string) func() {
	before := ask()
	return func() { s.requireSame("an answer", ask(), before) }
}
