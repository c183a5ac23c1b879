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

func encodeGuest(p *push, u *update, onto object.ID) []byte {
	w := make(wire.Writer, 0, len(p.Pack)+len(u.Ref)+256)
	home.WriteRepo(&w, p.Repo)
	w.Text(u.Ref)
	w.Fixed(u.Old[:])
	w.Fixed(u.New[:])
	w.Fixed(onto[:])
	w.Fixed(p.Pack)
	return w
}

func (s *Pusher) decodeGuest(request []byte) (p *push, u *update, onto object.ID, err error) {
	r := wire.NewReader(request)
	repo, err := s.config.Homes.ReadRepo(r)
	if err != nil {
		return nil, nil, onto, err
	}
	u = &update{Update: protocol.Update{Ref: r.Text()}}
	r.Fixed(u.Old[:])
	r.Fixed(u.New[:])
	r.Fixed(onto[:])
	return s.begin(Request{Repo: repo, Commands: []protocol.Update{u.Update}, Pack: r.Rest()}), u, onto, r.Err()
}

func encodeBuilt(p *push, u *update, b *build) []byte {
	var w wire.Writer
	w.Uint(uint64(u.current.Version))
	w.Bytes(u.current.Encode())
	w.Fixed(b.Peeled[:])
	w.Bool(b.Forced)
	w.Int(p.unneeded.Load())
	b.Line.Encode(&w)
	w.Uint(uint64(b.Positions))
	if b.Draft != nil {
		line.EncodeLocation(&w, b.Draft.Location())
	}
	return w
}

// decodeBuilt also gives the update the record that the home built on.
func decodeBuilt(reply []byte, p *push, u *update) (b build, _ error) {
	r, key := wire.NewReader(reply), refstore.Key{Kind: refstore.KindRef, Repo: p.Repo.ID, Name: u.Ref}
	from, err := ledger.Decode(refstore.Entry{Key: key, Version: refstore.Version(r.Uint()), Value: r.Bytes()})
	r.Fixed(b.Peeled[:])
	b.Forced = r.Bool()
	p.unneeded.Store(r.Int())
	b.Line = line.Decode(r, key.Repo, key.Slot(), key.Name)
	if b.Positions = int(r.Uint()); b.Positions > 0 {
		b.Draft = ledger.Written(line.DecodeLocation(r, key.Repo, key.Slot()))
	}
	if err := errors.Join(err, r.Done()); err != nil {
		return b, err
	}
	u.current = from
	return b, nil
}
