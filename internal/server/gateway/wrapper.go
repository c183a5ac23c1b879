package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/lobby"
	"coppice.dev/coppice/internal/support/panics"
)

// Proof is how a node learns that its copy of the credentials is recent. One that is cut off hears of no revocation.
type Proof int

const (
	// InTouch needs a recent answer from some shard. For a call that names no repository, the catalog group will do.
	InTouch Proof = iota
	// OwnReads is for work that asks a shard or the catalog group in any case, since every reply tells of revocations.
	OwnReads
	// NoProof is for what an operator needs during an outage. It may tell only what a revoked credential can do no harm with.
	NoProof
)

// wrap is the one way in for every request that has a credential. In order, it
//
//   - learns who is calling and what they may do, by identify;
//   - admits the call: its connection and its memory count for its credential, which this node must be able to vouch for,
//     and it waits for its turn at the gate;
//   - runs work on a budget, until the client leaves or the credential is revoked;
//   - and records the outcome, which for a panic is "unknown".
//
// It returns what to tell the caller if that went badly. Each transport's writer calls vetPart before any part of an answer
// leaves, and the transport calls releaseMemory once all of it has.
func (g *Gateway) wrap(ctx context.Context, c *Call, identify func() error, work func(context.Context) error) *Problem {
	ctx = c.trace.Start(ctx, c.start)
	if c.conn == nil {
		c.conn = connOf(ctx)
	}
	err := panics.Guard(func() error {
		if err := identify(); err != nil {
			return err
		}
		ctx := g.admission.overload.WithPatience(ctx, c.Who.ID)
		if err := g.admit(ctx, c); err != nil {
			return err
		}
		if err := g.run(ctx, c, work); err != nil {
			return cmp.Or(c.vet(ctx), err) // A refusal tells something too.
		}
		return nil
	})
	c.permits.end()
	if c.wasShed = errors.Is(err, admit.ErrShed) && c.isGit(); c.wasShed {
		g.admission.overload.NoteShed(c.Who.ID)
	}
	c.MustTell()
	return c.finish(ctx, g.logs, err)
}

func (g *Gateway) admit(ctx context.Context, c *Call) error {
	if !lobby.SeatOf(ctx).Claim(c.Who.ID) || c.Hold(c.bodyBytes) != nil {
		admit.Cores.NoteTurnedAway(c.Who.ID)
		return errOverloaded
	}
	err := c.passGate(ctx)
	if err == nil && c.proof == InTouch {
		err = g.Vouch(ctx, c)
	}
	c.admitted = err == nil
	return err
}

// run gives work its budget, and has it watched (watch.go). Whenever its budget has it wait, the request is long.
func (g *Gateway) run(ctx context.Context, c *Call, work func(context.Context) error) error {
	j := &job{
		Context: ctx, call: c, conn: connOf(ctx), credential: c.Who.ID, issue: c.issue(),
		onlyReads: c.limits == &budget.Fetch && c.op != opLFSUpload, watchdog: diskWatchdog{diskFailed: g.DiskFailed},
	}
	if c.Who.Access == auth.Admin && c.limits != &budget.Operator {
		c.limits = &budget.Admin
	}
	ctx, j.cancel = context.WithCancelCause(j)
	defer j.cancel(nil)
	ctx, j.spent = budget.Start(ctx, budget.Request{
		Caller: c.caller(), IsSubject: c.Who.Subject != "", Limits: *c.limits, BeforeWait: c.permits.becomeLong,
	})
	defer j.spent.End()
	g.watcher.add(j)
	defer g.watcher.remove(j)
	err := work(ctx)
	c.workBytes = j.spent.Progress()
	return withCause(ctx, err)
}

// abandoned returns an error if the request's client has left, or its credential has been revoked.
func (c *Call) abandoned(ctx context.Context) error {
	if HasHungUp(connOf(ctx)) {
		return context.Canceled
	}
	return c.revoked()
}

// Awaited fails once the client has closed its connection, even if this node has yet to read as far as that.
//
// A write asks after it has read what it will replace, and then swaps on what it read. Whatever the user does after leaving
// changes that, so a node that is paused anywhere, for any time, cannot undo it.
func (c *Call) Awaited() error {
	if HasHungUp(c.conn) {
		return context.Canceled
	}
	return nil
}

// revoked is stands, but passes a credential that cannot be judged just now.
func (c *Call) revoked() error { return c.permits.gateway.revoked(c.issue()) }

func (g *Gateway) revoked(issue auth.Issue) error {
	if err := unauthorized(g.resolve(context.Background(), issue)); isUnauthorized(err) {
		return err
	}
	return nil
}

// withCause returns why a request was cancelled, if that is what ended its work.
func withCause(ctx context.Context, err error) error {
	if errors.Is(err, context.Canceled) && !errors.Is(err, refstore.ErrUnknown) {
		return cmp.Or(context.Cause(ctx), err)
	}
	return err
}

var errCutOff = Problemf(http.StatusServiceUnavailable, "part of the cluster cannot be reached, and nothing was changed: "+
	"neither a shard nor the catalog group can confirm your token; try another node, or see `coppice status`")

// Vouch is the proof InTouch, which the wrapper asks for when a call begins. A stream asks again as it goes on.
func (g *Gateway) Vouch(ctx context.Context, c *Call) error {
	if g.Touch == nil {
		return nil
	}
	if err := g.Touch(ctx); err == nil || c.Repo != nil {
		return err
	}
	return c.vouchByCatalog(ctx)
}

// Confirm comes after a read, and before its answer. The shard's reply that brought a tip has also told of every
// revocation before that tip was pushed. Only work that MustTell has to call it, for what it tells and did not change.
func (g *Gateway) Confirm(ctx context.Context, c *Call) error {
	if g.PolicyWatermark != nil {
		if _, err := g.Catalog.Reach(ctx, g.PolicyWatermark()); err != nil {
			return errBehind
		}
	}
	return c.stands()
}

// MustTell lets an answer leave unconfirmed. That is for a change: the stores refuse it to a revoked credential, and the
// caller must hear of whatever was done.
func (c *Call) MustTell() { c.mustTell = true }

// vet fails if the caller may no longer be told what has been read for them. Until the answer has begun, it also fails if
// that is of a repository which has lost its name.
func (c *Call) vet(ctx context.Context) error {
	switch {
	case c.mustTell:
		return nil
	case c.proof == NoProof:
		return c.stands()
	}
	g := c.permits.gateway
	err := g.Confirm(ctx, c)
	if isFirstOfRepo := c.Repo != nil && !c.vetted.Load(); err == nil && isFirstOfRepo {
		err = c.KeepsName(g.Catalog.State())
	}
	if err == nil {
		c.vetted.Store(true)
	}
	return err
}
