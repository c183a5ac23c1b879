package recipe

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/ahead"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// maxOpen recipes may stay open on a node, and maxOpenPerCaller of one credential (I7).
	maxOpen, maxOpenPerCaller = 4096, 1024

	// maxSenders answer requests for parts at once, and each reads partsAhead ahead (I7). They have a queue of their own, since
	// the requests that are still writing recipes may have all the permits for downloads.
	maxSenders, maxWaiting = 128, 8192
	partsAhead             = 8

	// MaxRequestBytes bounds the body of a request for parts.
	MaxRequestBytes = MaxLinks * (maxLinkBytes + 2)
)

// Server makes recipes and serves their parts. It keeps nothing of them, so any gateway can serve another's.
type Server struct {
	packs   packstore.Store
	key     func() []byte
	grace   func() time.Duration
	senders *admit.Queues[struct{}]
	open    admit.Shares
	allOpen atomic.Int64
}

// NewServer takes the key that all gateways share, which is nil while there is none, and the grace period.
func NewServer(packs packstore.Store, key func() []byte, grace func() time.Duration) *Server {
	return &Server{
		packs: packs, key: key, grace: grace, open: admit.Shares{Most: maxOpenPerCaller},
		senders: admit.NewQueues[struct{}]("parts", maxSenders, maxWaiting).WithSpares(),
	}
}

// Works reports whether recipes can be made. A nil Server makes none.
func (s *Server) Works() bool { return s != nil && s.key() != nil }

// ErrBadLink means that a link is not one of the ticket's recipe.
var ErrBadLink = errors.New("a link is not of this ticket")

// Request returns the body that asks for some parts.
func Request(parts []Part) []byte {
	var w wire.Writer
	for _, p := range parts {
		w.Bytes(p.Link)
	}
	return w
}

// Send answers a request for parts.
func (s *Server) Send(ctx context.Context, w io.Writer, g Grant, who admit.Caller, request []byte) error {
	var parts []ranges
	signer := g.linkSigner(s.key())
	for in := wire.NewReader(request); in.More(); {
		part, ok := parseLink(signer, in.Bytes())
		if !ok || len(parts) == MaxLinks {
			return ErrBadLink
		}
		parts = append(parts, part)
	}
	leave, err := s.senders.Enter(ctx, struct{}{}, who, admit.Download)
	if err != nil {
		return err
	}
	defer leave()
	load := func(ctx context.Context, part ranges) ([]byte, error) {
		data, err := part.read(ctx, packstore.Sequential(s.packs))
		return part.key().Seal(data), err
	}
	window := ahead.Window{Items: partsAhead, Bytes: partsAhead * maxPartBytes}
	for sealed, err := range ahead.Load(ctx, window, parts, func(r ranges) int64 { return int64(r.bytes()) }, load) {
		if err == nil {
			_, err = w.Write(sealed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
