package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	mathrand "math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// ServerName is the host name in every node's certificate. The rest of one is the node's Identity.
const ServerName = "peer.coppice.internal"

// MinSecretBytes is the length of the shortest secret. Anyone who can connect sees a public key
// derived from the secret and can test guesses against it, so the secret must be random.
const MinSecretBytes = 16

// ErrWrongSecret means that two nodes were given different secrets. Neither can tell whose is the wrong one.
var ErrWrongSecret = errors.New("that node and this one have different cluster secrets; " +
	"give every node the same secret-file or COPPICE_SECRET, or during a rotation the other as old-secret-file")

// explainHandshake says why the other end's certificate was refused, if that was a node's.
func explainHandshake(err error) error {
	if other, ok := errors.AsType[x509.HostnameError](err); ok && other.Certificate.Subject.CommonName == unversionedName {
		return releaseError{ErrOlderRelease, identityOn(other.Certificate)}
	}
	if unknown, ok := errors.AsType[x509.UnknownAuthorityError](err); ok && unknown.Cert.Issuer.CommonName == authorityName {
		return ErrWrongSecret
	}
	return err
}

// Credentials prove to other nodes that this one knows the cluster's secret, and say who it is.
type Credentials struct {
	authority
	// trusted has the root of each secret, and crossSigned the first of those as each of the others signed it.
	trusted     []*x509.Certificate
	crossSigned [][]byte
	current     atomic.Pointer[certified]
	// filesDir is where WriteFiles has put the certificate, or nil.
	filesDir atomic.Pointer[string]
	// serial names this process, and roster is the others that it has met.
	serial int64
	roster roster
	// forgotten ends when one of those shows that this process's memory was taken back.
	forgotten context.Context
	forget    context.CancelFunc
	// generation, if it is watched, can show that too.
	generation atomic.Pointer[generation]
}

type certified struct {
	Identity
	certificate tls.Certificate
}

// NewCredentials derives an authority from the secret. Every node derives the same one, and signs its
// own certificate, which is valid whatever the clock says. Until Assume, that names no node.
//
// The authority of an old secret is trusted too, and cross-signs the new one. So two nodes can talk if they share any secret.
func NewCredentials(secret string, old ...string) (*Credentials, error) {
	own, err := newAuthority(secret)
	if err != nil {
		return nil, err
	}
	c := &Credentials{authority: own, trusted: []*x509.Certificate{own.root}}
	c.serial = 1 + mathrand.Int64N(1<<62)
	for _, secret := range old {
		former, err := newAuthority(secret)
		if err != nil {
			return nil, err
		}
		crossSigned, err := sign(own.root, former.root, own.rootKey, former.rootKey)
		if err != nil {
			return nil, err
		}
		c.trusted, c.crossSigned = append(c.trusted, former.root), append(c.crossSigned, crossSigned.Raw)
	}
	c.forgotten, c.forget = context.WithCancel(context.Background())
	c.roster.met = map[string][]*process{}
	return c, c.Assume(Identity{})
}

// authority is what follows from one secret.
type authority struct {
	root             *x509.Certificate
	rootKey, nodeKey ed25519.PrivateKey
}

const authorityName = "Coppice cluster"

func newAuthority(secret string) (a authority, _ error) {
	if len(secret) < MinSecretBytes {
		return a, fmt.Errorf("the cluster secret needs at least %d characters; "+
			"make one with `openssl rand -hex 32`", MinSecretBytes)
	}
	seeds, err := hkdf.Key(sha256.New, []byte(secret), nil, "coppice node certificates", 2*ed25519.SeedSize)
	if err != nil {
		return a, fmt.Errorf("deriving keys: %w", err)
	}
	a.rootKey = ed25519.NewKeyFromSeed(seeds[:ed25519.SeedSize])
	a.nodeKey = ed25519.NewKeyFromSeed(seeds[ed25519.SeedSize:])
	root := template(1, authorityName)
	root.IsCA, root.KeyUsage = true, x509.KeyUsageCertSign
	a.root, err = sign(root, root, a.rootKey, a.rootKey)
	return a, err
}

// Assume makes every later connection prove this identity.
func (c *Credentials) Assume(id Identity) error {
	node := template(c.serial, ServerName)
	node.DNSNames, node.URIs = []string{ServerName, "*." + ServerName}, []*url.URL{id.uri()}
	node.KeyUsage = x509.KeyUsageDigitalSignature
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	node, err := sign(node, c.root, c.nodeKey, c.rootKey)
	if err != nil {
		return err
	}
	chain := append([][]byte{node.Raw}, c.crossSigned...)
	c.current.Store(&certified{id, tls.Certificate{Certificate: chain, PrivateKey: c.nodeKey, Leaf: node}})
	if dir := c.filesDir.Load(); dir != nil {
		_, err = c.WriteFiles(*dir)
	}
	return err
}

func (c *Credentials) cluster() string { return c.current.Load().Cluster }

func (c *Credentials) certificate() (*tls.Certificate, error) {
	return &c.current.Load().certificate, nil
}

func template(serial int64, name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(serial),
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

func sign(cert, parent *x509.Certificate, key, parentKey ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, cert, parent, key.Public(), parentKey)
	if err != nil {
		return nil, fmt.Errorf("signing a certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

// TLSConfig returns a new configuration, for dialling or listening, that accepts only holders of the secret.
func (c *Credentials) TLSConfig() *tls.Config {
	pool := x509.NewCertPool()
	for _, root := range c.trusted {
		pool.AddCert(root)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: ServerName,
		RootCAs:    pool,
		ClientCAs:  pool,
		ClientAuth: tls.RequireAndVerifyClientCert,

		VerifyConnection:     c.refuseOtherRelease,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate() },
	}
}

// Files are the paths of credentials in PEM form.
type Files struct{ CA, Cert, Key string }

// WriteFiles puts the credentials in dir, for etcd, which takes them no other way. etcd cannot
// check who answers, so for its connections the server does: see Server.Divert.
func (c *Credentials) WriteFiles(dir string) (Files, error) {
	c.filesDir.Store(&dir)
	key, err := x509.MarshalPKCS8PrivateKey(c.nodeKey)
	if err != nil {
		return Files{}, fmt.Errorf("encoding the node's key: %w", err)
	}
	var roots [][]byte
	for _, root := range c.trusted {
		roots = append(roots, root.Raw)
	}
	files := Files{
		CA:   filepath.Join(dir, "ca.pem"),
		Cert: filepath.Join(dir, "node.pem"),
		Key:  filepath.Join(dir, "node.key"),
	}
	return files, errors.Join(
		os.MkdirAll(dir, 0o700),
		writePEM(files.CA, "CERTIFICATE", roots...),
		writePEM(files.Cert, "CERTIFICATE", c.current.Load().certificate.Certificate...),
		writePEM(files.Key, "PRIVATE KEY", key),
	)
}

// writePEM replaces the file in one step, because etcd reads it again at every handshake.
func writePEM(path, kind string, blocks ...[]byte) error {
	var text []byte
	for _, der := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	fresh := path + "." + rand.Text()
	if err := os.WriteFile(fresh, text, 0o600); err != nil {
		return err
	}
	return os.Rename(fresh, path)
}
