package fetch

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/support/limit"
)

// Most fetches of a branch come just after a push to it, from clients that have all but that push. So they all
// get the same pack. The branch's owner plans it once, and sends it along with each listing, before anyone has
// asked. Any other client's fetch is planned as usual.
const (
	// A push is bundled for bundleTTL. Later listings are more likely to be polls that will fetch nothing.
	bundleTTL = 30 * time.Second
	// bundleTimeout is how long a listing waits for a bundle whose packs are not at hand.
	bundleTimeout = 50 * time.Millisecond
	// maxBundledBytes bounds a generation of a node's bundles (I7).
	maxBundledBytes     = 8 << 20
	bundleOverheadBytes = 256
)

// maxBundleBytes and maxBundleCommits bound one bundle.
var maxBundleBytes, maxBundleCommits = limit.Of[int64](124<<10, 4<<10), limit.Of(64, 2)

// Bundle is a thin pack and the commits that it rests on, as git-bundle(1) would make them. It never changes.
type Bundle struct {
	Tip object.ID
	// The pack holds what Tip reaches and the prerequisites do not, which includes commits.
	prerequisites, commits []object.ID
	objects                int64
	pack                   []byte
}

// Fields is the schema of a Bundle.
func (b *Bundle) Fields(c *message.Codec) {
	id := func(id *object.ID, c *message.Codec) { message.Fixed(c, 1, id[:]) }
	message.Fixed(c, 1, b.Tip[:])
	message.List(c, 2, &b.prerequisites, id)
	message.List(c, 3, &b.commits, id)
	message.Int(c, 4, &b.objects)
	message.Bytes(c, 5, &b.pack)
}

// Bytes is about how much memory a Bundle takes.
func (b *Bundle) Bytes() int {
	return bundleOverheadBytes + len(b.pack) + object.IDBytes*(len(b.prerequisites)+len(b.commits))
}

type refKey struct {
	repo cluster.RepoID
	ref  string
}

// LastPush returns the bundle of the push that brought a ref to the tip that ReadNamed has just returned. It
// returns nil unless that push was recent and small.
func (f *Fetcher) LastPush(ctx context.Context, repo *cluster.Repo, tip refdb.Tip) *Bundle {
	record := f.listedRecord(repo, tip.ID)
	if record == nil || record.Line.Shared() || !record.Peeled.IsZero() || clock.Now().Sub(record.Time) > bundleTTL {
		return nil
	}
	if b := f.bundle(repo, tip.Ref); b != nil && b.Tip == tip.ID {
		return b
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, bundleTimeout)
	defer cancel()
	b, _ := f.makeBundle(ctx, repo, record) // The fetch will meet any failure again.
	if b != nil {
		f.KeepBundle(repo, tip.Ref, b, began)
	}
	return b
}

// makeBundle answers the fetch of a client that has the ref's previous tip, or else the parents of its present one.
func (f *Fetcher) makeBundle(ctx context.Context, repo *cluster.Repo, record *refdb.Record) (*Bundle, error) {
	reader := f.store.NewReader(repo)
	own := reader.Open(record.Line).Whole()
	if own.Last == 0 {
		return nil, nil
	}
	tip, err := own.Line.Root(ctx, own.Last)
	if err != nil || tip.ID != record.Tip || len(tip.Parents) == 0 {
		return nil, err
	}
	b := &Bundle{Tip: tip.ID, prerequisites: tip.Parents}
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
	if len(spans) != 1 || spans[0].Line.ID != record.Line.ID ||
		int(spans[0].Last-spans[0].After) > maxBundleCommits || roughBytes(spans[0]) > 2*maxBundleBytes {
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
	if p.copiedBytes > maxBundleBytes {
		return nil, nil
	}
	pack := bytes.NewBuffer(make([]byte, 0, p.copiedBytes+bundleOverheadBytes))
	if err := p.write(ctx, pack, f.encoder); err != nil {
		return nil, err
	}
	b.objects, b.pack = p.objects, pack.Bytes()
	return b, nil
}

// KeepBundle takes a bundle whose tip a ref had at some moment, or later.
func (f *Fetcher) KeepBundle(repo *cluster.Repo, ref string, b *Bundle, asOf time.Time) {
	f.bundles.putAsOf(refKey{repo.ID, ref}, b, asOf)
}

// Bundled returns the tip of a ref's bundle if this node has one that will last until the next fetch, or else zero.
func (f *Fetcher) Bundled(repo *cluster.Repo, ref string) object.ID {
	if b := f.bundles.getWithin(refKey{repo.ID, ref}, f.maxListedAge()/4); b != nil {
		return b.Tip
	}
	return object.ID{}
}

func (f *Fetcher) bundle(repo *cluster.Repo, ref string) *Bundle {
	return f.bundles.getWithin(refKey{repo.ID, ref}, f.maxListedAge())
}

// ServeBundle answers a fetch command of version 2 from a bundle, if this node has one that fits, and reports
// whether it did. A failure to write is left to w.
func (f *Fetcher) ServeBundle(ctx context.Context, w io.Writer, request Request) bool {
	args := request.Args
	if len(args.Wants) != 1 {
		return false
	}
	b := f.bundle(request.Repo, f.named.get(tipKey{request.Repo.ID, args.Wants[0]}))
	if b == nil || !b.fits(args) {
		return false
	}
	tags, err := request.offeredTags(ctx)
	if err != nil || slices.ContainsFunc(b.commits, func(id object.ID) bool { return len(tagsAt(tags, id)) > 0 }) {
		return false
	}
	packets := protocol.NewWriter(w)
	if !args.Done {
		writeAcknowledgments(packets, b.prerequisites, true)
	}
	packets.Line("packfile")
	_ = packets.Send()
	band := protocol.NewSideband(w, protocol.Sideband64K)
	_ = band.Progress(request.Notice)
	_, _ = band.Write(b.pack)
	_ = band.Close()
	countPack("bundle", b.objects, int64(len(b.pack)))
	return true
}

// fits reports whether a bundle is the answer to a request. The client must have each prerequisite and all that
// it reaches, which a shallow or partial one may not. If it has one of the commits, a smaller pack will do.
func (b *Bundle) fits(args *protocol.FetchRequest) bool {
	has := func(id object.ID) bool { return slices.Contains(args.Haves, id) }
	lacks := func(id object.ID) bool { return !has(id) }
	whole := args.Filter == "" && len(args.Shallows) == 0 && !args.Deepens()
	return args.Wants[0] == b.Tip && whole && args.ThinPack && (args.Done || !args.WaitForDone) && len(args.Haves) <= maxHaves &&
		!slices.ContainsFunc(b.prerequisites, lacks) && !slices.ContainsFunc(b.commits, has)
}
