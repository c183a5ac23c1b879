package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
)

// errGlobInLastPlace answers a fetch that wants a canary.
var errGlobInLastPlace = Problemf(http.StatusConflict, "not every ref that your last refspec matches could be listed, "+
	"because Git asks for it as for an upstream; put that glob first among the remote's refspecs")

// errUnread answers a partial clone that asks for a tip which its push was shown, and which is no tip.
var errUnread = Problemf(http.StatusConflict, "the shard of the ref that you are pushing cannot be reached; try again shortly")

// checkIDs refuses those of the wrong format, and spares a search for one that an advertisement has in place of a tip.
func checkIDs(repo *cluster.Repo, args *protocol.FetchRequest) error {
	for _, ids := range [...][]object.ID{args.Wants, args.Haves, args.Shallows} {
		if err := repo.CheckIDs(ids...); err != nil {
			return refuseFormat(repo, err)
		}
	}
	switch {
	case slices.Contains(args.Wants, advertise.CanaryID(repo.ObjectFormat)):
		return errGlobInLastPlace
	case slices.Contains(args.Wants, advertise.UnreadID(repo.ObjectFormat)):
		return errUnread
	}
	return nil
}

// serveCommand serves one command of version 2. It returns io.EOF if the client has no more to ask.
func (g *Gateway) serveCommand(ctx context.Context, x *exchange) error {
	in := x.metered(ctx, memoryPerIDByte)
	command, err := protocol.ReadCommand(in.packets())
	if err != nil {
		return cutShort(err)
	}
	switch command.Name {
	case "ls-refs":
		x.op, in.memoryPerByte = opListRefs, memoryPerNameByte
		req, err := command.LsRefs()
		if err != nil {
			return cutShort(err)
		}
		if err := g.endRequest(x); err != nil {
			return err
		}
		return g.listRefs(ctx, x, req, command.Capabilities.Format())
	case "fetch":
		args, err := command.Fetch()
		if err != nil {
			return cutShort(err)
		}
		if err := g.endRequest(x); err != nil {
			return err
		}
		if err := checkIDs(x.Repo, args); err != nil {
			return err
		}
		if err := g.Vouch(ctx, x.Call); err != nil { // Caches may have all that it asks for.
			return err
		}
		if err := x.permits.enterNode(ctx); err != nil {
			return err
		}
		req := g.fetchRequest(ctx, x, args)
		notice, told := g.Lister.Notice(ctx, x.Caller)
		req.Notice += notice
		if notice == "" && (g.Fetcher.ServeBundle(ctx, &x.out, req) || g.fetchAtLeader(ctx, x, &req)) {
			told(false)
			return nil
		}
		served, err := g.Fetcher.ServeV2(ctx, &x.out, req)
		told(err == nil && served.Sent)
		return g.fetched(x, served, err)
	}
	return Problemf(http.StatusBadRequest, "there is no command %.32q", command.Name)
}

// endRequest follows the last of a command. A client can put that off for hours, so its credential is checked again.
func (g *Gateway) endRequest(x *exchange) error {
	x.finishReading()
	return x.Recheck()
}

// uploadPackV0 serves a fetch in version 0, whose negotiation package fetch reads for itself.
func (g *Gateway) uploadPackV0(ctx context.Context, x *exchange) error {
	in := x.metered(ctx, memoryPerIDByte).packets()
	args, err := protocol.ReadWants(in)
	if err != nil || len(args.Wants) == 0 {
		return ignoreEOF(cutShort(err))
	}
	if err := checkIDs(x.Repo, args); err != nil {
		return err
	}
	if err := cmp.Or(x.Recheck(), g.Vouch(ctx, x.Call)); err != nil {
		return err
	}
	if x.buffered {
		err = x.permits.enterNode(ctx)
	} else {
		err = x.permits.download(ctx)
	}
	if err != nil {
		return err
	}
	req := g.fetchRequest(ctx, x, args)
	notice, told := g.Lister.Notice(ctx, x.Caller)
	req.Notice += notice
	served, err := g.Fetcher.ServeV0(ctx, &x.out, in, req, x.stateless)
	told(err == nil && served.Sent)
	return g.fetched(x, served, err)
}

func (g *Gateway) fetchRequest(ctx context.Context, x *exchange, args *protocol.FetchRequest) fetch.Request {
	req := g.fetchBy(x.Call)
	req.Args, req.Flush = args, x.out.sendEarly
	if x.request != nil && len(args.URIProtocols) > 0 {
		req.Origin = Origin(x.request)
	}
	req.Tags = func(ctx context.Context) ([]refdb.Tip, error) { return g.Lister.Tags(ctx, x.Caller) }
	if x.cacheRoom > 0 && g.recipes.Works() {
		req.Recipes, req.RecipeBytes, req.Idle = g.recipes, x.cacheRoom, func() { x.idle(ctx) }
	}
	// A clone is told even if no one seems to be watching.
	clone := len(args.Haves) == 0 && args.Filter == "" && len(args.Wants) > 0
	wantsNotice := clone || !args.NoProgress
	if wantsNotice && !x.Selects() {
		req.Notice = unlistedNotice(&x.Repo.Listing)
	}
	return req
}

// fetched remembers a commit that the client now owns, before the client hears the last of
// the answer, so that its next push is small.
func (g *Gateway) fetched(x *exchange, served fetch.Served, err error) error {
	x.told = true
	if refusal, refused := errors.AsType[*fetch.Refusal](err); refused {
		return Problemf(http.StatusBadRequest, "%v", refusal)
	}
	switch {
	case err != nil || !served.Sent:
	case !served.Trunk.IsZero():
		g.Lister.Served(x.Caller, served.Trunk, served.TrunkLine, served.Fresh)
	case served.Fresh && !served.Other.IsZero():
		g.Lister.ClonedBranch(x.Caller, served.Other, served.OtherLine)
	}
	return err
}
