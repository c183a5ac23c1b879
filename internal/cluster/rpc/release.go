package rpc

import (
	"crypto/tls"
	"errors"
)

// Two nodes talk only if each can read the format that the other's folder requires.
var (
	ErrOlderRelease = errors.New("that node's release is too old to share a cluster with this one")
	ErrNewerRelease = errors.New("that node's cluster has been upgraded to a format that this release cannot read")
)

// unversionedName is what releases before format 3 have for ServerName. They know nothing of formats, but the names
// differ, so whichever end dials refuses the other. That holds for etcd's connections too.
const unversionedName = "node.coppice.internal"

// releaseError is ErrOlderRelease or ErrNewerRelease, and who was refused.
type releaseError struct {
	error
	peer Identity
}

func (e releaseError) Unwrap() error { return e.error }

// refuseOtherRelease is part of every handshake, at both ends.
func (c *Credentials) refuseOtherRelease(conn tls.ConnectionState) error {
	switch own, peer := c.current.Load().Identity, identityIn(conn); {
	case peer.NewestFormat < own.Format:
		return releaseError{ErrOlderRelease, peer}
	case own.NewestFormat < peer.Format:
		return releaseError{ErrNewerRelease, peer}
	}
	return nil
}

// IsOtherRelease reports whether an error is ErrOlderRelease or ErrNewerRelease.
func IsOtherRelease(err error) bool {
	return errors.Is(err, ErrOlderRelease) || errors.Is(err, ErrNewerRelease)
}
