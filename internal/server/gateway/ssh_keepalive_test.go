package gateway

import (
	"crypto/ed25519"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
)

func TestAPushOverSSHIsAwaitedWhileItsClientAnswers(t *testing.T) {
	for _, alive := range []time.Duration{0, time.Hour, 2 * passLife} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			silent, client := io.Pipe()
			in := &pacedReader{allowance: sshAllowance(func() { client.Close() }), r: silent}
			stop := sshKeepAlive{allowance: &in.allowance, ping: func() error {
				if time.Since(start) > alive {
					return io.EOF
				}
				return nil
			}}.start()
			defer stop()
			_, err := in.Read(make([]byte, 1))
			if waited := time.Since(start); waited != min(alive, passLife)+sshStallLimit {
				t.Errorf("a client that answered for %v was dropped after %v: %v", alive, waited, err)
			}
		})
	}
}

func TestAnSSHConnectionIsNeverSilentForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := catalog.NewMemory(cluster.State{})
		_, private, _ := ed25519.GenerateKey(nil)
		signer, _ := ssh.NewSignerFromKey(private)
		record, _ := auth.NewKey(string(ssh.MarshalAuthorizedKey(signer.PublicKey())), "ann", auth.Grant{Access: auth.Admin})
		if err := registry.PutCredential(t.Context(), record); err != nil {
			t.Fatal(err)
		}
		client, near := net.Pipe()
		far, served := net.Pipe()
		for from, to := range map[net.Conn]net.Conn{near: far, far: near} { // Both ends speak first.
			go func() { io.Copy(to, from); to.Close() }()
		}
		go New(Config{Catalog: registry}).NewSSHServer().serveConnection(clients.Enter(served))
		_, _, requests, err := ssh.NewClientConn(client, "", &ssh.ClientConfig{
			User: "git", Auth: []ssh.AuthMethod{ssh.PublicKeys(signer)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(), //nolint:gosec
		})
		if err != nil {
			t.Fatal(err)
		}
		last := time.Now()
		for open := true; open; last = time.Now() { // until the idle connection is closed
			if _, open = <-requests; time.Since(last) > sshBeatInterval {
				t.Errorf("the node was silent for %v", time.Since(last))
			}
		}
	})
}

func TestALongWaitLeavesAPushOverSSHItsWholeAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, client := io.Pipe()
		in := &pacedReader{allowance: sshAllowance(func() { client.Close() }), r: sent}
		for _, at := range []time.Duration{time.Hour, time.Hour + sshStallLimit/2} {
			time.AfterFunc(at, func() { _, _ = client.Write([]byte{0}) })
		}
		stop := sshKeepAlive{allowance: &in.allowance, ping: func() error { return nil }}.start()
		_, first := in.Read(make([]byte, 1))
		stop()
		if _, second := in.Read(make([]byte, 1)); first != nil || second != nil {
			t.Errorf("the reads ended with %v and %v", first, second)
		}
	})
}
