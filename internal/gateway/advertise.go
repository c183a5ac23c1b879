package gateway

import (
	"context"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/admit"
	"coppice.dev/coppice/internal/fetch"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/view"
)

var (
	// "atomic" is offered so that a push of one ref may ask for it, and one of several is told why not.
	pushCapabilities = append(protocol.Capabilities{
		"report-status", "report-status-v2", "delete-refs", "side-band-64k", "quiet", "atomic", "ofs-delta",
		"push-options",
	}, commonCapabilities...)
	fetchCapabilitiesV2 = append(protocol.Capabilities{"ls-refs=unborn", fetch.CapabilityV2}, commonCapabilities...)
)

// advertise writes the first message of a service.
func (g *Gateway) advertise(ctx context.Context, x *exchange, service string, version int) (err error) {
	w := protocol.NewWriter(&x.out)
	if service == serviceFetch && version == 2 {
		protocol.WriteCapabilities(w, fetchCapabilitiesV2)
		return w.Send()
	}
	if x.stateless {
		protocol.WriteService(w, service)
	}
	if service == servicePush {
		err = g.advertisePush(ctx, x, w)
	} else {
		err = g.advertiseFetch(ctx, x, w)
	}
	return send(w, err)
}

// send ends a message at a packet's boundary, where an error may follow, and returns the first failure.
func send(w *protocol.Writer, err error) error {
	if sent := w.Send(); err == nil {
		return sent
	}
	return err
}

func (g *Gateway) advertisePush(ctx context.Context, x *exchange, w *protocol.Writer) (err error) {
	if g.races.beforeAdvertising(ctx, x.Call); x.Scope == "" {
		err = x.turn.work(ctx, admit.New)
	} else {
		err = x.turn.workOnShard(ctx, "", admit.New)
	}
	if err != nil {
		return err
	}
	listing, err := g.Views.ForPush(ctx, x.Caller)
	if err != nil {
		return err
	}
	advertiser := protocol.NewAdvertiser(w, pushCapabilities)
	err = eachRef(w, listing.Refs, func(ref protocol.Ref) { advertiser.Ref(protocol.Ref{Name: ref.Name, ID: ref.ID}) })
	if err != nil {
		return err
	}
	for _, commit := range listing.Haves {
		advertiser.Have(commit)
	}
	g.races.afterAdvertising(x.Call)
	advertiser.End()
	return nil
}

func (g *Gateway) advertiseFetch(ctx context.Context, x *exchange, w *protocol.Writer) error {
	capabilities := slices.Concat(fetch.CapabilitiesV0, commonCapabilities, []string{"symref=HEAD:" + x.Repo.Trunk})
	advertiser := protocol.NewAdvertiser(w, capabilities)
	if err := g.list(ctx, x, w, nil, advertiser.Ref); err != nil {
		return err
	}
	advertiser.End()
	return nil
}

// listRefs answers the command "ls-refs".
func (g *Gateway) listRefs(ctx context.Context, x *exchange, req *protocol.LsRefsRequest) error {
	w := protocol.NewWriter(&x.out)
	err := g.list(ctx, x, w, req.Prefixes, func(ref protocol.Ref) { req.WriteRef(w, ref) })
	if err == nil {
		w.Flush()
	}
	return send(w, err)
}

// maxNotedPrefixes bounds a listing whose named refs are remembered for the fetch that follows. Git sends
// six prefixes for each name.
const maxNotedPrefixes = 64

// list writes what a fetcher is shown, HEAD first.
func (g *Gateway) list(
	ctx context.Context, x *exchange, w *protocol.Writer, prefixes []string, write func(protocol.Ref),
) error {
	named := view.NamedRef(prefixes)
	g.races.beforeListing(ctx, x.Call, named)
	if err := x.turn.workOnShard(ctx, named, admit.New); err != nil {
		return err
	}
	listing, err := g.Views.ForFetch(ctx, x.Caller, prefixes)
	if err != nil {
		return err
	}
	if listing.Head != nil {
		write(protocol.Ref{Name: "HEAD", ID: listing.Head.ID, Target: listing.Head.Ref})
	}
	return eachRef(w, listing.Refs, func(ref protocol.Ref) {
		if len(prefixes) <= maxNotedPrefixes && slices.Contains(prefixes, ref.Name) {
			g.Fetcher.NoteListed(x.Repo, ledger.Tip{Ref: ref.Name, ID: ref.ID})
		}
		write(ref)
	})
}

func eachRef(w *protocol.Writer, tips iter.Seq2[ledger.Tip, error], write func(protocol.Ref)) error {
	for tip, err := range tips {
		if err != nil {
			return err
		}
		if write(protocol.Ref{Name: tip.Ref, ID: tip.ID, Peeled: tip.Peeled}); w.Err() != nil {
			return w.Err()
		}
	}
	return nil
}
