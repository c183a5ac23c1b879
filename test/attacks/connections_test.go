package attacks

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/devcluster"
)

// Each port is offered more idle connections than the node has descriptors, and another for each that it closes.
func TestStrangersConnectionsKeepNoOneOut(t *testing.T) {
	const connectionsPerPort = 600
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := devcluster.Start(t)
	victim, peer := c.Nodes[0], c.Nodes[1]
	must(victim.Kill())
	victim.Command = append([]string{"sh", "-c", `ulimit -n 1000 && exec "$@"`, "sh"}, victim.Command...)
	must(victim.Restart())
	must(victim.AwaitReady())
	s := newSite(t, c, "connections")
	key := s.newKey()

	ctx, stop := context.WithCancel(t.Context())
	var floods, connected sync.WaitGroup
	defer floods.Wait()
	defer stop()
	for addr, greeting := range map[string]string{
		strings.TrimPrefix(victim.URL, "http://"): "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n",
		victim.SSH: "SSH-2.0-stranger\r\n",
		victim.Command[slices.Index(victim.Command, "--listen")+1]: "",
	} {
		var first [connectionsPerPort]sync.Once
		connected.Add(connectionsPerPort)
		floods.Go(func() {
			flood(ctx, connectionsPerPort, func(i int) { idle(ctx, addr, greeting, func() { first[i].Do(connected.Done) }) })
		})
	}
	connected.Wait()

	// With the third node down, no push succeeds unless the peer can connect to the victim afresh.
	must(peer.Kill())
	must(peer.Restart())
	must(peer.AwaitReady())
	must(c.Nodes[2].Stop())
	s.mustPush("refs/heads/topic", object.ID{}, s.first, s.Pack(s.first))
	client, err := ssh.Dial("tcp", victim.SSH, &ssh.ClientConfig{
		User: "git", Auth: []ssh.AuthMethod{ssh.PublicKeys(key)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(), //nolint:gosec
	})
	must(err)
	client.Close()
	if strings.Contains(c.Logs(), "too many open files") {
		t.Error("the node ran out of descriptors")
	}
}

// idle keeps a connection open until the node closes it, or ctx ends.
func idle(ctx context.Context, addr, greeting string, dialled func()) {
	conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", addr)
	dialled()
	if err != nil {
		return
	}
	defer conn.Close()
	stopWatching := context.AfterFunc(ctx, func() { conn.Close() })
	defer stopWatching()
	io.WriteString(conn, greeting)
	io.Copy(io.Discard, conn)
}

func (s *site) newKey() ssh.Signer {
	_, private, _ := ed25519.GenerateKey(nil)
	key, _ := ssh.NewSignerFromKey(private)
	file := filepath.Join(s.TempDir(), "key.pub")
	os.WriteFile(file, ssh.MarshalAuthorizedKey(key.PublicKey()), 0o600)
	s.admin("key", "add", file, "--repo", s.repo, "--read")
	return key
}
