package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/gateway"
)

// A revocation is a write to the catalog and to every shard, so a node paces those of each allowance (I7).
const revocationsPerSecond, revocationBurst = 10, 200

var revocationPaces = otter.Must(&otter.Options[auth.Allowance, *rate.Limiter]{MaximumSize: 4096})

// createToken stores a token for an administrator, and mints one for anyone else.
func (s *server) createToken(ctx context.Context, r request) (Credential, error) {
	if r.Who.Access != auth.Admin {
		return s.mint(ctx, r)
	}
	ctx, err := s.asAuthor(ctx, r)
	if err != nil {
		return Credential{}, err
	}
	return s.createCredential(auth.KindToken)(ctx, r)
}

// asAuthor begins a change of the catalog on a route that does not always make one.
func (s *server) asAuthor(ctx context.Context, r request) (context.Context, error) {
	return catalog.OnBehalfOf(ctx, r.Who.Issue()), s.admitAfresh(r)
}

// mint calls no other node, unless it is about to refuse. If the parent has just been revoked, so has the child.
func (s *server) mint(ctx context.Context, r request) (Credential, error) {
	asked, grant, err := s.readNewCredential(ctx, r)
	if err != nil {
		return Credential{}, err
	}
	token, child, err := auth.Mint(s.Catalog, r.Who, asked.Name, grant, time.Duration(asked.TTL))
	if errors.Is(err, auth.ErrNoKeys) {
		return Credential{}, gateway.Problemf(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return Credential{}, gateway.Problemf(http.StatusForbidden, "%v", err)
	}
	minted := s.presentCaller(child)
	minted.Token = token
	return minted, nil
}

func (s *server) presentCaller(who auth.Identity) Credential {
	shown := s.present(&auth.Credential{ID: who.ID, Name: who.Name, Grant: who.Grant, Expires: who.Expires})
	if who.Minted != "" {
		shown.ID, shown.Name, shown.Root = who.Minted, cmp.Or(who.Label, who.Name), who.Name
	}
	shown.Subject = who.Subject
	return shown
}

func (s *server) revokeToken(ctx context.Context, r request) (Credential, error) {
	id, byAdmin := r.http.PathValue("id"), r.Who.Access == auth.Admin
	revocation, isMinted := auth.NewRevocation(s.Catalog.Keys(), id)
	switch {
	case byAdmin:
	case !isMinted || !r.Who.MayRevoke(id):
		return Credential{}, gateway.Problemf(http.StatusForbidden, "without admin access, a token can revoke only those that "+
			"descend from it, and itself if it was minted; name one by its id or give the token, since its name is stored nowhere")
	case !mayRevokeNow(r.Who):
		return Credential{}, gateway.Problemf(http.StatusTooManyRequests,
			"a credential may revoke %d tokens a second; try again shortly", revocationsPerSecond)
	}
	ctx, err := s.asAuthor(ctx, r)
	if err != nil {
		return Credential{}, err
	}
	if !isMinted {
		return s.revokeCredential(auth.KindToken)(s.provided(ctx, r), r)
	}
	ctx, cancel := outlastingCaller(ctx)
	defer cancel()
	if err := s.Catalog.RevokeMinted(ctx, revocation, r.Who); err != nil {
		return Credential{}, refusalAsConflict(err)
	}
	return Credential{ID: id, Expires: revocation.Expires}, s.enforce(ctx)
}

// outlastingCaller is the context of a revocation, which only its time ends. A request is cancelled once its credential is revoked,
// so one that revokes its own would otherwise be cut short, and could not be made again.
func outlastingCaller(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
}

func mayRevokeNow(who auth.Identity) bool {
	pace, _ := revocationPaces.SetIfAbsent(who.Allowance(), rate.NewLimiter(revocationsPerSecond, revocationBurst))
	return pace.Allow()
}
