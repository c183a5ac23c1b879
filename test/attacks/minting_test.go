package attacks

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

// api returns the status of a call, and its answer.
func (s *site) api(method, path string, in any) (status int, out api.Credential) {
	s.Helper()
	err := (&api.Client{URL: s.cluster.Nodes[0].URL, Token: s.token}).Do(s.Context(), method, path, in, &out)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Status, out
	} else if err != nil {
		s.Fatal(err)
	}
	return http.StatusOK, out
}

func (s *site) holding(token string) *site {
	other := *s
	other.token = token
	return &other
}

// mint returns the site of a token that this one has minted.
func (s *site) mint(access auth.Access) *site {
	s.Helper()
	status, minted := s.api(http.MethodPost, "/tokens", api.Permission{Access: access, Repo: s.repo})
	if status != http.StatusOK {
		s.Fatalf("minting: status %d", status)
	}
	return s.holding(minted.Token)
}

func TestSignedTokensGainTheirHoldersNothing(t *testing.T) {
	c := devcluster.Start(t, "--nodes=1", "--replicas=1")

	t.Run("by asking for more", func(t *testing.T) {
		s := newSite(t, c, "asking").as("--write", "--refs", "agents/*")
		for _, try := range []struct {
			asked api.Permission
			want  int
		}{
			{api.Permission{Access: auth.Admin}, http.StatusForbidden},
			{api.Permission{Access: auth.Write, Repo: s.repo, Refs: []cluster.Pattern{"*"}}, http.StatusForbidden},
			{api.Permission{Access: auth.Read, Repo: s.repo, Repos: []string{devcluster.Repo}}, http.StatusNotFound},
			{api.Permission{Access: auth.Read, Repo: "absent"}, http.StatusNotFound},
		} {
			if status, _ := s.api(http.MethodPost, "/tokens", try.asked); status != try.want {
				t.Errorf("%+v: got %d, want %d", try.asked, status, try.want)
			}
		}
	})

	t.Run("by editing one", func(t *testing.T) {
		s := newSite(t, c, "editing").as("--write").mint(auth.Read)
		parts := strings.Split(s.token, ".")
		body, _ := base64.RawURLEncoding.DecodeString(parts[1])
		parts[1] = base64.RawURLEncoding.EncodeToString(bytes.Replace(body, []byte(`"read"`), []byte(`"write"`), 1))
		for _, edited := range []string{strings.Join(parts, "."), "cop_eyJhbGciOiJub25lIn0." + parts[1] + "."} {
			s.holding(edited).mustRefuse("401", "refs/heads/x", s.first, s.Pack(s.first))
		}
	})

	t.Run("by taking another's name", func(t *testing.T) {
		s := newSite(t, c, "naming").as("--write")
		s.admin("policy", "set", s.repo, "release", "--pushers", "releaser")
		_, minted := s.api(http.MethodPost, "/tokens", api.Permission{Name: "releaser", Access: auth.Write, Repo: s.repo})
		s.holding(minted.Token).mustPush("refs/heads/x", object.ID{}, s.first, s.Pack(s.first))
		s.holding(minted.Token).mustRefuse("only", "refs/heads/release", s.first, s.Pack(s.first))
	})

	t.Run("by minting a fresh quota", func(t *testing.T) {
		s := newSite(t, c, "spending").as("--write", "--name", "spender")
		s.admin("quota", "set", "spender", "--refs-per-day", "2")
		s.mustPush("refs/heads/a", object.ID{}, s.first, s.Pack(s.first))
		s.mint(auth.Write).mustPush("refs/heads/b", object.ID{}, s.first, s.Pack(s.first))
		s.mint(auth.Write).mustRefuse("2 new refs a day", "refs/heads/c", s.first, s.Pack(s.first))
	})

	t.Run("by revoking another's", func(t *testing.T) {
		s := newSite(t, c, "revoking")
		victim, rival := s.as("--read", "--name", "victim").mint(auth.Read), s.as("--write")
		_, shown := victim.api(http.MethodGet, "/whoami", nil)
		for _, id := range []string{shown.ID, "victim", "absent"} {
			if status, _ := rival.api(http.MethodDelete, "/tokens/"+id, nil); status != http.StatusForbidden {
				t.Errorf("revoking %s: status %d", id, status)
			}
		}
		victim.mint(auth.Read)
	})

	t.Run("by choosing a subject", func(t *testing.T) {
		const issuer = "https://issuer.invalid" // It is never called, as the trust has its keys.
		s, keys := newSite(t, c, "claiming"), filepath.Join(t.TempDir(), "keys")
		public, private, _ := ed25519.GenerateKey(nil)
		set := fmt.Appendf(nil, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"k","x":%q}]}`, base64.RawURLEncoding.EncodeToString(public))
		if err := os.WriteFile(keys, set, 0o600); err != nil {
			t.Fatal(err)
		}
		s.admin("trust", "add", issuer, "--keys", keys, "--audience", "git", "--claim", "team=1", "--claim", "team=2,sub=*",
			"--repo", s.repo, "--write", "--refs", "agents/{sub}/*")
		as := func(subject string) *site {
			claims := fmt.Sprintf(`{"iss":%q,"aud":"git","team":1,"sub":%q,"exp":%d}`, issuer, subject, time.Now().Add(time.Hour).Unix())
			return s.holding(oidctest.SignIDToken(private, "k", "EdDSA", claims))
		}
		for _, subject := range []string{"*", "bob/x", "eve"} {
			as(subject).mustRefuse("may change only", "refs/heads/agents/bob/x/y", s.first, s.Pack(s.first))
			as(subject).mint(auth.Write).mustRefuse("may change only", "refs/heads/agents/bob/x/y", s.first, s.Pack(s.first))
		}
		as("bob").mustPush("refs/heads/agents/bob/x/y", object.ID{}, s.first, s.Pack(s.first))
		as("ci:bob/x").mustPush("refs/heads/agents/ci%3Abob%2Fx/y", object.ID{}, s.first, s.Pack(s.first))
	})
}
