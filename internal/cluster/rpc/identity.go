package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strconv"
)

// ErrMisdirected means that an address led to another node, or another cluster, than the caller meant.
var ErrMisdirected = errors.New("the address leads to the wrong node")

// identifyName is the server name of a handshake that is made only to Identify.
const identifyName = "identify." + ServerName

// Identity is what a node's certificate says of it. Both ends compare identities as soon as TLS has
// shaken hands, so the check costs no round trip, and no byte of a call reaches the wrong node.
type Identity struct {
	// Cluster is empty while a node with a new folder is finding out which cluster is its own.
	Cluster string
	// Withheld means that the node has a cluster, and does not say which until it may migrate its folder.
	Withheld bool
	// Founding means that, as far as this node knows, the cluster's catalog group has yet to run.
	Founding bool
	// Addr is the advertised address, which names a node for life. A server that claims none, as in a
	// test, answers at any.
	Addr string
	// Format is the format that the node's folder requires, and NewestFormat the last that its build can read.
	Format, NewestFormat int
}

// uri is how a certificate carries an identity. A reader ignores the keys that it does not know, so a
// later version can add some and still share a cluster with this one.
func (id Identity) uri() *url.URL {
	fields := url.Values{
		"cluster": {id.Cluster}, "founding": {strconv.FormatBool(id.Founding)}, "addr": {id.Addr},
		"format": {strconv.Itoa(id.Format)}, "newest": {strconv.Itoa(id.NewestFormat)},
	}
	if id.Withheld {
		fields.Set("withheld", "true")
	}
	return &url.URL{Scheme: "coppice", Host: ServerName, RawQuery: fields.Encode()}
}

// identityOf returns who is at the other end of an authenticated connection.
func identityOf(conn *tls.Conn) Identity { return identityIn(conn.ConnectionState()) }

func identityIn(conn tls.ConnectionState) Identity { return identityOn(conn.PeerCertificates[0]) }

func identityOn(certificate *x509.Certificate) Identity {
	if len(certificate.URIs) == 0 {
		return Identity{}
	}
	fields := certificate.URIs[0].Query()
	id := Identity{Cluster: fields.Get("cluster"), Founding: fields.Get("founding") == "true", Addr: fields.Get("addr")}
	id.Withheld = fields.Has("withheld")
	id.Format, _ = strconv.Atoi(fields.Get("format"))
	id.NewestFormat, _ = strconv.Atoi(fields.Get("newest"))
	return id
}

// checkAddr refuses a node that is not the one that advertises addr.
func (id Identity) checkAddr(addr string) error {
	if id.Addr != "" && id.Addr != addr {
		return fmt.Errorf("%w: the one that advertises %s", ErrMisdirected, id.Addr)
	}
	return nil
}

// checkCluster refuses a node that is not of this cluster.
func (id Identity) checkCluster(cluster string) error {
	switch id.Cluster {
	case cluster:
		return nil
	case "":
		return errors.New("the node there has yet to find its cluster")
	}
	return fmt.Errorf("%w: one of cluster %s", ErrMisdirected, id.Cluster)
}

// Misconfiguration returns why the last dial of addr failed, if that was ErrMisdirected, ErrWrongSecret or another release.
func (c *Client) Misconfiguration(addr string) error {
	p := c.peer(addr)
	p.mu.Lock()
	defer p.mu.Unlock()
	out := p.connections[quickClass]
	if out != nil && out.dialed() && isMisconfigured(out.dialErr) {
		return out.dialErr
	}
	return nil
}

func isMisconfigured(err error) bool {
	return errors.Is(err, ErrMisdirected) || errors.Is(err, ErrWrongSecret) || IsOtherRelease(err)
}

// Identify shakes hands with the node at addr, whatever its cluster, and says who that is. If the node
// advertises another address, or is refused for its release, Identify returns that error beside its identity.
func (c *Client) Identify(ctx context.Context, addr string) (Identity, error) {
	config := c.config.Clone()
	config.ServerName = identifyName
	l, err := c.shakeHands(ctx, addr, config)
	if refused, ok := errors.AsType[releaseError](err); ok {
		return refused.peer, err
	}
	if err != nil {
		return Identity{}, err
	}
	defer l.close(errClosed)
	theirs := identityOf(l.tls)
	return theirs, theirs.checkAddr(addr)
}
