package operations

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

// Each part is as in storedParts. Release 0.3 leaves its merge queues in some doubt, which the migration must settle.
func TestWhatRelease3LeftInItsMergeQueuesIsPutRight(t *testing.T) {
	t.Parallel()
	s := &oldSite{site: &site{t: t}}
	var err error
	s.oldProgram, err = devcluster.ReleaseBinary(release3)
	s.must(err)
	s.newProgram, err = devcluster.Binary()
	s.must(err)
	s.Cluster = devcluster.StartProgram(t, s.oldProgram, "--nodes=1", "--drain=0s")
	check := all(revokedBeforeAPurge(s), oldLandingKey(s), changeWithoutItsKey(s), changesBeneathSquashes(s))
	s.cutPower(s.Nodes...)
	s.switchTo(s.newProgram)
	s.restart(s.Nodes...)
	check()
}

func (s *site) urlWith(token, repo string) string {
	return strings.Replace(s.GitURL(0, "author", repo), s.Token, token, 1)
}

func (s *site) newCheckedRepo(name string) *gittest.Repo {
	author := s.newRepo(name)
	s.coppice("policy", "set", name, "main", "--require-check", "tests")
	return author
}

func (s *site) queued(repo, tip string) (c api.Change) {
	s.must(json.Unmarshal([]byte(s.coppice("queue", "show", repo, tip, "--json")), &c))
	return c
}

// land passes each candidate of a change until it has ended.
func (s *site) land(repo, tip string) {
	s.t.Helper()
	var c api.Change
	s.await("the change to end", func() bool {
		if c = s.queued(repo, tip); c.State == checks.Waiting && c.Candidate != nil {
			s.coppice("check", "set", repo, c.Candidate.Commit.String(), "tests", "pass")
		}
		return c.State != checks.Waiting
	})
	s.requireSame("the end of "+tip+" "+c.Message, string(c.State), "landed")
}

// requireHeld passes a change, sees a later one land before it, and then does as its message says.
func (s *site) requireHeld(repo, tip string) {
	s.t.Helper()
	s.coppice("check", "set", repo, s.queued(repo, tip).Candidate.Commit.String(), "tests", "pass")
	admin := gittest.New(s.t)
	admin.Run("remote", "add", "origin", s.GitURL(0, "admin", repo))
	admin.Run("pull", "origin", "main")
	later := change(admin, "later")
	admin.Run("push", "origin", "HEAD:refs/for/main")
	s.land(repo, later)
	c := s.queued(repo, tip)
	_, command, _ := strings.Cut(c.Held, "run: git ")
	if c.State != checks.Waiting || command == "" || !strings.Contains(s.coppice("queue", "list", repo), " held ") {
		s.t.Fatalf("the change in %s should be held: %+v", repo, c)
	}
	admin.Run("fetch", "origin", c.Ref)
	admin.Run(strings.Fields(command)...)
	s.land(repo, tip)
}

