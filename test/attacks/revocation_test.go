package attacks

import (
	"bytes"
	"crypto/ed25519"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/devcluster"
)

// The only way to take rights from an SSH key is to revoke it and add it again. A connection that was opened
// before that, as ssh's ControlMaster keeps one, must not go on with the rights that were revoked.
func TestAnOpenSSHConnectionLosesTheRightsOfItsRevokedKey(t *testing.T) {
	c := devcluster.Start(t)
	for _, test := range []struct {
		name  string
		was   []string
		again []string
	}{
		{"revoked", []string{"--write", "--repo", "revoked"}, nil},
		{"made-a-reader", []string{"--write", "--repo", "made-a-reader"}, []string{"--read", "--repo", "made-a-reader"}},
		{"confined", []string{"--write", "--repo", "confined"}, []string{"--write", "--repo", "confined", "--refs", "agents/*"}},
		{"was-an-admin", []string{"--admin"}, []string{"--read", "--repo", devcluster.Repo}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSite(t, c, test.name)
			_, private, _ := ed25519.GenerateKey(nil)
			signer, _ := ssh.NewSignerFromKey(private)
			file := filepath.Join(t.TempDir(), "key.pub")
			if err := os.WriteFile(file, ssh.MarshalAuthorizedKey(signer.PublicKey()), 0o600); err != nil {
				t.Fatal(err)
			}
			s.admin(append([]string{"key", "add", file, "--name", test.name}, test.was...)...)
			connection, err := ssh.Dial("tcp", c.Nodes[0].SSH, &ssh.ClientConfig{
				User: "git", Auth: []ssh.AuthMethod{ssh.PublicKeys(signer)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(), //nolint:gosec
			})
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()

			tip := s.first
			movesTrunk := func(text string) bool {
				update := protocol.Update{Ref: trunk, Old: tip, New: s.Commit(pushtest.Files{"file": text}, tip)}
				request := protocol.PushRequest{Updates: []protocol.Update{update}, Capabilities: protocol.Capabilities{"report-status"}}
				session, err := connection.NewSession()
				if err != nil {
					return false // To hang up is a refusal too.
				}
				defer session.Close()
				session.Stdin = bytes.NewReader(append(encode(request.Write), s.Pack(update.New, tip)...))
				_, _ = session.Output("git-receive-pack '/" + s.repo + ".git'")
				moved := strings.Contains(s.admin("ref", "show", s.repo, "main"), update.New.String())
				if moved {
					tip = update.New
				}
				return moved
			}
			if !movesTrunk("allowed") {
				t.Fatal("the key could not push while it had the right")
			}
			s.admin("key", "revoke", test.name)
			if test.again != nil {
				s.admin(append([]string{"key", "add", file, "--name", test.name + "-again"}, test.again...)...)
			}
			if movesTrunk("revoked") {
				t.Errorf("a key that now has only %v moved trunk of %s", test.again, s.repo)
			}
		})
	}
}

func TestAPackLinkEndsWithTheTokenThatGotIt(t *testing.T) {
	s := newSite(t, devcluster.Start(t, "--nodes=1", "--replicas=1"), "linked")
	tip := s.Commit(pushtest.Files{"large": noise(3 << 19)}, s.first)
	s.mustPush(trunk, s.first, tip, s.Pack(tip, s.first))
	clone := encode((&protocol.FetchRequest{Wants: []object.ID{tip}, Done: true, URIProtocols: []string{"http"}}).Write)
	linkFor := func(reader *site) (link []byte) {
		for link == nil { // A clone does not wait long for the checksum.
			answer, err := reader.ask(t.Context(), 0, "git-upload-pack", clone)
			if err != nil {
				t.Fatal(err)
			}
			link = regexp.MustCompile(`http://\S+\.pack`).Find(answer)
		}
		return link
	}
	kept, revoked := s.as("--read"), s.as("--read", "--name", "revoked")
	minted := kept.mint(auth.Read)
	links := map[string]int{
		string(linkFor(kept)): http.StatusOK, string(linkFor(revoked)): http.StatusForbidden, string(linkFor(minted)): http.StatusForbidden,
	}
	s.admin("token", "revoke", minted.token)
	s.admin("token", "revoke", "revoked")
	require := func(link string, want int) {
		t.Helper()
		answer, err := http.Get(link)
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		if answer.StatusCode != want {
			t.Errorf("got %d, want %d", answer.StatusCode, want)
		}
	}
	for link, want := range links {
		require(link, want)
	}
	s.admin("repo", "delete", s.repo, "--yes")
	for link := range links {
		require(link, http.StatusForbidden)
	}
}
