package maintain

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/refstore"
)

// expireRefs deletes the shard's refs that have outlived their time to live. It asks no pack node, so it comes round far
// more often than a shard scan can. It reads nothing unless some rule has a time to live.
func (s *shardOwner) expireRefs(ctx context.Context) (time.Duration, error) {
	pace, repos := s.pace(), map[cluster.RepoID]*cluster.Repo{}
	for repo := range s.Catalog.State().Repos.All() {
		if slices.ContainsFunc(repo.Rules, func(rule cluster.Rule) bool { return rule.TTL > 0 }) {
			repos[repo.ID] = repo
		}
	}
	if len(repos) == 0 {
		return pace.tick(), nil
	}
	var due findings[*refdb.Record]
	refs, stroll := 0, newStroll(s.shards())
	_, err := s.Refs.ScanShard(ctx, s.shard, refstore.KindRef, func(e refstore.Entry) error {
		refs++
		if due.total < maxFindings/2 { // or else it is behind
			stroll.step(ctx)
		}
		if repo := repos[e.Key.Repo]; repo != nil {
			// A record that cannot be read is left alone here, and reported by the shard scan.
			if r, err := refdb.Decode(e); err == nil && expired(repo, r) {
				due.add(r)
			}
		}
		return nil
	})
	if each(ctx, "expire", due.items, s.expire) > maxFindings/2 {
		return 0, err
	}
	return pace.rest(refs, s.shards()) - stroll.rested, err
}

// expired reports whether a ref has outlived its rule's time to live. That begins afresh when a hidden repository is served,
// since no push could save the ref before.
func expired(repo *cluster.Repo, r *refdb.Record) bool {
	if !repo.Served() || !r.Exists() {
		return false
	}
	ttl, idle := repo.TimeToLive(r.Ref()), min(clock.Since(r.Time), clock.Since(repo.Revealed))
	return ttl > 0 && idle >= ttl
}

// expire deletes a ref as a push would, so that it loses to any push since the record was read.
func (w *Worker) expire(ctx context.Context, r *refdb.Record) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	update := refdb.Update{From: r, Pusher: "expiry", Notify: w.notifier.Notify}
	update.Permit = func(_ context.Context, watermark int64) (int64, error) {
		revision := w.Catalog.State().Revision // first, so that the rules are no older
		if repo := w.repo(r.Key.Repo); revision < watermark || repo == nil || !expired(repo, r) {
			return 0, refdb.ErrOutdated
		}
		return revision, nil
	}
	update.Log = func(now time.Time) (carried, pinned []byte) { return reflog.Of(w.repo(r.Key.Repo), update)(now) }
	_, err := w.ObjectDB.RefDB.Update(ctx, update)
	return err
}
