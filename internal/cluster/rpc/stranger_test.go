package rpc

import (
	"context"
	"net"
	"testing"
)

// A node may learn its cluster between finding that a caller's differs and turning the caller away.
func TestACallerOfTheClusterThatANodeHasJustJoinedIsNoStranger(t *testing.T) {
	creds, err := NewCredentials("a secret that is long enough for a test")
	if err == nil {
		err = creds.Assume(Identity{Cluster: "ours"})
	}
	if err != nil {
		t.Fatal(err)
	}
	for cluster, stranger := range map[string]bool{"ours": false, "another": true} {
		conn, _ := net.Pipe()
		s, l := NewServer(creds), &link{socket: &socket{Conn: conn}}
		l.dead, l.kill = context.WithCancelCause(t.Context())
		s.turnAway(l, Identity{Cluster: cluster})
		if _, noted := s.Stranger(); noted != stranger {
			t.Errorf("a caller of the cluster %q was noted as a stranger: %v", cluster, noted)
		}
		s.Close()
	}
}
