package push

import (
	"cmp"
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
)

// The usual push is one call: the gateway hands it to the leader of the ref's shard, which builds it and proposes the swap.
// The leader refuses nothing. Whatever it cannot apply at the first attempt it declines, and the gateway then does the push itself.
// If there is no answer, the gateway first voids the leader's ticket, which also tells whether the push was applied (I3).

const methodApply rpc.Method = "push.apply"

// leaderFor returns the address of the node that should make an update, or "" if this one should. A push
// that has nothing to build, or more to it than the message can carry, stays here.
func (p *push) leaderFor(u *update) string {
	special := p.Lenient || p.Restore || p.FollowsTrunk
	queued := p.Landed != nil || p.ByQueue
	builds := p.Pack != nil && !u.New.IsZero()
	ordinary := !special && !queued
	if !ordinary || !builds || p.asksService(u) {
		return ""
	}
	return p.pusher.config.Forwarder.LeaderOf(p.Repo, u.Ref)
}

// forward has a leader make an update. It returns errAgain if that has not applied it, and never will.
func (p *push) forward(ctx context.Context, leader string, u *update) error {
	watch := startWatch(ctx)
	ctx, ended := context.WithCancel(ctx)
	defer ended()
	req, err := p.prepareToForward(ctx, u)
	if err != nil {
		return err
	}
	encoded := message.Append(make([]byte, 0, len(p.Pack)+len(u.Ref)+512), req.fields)
	answer, err := p.pusher.config.Forwarder.Entrust(ctx, leader, req.branch, methodApply, encoded)
	var reply verdict
	if err == nil {
		err = message.Decode(answer, reply.fields)
	}
	if errors.Is(err, admit.ErrOverloaded) {
		return admit.ErrOverloaded
	}
	if err != nil || reply.deposed {
		p.pusher.config.Forwarder.Doubt(req.branch)
	}
	if p.Quota != nil {
		p.Quota.Stored(cmp.Or(reply.storedBytes, guessStored(p.Pack, err)))
	}
	if inDoubt := reply.unknown || err != nil && !forward.Undone(err); inDoubt {
		// A client that has left is the one whose push must not be applied later.
		if reply.applied, err = p.store.RefDB.Void(context.WithoutCancel(ctx), req.ticket); err != nil {
			return err
		}
	}
	if !reply.applied {
		builtAway.Inc()
		return errAgain
	}
	p.unneeded.Store(reply.unneeded)
	p.unneededBytes.Store(reply.unneededBytes)
	watch.lap(stageLeader)
	return nil
}

// guessStored is what a leader may have stored of a pack, given the error of its call.
func guessStored(pack []byte, err error) int64 {
	if err == nil || forward.Undone(err) {
		return 0
	}
	return int64(len(pack))
}

// prepareToForward makes the checks that only the caller's gateway can, and returns the message for the leader.
func (p *push) prepareToForward(ctx context.Context, u *update) (req forwarded, err error) {
	req = forwarded{
		branch: forward.BranchOf(p.Repo, u.Ref), old: u.Old, new: u.New, pack: p.Pack,
		pusher: p.Pusher, user: p.User, owner: p.Owner, options: p.Options, fromGit: p.Visibility != nil, sent: p.sent(),
	}
	if err := p.chargeQuota(0); err != nil { // Afterwards it is too late to refuse what the leader has stored.
		return req, err
	}
	if u.Old.IsZero() && p.mayCreate(ctx, u) != nil {
		return req, errAgain // It may turn out to be no creation.
	}
	if req.ticket, err = p.store.RefDB.NewTicket(ctx, p.Repo.ID, u.Ref); err != nil {
		return req, err
	}
	rules := p.Repo
	if p.Recheck != nil {
		if rules, req.revision, err = p.recheckRules(ctx, u, false, 0); err != nil {
			return req, errAgain // The precheck may find that there is nothing to do.
		}
	}
	req.noForce = rules.RuleFor(u.Ref).NoForce
	return req, nil
}

