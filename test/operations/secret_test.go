package operations

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

const nextSecret = "the secret that comes next"

func hostKeyOf(n *devcluster.Node) (fingerprint string) {
	_, _ = ssh.Dial("tcp", n.SSH, &ssh.ClientConfig{HostKeyCallback: func(_ string, _ net.Addr, key ssh.PublicKey) error {
		fingerprint = ssh.FingerprintSHA256(key)
		return errors.New("that is all")
	}})
	return fingerprint
}

// requireToken has every node accept a token, or refuse it.
func (s *site) requireToken(what, token string, accepted bool) {
	s.t.Helper()
	for _, n := range s.Nodes {
		err := (&api.Client{URL: n.URL, Token: token}).Do(s.t.Context(), http.MethodGet, "/whoami", nil, &api.Credential{})
		refusal, _ := errors.AsType[*api.Error](err)
		refused := refusal != nil && refusal.Status == http.StatusUnauthorized
		if (err == nil) != accepted || refused == accepted {
			s.t.Errorf("%s, at %s: %v", what, n.Name, err)
		}
	}
}

func (s *site) mintReader() string {
	parent := api.Client{URL: s.Nodes[0].URL, Token: s.coppice("token", "create", "--repo", devcluster.Repo, "--read")}
	var minted api.Credential
	s.must(parent.Do(s.t.Context(), http.MethodPost, "/tokens", api.Permission{Access: auth.Read, Repo: devcluster.Repo}, &minted))
	return minted.Token
}

func TestRotatingTheSecretFailsNoPushAndKeepsTheHostKey(t *testing.T) {
	s := open(t)
	secret, old := filepath.Join(s.Dir(), "secret"), filepath.Join(s.Dir(), "old-secret")
	first, hostKey := s.Token, hostKeyOf(s.Nodes[0])
	s.Token = s.coppice("token", "create", "--admin")
	minted := s.mintReader()
	stop := s.startWriters()
	restartEach := func() {
		for _, n := range s.Nodes {
			n.Command = append(n.Command, "--old-secret-file", old)
			s.drainAndRestart(n)
			s.requireToken("a minted token", minted, true)
			if now := hostKeyOf(n); now != hostKey || now == "" {
				t.Errorf("the host key of %s was %q, and is %q", n.Name, hostKey, now)
			}
		}
	}

	s.must(errors.Join(os.Rename(secret, old), os.WriteFile(secret, []byte(nextSecret), 0o600)))
	restartEach()
	s.requireToken("the old secret's token, half way", first, true)
	s.awaitAdvice("The old secret is still accepted by n1, n2 and n3")

	s.must(os.Truncate(old, 0))
	restartEach()
	stop()
	s.requireNoFailure()
	s.requireToken("the old secret's token", first, false)
	s.requireToken("the new secret's token", auth.FirstToken(nextSecret), true)
	if status := s.coppice("status"); strings.Contains(status, "old secret") {
		t.Errorf("after the rotation:\n%s", status)
	}
}

func TestASecretThatIsReplacedOutrightOpensNothing(t *testing.T) {
	s := open(t, "--nodes=1", "--replicas=1")
	n, first := s.Nodes[0], s.Token
	replaceWith := func(secret string) {
		s.must(n.Kill())
		s.must(os.WriteFile(filepath.Join(s.Dir(), "secret"), []byte(secret), 0o600))
		s.restart(n)
	}
	hostKey, minted := hostKeyOf(n), s.mintReader()
	s.Token = s.coppice("token", "create", "--admin")
	replaceWith(nextSecret)
	s.requireToken("the old secret's token", first, false)
	s.requireToken("the new secret's token", auth.FirstToken(nextSecret), true)
	s.requireToken("a token that the old secret could have signed", minted, false)
	if hostKeyOf(n) == hostKey {
		t.Error("the host key is still one that the old secret opens")
	}

	// A stranger who has the secret leaves the operator no token.
	s.coppice("token", "revoke", auth.FirstToken(nextSecret))
	s.coppice("token", "create", "--admin", "--name", "admin")
	replaceWith(nextSecret + " again")
	var rescuer api.Credential
	operator := api.Client{URL: n.URL, Token: auth.FirstToken(nextSecret + " again")}
	s.must(operator.Do(t.Context(), http.MethodGet, "/whoami", nil, &rescuer))
	if left := time.Until(rescuer.Expires).Round(time.Hour); rescuer.Access != auth.Admin || left != 24*time.Hour {
		t.Errorf("once the first token was revoked, a later secret's is %+v", rescuer)
	}
	replaceWith(nextSecret)
	s.requireToken("the first token that was revoked", auth.FirstToken(nextSecret), false)
	s.requireToken("the token of a secret that was given by mistake", operator.Token, false)
}

func TestTheCatalogHoldsNoSecretAndAFreshOneLosesNoEventOrLanding(t *testing.T) {
	const repo = "sealed"
	s := open(t, "--nodes=1", "--replicas=1")
	n, receiver, author, place := s.Nodes[0], s.newReceiver(), s.newRepo(repo), t.TempDir()
	var hook cluster.Webhook
	s.must(json.Unmarshal([]byte(s.coppice("webhook", "add", "--json", repo, receiver.URL, "--secret", receiverSecret)), &hook))
	s.coppice("backup", repo, place)

	// A change lands as a copy, and is reverted. Only the copy's signature now shows that it has landed.
	pushed := change(author, "once")
	author.Run("reset", "--hard", "HEAD~")
	change(author, "other")
	author.Run("push", "origin", "HEAD:refs/heads/main")
	author.Run("push", "origin", pushed+":refs/for/main")
	author.Run("pull", "--ff-only", "origin", "main")
	author.Run("revert", "--no-edit", "HEAD")
	author.Run("push", "origin", "HEAD:refs/heads/main")
	tip := author.Run("rev-parse", "HEAD")

	s.must(n.Kill())
	stored, err := os.ReadFile(filepath.Join(n.Dir, "catalog"))
	s.must(err)
	for _, secret := range []string{receiverSecret, receiverToken, `"landing_key":"`} {
		if strings.Contains(string(stored), secret) {
			t.Errorf("the catalog holds %s", secret)
		}
	}
	s.must(os.WriteFile(filepath.Join(s.Dir(), "secret"), []byte(nextSecret), 0o600))
	s.Token = auth.FirstToken(nextSecret)
	s.restart(n)
	author.Run("remote", "set-url", "origin", s.GitURL(0, "author", repo))
	author.Run("push", "origin", pushed+":refs/for/main")
	if now := author.Run("ls-remote", "origin", "refs/heads/main"); !strings.HasPrefix(now, tip) {
		t.Errorf("the change has landed again: %s", now)
	}

	s.awaitAdvice("coppice webhook set " + repo + " " + hook.ID)
	receiver.up.Store(true)
	s.coppice("webhook", "set", repo, hook.ID, "--to", receiver.URL, "--secret", receiverSecret)
	receiver.await(tip)

	s.coppice("restore", "copy", place)
	s.coppice("webhook", "set", "copy", hook.ID, "--on")
	tip = change(author, "more")
	author.Run("push", s.GitURL(0, "author", "copy"), "HEAD:refs/heads/main") // The copy's signature is checked anew.
	receiver.await(tip)
	author.Run("push", s.GitURL(0, "author", "copy"), pushed+":refs/for/main")
	if now := author.Run("ls-remote", s.GitURL(0, "author", "copy"), "refs/heads/main"); !strings.HasPrefix(now, tip) {
		t.Errorf("the change has landed again after a restore: %s", now)
	}
}
