package api

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

const commitsPath, topicRef = "/repos/demo/commits", "refs/heads/agents/topic"

func writing(path, text string) NewFile { return NewFile{Path: Text(path), Text: new(Text(text))} }

func (n *node) commit(ref string, parent object.ID, files ...NewFile) (made Committed) {
	n.t.Helper()
	n.want(200, n.Token(auth.Write), "POST", commitsPath, NewCommit{Ref: ref, Parent: parent, Message: "m", Files: files}, &made)
	return made
}

func TestACommitHasTheTreeThatGitWouldMake(t *testing.T) {
	n, git := start(t, nil), gittest.New(t)
	git.Write("README", []byte("hello"))
	large := make([]byte, 2<<20)
	rand.Read(large)
	var many []NewFile
	for i := range 200 {
		many = append(many, writing(fmt.Sprint("p/", i), "same"), writing(fmt.Sprint("q/", i), "same"))
	}
	tip := n.First
	for i, files := range [][]NewFile{
		{writing("a/b/c", "1"), writing("a.c", ""), writing("a0", "\ufffd"), writing("a/日 本\n", "2"), {Path: "bin", Base64: large, Mode: "100755"}},
		{{Path: "a/b/c", Delete: true}, writing("bin", "still executable"), {Path: "a0", Mode: "100755"}, {Path: "none", Base64: []byte{}}},
		{{Path: "a0", Delete: true}, writing("a0/folder", "3"), {Path: "a/日 本\n", Delete: true}, writing("a", "file")},
		{{Path: "link", Text: new(Text("a")), Mode: "120000"}, {Path: "lib", Submodule: n.First}, {Path: "a0", Delete: true}},
		append(many, writing("p/x", "p"), writing("q/x", "q")),
		{writing("p/x", "q"), writing("q/x", "p")},
		{writing("p/x", "q")},
	} {
		for _, f := range files {
			applyToWorkTree(git, f)
		}
		git.Commit()
		tip = n.commit(topicRef, tip, files...).Commit
		git.Run("-c", "fetch.fsckObjects", "fetch", strings.Replace(n.url, "//", "//me:"+n.admin+"@", 1)+"/demo.git", topicRef)
		if git.Run("rev-parse", "FETCH_HEAD") != tip.String() || git.Run("rev-parse", "HEAD:") != git.Run("rev-parse", "FETCH_HEAD:") {
			t.Fatalf("commit %d differs from Git's:\n%s", i, git.Run("diff", "--raw", "HEAD", "FETCH_HEAD"))
		}
	}
	first := n.commit("refs/heads/orphan", object.ID{}, writing("only", "1"))
	n.commit("refs/heads/orphan", first.Commit, NewFile{Path: "only", Delete: true})
	if tree, _, err := n.gitHub(n.admin).Git.GetTree(t.Context(), "coppice", "demo", "orphan", true); err != nil || len(tree.Entries) > 0 {
		t.Errorf("with its only file deleted, a tree is %v, %v", tree, err)
	}
}

func applyToWorkTree(git *gittest.Repo, f NewFile) {
	path := filepath.Join(git.Dir, string(f.Path))
	switch {
	case f.Delete:
		os.RemoveAll(path)
	case f.Mode == "120000":
		os.Symlink(string(*f.Text), path)
	case f.Text != nil:
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			os.RemoveAll(path)
		}
		git.Write(string(f.Path), []byte(*f.Text))
	case f.Base64 != nil:
		git.Write(string(f.Path), f.Base64)
	case !f.Submodule.IsZero():
		os.Mkdir(path, 0o700)
		git.Run("update-index", "--add", "--cacheinfo", "160000", f.Submodule.String(), string(f.Path))
	}
	if f.Mode == "100755" {
		os.Chmod(path, 0o700)
	}
}

