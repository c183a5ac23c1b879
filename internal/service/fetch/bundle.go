package fetch

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// Most fetches of a branch come just after a push to it, from clients that have all but that push. So they all
// get the same pack. The leader of the branch's shard plans it once, and sends it along with each listing, before anyone has
// asked. Any other client's fetch is planned as usual.
const (
	// A push is bundled for bundleTTL. Later listings are more likely to be polls that will fetch nothing.
	bundleTTL = 30 * time.Second
	// maxBundledBytes bounds a generation of a node's bundles (I7).
	maxBundledBytes     = 8 << 20
	bundleOverheadBytes = 256
)

// maxBundleBytes and maxBundleCommits bound one bundle.
var maxBundleBytes, maxBundleCommits = limit.Of[int64](124<<10, 4<<10), limit.Of(64, 2)

// bundle is a thin pack and the commits that it rests on, as git-bundle(1) would make them. It never changes.
type bundle struct {
	tip object.ID
	// The pack holds what Tip reaches and the prerequisites do not, which includes commits.
	prerequisites, commits []object.ID
	objects                int64
	// encoded is the whole bundle, and the pack is part of it.
	pack, encoded []byte
}

// An empty bundle has no pack. One with a tip says that the push which led there cannot be bundled.
var noBundle = new(bundle)

func (b *bundle) leadsTo(tip object.ID) bool { return b.tip == tip && len(b.pack) > 0 }

func (b *bundle) fields(c *message.Codec) {
	message.ID(c, 1, &b.tip)
	message.IDs(c, 2, &b.prerequisites)
	message.IDs(c, 3, &b.commits)
	message.Int(c, 4, &b.objects)
	message.Bytes(c, 5, &b.pack)
}

// bytes is about how much memory a bundle takes.
func (b *bundle) bytes() int {
	return bundleOverheadBytes + len(b.pack) + 2*object.MaxIDBytes*(len(b.prerequisites)+len(b.commits))
}

// packBuffers hold a bundle's pack until the bundle is encoded.
var packBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

type refKey struct {
	era era
	ref string
}

// AttachLastPush is the cluster's refstore.Attacher. It returns the bundle of the push that brought a ref to its tip, if that
// push was recent and small. Held is the tip of the bundle that the reader has already.
func (f *Fetcher) AttachLastPush(ctx context.Context, e refstore.Entry, held string) []byte {
	tip, err := refdb.DecodeTip(e)
	if err != nil || tip.ID.Key() == held {
		return nil
	}
	repo, _ := f.store.RefDB.Repo(e.Key.Repo)
	if repo == nil {
		return nil
	}
	if b := f.bundleFor(repo, tip.Ref, tip.ID); b != nil {
		return b.encoded
	}
	record, err := refdb.Decode(e)
	if err != nil || !isBundled(record) {
		return nil
	}
	ctx, spent := budget.Start(ctx, budget.Request{Limits: budget.Light})
	defer spent.End()
	return f.bundleLastPush(ctx, repo, record, time.Now()).encoded
}

// bundleLastPush makes and keeps the bundle of a record that was current at some moment. It is empty if there is to be none.
func (f *Fetcher) bundleLastPush(ctx context.Context, repo *cluster.Repo, record *refdb.Record, asOf time.Time) *bundle {
	pack := packBuffers.Get().(*bytes.Buffer)
	defer packBuffers.Put(pack)
	b, err := f.makeBundle(ctx, repo, record, pack)
	switch {
	case err != nil: // The fetch will meet it again.
		return noBundle
	case b == nil: // The next listing need not find that out again.
		b = &bundle{tip: record.Tip}
	default:
		b = decodeBundle(message.Append(make([]byte, 0, b.bytes()), b.fields))
	}
	f.bundles.put(refKey{eraOf(repo), record.Ref()}, b, b.bytes(), asOf)
	return b
}

func isBundled(r *refdb.Record) bool {
	isTopic := !r.Line.Shared() && r.Peeled.IsZero()
	return isTopic && clock.Since(r.Time) <= bundleTTL
}