func changeWithoutItsKey(s *oldSite) func() {
	const repo = "trusted"
	public, private, _ := ed25519.GenerateKey(nil)
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"issuer":"http://%s","jwks_uri":"http://%[1]s/keys","keys":[{"kty":"OKP","crv":"Ed25519","kid":"k","x":%q}]}`,
			r.Host, base64.RawURLEncoding.EncodeToString(public))
	}))
	s.t.Cleanup(issuer.Close)
	author := s.newCheckedRepo(repo)
	s.coppice("trust", "add", issuer.URL, "--audience", "ci", "--claim", "sub=job", "--repo", repo, "--write")
	claims := fmt.Sprintf(`{"iss":%q,"aud":"ci","sub":"job","exp":%d}`, issuer.URL, time.Now().Add(time.Hour).Unix())
	tip := change(author, "file")
	author.Run("push", "-o", "squash", s.urlWith(oidctest.SignIDToken(private, "k", "EdDSA", claims), repo), "HEAD:refs/for/main")
	return func() { s.requireHeld(repo, tip) }
}

// One copy is restored before the upgrade, and one after.
func revokedBeforeAPurge(s *oldSite) func() {
	const repo = "purged"
	author, place := s.newCheckedRepo(repo), s.t.TempDir()
	tip := change(author, "file")
	author.Run("push", s.urlWith(s.coppice("token", "create", "--repo", repo, "--write", "--name", "leaked"), repo), "HEAD:refs/for/main")
	s.coppice("backup", repo, place)
	s.coppice("token", "revoke", "leaked")
	s.coppice("token", "create", "--repo", repo, "--read", "--name", "witness") // A purge takes it along.
	s.coppice("repo", "delete", repo, "--yes")
	s.awaitWorkers("the purge", func() bool { return !strings.Contains(s.coppice("token", "list"), "witness") })
	s.coppice("restore", "early", place)
	return func() {
		s.requireHeld("early", tip)
		s.coppice("restore", "late", place)
		s.requireHeld("late", tip)
	}
}

func changesBeneathSquashes(s *oldSite) func() {
	const repo = "squashed"
	author := s.newCheckedRepo(repo)
	stack := func(name string) (lower string) {
		author.Run("fetch", "origin", "main")
		author.Run("reset", "--hard", "FETCH_HEAD")
		lower = change(author, name)
		author.Run("push", "origin", "HEAD:refs/for/main")
		upper := change(author, name+"-upper")
		author.Run("push", "-o", "squash", "origin", "HEAD:refs/for/main")
		s.land(repo, upper)
		s.await("its outcome", func() bool { return strings.Contains(s.coppice("queue", "list", repo, "--ended"), upper) })
		return lower
	}
	dropped, waiting := stack("dropped"), stack("waiting")
	s.coppice("queue", "withdraw", repo, dropped)
	s.requireSame("the states in release 0.3", fmt.Sprint(s.queued(repo, dropped).State, " ", s.queued(repo, waiting).State), "dropped waiting")
	author.Run("fetch", "origin", "main")
	author.Run("reset", "--hard", "FETCH_HEAD")
	lower := change(author, "later")
	author.Run("push", "origin", "HEAD:refs/for/main")
	upper := change(author, "later-upper")
	author.Run("push", "-o", "squash", "origin", "HEAD:refs/for/main")
	s.coppice("queue", "withdraw", repo, lower)
	return func() {
		s.land(repo, upper)
		s.requireSame("the change beneath a squash that waited", string(s.queued(repo, lower).State), "landed")
		s.requireSame("the dropped change", string(s.queued(repo, dropped).State), "landed")
		s.requireRefusal("has landed", "queue", "withdraw", repo, waiting)
	}
}

// The backup lacks a landing, which then comes back from a clone. The key is read from the node's folder.
func oldLandingKey(s *oldSite) func() {
	const repo = "signed"
	author, other, place := s.newRepo(repo), gittest.New(s.t), s.t.TempDir()
	other.Run("pull", s.GitURL(0, "other", repo), "main")
	change(other, "ahead")
	other.Run("push", s.GitURL(0, "other", repo), "HEAD:refs/heads/main")
	s.coppice("backup", repo, place)
	change(author, "reverted")
	author.Run("push", "origin", "HEAD:refs/for/main")
	other.Run("pull", "--ff-only", s.GitURL(0, "other", repo), "main")
	other.Run("revert", "--no-edit", "HEAD")
	catalog, err := os.ReadFile(filepath.Join(s.Nodes[0].Dir, "catalog"))
	s.must(err)
	_, row, _ := bytes.Cut(catalog, []byte(`"name":"`+repo+`"`))
	salt := regexp.MustCompile(`"landing_key":"(\w+)"`).FindSubmatch(row)[1]

	return func() {
		s.coppice("restore", "resigned", place)
		for _, name := range []string{repo, "resigned"} {
			url := s.urlWith(s.coppice("token", "create", "--repo", name, "--write"), name)
			if name != repo {
				s.requireGitRefusal(other, "have an administrator push it", "push", url, "HEAD:refs/heads/main")
				other.Run("push", s.GitURL(0, "admin", name), "HEAD~:refs/heads/vouched")
			}
			other.Run("push", url, "HEAD:refs/heads/main")
			author.Run("push", url, "HEAD:refs/for/main")
			tip := other.Run("rev-parse", "HEAD")
			s.requireSame("trunk after a change was sent again", other.Run("ls-remote", url, "main"), tip+"\trefs/heads/main")

			before := fmt.Sprintf("tree %s\nparent %s\nauthor a <a> 1 +0000\ncommitter a <a> 1 +0000\ncoppice-landed ", other.Run("write-tree"), tip)
			after := fmt.Sprintf(" %s\n\nforged\n", strings.Repeat("1", len(tip)))
			mac := hmac.New(sha256.New, salt)
			mac.Write([]byte(before + after))
			other.Write("forged", fmt.Appendf(nil, "%s%x%s", before, mac.Sum(nil)[:16], after))
			forged := other.Run("hash-object", "-w", "-t", "commit", "forged")
			for _, ref := range []string{"refs/heads/main", "refs/for/main"} {
				s.requireGitRefusal(other, "can no longer be proved", "push", url, forged+":"+ref)
			}
		}
	}
}
