package push

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/ledger"
)

// Rebuild gives a ref a new line for the tip that it has, as a force-push to that tip would. The new
// line copies what the old one could borrow only along with history that has since been dropped.
//
// The ref has not moved, so its log, its pusher and its time stay as they are. If a push gets there
// first, Rebuild returns ledger.ErrMoved.
func (s *Pusher) Rebuild(ctx context.Context, repo *cluster.Repo, r *ledger.Record) error {
	p := s.begin(Request{Repo: repo})
	p.incoming = &incoming{}
	u := &update{Update: protocol.Update{Ref: r.Ref(), Old: r.Tip, New: r.Tip}, current: r}
	var b build
	defer b.close()
	if err := p.build(ctx, p.store.NewReader(repo), u, &b); err != nil {
		return err
	}
	b.From, b.Tip, b.Pusher = r, r.Tip, r.Pusher
	_, err := p.store.Ledger.Move(ctx, b.Move)
	return err
}