// makeBundle answers the fetch of a client that has the ref's previous tip, or else the parents of its present one.
func (f *Fetcher) makeBundle(ctx context.Context, repo *cluster.Repo, record *refdb.Record, pack *bytes.Buffer) (*bundle, error) {
	reader := f.store.NewReader(repo)
	own := reader.Open(record.Line).Whole()
	if own.Last == 0 {
		return nil, nil
	}
	tip, err := own.Line.Root(ctx, own.Last)
	isLastPush := tip.ID == record.Tip && len(tip.Parents) != 0
	if err != nil || !isLastPush {
		return nil, err
	}
	b := &bundle{tip: tip.ID, prerequisites: tip.Parents}
	if previous := reflog.PreviousTip(record); !previous.IsZero() && !slices.Contains(tip.Parents[:1], previous) {
		if _, found, err := (objectdb.Scope{own}).FindRoot(ctx, previous); err != nil {
			return nil, err
		} else if found {
			b.prerequisites = []object.ID{previous}
		}
	}

	request := Request{Repo: repo, Args: &protocol.FetchRequest{Haves: b.prerequisites, ThinPack: true}}
	s, err := f.open(ctx, request, reader, &usage{planners: f.planners})
	if err == nil {
		err = s.addWant(ctx, s.wantTip(record))
	}
	for i := 0; i < len(b.prerequisites) && err == nil; i++ {
		err = s.matchHave(ctx, b.prerequisites[i])
	}
	if err != nil {
		return nil, err
	}
	spans := s.gap.spans()
	if len(spans) != 1 || spans[0].Line.ID != record.Line.ID {
		return nil, nil
	}
	if int(spans[0].Last-spans[0].After) > maxBundleCommits || roughBytes(spans[0]) > 2*maxBundleBytes {
		return nil, nil
	}
	if err := eachRoot(ctx, spans[0], func(root objectdb.Root) { b.commits = append(b.commits, root.ID) }); err != nil {
		return nil, err
	}
	p, err := s.plan(ctx)
	if err != nil {
		return nil, err
	}
	defer p.close()
	p.format = tip.ID.Format() // The request has no wants to tell it.
	if p.copiedBytes > maxBundleBytes {
		return nil, nil
	}
	pack.Reset()
	if err := p.write(ctx, pack, f.encoder); err != nil {
		return nil, err
	}
	b.objects, b.pack = p.objects, pack.Bytes()
	return b, nil
}

// decodeBundle returns nil if there is none.
func decodeBundle(encoded []byte) *bundle {
	if b := (&bundle{encoded: encoded}); len(encoded) > 0 && message.Decode(encoded, b.fields) == nil {
		return b
	}
	return nil
}

// bundleFor returns a ref's bundle, which may be empty, if this node has one with that tip.
func (f *Fetcher) bundleFor(repo *cluster.Repo, ref string, tip object.ID) *bundle {
	if b := f.bundle(repo, ref); b != nil && b.tip == tip {
		return b
	}
	return nil
}

func (f *Fetcher) bundle(repo *cluster.Repo, ref string) *bundle {
	return f.bundles.get(refKey{eraOf(repo), ref}, f.maxListedAge())
}

// ServeBundle answers a fetch command of version 2 from a bundle, if this node has one that fits, and reports
// whether it did. A failure to write is left to w.
func (f *Fetcher) ServeBundle(ctx context.Context, w io.Writer, request Request) bool {
	b := f.bundleThatFits(request)
	if b == nil || !request.NeedsNoTag(ctx, b.commits) {
		return false
	}
	b.write(w, request)
	return true
}

// DraftBundle is ServeBundle for a node that leaves the tags to another. It returns the commits that it has written, if any. The answer
// must go to the client only if the request NeedsNoTag for those.
func (f *Fetcher) DraftBundle(w io.Writer, request Request) (commits []object.ID) {
	b := f.bundleThatFits(request)
	if b == nil || len(b.commits) == 0 {
		return nil
	}
	b.write(w, request)
	return b.commits
}

func (f *Fetcher) bundleThatFits(request Request) *bundle {
	args := request.Args
	if len(args.Wants) != 1 {
		return nil
	}
	b := f.awaited.take(tipKey{eraOf(request.Repo), args.Wants[0]}, min(awaitedTTL, f.store.RefDB.Grace()/2))
	if b == nil {
		b = f.bundle(request.Repo, f.namedRef(request.Repo, args.Wants[0]))
	}
	if b == nil || !b.fits(args) || needsOffsets(args) {
		return nil
	}
	return b
}

func (b *bundle) write(w io.Writer, request Request) {
	packets := protocol.NewWriter(w)
	if !request.Args.Done {
		writeAcknowledgments(packets, b.prerequisites, true)
	}
	packets.Line("packfile")
	_ = packets.Send()
	band := protocol.NewSideband(w, protocol.Sideband64K)
	_ = band.Progress(request.Notice)
	_, _ = band.Write(b.pack)
	_ = band.Close()
	countPack("bundle", b.objects, int64(len(b.pack)))
}

// fits reports whether a bundle is the answer to a request. The client must have each prerequisite and all that
// it reaches, which a shallow or partial one may not. If it has one of the commits, a smaller pack will do.
func (b *bundle) fits(args *protocol.FetchRequest) bool {
	has := func(id object.ID) bool { return slices.Contains(args.Haves, id) }
	lacks := func(id object.ID) bool { return !has(id) }
	whole := args.Filter == "" && len(args.Shallows) == 0 && !args.Deepens()
	wantsIt := b.leadsTo(args.Wants[0]) && whole
	takesItNow := args.ThinPack && (args.Done || !args.WaitForDone)
	if !wantsIt || !takesItNow || len(args.Haves) > maxHaves {
		return false
	}
	return !slices.ContainsFunc(b.prerequisites, lacks) && !slices.ContainsFunc(b.commits, has)
}
