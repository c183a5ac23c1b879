package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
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

func TestAFoldersFormatIsTheLowestThatItShowsAndALaterOneIsRefused(t *testing.T) {
	const none, refused, served, later = -1, -2, cluster.OldestServedFormat, cluster.NewestFormat + 1
	for _, c := range []struct {
		what     string
		identity int
		files    string
		want     int
	}{
		{"new", none, "", served},
		{"empty, though a later release has seen it", none, fmt.Sprint("format-", later), served},
		{"of the first release", 0, "groups", 0},
		{"of the first release, with no identity", none, "packs", 0},
		{"of the second", 2, "format-2 groups", 2},
		{"of the second, with no identity", none, "format-2 catalog", 2},
		{"of the second, with no mark", 2, "groups", 2},
		{"claimed, and not yet migrated", served, "format-0 groups", 0},
		{"between its marks", served, "format-2 format-3 groups", 2},
		{"claimed by a later release", later, "format-3 groups", refused},
		{"of a later release, with no identity", none, fmt.Sprint("groups format-", later), refused},
	} {
		n := &node{cfg: &Config{Dir: t.TempDir()}}
		if c.identity != none {
			n.identity = identity{Format: c.identity, Cluster: "ours"}
		}
		for name := range strings.FieldsSeq(c.files) {
			if err := os.WriteFile(n.path(name), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := n.checkFormat(t.Context()); err != nil {
			n.foundFormat = refused
		}
		if n.foundFormat != c.want {
			t.Errorf("a folder that is %s: got %d, want %d", c.what, n.foundFormat, c.want)
		}
	}
}

func TestAFolderWithOnlyANewFileSystemForItsPacksIsEmpty(t *testing.T) {
	for _, made := range []string{"packs", "packs/lost+found"} {
		n := &node{cfg: &Config{Dir: t.TempDir()}}
		if err := errors.Join(os.MkdirAll(n.path(made), 0o700), n.checkFormat(t.Context()), n.noteWiped()); err != nil || !n.wiped || n.foundFormat == 0 {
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
