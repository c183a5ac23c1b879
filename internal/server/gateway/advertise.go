package gateway

import (
	"bytes"
	"cmp"
	"context"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/support/limit"
)

var (
	// "atomic" is offered so that a push of one ref may ask for it, and one of several is told why not.
	ownPushCapabilities = protocol.Capabilities{
		"report-status", "report-status-v2", "delete-refs", "side-band-64k", "quiet", "atomic", "ofs-delta",
		"push-options",
	}
	pushCapabilities = byFormat(ownPushCapabilities)
	// SHA-1 comes first, for the clients that know no other. Git finds a capability after any blank. The tab makes it an unknown
	// one for go-git, which refuses a second format.
	firstPushCapabilities = append(withFormat(ownPushCapabilities, object.SHA1), "\t"+protocol.FormatCapability(object.SHA256))
	// Server options are ignored, as they are by Git's own server.
	fetchCapabilitiesV2 = byFormat(protocol.Capabilities{"ls-refs=unborn", fetch.CapabilityV2, "server-option"})

	// minCompressedRefs is the shortest listing that is worth a client's while to inflate.
	minCompressedRefs = limit.Of(128, 1)
)

// advertise writes the first message of a service.
func (g *Gateway) advertise(ctx context.Context, x *exchange, service string, version int) (err error) {
	w := protocol.NewWriter(&x.out)
	if service == serviceFetch && version == 2 {
		needs := func() advertise.Needs { return g.Lister.NeedsOfFetch(x.Caller) }
		if err := x.permits.enterShard(ctx, noWindow, needs); err != nil { // It needs no permit, but is shed in place of what follows.
			return err
		}
		if err := g.hearOfFormat(ctx, x.Call); err != nil {
			return err
		}
		protocol.WriteCapabilities(w, fetchCapabilitiesV2[x.Repo.ObjectFormat])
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
	sent := w.Send()
	if err == nil {
		return sent
	}
	return err
}

func (g *Gateway) advertisePush(ctx context.Context, x *exchange, w *protocol.Writer) error {
	g.contention.beforeAdvertising(ctx, x.Call)
	x.permits.pushes = true
	own := noWindow
	if x.Scope != "" {
		own = anyShard
	}
	if err := x.permits.enterShard(ctx, own, func() advertise.Needs { return g.Lister.NeedsOfPush(x.Caller) }); err != nil {
		return err
	}
	if err := g.settleFormat(ctx, x.Call, object.ID{}); err != nil {
		return err
	}
	listing, err := byCurrentPolicy(ctx, g, x.Call, func() (advertise.PushListing, error) { return g.Lister.ForPush(ctx, x.Caller) })
	if err != nil {
		return err
	}
	advertiser := protocol.NewAdvertiser(w, pushCapabilities[x.Repo.ObjectFormat])
	if x.Repo.FormatUnsettled {
		advertiser = protocol.NewAdvertiser(w, firstPushCapabilities)
		advertiser.HaveNothing()
	}
	numbered := !x.stateless || protocol.KeepsOneIDPerName(x.request.UserAgent()) // Over SSH a client has not yet said what it is.
	for i, commit := range listing.Haves {
		advertiser.Have(commit)
		if numbered {
			advertiser.NumberedHave(i, commit)
		}
	}
	for tip, err := range listing.Refs {
		switch {
		case err != nil:
			return err
		case tip.ID.IsZero():
			advertiser.Absent(tip.Ref)
		default:
			advertiser.Ref(protocol.Ref{Name: tip.Ref, ID: tip.ID})
		}
		if w.Err() != nil {
			return w.Err()
		}
	}
	g.contention.afterAdvertising(x.Call)
	advertiser.End()
	return nil
}

func (g *Gateway) advertiseFetch(ctx context.Context, x *exchange, w *protocol.Writer) error {
	listing, err := g.forFetch(ctx, x, nil)
	if err != nil {
		return err
	}
	head := x.Repo.Trunk
	if listing.Head != nil {
		head = listing.Head.Ref
	}
	capabilities := append(withFormat(fetch.CapabilitiesV0, x.Repo.ObjectFormat), "symref=HEAD:"+head)
	if x.stateless {
		capabilities = append(capabilities, fetch.CapabilityV0Stateless)
	}
	advertiser := protocol.NewAdvertiser(w, capabilities)
	if err := g.list(x, w, listing, nil, formV0, advertiser.Ref); err != nil {
		return err
	}
	advertiser.End()
	return nil
}

// listRefs answers the command "ls-refs".
func (g *Gateway) listRefs(ctx context.Context, x *exchange, req *protocol.LsRefsRequest, f object.Format) error {
	listing, err := g.forFetch(ctx, x, req.Prefixes)
	if err = cmp.Or(err, refuseFormat(x.Repo, x.Repo.CheckFormat(f))); err != nil {
		return err
	}
	w := protocol.NewWriter(&x.out)
	form := formV2
	if req.Peel {
		form = formV2Peeled
	}
	err = g.list(x, w, listing, req.Prefixes, form, func(ref protocol.Ref) { req.WriteRef(w, ref) })
	if err == nil {
		w.Flush()
	}
	return send(w, err)
}

// maxNotedPrefixes bounds a listing whose named refs are remembered for the fetch that follows. Git sends
// six prefixes for each name.
const maxNotedPrefixes = 64

// forFetch finds what a fetcher is shown.
func (g *Gateway) forFetch(ctx context.Context, x *exchange, prefixes []string) (advertise.FetchListing, error) {
	named := advertise.NamedRef(prefixes)
	x.ref = named
	g.contention.beforeListing(ctx, x.Call, named)
	needs := func() advertise.Needs { return g.Lister.NeedsOfListing(x.Caller, prefixes) }
	if err := x.permits.enterShard(ctx, x.permits.shardOf(named), needs); err != nil {
		return advertise.FetchListing{}, err
	}
	if err := g.settleFormat(ctx, x.Call, object.ID{}); err != nil {
		return advertise.FetchListing{}, err
	}
	before := g.Catalog.State()
	var prepared fetch.Prepared
	listing, err := byCurrentPolicy(ctx, g, x.Call, func() (advertise.FetchListing, error) {
		return g.Lister.ForFetch(ctx, x.Caller, prefixes, advertise.FetchHooks{
			ReadNamed: func(ctx context.Context, likely string, refs []string) ([]refdb.Tip, error) {
				return g.Fetcher.ReadNamed(ctx, x.Repo, likely, refs, &prepared)
			},
		})
	})
	g.Fetcher.Keep(&prepared)
	return g.refusingClashes(before, listing), err
}

// list writes a listing, HEAD first. Most of it has been encoded before, in the form that write gives it.
func (g *Gateway) list(
	x *exchange, w *protocol.Writer, listing advertise.FetchListing, prefixes []string, form form, write func(protocol.Ref),
) error {
	if listing.SharedRefs >= minCompressedRefs {
		x.out.compress()
	}
	if listing.Head != nil {
		write(protocol.Ref{Name: "HEAD", ID: listing.Head.ID, Target: listing.Head.Ref})
	}
	// The first line of version 0 carries the capabilities.
	first := form == formV0 && (listing.Head == nil || listing.Head.ID.IsZero())
	for run, err := range listing.Runs {
		switch {
		case err != nil:
		case run.Shared() && !first:
			err = form.writeShared(w, &x.out, run)
		default:
			writeTips(run.Tips, write)
			first, err = false, w.Err()
		}
		if err != nil {
			return err
		}
		g.noteNamed(x.Repo, prefixes, run)
	}
	return nil
}

func (g *Gateway) noteNamed(repo *cluster.Repo, prefixes []string, run advertise.Run) {
	if len(prefixes) > maxNotedPrefixes {
		return
	}
	for _, prefix := range prefixes {
		if tip, ok := run.Find(prefix); ok {
			g.Fetcher.NoteListed(repo, tip)
		}
	}
}

func writeTips(tips []refdb.Tip, write func(protocol.Ref)) {
	for _, tip := range tips {
		write(protocol.Ref{Name: tip.Ref, ID: tip.ID, Peeled: tip.Peeled})
	}
}

// form is one of the ways in which refs are written. A run is kept in each, both plain and compressed.
type form int

const (
	formV0 form = iota
	formV2
	formV2Peeled
	forms
)

func (f form) writeShared(w *protocol.Writer, out *output, run advertise.Run) error {
	if err := w.Send(); err != nil {
		return err
	}
	plain := run.Encoded(int(f), func() []byte { return f.encode(run.Tips) })
	return out.splice(plain, func() []byte {
		return run.Encoded(int(forms+f), func() []byte { return deflate(plain) })
	})
}

func (f form) encode(tips []refdb.Tip) []byte {
	var encoded bytes.Buffer
	w := protocol.NewWriter(&encoded)
	if f == formV0 {
		writeTips(tips, protocol.ResumeAdvertiser(w).Ref)
	} else {
		req := protocol.LsRefsRequest{Peel: f == formV2Peeled}
		writeTips(tips, func(ref protocol.Ref) { req.WriteRef(w, ref) })
	}
	_ = w.Send() // A Buffer cannot fail, and every name fits in a packet.
	return bytes.Clone(encoded.Bytes())
}

// unlistedNotice tells a user which refs they were not shown, or is empty.
func unlistedNotice(listing *cluster.Listing) string {
	const maxNamed = 3
	var prefixes []string
	for _, u := range listing.Unlisted[:min(len(listing.Unlisted), maxNamed)] {
		prefixes = append(prefixes, strings.TrimPrefix(u.Prefix, "refs/heads/")+"*")
	}
	if len(prefixes) == 0 {
		return ""
	} else if len(listing.Unlisted) > maxNamed {
		prefixes = append(prefixes, "and others")
	}
	return "Of " + strings.Join(prefixes, ", ") + ", only your own refs are listed. " +
		"Fetch any other by name, or add /~/PREFIX to the URL to list those under PREFIX.\n"
}