func TestABadCommitIsExplainedAndChangesNothing(t *testing.T) {
	n := start(t, nil)
	tip := n.commit(topicRef, n.First, writing("d/x", "1"), writing("d/y", "2")).Commit
	for fields, want := range map[string]string{
		`"files":[]`:         "from 1 to",
		`"message":" "`:      `give a "message"`,
		`"message":"\u0000"`: "NUL",
		`"ref":"main"`:       "refs/heads/",
		`"parent":"main"`:    "40 hexadecimal digits",
		`"parent":"` + strings.Repeat("1", 40) + `"`:                          "no commit of this repository",
		`"parent":"` + n.First.String() + `"`:                                 "not where you expected",
		`"parent":"` + object.ID{}.String() + `"`:                             "not where you expected",
		`"author":{"name":"a\nparent b"}`:                                     "line break",
		`"options":["dry-run"]`:                                               "unknown push option",
		`"files":[{"path":"a","content":"1"}]`:                                "unknown field",
		`"files":[{"path":"a"}]`:                                              "just one of",
		`"files":[{"path":"a","text":"","delete":true}]`:                      "just one of",
		`"files":[{"path":"a","text":"","mode":"755"}]`:                       "100755",
		`"files":[{"path":"a","mode":"100755"}]`:                              "needs content",
		`"files":[{"path":"README","mode":"120000"}]`:                         "needs a path",
		`"files":[{"path":"a","delete":true}]`:                                "no such path",
		`"files":[{"path":"a","base64":"?"}]`:                                 "base64",
		`"files":[{"path":"a","text":"\udce9"}]`:                              "not valid Unicode",
		`"files":[{"path":"a","text":"` + "\xe9" + `"}]`:                      "not valid Unicode",
		`"files":[{"path":"d/../a","text":""}]`:                               "not a path",
		`"files":[{"path":"/a","text":""}]`:                                   "not a path",
		`"files":[{"path":"a\u0000","text":""}]`:                              "not a path",
		`"files":[{"path":"d","text":""}]`:                                    "is a folder",
		`"files":[{"path":"README/a","text":""}]`:                             "is a file",
		`"files":[{"path":"d/.GIT/config","text":""}]`:                        "as .git",
		`"files":[{"path":"a","text":""},{"path":"a","text":""}]`:             "given twice",
		`"files":[{"path":".gitmodules","text":"[submodule \"a\"]\nurl=-x"}]`: "unsafe url",
	} {
		body := map[string]json.RawMessage{}
		json.Unmarshal(mustMarshal(NewCommit{Ref: topicRef, Parent: tip, Message: "m", Files: []NewFile{writing("a", "1")}}), &body)
		json.Unmarshal([]byte("{"+fields+"}"), &body)
		err := (&Client{URL: n.url, Token: n.Token(auth.Write)}).Do(t.Context(), "POST", commitsPath, body, nil)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Status/100 != 4 || !strings.Contains(refusal.Message, want) {
			t.Errorf("%s: got %v, want %q", fields, err, want)
		}
	}
	if now := n.Cluster.Record(topicRef).Tip; now != tip {
		t.Errorf("the branch moved to %s", now)
	}
}

func TestACommitObeysTheRulesOfAPush(t *testing.T) {
	n := start(t, nil)
	n.Catalog.Update(t.Context(), func(state *cluster.State) error {
		repo := *state.Repos.Get("demo")
		repo.Rules = []cluster.Rule{{Refs: pushtest.Trunk, QueueOnly: true}, {Refs: "refs/heads/release", Pushers: []cluster.Pattern{"other"}}}
		state.Repos.Put(&repo)
		return nil
	})
	writer, agent := n.Token(auth.Write), n.Token(auth.Write, func(c *auth.Credential) { c.Refs = []cluster.Pattern{"refs/heads/agents/*"} })
	for _, c := range []struct {
		token, ref string
		status     int
	}{
		{agent, topicRef, 200}, {agent, "refs/heads/other", 403}, {agent, "refs/for/main", 403},
		{writer, pushtest.Trunk, 403}, {writer, "refs/heads/release", 403}, {writer, topicRef + "/below", 422}, {writer, "refs/for/main", 200},
	} {
		asked := NewCommit{Ref: c.ref, Parent: n.First, Message: "m", Files: []NewFile{writing("a", "1")}}
		if got := n.call(c.token, "POST", commitsPath, asked, nil); got != c.status {
			t.Errorf("%s: %d, want %d", c.ref, got, c.status)
		}
	}
}

