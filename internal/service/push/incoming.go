package push

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/space"
)

// incoming is the pack that came with a push, if one did. The refs of the push share it.
type incoming struct {
	pack *packfile.Received
	// indexBytes is what the pack has of its credential's share.
	indexBytes int64
	// A pack can be read only once, so err is kept for any later attempt.
	once sync.Once
	err  error

	mu sync.Mutex
	// placed holds the lines on which the refs applied so far found or put roots of the pack. It is
	// nil if the push has one ref.
	placed map[object.ID]*line.Line
	// left is the lines that those refs have left, which may hold objects that the client did not send.
	left []line.Name
}

// receive reads and checks the pack, unless that has been done. Its thin deltas most likely rest on own.
func (p *push) receive(ctx context.Context, own *line.Line) error {
	p.incoming.once.Do(func() {
		watch := startWatch(ctx)
		p.incoming.err = p.readPack(ctx, own)
		watch.lap(stageReceive)
	})
	return p.incoming.err
}

func (p *push) readPack(ctx context.Context, own *line.Line) (err error) {
	var sent io.Reader
	if p.Pack != nil {
		sent = bytes.NewReader(p.Pack)
	} else if p.Upload == nil {
		return nil
	} else if sent, err = p.keepToShow(ctx); err != nil {
		return err
	}
	limits := p.pusher.config.Limits
	if p.Pack == nil {
		disk, err := space.Measure(p.pusher.config.ScratchDir)
		if limits.NoLocalRoom = err == nil && disk.NearlyFull(); !limits.NoLocalRoom {
			sent = space.Reader(p.pusher.config.ScratchDir, sent)
		}
		limits.Overflow = func() packfile.Overflow {
			if !limits.NoLocalRoom && !p.store.RefDB.SpreadsSpools() {
				return nil
			}
			ref := p.Repo.Trunk // A salvage has no command.
			if len(p.Commands) > 0 {
				ref = p.Commands[0].Ref
			}
			return p.store.RefDB.NewSpool(ctx, p.store.Packs, p.Repo.ID, ref)
		}
	}
	metered := &meteredPack{ctx, p, sent}
	limits.Meter = metered
	received, err := packfile.Receive(p.format, metered, limits, p.pusher.config.ScratchDir)
	if err != nil {
		return err
	}
	if p.Received != nil {
		p.Received()
	}
	p.incoming.pack = received
	received.Expect(p.Known)

	if err := budget.Hold(ctx, received.ResolveBytes()); err != nil {
		return err
	}
	defer budget.Release(ctx, received.ResolveBytes())
	bases := &thinBases{push: p, reader: p.newReader(), own: own, began: time.Now()}
	if err := bases.resolveMany(ctx, received); err != nil {
		return err
	}
	err = received.Resolve(ctx, bases.within(linesAtHand), bases.within(parentsLines), bases.within(allLines))
	if err != nil {
		return err
	}
	var deltaResults int64
	for e := range received.All() {
		p.unneeded.Add(1)
		p.unneededBytes.Add(received.StoredBytes(e))
		if !e.Base.IsZero() {
			deltaResults += e.Size
		}
	}
	p.expansionBytes.Store(min(deltaResults, limits.InflatedBytes))
	return budget.HoldBounded(ctx, planningBytes(received))
}

// planningBytes is about how much memory it takes to plan and encode a pack, unless its commits are unusual.
func planningBytes(sent *packfile.Received) (bytes int) {
	for e := range sent.All() {
		if e.Type == object.TypeCommit || e.Type == object.TypeTag {
			bytes += nodeBytes
		} else {
			bytes += objectBytes
		}
	}
	return bytes
}

// meteredPack adds to a request's budget as its pack arrives, and draws on it as the pack is decoded.
type meteredPack struct {
	ctx  context.Context
	push *push
	sent io.Reader
}

func (m *meteredPack) Read(p []byte) (int, error) {
	n, err := m.sent.Read(p)
	budget.Earn(m.ctx, n)
	if spent := budget.Work(m.ctx, n); spent != nil { // A stream may go on for long and inflate to nothing.
		return 0, spent
	}
	return n, err
}

func (m *meteredPack) Work(bytes int64) error { return budget.Work(m.ctx, bytes) }

func (m *meteredPack) Count(bytes int64) error { return budget.Count(m.ctx, bytes) }

