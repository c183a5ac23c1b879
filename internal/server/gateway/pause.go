package gateway

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

const (
	// maxPause is how long an answer waits for its node to confirm its credential. It outlasts a slow election.
	maxPause = 30 * time.Second
	// maxFirstPause is that for an answer that has not begun. Its client loses little by asking another node.
	maxFirstPause = 10 * time.Second
	// catchUpSpan is how long the catalog group's word counts, while no shard answers.
	catchUpSpan = 4 * time.Second
)

// vetPart is vet for the next part of an answer. While the node cannot tell whether the credential stands, because it is
// cut off or the issuer is away, the answer pauses. To end it at once would have an election end every long clone.
func (c *Call) vetPart(ctx context.Context) error {
	if c.mustTell || c.proof == NoProof {
		return c.vet(ctx)
	}
	limit := maxFirstPause
	if c.vetted.Load() {
		limit = maxPause
	}
	for began := time.Now(); ; {
		err := c.keepInTouch(ctx)
		if err == nil {
			err = c.stands()
		}
		if err == nil {
			return c.vet(ctx)
		}
		isFinal := isUnauthorized(err) || time.Since(began) > limit
		if isFinal || !wait.For(ctx, recheckInterval) {
			return err
		}
	}
}

// keepInTouch is Vouch for a call that goes on. All calls share the node's probe, so a long download adds none.
func (c *Call) keepInTouch(ctx context.Context) error {
	g, age := c.permits.gateway, time.Since(c.start)
	if g.Touch == nil || age < time.Duration(c.vouchedFor.Load())+recheckInterval {
		return nil
	}
	if g.Touch(ctx) == nil {
		return nil
	}
	return c.vouchByCatalog(ctx)
}

func (c *Call) vouchByCatalog(ctx context.Context) error {
	asked := time.Since(c.start)
	if !c.permits.gateway.TryCatchUp(ctx) {
		return errCutOff
	}
	c.vouchedFor.Store(int64(asked + catchUpSpan))
	return nil
}