func TestOfCommitsOnOneParentOneWinsAndItsRepeatsAreToldSo(t *testing.T) {
	n := start(t, nil)
	token, parent := n.Token(auth.Write), n.commit(topicRef, n.First, writing("a", "0")).Commit
	try := func(ref string, change, attempt int) (made Committed) {
		n.call(token, "POST", commitsPath, NewCommit{
			Ref: ref, Parent: parent, Message: "m", Author: signature{Date: time.Unix(int64(attempt), 0)},
			Files: []NewFile{writing(fmt.Sprint("b", change), "1")},
		}, &made)
		return made
	}
	var told [3][3]object.ID
	var racing sync.WaitGroup
	for i := range 9 {
		racing.Go(func() { told[i/3][i%3] = try(topicRef, i/3, i%3).Commit })
	}
	racing.Wait()
	tip := n.Cluster.Record(topicRef).Tip
	var want [3][3]object.ID
	winner := max(0, slices.IndexFunc(told[:], func(ids [3]object.ID) bool { return ids[0] == tip }))
	if want[winner] = [3]object.ID{tip, tip, tip}; told != want {
		t.Fatalf("the tip is %s, and the clients were told %v", tip, told)
	}
	later := n.commit(topicRef, tip, writing("b", "later")).Commit
	if again := try(topicRef, winner, 9); again != (Committed{tip, Update{topicRef, later, later}}) {
		t.Errorf("once the branch has moved on, a repeat is told %v", again)
	}

	n.commit(pushtest.Trunk, n.First, writing("c", "1"))
	landed := try("refs/for/main", 7, 1)
	later = n.commit(pushtest.Trunk, landed.New, writing("b7", "later")).Commit
	if again := try("refs/for/main", 7, 2); landed.New == landed.Commit || again.Update != (Update{pushtest.Trunk, later, later}) {
		t.Errorf("the queue answers %v, and then %v", landed, again)
	}
	n.require("ci")
	queued, other := try("refs/for/main", 8, 1), try("refs/for/main", 9, 1)
	if again := try("refs/for/main", 8, 2); queued.Commit == other.Commit || again.Commit != queued.Commit || again.Ref != queued.Ref {
		t.Errorf("a checked queue answers %v, then %v, and to a repeat of the first %v", queued, other, again)
	}
}

func TestARepeatOfACommitThatHasLandedDoesNotUndoItsRevert(t *testing.T) {
	n := start(t, nil)
	for _, options := range [][]string{nil, {"merge"}, {"squash"}} {
		file := writing(fmt.Sprint("f", options), "1")
		asked := NewCommit{Ref: "refs/for/main", Parent: n.First, Message: "m", Files: []NewFile{file}, Options: options}
		try := func(second int64) (made Committed) {
			asked.Author.Date = time.Unix(second, 0)
			n.want(200, n.admin, "POST", commitsPath, asked, &made)
			return made
		}
		n.commit(pushtest.Trunk, n.Cluster.Record(pushtest.Trunk).Tip, writing("other", fmt.Sprint(options)))
		first := try(1)
		reverted := n.commit(pushtest.Trunk, first.New, NewFile{Path: file.Path, Delete: true}).Commit
		if again := try(2); again != (Committed{first.Commit, Update{pushtest.Trunk, reverted, reverted}}) {
			t.Errorf("with the options %v the queue answers %v, and then %v", options, first, again)
		}
	}
}

func TestARepeatThatLandedAmongOtherLinesDoesNotUndoItsRevert(t *testing.T) {
	n := start(t, nil)
	parent := n.commit(pushtest.Trunk, n.First, writing("list", "1\n2\n3\n")).Commit
	n.commit(pushtest.Trunk, parent, writing("list", "other\n2\n3\n"))
	asked := NewCommit{Ref: "refs/for/main", Parent: parent, Message: "m", Files: []NewFile{writing("list", "1\n2\nagent\n")}}
	var first, again Committed
	asked.Author.Date = time.Unix(1, 0) // as if its date had since been forgotten
	n.want(200, n.admin, "POST", commitsPath, asked, &first)
	reverted := n.commit(pushtest.Trunk, first.New, writing("list", "other\n2\n3\n")).Commit
	asked.Author.Date = time.Time{}
	if n.want(200, n.admin, "POST", commitsPath, asked, &again); again != (Committed{first.Commit, Update{pushtest.Trunk, reverted, reverted}}) {
		t.Errorf("the queue answers %v, and then %v", first, again)
	}
}

