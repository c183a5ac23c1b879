package attacks

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/devcluster"
)

// signOn adds a trust that is named for the repository, and returns a way to be a person of some group.
func (s *site) signOn() func(subject, group string) *site {
	const issuer = "https://issuer.invalid" // It is never called, as the trust has its keys.
	keys := filepath.Join(s.TempDir(), "keys")
	public, private, _ := ed25519.GenerateKey(nil)
	set := fmt.Appendf(nil, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"k","x":%q}]}`, base64.RawURLEncoding.EncodeToString(public))
	if err := os.WriteFile(keys, set, 0o600); err != nil {
		s.Fatal(err)
	}
	s.admin("trust", "add", issuer, "--name", s.repo, "--keys", keys, "--audience", s.repo, "--claim", "sub=*", "--repo", s.repo, "--write")
	return func(subject, group string) *site {
		expiry := time.Now().Add(time.Hour).Unix()
		claims := fmt.Sprintf(`{"iss":%q,"aud":%q,"groups":["all",%q],"sub":%q,"exp":%d}`, issuer, s.repo, group, subject, expiry)
		return s.holding(oidctest.SignIDToken(private, "k", "EdDSA", claims))
	}
}

func (s *site) wantApproval(want int, tip object.ID) {
	s.Helper()
	if got, _ := s.api(http.MethodPost, "/repos/"+s.repo+"/queue/"+tip.String()+"/approvals", api.NewApproval{}); got != want {
		s.Errorf("approving got %d, want %d", got, want)
	}
}

func (s *site) wantShown(tip object.ID, words string) {
	s.Helper()
	shown, err := s.cluster.Coppice("queue", "show", s.repo, tip.String())
	if shown = strings.Join(strings.Fields(shown), " "); err != nil || !strings.Contains(shown, words) {
		s.Errorf("the change should show %q: %s (%v)", words, shown, err)
	}
}

func TestAnApprovalIsAnotherPersons(t *testing.T) {
	c := devcluster.Start(t, "--nodes=1")

	t.Run("of the group that the rule names", func(t *testing.T) {
		s := newSite(t, c, "people")
		as := s.signOn()
		carol, dave, eve := as("carol", "release"), as("dave", "release"), as("eve", "interns")
		s.admin("policy", "set", s.repo, "main", "--require-check", "tests", "--require-approval", "review=people:groups=release")
		lower := s.Commit(pushtest.Files{"a": "a"}, s.first)
		tip := s.Commit(pushtest.Files{"b": "b"}, lower)
		carol.mint(auth.Write).mustPush("refs/for/main", object.ID{}, tip, s.Pack(tip, s.first))
		for _, unfit := range []*site{carol, eve, dave.mint(auth.Write), s.as("--write")} {
			unfit.wantApproval(http.StatusForbidden, tip)
		}
		eve.wantReport(http.StatusForbidden, tip, "review", checks.Success)
		carol.wantReport(http.StatusOK, tip, "review", checks.Success)
		s.wantShown(tip, "Check review: pending on "+tip.String())

		dave.wantApproval(http.StatusOK, tip)
		s.wantShown(tip, fmt.Sprintf(`Check review: success on %s by "people:dave"`, lower))
		if shown, err := c.Coppice("check", "show", s.repo, tip.String()); err != nil || !strings.Contains(shown, "people:dave") {
			t.Errorf("the status does not name its subject: %s (%v)", shown, err)
		}
		s.admin("policy", "set", s.repo, "main", "--require-approval", "review=people:groups=security")
		s.wantShown(tip, "Check review: pending on "+tip.String())
		s.admin("policy", "set", s.repo, "main", "--require-approval", "review=people")
		s.admin("check", "set", s.repo, tip.String(), "tests", "pass")
		s.admin("queue", "wait", s.repo, tip.String())
		dave.wantApproval(http.StatusConflict, tip)
		if log, err := c.Coppice("ref", "log", s.repo, "main"); err != nil || !strings.Contains(log, "people:carol") {
			t.Errorf("the log does not name the pusher's subject: %s (%v)", log, err)
		}
	})

	t.Run("unless the rule says otherwise", func(t *testing.T) {
		s := newSite(t, c, "tokens")
		ann := s.as("--write", "--name", "ann")
		s.admin("policy", "set", s.repo, "main", "--require-approval", "review=ann")
		tip := ann.enqueue("a").Commit
		ann.wantApproval(http.StatusForbidden, tip)
		ann.wantReport(http.StatusOK, tip, "review", checks.Success)
		s.wantShown(tip, "Check review: pending")
		s.admin("policy", "set", s.repo, "main", "--self-approval")
		s.admin("queue", "wait", s.repo, tip.String())

		other := s.enqueue("b").Commit
		s.admin("queue", "approve", s.repo, other.String())
		s.admin("queue", "wait", s.repo, other.String())
	})

	t.Run("and erases no one's veto", func(t *testing.T) {
		s := newSite(t, c, "vetoes")
		as := s.signOn()
		carol, dave := as("carol", "release"), as("dave", "release")
		s.admin("policy", "set", s.repo, "main", "--require-approval", "review=vetoes")
		tip := s.enqueue("a").Commit
		pushAgain := func() { s.mustPush("refs/for/main", object.ID{}, tip, s.Pack(tip, s.first)) }
		wantRejected := func() {
			t.Helper()
			if _, err := c.Coppice("queue", "wait", s.repo, tip.String()); err == nil || !strings.Contains(err.Error(), "vetoes:carol rejected it") {
				t.Fatalf("the wait ended in %v", err)
			}
		}
		carol.wantReport(http.StatusOK, tip, "review", checks.Failure)
		wantRejected()
		for range 20 { // That is more than a commit keeps.
			dave.wantReport(http.StatusOK, tip, "review", checks.Success)
		}
		pushAgain()
		wantRejected()
		carol.wantReport(http.StatusOK, tip, "review", checks.Success)
		pushAgain()
		s.admin("queue", "wait", s.repo, tip.String())
	})
}