// serveApply makes one attempt at a push that a gateway has forwarded. It fails only if it has stored nothing.
func (s *Pusher) serveApply(ctx context.Context, encoded []byte) ([]byte, error) {
	var req forwarded
	if err := message.Decode(encoded, req.fields); err != nil {
		return nil, err
	}
	repo, err := s.config.Forwarder.Repo(req.branch)
	if err != nil {
		return nil, err
	}
	var reply verdict
	u := &update{Update: protocol.Update{Ref: req.branch.Ref, Old: req.old, New: req.new}}
	p := s.begin(Request{
		Repo: repo, Commands: []protocol.Update{u.Update}, Pack: req.pack,
		Pusher: req.pusher, User: req.user, Owner: req.owner, Options: req.options, Quota: &reply, Waited: waitedSince(req.sent),
		Recheck: func(_ context.Context, watermark int64) (*cluster.State, error) {
			state := s.config.Forwarder.Catalog.State()
			if watermark > min(state.Revision, req.revision) {
				return nil, forward.ErrDeclined // Only the gateway can check the credential again.
			}
			return state, nil
		},
	})
	p.forwarded = &req
	defer p.close()
	if err := p.checkRules(repo, u); err != nil {
		return nil, err
	}
	if p.asksService(u) {
		return nil, forward.ErrDeclined
	}
	if u.current = p.readLocally(u.Ref, u.Old); u.current == nil {
		u.current, err = p.store.RefDB.Read(ctx, repo.ID, u.Ref)
	}
	if !buildable(u.current, u.Old) {
		return nil, errors.Join(forward.ErrDeclined, err)
	}
	p.claimEarly(ctx, u)
	err = p.buildAndCommit(ctx, p.store.NewReader(repo), u)
	reply.applied, reply.unknown = err == nil, errors.Is(err, refstore.ErrUnknown)
	reply.deposed = s.config.Forwarder.LeaderOf(repo, u.Ref) != ""
	reply.unneeded, reply.unneededBytes = p.unneeded.Load(), p.unneededBytes.Load()
	return message.Encode(reply.fields), nil
}

// forwarded is a push as a leader gets it.
type forwarded struct {
	branch       forward.Branch
	old, new     object.ID
	pusher, user string
	options      string
	owner        refdb.Owner
	ticket       refdb.Ticket
	// revision is that of the catalog by which the gateway checked the credential, and noForce is that catalog's rule.
	revision int64
	noForce  bool
	// fromGit says that the request has a Visibility, which only the gateway can consult.
	fromGit bool
	pack    []byte
	// sent is when the gateway's client sent it (late.go). Release 0.5 does not say.
	sent int64
}

func (r *forwarded) fields(c *message.Codec) {
	message.Embed(c, 1, r.branch.Fields)
	message.ID(c, 2, &r.old)
	message.ID(c, 3, &r.new)
	message.Text(c, 4, &r.pusher)
	message.Text(c, 5, &r.user)
	message.Text(c, 6, &r.owner.Credential)
	message.Text(c, 7, &r.owner.Person)
	message.Bool(c, 8, &r.owner.Verified)
	message.Fixed(c, 9, r.ticket.ID[:])
	message.Int(c, 10, &r.ticket.Epoch)
	message.Int(c, 11, &r.revision)
	message.Bool(c, 12, &r.noForce)
	message.Bool(c, 13, &r.fromGit)
	message.Text(c, 14, &r.options)
	message.Bytes(c, 15, &r.pack)
	message.Int(c, 16, &r.sent)
}

// bind makes the leader's swap depend on the ticket, and on what the gateway has checked.
func (r *forwarded) bind(change *refdb.Update) {
	permit := change.Permit
	change.Ticket = &r.ticket
	change.Permit = func(ctx context.Context, watermark int64) (int64, error) {
		if change.Forced && r.noForce {
			return 0, forward.ErrDeclined
		}
		revision, err := permit(ctx, watermark)
		return min(revision, r.revision), err
	}
}

// verdict is a leader's answer. If the push is neither applied nor unknown, it never will be applied.
type verdict struct {
	applied, unknown bool
	// deposed says that the node knows of another leader.
	deposed                              bool
	storedBytes, unneeded, unneededBytes int64
}

func (r *verdict) fields(c *message.Codec) {
	message.Bool(c, 1, &r.applied)
	message.Bool(c, 2, &r.unknown)
	message.Bool(c, 3, &r.deposed)
	message.Int(c, 4, &r.storedBytes)
	message.Int(c, 5, &r.unneeded)
	message.Int(c, 6, &r.unneededBytes)
}

// MayStore implements Quota. The gateway has asked the real one.
func (*verdict) MayStore() error { return nil }

// Stored implements Quota.
func (r *verdict) Stored(bytes int64) { r.storedBytes += bytes }
