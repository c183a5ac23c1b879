package push

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/budget"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/home"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/message"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

const methodBuild rpc.Method = "push.build"

// tryHome has an update built at its home, on a record whose tip is onto, and swaps that record. It may
// leave the update unsettled.
func (p *push) tryHome(ctx context.Context, addr string, u *update, onto object.ID) {
	watch := startWatch()
	viewSaved := p.saveHints(ctx, u, nil)
	defer func() { _ = viewSaved() }() // With no build it does not fail.
	reply, err := p.config.Homes.Ask(ctx, addr, methodBuild, encodeGuest(p, u, onto))
	var b build
	if err == nil {
		b, err = decodeBuilt(reply, p, u)
	}
	if err != nil {
		builtAway.Inc()
		return
	}
	watch.lap(stageHome)
	if b.Forced && p.Repo.RuleFor(u.Ref).NoForce {
		return // The home's catalog is behind. Building here gives the refusal.
	}
	_, err = p.swap(ctx, u, &b)
	p.conclude(ctx, u, err)
}

// buildGuest builds another gateway's push.
func (s *Pusher) buildGuest(ctx context.Context, request []byte) ([]byte, error) {
	p, u, onto, err := s.decodeGuest(request)
	if err != nil {
		return nil, err
	}
	defer p.close()
	// Work that turns out to be long goes back to the gateway, which knows whose it is.
	ctx, spent := budget.Start(ctx, budget.Request{Limits: budget.Light})
	defer spent.End()
	if u.current = p.store.Ledger.Guess(p.Repo.ID, u.Ref); !buildable(u.current, onto) {
		if u.current, err = p.store.Ledger.Read(ctx, p.Repo.ID, u.Ref); !buildable(u.current, onto) {
			return nil, errors.Join(home.ErrDeclined, err)
		}
	}
	watch := startWatch()
	if err := p.receive(ctx, []*update{u}); err != nil {
		return nil, err
	}
	watch.lap(stageReceive)
	var b build
	defer b.close()
	if err := p.build(ctx, p.store.NewReader(p.Repo), u, &b); err != nil {
		return nil, err
	}
	return encodeBuilt(p, u, &b), nil
}

// buildRequest asks a home to build an update, on a record whose tip is onto.
type buildRequest struct {
	branch         home.Branch
	old, new, onto object.ID
	pack           []byte
}

func (r *buildRequest) fields(c *message.Codec) {
	message.Embed(c, 1, r.branch.Fields)
	message.Fixed(c, 2, r.old[:])
	message.Fixed(c, 3, r.new[:])
	message.Fixed(c, 4, r.onto[:])
	message.Bytes(c, 5, &r.pack)
}

func encodeGuest(p *push, u *update, onto object.ID) []byte {
	req := buildRequest{home.BranchOf(p.Repo, u.Ref), u.Old, u.New, onto, p.Pack}
	return message.Append(make([]byte, 0, len(p.Pack)+len(u.Ref)+256), req.fields)
}

func (s *Pusher) decodeGuest(request []byte) (p *push, u *update, onto object.ID, err error) {
	var req buildRequest
	if err := message.Decode(request, req.fields); err != nil {
		return nil, nil, onto, err
	}
	repo, err := s.config.Homes.Repo(req.branch)
	if err != nil {
		return nil, nil, onto, err
	}
	u = &update{Update: protocol.Update{Ref: req.branch.Ref, Old: req.old, New: req.new}}
	return s.begin(Request{Repo: repo, Commands: []protocol.Update{u.Update}, Pack: req.pack}), u, req.onto, nil
}

// buildReply is a build, and the record that the home built on. The record, the line and the location
// of the new pack are in their stored forms.
type buildReply struct {
	from           refstore.Entry
	build          *build
	line, location []byte
	unneeded       int64
}

func (r *buildReply) fields(c *message.Codec) {
	message.Int(c, 1, &r.from.Version)
	message.Bytes(c, 2, &r.from.Value)
	message.Fixed(c, 3, r.build.Peeled[:])
	message.Bool(c, 4, &r.build.Forced)
	message.Int(c, 5, &r.build.Positions)
	message.Bytes(c, 6, &r.line)
	message.Bytes(c, 7, &r.location)
	message.Int(c, 8, &r.unneeded)
}

func encodeBuilt(p *push, u *update, b *build) []byte {
	var storedLine, location wire.Writer
	b.Line.Encode(&storedLine)
	if b.Draft != nil {
		line.EncodeLocation(&location, b.Draft.Location())
	}
	from := refstore.Entry{Version: u.current.Version, Value: u.current.Encode()}
	reply := buildReply{from, b, storedLine, location, p.unneeded.Load()}
	return message.Append(make([]byte, 0, len(from.Value)+len(storedLine)+128), reply.fields)
}

// decodeBuilt also gives the update the record that the home built on.
func decodeBuilt(body []byte, p *push, u *update) (b build, _ error) {
	key := refstore.Key{Kind: refstore.KindRef, Repo: p.Repo.ID, Name: u.Ref}
	reply := buildReply{from: refstore.Entry{Key: key}, build: &b}
	if err := message.Decode(body, reply.fields); err != nil {
		return b, err
	}
	from, err := ledger.Decode(reply.from)
	storedLine, location := wire.NewReader(reply.line), wire.NewReader(reply.location)
	b.Line = line.Decode(storedLine, key.Repo, key.Slot(), key.Name)
	if b.Positions > 0 {
		b.Draft = ledger.Written(line.DecodeLocation(location, key.Repo, key.Slot()))
	}
	if err := errors.Join(err, storedLine.Done(), location.Done()); err != nil {
		return b, err
	}
	u.current = from
	p.unneeded.Store(reply.unneeded)
	return b, nil
}