// A try that is still under way can be found nowhere, and nor can one that was withdrawn.
func TestEveryTryOfARequestToAQueueMakesTheSameCommit(t *testing.T) {
	n := start(t, nil)
	n.require("ci")
	asked := NewCommit{Ref: "refs/for/main", Parent: n.First, Message: "m", Files: []NewFile{writing("a", "1")}}
	var first, again Committed
	n.want(200, n.admin, "POST", commitsPath, asked, &first)
	n.want(200, n.admin, "DELETE", "/repos/demo/queue/"+first.Commit.String(), nil, nil)
	time.Sleep(time.Second) // A commit's date has no finer unit.
	if n.want(200, n.admin, "POST", commitsPath, asked, &again); again.Commit != first.Commit {
		t.Errorf("one request has made %v and %v", first.Commit, again.Commit)
	}
}

func TestTheAPIChoosesTrunkAsAPushDoes(t *testing.T) {
	n := start(t, nil)
	wantTrunk := func(repo, branch string, settled bool) {
		t.Helper()
		if got := n.Catalog.State().Repos.Get(repo); got.Trunk != "refs/heads/"+branch || got.TrunkUnsettled == settled {
			t.Errorf("the trunk of %s is %s, want %s; unsettled: %t", repo, got.Trunk, branch, got.TrunkUnsettled)
		}
	}
	var made Committed
	for _, branch := range []string{"master", "topic"} {
		n.want(200, n.admin, "POST", "/repos", Repo{Name: branch}, nil)
		n.want(200, n.admin, "POST", "/repos/"+branch+"/commits", NewCommit{Ref: "refs/heads/" + branch, Message: "m", Files: []NewFile{writing("a", "1")}}, &made)
		wantTrunk(branch, branch, branch == "master")
	}
	n.want(200, n.admin, "PUT", "/repos/topic/refs/heads/main", Swap{New: made.Commit}, nil)
	wantTrunk("topic", "main", true)
}

func TestARepeatOfACreateOnlyCommitIsToldThatItTookEffect(t *testing.T) {
	n := start(t, nil)
	asked := NewCommit{Ref: topicRef, Parent: n.First, Message: "m", Files: []NewFile{writing("a", "mine")}, Options: []string{"create-only"}}
	var first, again Committed
	n.want(200, n.admin, "POST", commitsPath, asked, &first)
	asked.Author.Date = time.Unix(1, 0)
	if n.want(200, n.admin, "POST", commitsPath, asked, &again); again != (Committed{first.Commit, Update{topicRef, first.New, first.New}}) {
		t.Errorf("it was told %v, and then %v", first, again)
	}
	asked.Files[0] = writing("a", "a rival's")
	n.want(409, n.admin, "POST", commitsPath, asked, nil)
}

func TestARepeatThatWasSquashedWithItsParentDoesNotUndoItsRevert(t *testing.T) {
	n := start(t, nil)
	parent := n.commit(topicRef, n.First, writing("base", "1")).Commit
	asked := NewCommit{
		Ref: "refs/for/main", Parent: parent, Message: "m", Author: signature{Name: "Bot"}, Files: []NewFile{writing("f", "1")}, Options: []string{"squash"},
	}
	time.Sleep(time.Second) // A commit's date has no finer unit.
	var first, again Committed
	n.want(200, n.Token(auth.Write), "POST", commitsPath, asked, &first)
	reverted := n.commit(pushtest.Trunk, first.New, NewFile{Path: "f", Delete: true}).Commit
	asked.Author.Date = time.Unix(1, 0) // as if its date had since been forgotten
	n.want(200, n.Token(auth.Write), "POST", commitsPath, asked, &again)
	if again != (Committed{first.Commit, Update{pushtest.Trunk, reverted, reverted}}) {
		t.Errorf("the queue answers %v, and then %v", first, again)
	}
}

func TestARepeatUnderARenewedTokenQueuesNoOtherCommit(t *testing.T) {
	n := start(t, nil)
	n.require("ci")
	asked := NewCommit{Ref: "refs/for/main", Parent: n.First, Message: "m", Author: signature{Name: "Bot"}, Files: []NewFile{writing("a", "1")}}
	var first, again Committed
	n.want(200, n.Token(auth.Write), "POST", commitsPath, asked, &first)
	time.Sleep(time.Second) // A commit's date has no finer unit.
	if n.want(200, n.admin, "POST", commitsPath, asked, &again); again.Commit != first.Commit {
		t.Errorf("one request has made %v and %v", first.Commit, again.Commit)
	}
}
