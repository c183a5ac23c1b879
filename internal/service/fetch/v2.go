package fetch

import (
	"context"
	"io"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// ServeV2 answers one fetch command of version 2: with acknowledgments, a pack, or both. It tells the
// client of any error that it returns.
func (f *Fetcher) ServeV2(ctx context.Context, w io.Writer, request Request) (Served, error) {
	x := f.newExchange(w, request)
	err := x.answer(ctx, func(ctx context.Context, s *session) error {
		if len(s.wants) == 0 && !s.Args.WaitForDone {
			return nil // as Git does
		}
		if ready, err := x.acknowledge(ctx, s); err != nil || !ready {
			return err
		}
		link, err := f.offerBulk(ctx, s)
		if err != nil {
			return err
		}
		return x.sendPack(ctx, s, protocol.Sideband64K, func() { x.writeSections(s, link) })
	})
	return x.served, err
}

// acknowledge reports whether the pack follows.
func (x *exchange) acknowledge(ctx context.Context, s *session) (ready bool, err error) {
	common, err := s.offer(ctx, s.Args.Haves)
	needsAcks := len(s.Args.Haves) != 0 || s.Args.WaitForDone
	if err != nil || s.Args.Done || !needsAcks {
		return true, err
	}
	if !s.Args.WaitForDone {
		if ready, err = s.ready(ctx); err != nil {
			return false, err
		}
	}
	writeAcknowledgments(x.packets, common, ready)
	return ready, nil
}

func writeAcknowledgments(packets *protocol.Writer, common []object.ID, ready bool) {
	packets.Line("acknowledgments")
	for _, id := range common {
		packets.IDLine("ACK", id)
	}
	if ready {
		packets.Line("ready")
		packets.Delim()
		return
	}
	if len(common) == 0 {
		packets.Line("NAK")
	}
	packets.Flush()
}

func (x *exchange) writeSections(s *session, link string) {
	if s.boundary != nil {
		x.packets.Line("shallow-info")
		s.boundary.write(x.packets)
		x.packets.Delim()
	}
	if link != "" {
		x.packets.Line("packfile-uris")
		x.packets.Line(link)
		x.packets.Delim()
	}
	x.packets.Line("packfile")
}
