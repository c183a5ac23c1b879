package gateway

import (
	"crypto/ed25519"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

// sshSite serves SSH, and lets each key have so much unread. It returns the function that connects with a new key.
func sshSite(t *testing.T, unreadBytes int64) (connect func() *ssh.Client) {
	registry := catalog.NewMemory(cluster.State{})
	server := New(Config{Catalog: registry}).NewSSHServer()
	server.unread.Most = unreadBytes
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	return func() *ssh.Client {
		_, private, _ := ed25519.GenerateKey(nil)
		signer, _ := ssh.NewSignerFromKey(private)
		name := auth.NewSecret()[4:]
		record, err := auth.NewKey(string(ssh.MarshalAuthorizedKey(signer.PublicKey())), name, auth.Grant{Access: auth.Admin})
		if err == nil {
			err = registry.PutCredential(t.Context(), record)
		}
		if err != nil {
			t.Fatal(err)
		}
		client, err := ssh.Dial("tcp", listener.Addr().String(), &ssh.ClientConfig{
			User: "git", Auth: []ssh.AuthMethod{ssh.PublicKeys(signer)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(), //nolint:gosec
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		return client
	}
}

// SSH keeps whatever a session is sent, within a window that counts neither the packets nor the sessions.
func TestAnSSHKeyHasABoundOnWhatItHasSentThatIsUnread(t *testing.T) {
	const unreadBytes = 4 << 20
	connect := sshSite(t, unreadBytes)
	// survives sends a session some writes, on the stream that is read or on the one that never is.
	survives := func(client *ssh.Client, read bool, writes, size int) bool {
		channel, requests, err := client.OpenChannel("session", nil)
		if err != nil {
			return false
		}
		go ssh.DiscardRequests(requests)
		channel.SendRequest("exec", true, ssh.Marshal(struct{ Command string }{"git-receive-pack '/absent.git'"}))
		var stream io.Writer = channel.Stderr()
		if read {
			stream = channel // The push is refused, and what follows is discarded.
		}
		for data := make([]byte, size); writes > 0 && err == nil; writes-- {
			_, err = stream.Write(data)
		}
		_, _, err = client.SendRequest("ping", true, nil)
		return err == nil
	}
	if survives(connect(), false, unreadBytes/20, 1) {
		t.Error("a session could be sent any number of tiny packets")
	}
	client := connect()
	if !survives(client, false, 1, 1<<20) || survives(client, false, 1, 2<<20) && survives(client, false, 2, 1<<20) {
		t.Error("the bound is not on the sum of the sessions")
	}
	if !survives(connect(), true, 4*unreadBytes>>20, 1<<20) {
		t.Error("what had been read was counted")
	}
}

// Each session begins before the last has ended, so the connection is never idle.
func TestABusySSHConnectionIsChargedOnlyForWhatItsSessionsMayKeep(t *testing.T) {
	const framingBytes, dataBytes, mostBytes = 400, 1000, 2 * freeUnreadBytes
	b := &backlog{shares: &admit.Shares{Most: mostBytes}, key: "key"}
	last := b.begin()
	// relay returns how many commands were allowed, of which each leaves so much unread.
	relay := func(unreadBytes int) (commands int) {
		for ; commands < 10*mostBytes/framingBytes; commands++ {
			next := b.begin()
			next.channel = strings.NewReader(strings.Repeat("x", dataBytes-unreadBytes))
			if !b.add(framingBytes + dataBytes) {
				break
			}
			io.Copy(io.Discard, next)
			b.end(last)
			last = next
		}
		return commands
	}
	if commands := relay(0); commands < 10*mostBytes/framingBytes {
		t.Errorf("it was cut off after %d commands", commands)
	}
	b.begin() // Anything that comes from now on may be for this one.
	if commands := relay(dataBytes); commands > mostBytes/dataBytes {
		t.Errorf("a session could keep what came during %d commands", commands)
	}
}

func TestAPersonHasTimeToCheckTheHostKey(t *testing.T) {
	for pause, wantAsked := range map[time.Duration]bool{100 * time.Second: true, 3 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			server := New(Config{Catalog: catalog.NewMemory(cluster.State{})}).NewSSHServer()
			client, near := net.Pipe()
			far, served := net.Pipe()
			for from, to := range map[net.Conn]net.Conn{near: far, far: near} { // Both ends speak first.
				go func() { io.Copy(to, from); to.Close() }()
			}
			go server.serveConnection(clients.Enter(served))
			asked := false
			ssh.NewClientConn(client, "", &ssh.ClientConfig{
				HostKeyCallback: func(string, net.Addr, ssh.PublicKey) error { time.Sleep(pause); return nil },
				Auth:            []ssh.AuthMethod{ssh.PublicKeysCallback(func() ([]ssh.Signer, error) { asked = true; return nil, nil })},
			})
			if asked != wantAsked {
				t.Errorf("after %v, asked for a key: %v", pause, asked)
			}
		})
	}
}

// Packets are encrypted, so any may be a new offer of algorithms, which swells.
func TestALongSSHPacketCountsForWhatItMayBecome(t *testing.T) {
	connect := sshSite(t, maxUnreadBytes)
	for size, want := range map[int]bool{1000: true, 250_000: false} {
		client := connect()
		if _, _, err := client.OpenChannel("session", nil); err != nil {
			t.Fatal(err)
		}
		budget.Memory.Allow(budget.Memory.Bytes() + 1<<20)
		_, _, err := client.SendRequest("ping", true, make([]byte, size))
		budget.Memory.Allow(0)
		if (err == nil) != want {
			t.Errorf("with 1 MiB free, a packet of %d bytes ends in %v", size, err)
		}
	}
}
