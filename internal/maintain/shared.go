package maintain

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
)

// renewCopies renews the hints that let pushes borrow shared lines while their shards are down, and
// reports whether it renewed them all.
//
// Readers see only the latest few, so renewing must not change their order, except to put trunk first.
// Each is stamped with a time before its record was read, so it loses to the hint of any later change.
func (w *Worker) renewCopies(ctx context.Context, lines []lineKey) bool {
	began, stamps, asked := time.Now(), map[string]time.Time{}, map[hint.Key]bool{}
	for _, key := range lines {
		set := hint.Key{Kind: hint.KindShared, Repo: key.repo}
		if asked[set] {
			continue
		}
		asked[set] = true
		brief, cancel := context.WithTimeout(ctx, callPatience)
		copies, err := w.History.Hints.Get(brief, set, ledger.MaxSharedLines)
		if cancel(); err != nil {
			note(ctx, "hint", err)
			return false
		}
		for _, h := range copies {
			stamps[h.Member] = h.Stamp.Add(time.Millisecond)
		}
	}
	return len(lines) == each(ctx, "hint", lines, func(ctx context.Context, key lineKey) error {
		ctx, cancel := context.WithTimeout(ctx, callPatience)
		defer cancel()
		r, err := w.History.Ledger.Line(ctx, key.repo, key.Name)
		if errors.Is(err, ledger.ErrNoLine) {
			return nil
		} else if err != nil {
			return err
		}
		h := ledger.SharedHint(r)
		stamp, listed := stamps[h.Member]
		if !listed {
			stamp = r.Time
		}
		if repo := w.repo(key.repo); repo != nil && r.Exists() && r.Ref() == repo.Trunk && stamp.Before(began) {
			stamp = began
		}
		h.Stamp = stamp
		return w.History.Hints.Put(ctx, h)
	})
}
