package push

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
)

// maxHeldBlobBytes is how much scratch space a build that copies may take, to put off beginning its pack (I7).
const maxHeldBlobBytes = 32 << 20

// maxHints bounds the commits of which one update tells the cache (I7).
var maxHints = 1 << 14

// errAgain ends a first attempt that cannot go on without a fresh record. It decides nothing about the push.
var errAgain = errors.New("the push must begin again")

// build is a change to one ref that lacks only its commit.
type build struct {
	refdb.Update
	// roots are the commits and tags that PendingPack adds to the line.
	roots []object.ID
	// arrivals are those of the last maxHints that the ref's last line did not have. The cache leads to what it had through its pin.
	arrivals []object.ID
	// kept is those of its objects that the next push is likely to need.
	kept map[object.ID]objectdb.Object
	// awaitIndex waits for the writes to the cache, and is nil until those have begun.
	awaitIndex func()
}

func (b *build) close() {
	if b.awaitIndex != nil {
		b.awaitIndex() // So the next request can find the commits even if their shard is then down.
	}
	if b.PendingPack != nil {
		b.PendingPack.Close()
	}
}

// build decodes the push's pack, if no other ref has yet, and fills in b. It writes no ref's record.
func (p *push) build(ctx context.Context, reader *objectdb.Reader, u *update, b *build) error {
	if u.current == nil {
		u.current = p.readLocally(u.Ref, u.Old)
	}
	if u.current == nil {
		return errAgain
	}
	if err := p.receive(ctx, u.current.Line); err != nil {
		return err
	}
	if u.New.IsZero() {
		return p.judgeDeletion(ctx, u)
	}
	awaitsRebuild := u.current.Retiring && !p.salvaging
	if awaitsRebuild && p.helpRebuild(ctx, u.current) {
		return refdb.ErrMoved
	}
	return p.unlessMoved(ctx, u, p.planAndWrite(ctx, reader, u, b))
}

// readLocally returns this node's copy of a private line's record, if that has the given tip. The copy
// may be stale, which the swap will find out (I3).
func (p *push) readLocally(ref string, tip object.ID) *refdb.Record {
	if r := p.store.RefDB.ReadStale(p.Repo.ID, ref); buildable(r, tip) {
		return r
	}
	return nil
}

// buildable reports whether a record, which may be nil, has a tip, and is that of a new ref or of an ordinary private line.
func buildable(r *refdb.Record, tip object.ID) bool {
	if r == nil || r.Tip != tip {
		return false
	}
	if !r.Exists() {
		return r.Kind == refdb.Absent
	}
	return !r.Line.Shared() && !r.Retiring
}

// planAndWrite plans a change on the ref's current record, and writes its pack. A large pack is then durable. A small one is
// left for the swap to carry, as a sideload.
func (p *push) planAndWrite(ctx context.Context, reader *objectdb.Reader, u *update, b *build) error {
	watch := startWatch(ctx)
	s, err := p.openStored(ctx, reader, u.current.Line)
	if err != nil {
		return err
	}
	g := newGraph(s)
	defer g.reset(ctx)
	ask, err := g.judge(ctx, u)
	if err != nil {
		return err
	}
	pl, err := g.plan(ctx, u)
	if err == nil && p.salvaging {
		err = pl.finishSalvage(ctx)
	}
	if err != nil {
		return err
	}
	// No one could clone a ref that rests on a lost pack, so no push may be told that it is saved.
	restsOn, err := reader.OpenPending(pl.line).Closure(ctx)
	if err := cmp.Or(err, restsOn.Intact()); err != nil {
		return err
	}
	if err := ask(); err != nil {
		return err
	}
	b.Line, b.Peeled, b.Forced, b.Positions = new(*pl.line), pl.peeled, pl.forced, len(pl.roots)
	b.roots = make([]object.ID, len(pl.roots))
	for i, root := range pl.roots {
		b.roots[i] = root.ID
		if i >= len(pl.roots)-maxHints && !root.isOn(u.current.Line) {
			b.arrivals = append(b.arrivals, root.ID)
		}
	}
	if len(b.roots) == 0 {
		return nil
	}

	// A node that restarts or leaves waits for every pending pack, and to copy from other lines takes a read for each
	// object. So the pack is begun as late as it can be.
	b.PendingPack = p.store.RefDB.NewPendingPack(ctx, p.store.Packs, p.Repo.ID, u.Ref).Spread(line.Size(pl.line.Packs))
	out := pack.NewWriter(u.New.Format(), b.PendingPack, pl.line.Len(), p.pusher.config.ScratchDir)
	defer out.Discard()
	if slices.ContainsFunc(pl.roots, func(n *node) bool { return n.on != nil }) {
		out.HoldBlobs(maxHeldBlobBytes)
	}
	if b.kept, err = pl.encode(ctx, out); err != nil {
		return err
	}
	watch.lap(stageCheck)

	if err := p.chargeQuota(out.Size()); err != nil {
		return err
	}
	b.awaitIndex = p.startIndexing(ctx, u, b)
	if err := b.PendingPack.Sideload(); err != nil {
		return err
	}
	watch.lap(stageStore)
	return nil
}

// isOn reports whether a root was found on a line, which may be nil.
func (n *node) isOn(l *line.Line) bool { return n.on != nil && l != nil && n.on.ID == l.ID }

// cacheKept leaves the new objects for the next push to build on.
func (p *push) cacheKept(b *build) {
	reader := p.store.NewReader(p.Repo)
	for id, o := range b.kept {
		reader.Cache(id, o)
	}
}

// chargeQuota is called before a pack is committed. So however many pushes run at once, only one passes the quota.
func (p *push) chargeQuota(bytes int64) error {
	if p.Quota == nil {
		return nil
	}
	err := p.Quota.MayStore()
	if err == nil {
		p.Quota.Stored(bytes)
	}
	return err
}

// unlessMoved returns ErrMoved in place of a complaint about missing objects if the ref has moved,
// as the objects may be in the part of its line that came after the record that the push saw.
func (p *push) unlessMoved(ctx context.Context, u *update, err error) error {
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Reason == Incomplete {
		if now, _ := p.store.RefDB.Read(ctx, p.Repo.ID, u.Ref); now != nil && now.Tip != u.current.Tip {
			return refdb.ErrMoved
		}
	}
	return err
}
