package mergequeue

import (
	"context"
	"errors"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/checks"
)

func (t *tending) catalog() checks.Catalog {
	return struct {
		auth.Keyring
		cluster.Source
	}{t.config.Policy, t.config.Catalog}
}

// bindCredentials sees to it that this node's catalog can judge the credentials of some changes.
func (t *tending) bindCredentials(ctx context.Context, changes []*checks.Change) error {
	// A restore does this too, but a credential may be added after it.
	if rebound := checks.Rebind(changes, t.repo, t.catalog()); len(rebound) > 0 {
		if err := t.queue.Save(ctx, rebound...); err != nil {
			return err
		}
	}
	keys := sync.OnceValue(t.config.Store.Keys)
	isRevoked := func(c *checks.Change) bool { return c.Revoked(t.repo, t.catalog(), keys) }
	sound := func(c *checks.Change) []checks.Seconder { return c.SoundSeconders(t.repo, t.catalog(), keys) }
	hasRevokedSeconder := func(c *checks.Change) bool { return len(sound(c)) < len(c.Seconders) }
	if !slices.ContainsFunc(changes, isRevoked) && !slices.ContainsFunc(changes, hasRevokedSeconder) {
		return nil
	}
	if err := t.config.Policy.Sync(ctx); err != nil { // A credential that this node lacks may only be new.
		return err
	}
	// A cluster that restores a backup may know of no revocation, so revoked seconders must not stay until they are needed.
	var pruned []*checks.Change
	for _, c := range changes {
		if hasRevokedSeconder(c) && !isRevoked(c) {
			c.Seconders, pruned = sound(c), append(pruned, c)
		}
	}
	return t.queue.Save(ctx, pruned...)
}

// resolveCredentials finds the entries whose credentials are revoked, or whose keys are withdrawn. If an issuer does not
// answer, its tokens' changes wait as they would for an approval. So does one that is Held.
func (t *tending) resolveCredentials(ctx context.Context, entries []*entry) map[*entry]bool {
	revoked, answers := map[*entry]bool{}, map[auth.Signer]error{}
	keys := sync.OnceValue(t.config.Store.Keys)
	for _, e := range entries {
		signer := e.Credential.Lasting().Signer
		if _, asked := answers[signer]; !asked && t.config.ConfirmSigner != nil {
			answers[signer] = t.config.ConfirmSigner(ctx, signer)
		}
		switch err := answers[signer]; {
		case e.Revoked(t.repo, t.catalog(), keys):
			revoked[e] = true
		case !errors.Is(err, auth.ErrIssuerAway) && e.Held == "":
			revoked[e] = err != nil
		case !e.approved.State.Failed():
			e.approved.State = checks.Pending
		}
	}
	return revoked
}
