package push

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
)

// Rebuild gives a ref a new line for the tip that it has, as a force-push to that tip would. The new
// line copies what the old one could borrow only along with history that has since been dropped.
//
// The ref has not moved, so its log, its pusher and its time stay as they are. If a push gets there
// first, Rebuild returns refdb.ErrMoved.
func (s *Pusher) Rebuild(ctx context.Context, repo *cluster.Repo, r *refdb.Record) error {
	p := s.begin(Request{Repo: repo})
	u := &update{Update: protocol.Update{Ref: r.Ref(), Old: r.Tip, New: r.Tip}, current: r}
	var b build
	defer b.close()
	if err := p.planAndWrite(ctx, p.store.NewReader(p.Repo), u, &b); err != nil {
		return err
	}
	return p.commit(ctx, u, &b)
}

// helpRebuild does what a worker could not, because pushes kept moving the ref, and reports whether the record
// has changed. The copy is no part of the push, so it has a budget of its own, and its failure fails nothing.
func (p *push) helpRebuild(ctx context.Context, r *refdb.Record) bool {
	apart, cancel := context.WithCancel(context.Background())
	defer cancel()
	stop := context.AfterFunc(ctx, cancel)
	defer stop()
	apart, spending := budget.StartTask(apart, "rebuild", budget.Operator)
	defer spending.End()
	err := p.pusher.Rebuild(apart, p.Repo, r)
	return err == nil || errors.Is(err, refdb.ErrMoved)
}
