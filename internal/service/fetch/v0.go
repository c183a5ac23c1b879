package fetch

import (
	"context"
	"errors"
	"io"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// maxCommon bounds the haves that a negotiation over SSH may pile up.
const maxCommon = 1 << 16

// ServeV0 reads haves from r and answers them in version 0, whose wants are already in the request.
// Over HTTP, which is stateless, it stops after one round. It tells the client of any error that it
// returns, unless the error is in reading from that client.
func (f *Fetcher) ServeV0(
	ctx context.Context, w io.Writer, r *protocol.Reader, request Request, stateless bool,
) (Served, error) {
	n := negotiation{exchange: f.newExchange(w, request), stateless: stateless, boundaryDue: request.Args.Deepens()}
	// Over SSH the client waits for its boundary. Over HTTP the body must be read before any answer.
	if n.boundaryDue && !stateless {
		if err := n.answer(ctx, n.tellBoundary); err != nil {
			return Served{}, err
		}
		n.boundaryDue, n.told = false, n.session.boundary
	}
	for {
		if !stateless && request.Flush != nil {
			if err := request.Flush(); err != nil {
				return Served{}, err
			}
		}
		if err := request.Args.ReadHaves(r); errors.Is(err, io.EOF) {
			return Served{}, n.answer(ctx, n.tellBoundary)
		} else if err != nil {
			return Served{}, err
		}
		err := n.answer(ctx, n.round)
		if err != nil || stateless || n.served.Sent {
			return n.served, err
		}
	}
}

// negotiation is what version 0 remembers from round to round.
type negotiation struct {
	*exchange
	stateless, boundaryDue bool
	// told is the boundary that this conversation has sent (rounds.go).
	told *boundary
	// common are the haves acknowledged so far, which toldOf has been offered.
	common []object.ID
	toldOf *session
}

// tellBoundary answers a request that has no haves yet.
func (n *negotiation) tellBoundary(ctx context.Context, s *session) error {
	if err := n.checkBoundary(ctx, s, false); err != nil {
		return err
	}
	n.writeBoundary(s)
	return nil
}

func (n *negotiation) writeBoundary(s *session) {
	if n.boundaryDue {
		s.boundary.write(n.packets)
		n.packets.Flush()
	}
}

func (n *negotiation) round(ctx context.Context, s *session) error {
	if n.toldOf != s {
		if _, err := s.offer(ctx, n.common); err != nil {
			return err
		}
		n.toldOf = s
	}
	found, err := s.offer(ctx, s.Args.Haves)
	if err != nil {
		return err
	}
	common := slices.Concat(n.common, found)
	if len(common) > maxCommon {
		return refuse("the negotiation has gone on too long; fetch fewer refs at a time")
	}
	ready := false
	isNegotiating := len(common) > 0 && !s.Args.Done
	if isNegotiating && s.Args.Capabilities.Has("multi_ack_detailed") {
		if ready, err = s.ready(ctx); err != nil {
			return err
		}
	}
	last := s.Args.Done || ready && s.Args.Capabilities.Has("no-done")
	if err := n.checkBoundary(ctx, s, last); err != nil {
		return err
	}
	reply := func() {
		n.writeBoundary(s)
		n.acknowledge(s.Args, found, common, ready, last)
	}
	if last { // After this reply the client reads only bands, so it waits for the plan, which may fail.
		return n.sendPack(ctx, s, s.Args.Capabilities.Framing(), reply)
	}
	reply()
	n.common = common
	return nil
}

// acknowledge answers a round in whichever of the three dialects the client chose. The pack follows the last.
func (n *negotiation) acknowledge(args *protocol.FetchRequest, found, common []object.ID, ready, last bool) {
	word := ""
	if args.Capabilities.Has("multi_ack_detailed") {
		word = "common"
	} else if args.Capabilities.Has("multi_ack") {
		word = "continue"
	}
	switch {
	case len(common) == 0:
		n.packets.Line("NAK")
	case word == "": // only the first is acknowledged, and then nothing is said until the pack
		if len(n.common) == 0 {
			n.packets.IDLine("ACK", found[0])
		}
	default:
		for _, id := range found {
			n.packets.IDLine("ACK", id, word)
		}
		if ready {
			n.packets.IDLine("ACK", common[len(common)-1], "ready")
		}
		if !args.Done {
			n.packets.Line("NAK")
		}
		if last {
			n.packets.IDLine("ACK", common[len(common)-1])
		}
	}
}