func (m *meteredPack) Keep(bytes int64) error {
	if err := budget.Keep(m.ctx, bytes); err != nil || m.push.pusher.config.Limits.Stored {
		return err
	}
	m.push.incoming.indexBytes += bytes
	if !m.push.pusher.indexes.Add(m.push.Credential.ID, bytes) {
		return packfile.ErrBusy
	}
	return nil
}

// close unlocks the push's ref and frees its pack, as far as it has either.
func (p *push) close() {
	if p.locked != nil {
		p.pusher.locks.unlock(*p.locked)
	}
	if p.incoming.pack != nil {
		_ = p.incoming.pack.Close() // it was only read
	}
	if p.incoming.indexBytes > 0 {
		p.pusher.indexes.Add(p.Credential.ID, -p.incoming.indexBytes)
	}
}

func (in *incoming) find(id object.ID) (packfile.Entry, bool) {
	if in.pack == nil {
		return packfile.Entry{}, false
	}
	return in.pack.Find(id)
}

// hold returns an object of the pack, whose length the caller must release from the budget.
func (in *incoming) hold(ctx context.Context, e packfile.Entry) ([]byte, error) {
	return budget.Load(ctx, in.pack.ContentBytes(e), func() ([]byte, error) { return in.pack.Content(ctx, e) })
}

// brings reports whether id leads to more of the pack that no ref has stored yet: it is such a commit or tree, or a tag
// of one or of another tag.
func (in *incoming) brings(ctx context.Context, id object.ID) bool {
	e, ok := in.find(id)
	isTag := ok && e.Type == object.TypeTag
	if isTag && in.placeOf(id) == nil {
		e, ok = in.find(in.tag(ctx, e).Target)
	}
	return ok && e.Type != object.TypeBlob && in.placeOf(e.ID) == nil
}

// tag parses a tag of the pack. What is wrong with it is reported when the push comes to use it.
func (in *incoming) tag(ctx context.Context, e packfile.Entry) object.Tag {
	data, _ := in.hold(ctx, e)
	defer budget.Release(ctx, len(data))
	tag, _ := object.ParseTag(data)
	return tag
}

// parentsOf returns the roots that an object of the pack names: a commit's parents, or a tag's target.
func (in *incoming) parentsOf(ctx context.Context, e packfile.Entry) []object.ID {
	switch e.Type {
	case object.TypeCommit:
		data, _ := in.hold(ctx, e)
		defer budget.Release(ctx, len(data))
		commit, _ := object.ParseCommit(data) // as for a tag
		return commit.Parents
	case object.TypeTag:
		if tag := in.tag(ctx, e); tag.Type == object.TypeCommit || tag.Type == object.TypeTag {
			return []object.ID{tag.Target}
		}
	default:
	}
	return nil
}

// parents returns the commits that the pack builds on and does not hold.
func (in *incoming) parents(ctx context.Context) (parents []object.ID) {
	if in.pack == nil {
		return nil
	}
	for e := range in.pack.All() {
		if e.Type != object.TypeCommit {
			continue
		}
		for _, id := range in.parentsOf(ctx, e) {
			if _, ok := in.find(id); !ok && len(parents) < maxStoredLines {
				parents = append(parents, id)
			}
		}
	}
	return parents
}

// unsentTips returns the new tips of the push's first refs, if the pack does not hold them. A tag that it holds stands for its target.
func (p *push) unsentTips(ctx context.Context) (tips []object.ID) {
	if len(p.Commands) == 1 {
		return nil // Its plan finds that one.
	}
	for _, command := range p.Commands[:min(len(p.Commands), maxStoredLines)] {
		id := command.New
		e, sent := p.incoming.find(id)
		for sent && e.Type == object.TypeTag {
			id = p.incoming.tag(ctx, e).Target
			e, sent = p.incoming.find(id)
		}
		isUnsent := !sent && !id.IsZero()
		if isUnsent && !slices.Contains(tips, id) {
			tips = append(tips, id)
		}
	}
	return tips
}

func (in *incoming) placeOf(id object.ID) *line.Line {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.placed[id]
}

func (in *incoming) place(id object.ID, on *line.Line) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.placed != nil {
		in.placed[id] = on
	}
}

// leave notes a line that a ref of the push is about to leave.
func (in *incoming) leave(name line.Name) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.left) < maxStoredLines {
		in.left = append(in.left, name)
	}
}

func (in *incoming) linesLeft() []line.Name {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Clip(in.left)
}
