package push

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

const methodBuild rpc.Method = "push.build"

// ownerOf returns the address of the node that should build an update, or "" if this one should. A push
// that has nothing to build, or more to it than a buildRequest can tell, stays here.
func (p *push) ownerOf(u *update) string {
	if !u.optimistic || p.forwarded || p.Pack == nil || u.New.IsZero() || p.Lenient || p.Landed != nil {
		return ""
	}
	return p.pusher.config.Forwarder.OwnerOf(p.Repo, u.Ref)
}

// forward has the branch's owner build an update, and gives the update the record that the owner built on.
// The owner sends no swap, so however late it acts, it can leave only an orphan.
func (p *push) forward(ctx context.Context, owner string, u *update, b *build) error {
	if err := p.chargeQuota(0); err != nil { // Afterwards it is too late to refuse what the owner has stored.
		return err
	}
	watch := startWatch()
	req := buildRequest{branch: forward.BranchOf(p.Repo, u.Ref), old: u.Old, new: u.New, onto: u.Old, pack: p.Pack}
	if u.current != nil {
		req.onto = u.current.Tip
	}
	encoded := message.Append(make([]byte, 0, len(p.Pack)+len(u.Ref)+256), req.fields)
	reply, err := p.pusher.config.Forwarder.Ask(ctx, owner, methodBuild, encoded)
	if err == nil {
		err = p.decodeBuilt(reply, u, b)
	}
	if err == nil && p.Quota != nil && b.PendingPack != nil {
		p.Quota.Stored(b.PendingPack.Location().Size)
	}
	// An owner gives no reasons, and its catalog may be behind. Building here finds the right refusal.
	if err != nil || b.Forced && p.Repo.RuleFor(u.Ref).NoForce {
		builtAway.Inc()
		return errPlainPath
	}
	watch.lap(stageOwner)
	return nil
}

// serveBuild builds a push that another gateway has forwarded.
func (s *Pusher) serveBuild(ctx context.Context, encoded []byte) ([]byte, error) {
	var req buildRequest
	if err := message.Decode(encoded, req.fields); err != nil {
		return nil, err
	}
	repo, err := s.config.Forwarder.Repo(req.branch)
	if err != nil {
		return nil, err
	}
	u := &update{Update: protocol.Update{Ref: req.branch.Ref, Old: req.old, New: req.new}, optimistic: true}
	p := s.begin(Request{Repo: repo, Commands: []protocol.Update{u.Update}, Pack: req.pack})
	p.forwarded = true
	defer p.close()

	u.current = p.readLocally(u.Ref, req.onto)
	if u.current == nil {
		u.current, err = p.store.RefDB.Read(ctx, repo.ID, u.Ref)
	}
	if !buildable(u.current, req.onto) {
		return nil, errors.Join(forward.ErrDeclined, err)
	}
	var b build
	defer b.close()
	if err := p.build(ctx, p.store.NewReader(repo), u, &b); err != nil {
		return nil, err
	}
	p.cacheKept(&b) // An owner is not told what becomes of the swap.
	return p.encodeBuilt(u, &b), nil
}

// buildRequest asks an owner to build an update, on a record whose tip is onto.
type buildRequest struct {
	branch         forward.Branch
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

// buildReply is a build, and the record that the owner built on. The record, the line and the location
// of the new pack are in their stored forms.
type buildReply struct {
	from                      refstore.Entry
	build                     *build
	line, location, shortfall []byte
	unneeded, unneededBytes   int64
}

func (r *buildReply) fields(c *message.Codec) {
	message.Int(c, 1, &r.from.Version)
	message.Bytes(c, 2, &r.from.Value)
	message.Fixed(c, 3, r.build.Peeled[:])
	message.Bool(c, 4, &r.build.Forced)
	message.List(c, 5, &r.build.roots, func(id *object.ID, c *message.Codec) { message.Fixed(c, 1, id[:]) })
	message.Bytes(c, 6, &r.line)
	message.Bytes(c, 7, &r.location)
	message.Int(c, 8, &r.unneeded)
	message.Bytes(c, 9, &r.shortfall)
	message.Int(c, 10, &r.unneededBytes)
}

func (p *push) encodeBuilt(u *update, b *build) []byte {
	var storedLine, location wire.Writer
	b.Line.Encode(&storedLine)
	if b.PendingPack != nil {
		line.EncodeLocation(&location, b.PendingPack.Location())
	}
	from := refstore.Entry{Version: u.current.Version, Value: u.current.Encode()}
	reply := buildReply{from, b, storedLine, location, b.PendingPack.Shortfall(), p.unneeded.Load(), p.unneededBytes.Load()}
	return message.Append(make([]byte, 0, len(from.Value)+len(storedLine)+256), reply.fields)
}

func (p *push) decodeBuilt(body []byte, u *update, b *build) error {
	key := refstore.Key{Kind: refstore.KindRef, Repo: p.Repo.ID, Name: u.Ref}
	reply := buildReply{from: refstore.Entry{Key: key}, build: b}
	if err := message.Decode(body, reply.fields); err != nil {
		return err
	}
	from, err := refdb.Decode(reply.from)
	storedLine, location := wire.NewReader(reply.line), wire.NewReader(reply.location)
	b.Line, b.Positions = line.Decode(storedLine, key.Repo, key.Slot(), key.Name), len(b.roots)
	if b.Positions > 0 {
		b.PendingPack = refdb.CommittedElsewhere(line.DecodeLocation(location, key.Repo, key.Slot()), reply.shortfall)
	}
	if err := errors.Join(err, storedLine.Done(), location.Done()); err != nil {
		return err
	}
	u.current = from
	p.unneeded.Store(reply.unneeded)
	p.unneededBytes.Store(reply.unneededBytes)
	return nil
}
