package gateway

import (
	"bytes"
	"context"
	"iter"

	"coppice.dev/coppice/internal/budget"
	"coppice.dev/coppice/internal/fetch"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/home"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/limit"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

const (
	methodFetch rpc.Method = "fetch.answer"

	// homeFetchRate is about the most fetches of one branch that all gateways together send to its home
	// in a second. They serve the others themselves, from their caches.
	homeFetchRate = 1000
)

// maxHomeHaves bounds a fetch that goes to a home, and outputBytes its answer.
var maxHomeHaves = limit.Of(256, 8)

// fetchAtHome has a plain fetch of a branch that this node has just listed answered by
// the branch's home, and reports whether it was.
func (g *Gateway) fetchAtHome(ctx context.Context, x *exchange, req fetch.Request) bool {
	args := req.Args
	if len(args.Wants) != 1 || args.Deepens() || len(args.Haves) == 0 || len(args.Haves)+len(args.Shallows) > maxHomeHaves {
		return false
	}
	ref := g.Fetcher.ListedAs(x.Repo, args.Wants[0])
	if ref == "" {
		return false
	}
	addr := g.Homes.Of(x.Repo, ref)
	if addr == "" {
		return false
	}
	// A visit from here stands for one from every node.
	slot := refstore.Key{Repo: x.Repo.ID, Name: ref}.Slot()
	if !g.visits.Allow(int(slot), len(g.Homes.Catalog.State().Nodes)) {
		return false
	}
	var w wire.Writer
	home.WriteRepo(&w, x.Repo)
	w.Text(ref)
	w.Text(req.Notice)
	request := bytes.NewBuffer(w)
	packets := protocol.NewWriter(request)
	args.Write(packets)
	_ = packets.Send() // A buffer takes anything.

	reply, err := g.Homes.Ask(ctx, addr, methodFetch, request.Bytes())
	if err != nil {
		return false
	}
	_, _ = x.out.Write(reply) // The output keeps its failure.
	return true
}

// answerGuest answers another gateway's fetch, if that is quick and the answer short.
func (g *Gateway) answerGuest(ctx context.Context, request []byte) ([]byte, error) {
	ctx, spent := budget.Start(ctx, budget.Request{Limits: budget.Light})
	defer spent.End()
	r := wire.NewReader(request)
	repo, err := g.Homes.ReadRepo(r)
	if err != nil {
		return nil, err
	}
	ref := r.Text()
	req := fetch.Request{Repo: repo, Notice: r.Text()}
	command, err := protocol.ReadCommand(protocol.NewReader(bytes.NewReader(r.Rest())))
	if err == nil {
		req.Args, err = command.Fetch()
	}
	if err != nil {
		return nil, err
	}
	for _, id := range req.Args.Wants {
		g.Fetcher.NoteListed(repo, ledger.Tip{Ref: ref, ID: id})
	}
	req.Tags = func(ctx context.Context, _ bool) ([]ledger.Tip, error) { return g.Views.Tags(ctx, repo), nil }
	// Only the gateway that asked can read the caller's view, or add to it.
	needsView := false
	req.Listed = func(context.Context) iter.Seq2[ledger.Tip, error] {
		needsView = true
		return func(yield func(ledger.Tip, error) bool) { yield(ledger.Tip{}, home.ErrDeclined) }
	}
	req.Long = func(context.Context) error { return home.ErrDeclined }
	var answer shortAnswer
	served, err := g.Fetcher.ServeV2(ctx, &answer, req)
	if needsView || !served.Trunk.IsZero() {
		return nil, home.ErrDeclined
	}
	return answer, err
}

// shortAnswer takes up to outputBytes.
type shortAnswer []byte

func (a *shortAnswer) Write(p []byte) (int, error) {
	if len(*a)+len(p) > outputBytes {
		return 0, home.ErrDeclined
	}
	*a = append(*a, p...)
	return len(p), nil
}
