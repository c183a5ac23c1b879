package push

import (
	"bytes"
	"context"
	"errors"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/budget"
)

// maxExtractBytes bounds a change that is held in memory on its way to the merge queue.
const maxExtractBytes = 100 << 20

// Extracted is what a command would add to its ref.
type Extracted struct {
	// Commits are those that the ref lacks, parents first, and Pack is a thin pack of what they add to it.
	Commits []object.ID
	Pack    []byte
	// Line is the one that the ref was on, or zero if it was absent.
	Line line.ID
	// Taken are those of Commits that were not sent, but found on other refs. Each has only its ID and Parents.
	Taken []pack.Root
	// Clean is as in Merges.
	Clean []object.ID
}

// Extract checks the one command of a request as Push would, but stores nothing.
func (s *Pusher) Extract(ctx context.Context, req Request) (Extracted, error) {
	p, u := s.begin(req), &update{Update: req.Commands[0]}
	defer p.close()
	p.extracting = true
	var out *entries
	reader := p.store.NewReader(p.Repo)
	err := reader.Replan(ctx, maxAttempts, func(ctx context.Context) error { // An upload may outlast the grace period.
		out = &entries{ctx: ctx, sent: p.incoming}
		return p.extract(ctx, reader, u, out)
	}, nil)
	if err == nil {
		err = p.chargeQuota(int64(len(out.data))) // The merge queue charges for whatever it stores beyond that.
	}
	if err != nil {
		return Extracted{}, refuseInvalid(err)
	}
	p.reportResent()
	var framed bytes.Buffer
	w := packfile.NewWriter(p.format, &framed, out.count)
	_, err = w.Write(out.data)
	err = errors.Join(err, w.Close())
	extracted := Extracted{Commits: out.roots, Pack: framed.Bytes(), Taken: out.taken, Clean: p.clean.IDs()}
	if u.current.Exists() {
		extracted.Line = u.current.Line.ID
	}
	return extracted, err
}

func (p *push) extract(ctx context.Context, reader *objectdb.Reader, u *update, out sink) (err error) {
	if u.current, err = p.store.RefDB.Read(ctx, p.Repo.ID, u.Ref); err != nil {
		return err
	}
	if err := p.receive(ctx, u.current.Line); err != nil {
		return err
	}
	s, err := p.openStored(ctx, reader, u.current.Line)
	if err != nil {
		return err
	}
	pl := &plan{graph: newGraph(s), line: u.current.Line, asItIs: true}
	defer pl.reset(ctx)
	if !u.current.Exists() {
		pl.line = line.New(u.Ref)
	} else if pl.start, err = reader.TipRoot(ctx, u.current); err != nil {
		return err
	}
	tip, err := pl.descend(ctx, u.New, false)
	if err != nil {
		return err
	}
	if err := expectType(tip.ID, tip.Type, object.TypeCommit); err != nil {
		return err
	}
	ask, err := pl.judge(ctx, u)
	if err != nil {
		return err
	}
	if err := pl.order(ctx, tip); err != nil {
		return err
	}
	if _, err = pl.encode(ctx, out); err != nil {
		return err
	}
	return ask()
}

// reaches reports whether a root of another line is in the ref's history. It is not enough that the ref
// borrows it: a prefix of a line also holds commits that were merged only later. Nor need the ref borrow this very copy.
func (pl *plan) reaches(ctx context.Context, root objectdb.Root) (bool, error) {
	if pl.start.Line == nil {
		return false, nil
	}
	if pl.start.Covers.Includes(root.Mark()) {
		return true, nil
	}
	return pl.start.Reaches(ctx, root)
}

// entries is a sink that keeps entries in memory, with no index.
type entries struct {
	ctx   context.Context
	sent  *incoming
	roots []object.ID
	taken []pack.Root
	count uint32
	data  []byte
}

func (e *entries) StartRoot(root pack.Root) {
	e.roots = append(e.roots, root.ID)
	if _, sent := e.sent.find(root.ID); !sent {
		e.taken = append(e.taken, pack.Root{ID: root.ID, Parents: root.Parents})
	}
}

func (e *entries) StartEntry(pack.Entry) { e.count++ }
func (e *entries) Close() error          { return nil }

func (e *entries) Write(p []byte) (int, error) {
	if len(e.data)+len(p) > maxExtractBytes {
		return 0, refuse(BadPack, "the merge queue takes changes of up to %d MiB; land this one in parts",
			maxExtractBytes>>20)
	}
	const copies = 3 // here, as a pack, and in the message to the queue
	if err := budget.Keep(e.ctx, copies*len(p)); err != nil {
		return 0, err
	}
	e.data = append(e.data, p...)
	return len(p), nil
}
