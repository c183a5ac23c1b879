package gateway

import (
	"bytes"
	"context"
	"iter"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	methodFetch rpc.Method = "fetch.answer"

	// forwardedFetchRate is about the most fetches of one branch that all gateways together send to its shard's leader
	// in a second. They serve the others themselves, from their caches.
	forwardedFetchRate, forwardedFetchBurst = 1000, 2000
	// replyBytes is room for the rest of most replies, beside their answers.
	replyBytes = 128
)

// maxForwardedHaves bounds a fetch that goes to a leader, and outputBytes its answer.
var maxForwardedHaves = limit.Of(256, 8)

// forwardTo returns the address of the leader of a ref's shard, or "" if this node is to do without it.
func (g *Gateway) forwardTo(repo *cluster.Repo, ref string) string {
	addr := g.Forwarder.LeaderOf(repo, ref)
	slot := refstore.Key{Repo: repo.ID, Name: ref}.Slot()
	// A request from here stands for one from every node.
	if addr == "" || !g.forwarding.Allow(int(slot), len(g.Forwarder.Catalog.State().Nodes)) {
		return ""
	}
	return addr
}

// mayHaveMissedRevocation reports whether a gateway's catalog is too old for it to be given what has just been read.
// It must then ask the shard itself, and so hear of that.
func (g *Gateway) mayHaveMissedRevocation(revision int64) bool {
	return g.PolicyWatermark != nil && revision < g.PolicyWatermark()
}

// fetchRequest asks a leader to answer a fetch command, which is in Git's own protocol.
type fetchRequest struct {
	branch  forward.Branch
	notice  string
	command []byte
	caller  admit.Caller
	// revision is that of the catalog by which the gateway let the caller in.
	revision int64
	// urlScope and urlBranch say which tags the caller is listed.
	urlScope, urlBranch string
	// checksTags says that the gateway is reading the tags meanwhile, and will take the draft of a bundle.
	checksTags bool
}

func (r *fetchRequest) fields(c *message.Codec) {
	message.Embed(c, 1, r.branch.Fields)
	message.Text(c, 2, &r.notice)
	message.Bytes(c, 3, &r.command)
	message.Text(c, 4, &r.caller.Credential)
	message.Text(c, 5, &r.caller.User)
	message.Int(c, 6, &r.revision)
	message.Text(c, 7, &r.urlScope)
	message.Text(c, 8, &r.urlBranch)
	message.Bool(c, 9, &r.checksTags)
}

type fetchReply struct {
	answer shortAnswer
	// unchecked, if the answer is a draft, are its commits.
	unchecked []object.ID
}

func (r *fetchReply) fields(c *message.Codec) {
	message.Bytes(c, 1, (*[]byte)(&r.answer))
	message.IDs(c, 2, &r.unchecked)
}

// fetchAtLeader has a plain fetch of one branch answered by the leader of its shard, and reports whether it was.
func (g *Gateway) fetchAtLeader(ctx context.Context, x *exchange, req *fetch.Request) bool {
	args := req.Args
	isPlainPull := len(args.Wants) == 1 && !args.Deepens() && len(args.Haves) != 0
	if !isPlainPull || len(args.Haves)+len(args.Shallows) > maxForwardedHaves {
		return false
	}
	if args.Filter != "" && x.Quota != nil {
		return false // The leader would not charge for its notes.
	}
	checksTags := args.IncludeTag && !x.Selects()
	if checksTags {
		req.Tags = g.Lister.BeginTags(x.Repo)
	}
	ref := g.Fetcher.RefOf(ctx, x.Repo, args.Wants[0])
	if ref == "" {
		return false
	}
	addr := g.forwardTo(x.Repo, ref)
	if addr == "" {
		return false
	}
	var command bytes.Buffer
	packets := protocol.NewWriter(&command)
	args.Write(packets)
	_ = packets.Send() // A buffer takes anything.

	request := fetchRequest{
		forward.BranchOf(x.Repo, ref), req.Notice, command.Bytes(), req.Caller, g.Catalog.State().Revision, x.Scope, x.Branch, checksTags,
	}
	encoded, err := g.Forwarder.Ask(ctx, addr, methodFetch, message.Encode(request.fields))
	var reply fetchReply
	if err != nil || message.Decode(encoded, reply.fields) != nil {
		return false
	}
	if isDraft := len(reply.unchecked) > 0; isDraft && !req.NeedsNoTag(ctx, reply.unchecked) {
		return false
	}
	_, _ = x.out.Write(reply.answer) // The output keeps its failure.
	return true
}

// serveForwardedFetch answers another gateway's fetch, if that is quick and the answer short.
func (g *Gateway) serveForwardedFetch(ctx context.Context, request []byte) ([]byte, error) {
	var asked fetchRequest
	if err := message.Decode(request, asked.fields); err != nil {
		return nil, err
	}
	repo, err := g.Forwarder.Repo(asked.branch)
	if err != nil {
		return nil, err
	}
	req := fetch.Request{Repo: repo, Caller: asked.caller, Notice: asked.notice}
	command, err := protocol.ReadCommand(protocol.NewReader(bytes.NewReader(asked.command)))
	if err == nil {
		req.Args, err = command.Fetch()
	}
	if err != nil {
		return nil, err
	}
	for _, id := range req.Args.Wants {
		g.Fetcher.PrepareUnlisted(ctx, repo, refdb.Tip{Ref: asked.branch.Ref, ID: id})
	}
	req.Tags = func(ctx context.Context) ([]refdb.Tip, error) {
		return g.Lister.Tags(ctx, advertise.Caller{Repo: repo, Scope: asked.urlScope, Branch: asked.urlBranch})
	}
	// Only the gateway that asked knows who the caller is, and so which refs they own.
	needsListing := false
	req.Listed = func(context.Context) iter.Seq2[refdb.Tip, error] {
		needsListing = true
		return func(yield func(refdb.Tip, error) bool) { yield(refdb.Tip{}, forward.ErrDeclined) }
	}
	req.Long = func(context.Context) error { return forward.ErrDeclined }
	buf := outputBuffers.Get().(*[maxOutputBytes]byte)
	defer outputBuffers.Put(buf)
	reply, bundled := fetchReply{answer: buf[:0]}, bytes.NewBuffer(buf[:0])
	var served fetch.Served
	if asked.checksTags {
		reply.unchecked = g.Fetcher.DraftBundle(bundled, req)
	}
	if len(reply.unchecked) > 0 || !asked.checksTags && g.Fetcher.ServeBundle(ctx, bundled, req) {
		reply.answer = bundled.Bytes()
	} else {
		served, err = g.Fetcher.ServeV2(ctx, &reply.answer, req)
	}
	if needsListing || !served.Trunk.IsZero() || g.mayHaveMissedRevocation(asked.revision) {
		return nil, forward.ErrDeclined
	}
	return message.Append(rpc.ReplyBuffer(len(reply.answer)+replyBytes), reply.fields), err
}

// shortAnswer takes up to outputBytes.
type shortAnswer []byte

func (a *shortAnswer) Write(p []byte) (int, error) {
	if len(*a)+len(p) > outputBytes {
		return 0, forward.ErrDeclined
	}
	*a = append(*a, p...)
	return len(p), nil
}
