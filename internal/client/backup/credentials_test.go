package backup

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

func TestARestoredChangeEndsWithARevocationAndNeverWithAPurge(t *testing.T) {
	for steps, want := range map[[4]string]bool{
		{"revoke", "purge", "restore"}:                true,
		{"revoke", "add again", "purge", "restore"}:   true,
		{"restore", "purge", "revoke"}:                true,
		{"lose CopyOf", "restore", "revoke", "purge"}: true,
		{"put disks back", "restore"}:                 false,
		{"purge", "restore"}:                          false,
		{"restore", "purge"}:                          false,
		{"lose CopyOf", "restore", "purge"}:           false,
	} {
		ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 1)
		grant := auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID}}
		token := auth.NewToken("secret", "agent", grant)
		check(w.catalog.AddCredential(ctx, token))
		check(w.queue("main").Admit(ctx, &checks.Change{Branch: full("main"), Commit: w.tip("main"), Stage: checks.Waiting, Credential: token.Issue()}))
		w.backup(store)
		var restored *world
		for _, step := range steps {
			switch step {
			case "revoke":
				check(w.catalog.Revoke(ctx, &token))
			case "add again":
				check(w.catalog.AddCredential(ctx, auth.NewToken("secret", "agent", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{99}})))
			case "put disks back":
				state := *w.catalog.State()
				w.catalog = catalog.NewMemory(state) // It has no credentials.
				w.Store = objectdb.NewStore(refdb.New(w.Refs, w.Index, w.catalog), w.Packs, w.Index, 1<<20)
				w.forgetBackups()
				w.RunIndexer()
			case "purge":
				check(w.catalog.Update(ctx, func(s *cluster.State) error {
					s.Hide(s.RepoByID(w.Repo.ID), cluster.Hidden{Phase: cluster.Purging})
					return nil
				}))
				check(w.catalog.ForgetRepo(ctx, w.Repo.ID))
			case "lose CopyOf": // Release 065f5527 writes none.
				w.at(transfer.Finish.Name, 0, func() error {
					return w.catalog.Update(ctx, func(s *cluster.State) error {
						s.RepoByID(s.LastRepo).CopyOf = nil
						return nil
					})
				})
			case "restore":
				restored = w.restore(store)
			}
		}
		changes := must(restored.queue("main").Read(ctx))
		checks.Rebind(changes, restored.Repo, w.catalog)
		if got := changes[0].Revoked(restored.Repo, w.catalog, w.catalog.Keys); got != want {
			t.Errorf("after %q, the change counts as revoked: %v", steps, got)
		}
	}
}
