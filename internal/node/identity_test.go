package node

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/support/timeouts"
)

func TestANewFolderLearnsItsClusterFromItsPeers(t *testing.T) {
	const waits, names = "waits", "names a new one"
	var blank rpc.Identity
	ours, theirs := rpc.Identity{Cluster: "ours"}, rpc.Identity{Cluster: "theirs"}
	unborn := rpc.Identity{Cluster: "ours", Founding: true}
	for _, c := range []struct {
		self     string
		answers  []rpc.Identity
		want     string
		founding bool
	}{
		{"a", []rpc.Identity{blank, blank}, names, true},
		{"a", []rpc.Identity{blank}, waits, false},
		{"b", []rpc.Identity{blank, blank}, waits, false},
		{"joiner", []rpc.Identity{blank, blank, blank}, waits, false},
		{"b", []rpc.Identity{unborn, blank}, "ours", true},
		{"a", []rpc.Identity{ours, blank}, "ours", false},
		{"a", []rpc.Identity{ours, unborn}, "ours", false},
		{"a", []rpc.Identity{ours, theirs}, waits, false},
		{"joiner", []rpc.Identity{theirs, ours, ours}, "ours", false},
	} {
		own, err := chooseCluster(&Config{Advertise: c.self, Peers: []string{"c", "a", "b"}}, c.answers)
		got := own.Cluster
		if err != nil {
			got = waits
		} else if got != "ours" && got != "theirs" {
			got = names
		}
		if got != c.want || own.Founding != c.founding {
			t.Errorf("%s, hearing %+v: %s, founding %v", c.self, c.answers, got, own.Founding)
		}
	}
}

func TestOneStaleAddressDoesNotChooseTheCluster(t *testing.T) {
	joiner, alias := &Config{Advertise: "d", Peers: []string{"a", "b", "c"}}, rpc.Identity{Cluster: "theirs"}
	if got := (peerPoll{aliases: []rpc.Identity{alias}}).credible(joiner); len(got) > 0 {
		t.Errorf("with two peers silent, it goes by %v", got)
	}
}

// lateListener holds each connection back, as a peer does whose cores are full.
type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &lateConn{Conn: conn, opens: time.Now().Add(timeouts.Probe * 5 / 4)}, err
}

type lateConn struct {
	net.Conn
	opens time.Time
}

func (c *lateConn) Read(b []byte) (int, error) {
	time.Sleep(time.Until(c.opens))
	return c.Conn.Read(b)
}

func TestANewFolderLearnsItsClusterThoughEveryHandshakeOutlastsAProbe(t *testing.T) {
	t.Parallel()
	port, theirs := rpctest.NewPort(t), rpctest.Credentials(t)
	if err := theirs.Assume(rpc.Identity{Cluster: "ours", Addr: port.Addr}); err != nil {
		t.Fatal(err)
	}
	peer := rpc.NewServer(theirs)
	defer peer.Close()
	go peer.Serve(lateListener{port.Listen()})

	own := rpctest.Credentials(t)
	n := &node{cfg: &Config{Advertise: "self", Peers: []string{port.Addr}}, front: &front{}}
	n.client = rpc.NewClient(own, "self", rpc.NewServer(own))
	defer n.client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if found, err := n.awaitCluster(ctx); err != nil || found.Cluster != "ours" {
		t.Errorf("it found %+v (%v)", found, err)
	}
}

func TestAFolderInAnotherFormatIsRefused(t *testing.T) {
	for format, refused := range map[int]bool{folderFormat - 1: true, folderFormat: false, folderFormat + 1: true} {
		n := &node{cfg: &Config{Dir: t.TempDir()}}
		if err := writeIdentity(n.path(identityFile), identity{Format: format, Cluster: "ours"}); err != nil {
			t.Fatal(err)
		}
		if err := n.checkFolder(t.Context()); refused != (err != nil) {
			t.Errorf("in format %d: %v", format, err)
		}
	}
}

func TestAnOlderFolderIsRefusedThoughItHasLostItsIdentity(t *testing.T) {
	for _, data := range []string{catalogFile, "groups", "packs"} {
		for _, older := range []bool{true, false} {
			n := &node{cfg: &Config{Dir: t.TempDir()}}
			if !older {
				_ = n.checkFolder(t.Context()) // as at its first start
			}
			if err := os.WriteFile(n.path(data), nil, 0o600); err != nil {
				t.Fatal(err)
			}
			if err := n.checkFolder(t.Context()); older != (err != nil) || older == n.has(formatMark) {
				t.Errorf("with only %s, and older: %v, it says %v", data, older, err)
			}
		}
	}
}

func TestAFolderWithOnlyANewFileSystemForItsPacksIsEmpty(t *testing.T) {
	for _, made := range []string{"packs", "packs/lost+found"} {
		n := &node{cfg: &Config{Dir: t.TempDir()}}
		if err := errors.Join(os.MkdirAll(n.path(made), 0o700), n.checkFolder(t.Context()), n.noteWiped()); err != nil || !n.wiped {
			t.Errorf("with %s, that it is empty is %v: %v", made, n.wiped, err)
		}
	}
}

func TestAnIdentityOutlivesAFlippedBit(t *testing.T) {
	path, own := filepath.Join(t.TempDir(), identityFile), identity{Cluster: "ours", Name: "n1", Addr: "git1:7700"}
	if err := writeIdentity(path, own); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	for i := range 2 * len(text) / identityCopies {
		text[i] ^= 1
		os.WriteFile(path, text, 0o600)
		if got, err := readIdentity(path); got != own {
			t.Fatalf("with byte %d changed, it read as %+v (%v)", i, got, err)
		}
		text[i] ^= 1
	}
}
