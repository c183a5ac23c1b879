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
	"coppice.dev/coppice/internal/message"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
)

const (
	methodFetch rpc.Method = "fetch.answer"

	// homeFetchRate is about the most fetches of one branch that all gateways together send to its home
	// in a second. They serve the others themselves, from their caches.
	homeFetchRate = 1000
)

// maxHomeHaves bounds a fetch that goes to a home, and outputBytes its answer.
var maxHomeHaves = limit.Of(256, 8)

// fetchRequest asks a home to answer a fetch command, which is in Git's own protocol.
type fetchRequest struct {
	branch  home.Branch
	notice  string
	command []byte
}

func (r *fetchRequest) fields(c *message.Codec) {
	message.Embed(c, 1, r.branch.Fields)
	message.Text(c, 2, &r.notice)
	message.Bytes(c, 3, &r.command)
}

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
	var command bytes.Buffer
	packets := protocol.NewWriter(&command)
	args.Write(packets)
	_ = packets.Send() // A buffer takes anything.

	request := fetchRequest{home.BranchOf(x.Repo, ref), req.Notice, command.Bytes()}
	reply, err := g.Homes.Ask(ctx, addr, methodFetch, message.Encode(request.fields))
	var answer shortAnswer
	if err != nil || message.Decode(reply, answer.fields) != nil {
		return false
	}
	_, _ = x.out.Write(answer) // The output keeps its failure.
	return true
}

// answerGuest answers another gateway's fetch, if that is quick and the answer short.
func (g *Gateway) answerGuest(ctx context.Context, request []byte) ([]byte, error) {
	ctx, spent := budget.Start(ctx, budget.Request{Limits: budget.Light})
	defer spent.End()
	var asked fetchRequest
	if err := message.Decode(request, asked.fields); err != nil {
		return nil, err
	}
	repo, err := g.Homes.Repo(asked.branch)
	if err != nil {
		return nil, err
	}
	req := fetch.Request{Repo: repo, Notice: asked.notice}
	command, err := protocol.ReadCommand(protocol.NewReader(bytes.NewReader(asked.command)))
	if err == nil {
		req.Args, err = command.Fetch()
	}
	if err != nil {
		return nil, err
	}
	for _, id := range req.Args.Wants {
		g.Fetcher.NoteListed(repo, ledger.Tip{Ref: asked.branch.Ref, ID: id})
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
	return message.Encode(answer.fields), err
}

// shortAnswer takes up to outputBytes.
type shortAnswer []byte

func (a *shortAnswer) fields(c *message.Codec) { message.Bytes(c, 1, (*[]byte)(a)) }

func (a *shortAnswer) Write(p []byte) (int, error) {
	if len(*a)+len(p) > outputBytes {
		return 0, home.ErrDeclined
	}
	*a = append(*a, p...)
	return len(p), nil
}
