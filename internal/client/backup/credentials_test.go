package backup

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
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
				w.Store = objectdb.NewStore(refdb.New(w.Refs, w.Cache, w.catalog), w.Packs, 1<<20)
				w.forgetBackups()
				w.RunIndexer()
			case "purge":
				w.purge()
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

func TestARestoreAfterAPurgeKnowsThatAFreshSecretEndedAMintedToken(t *testing.T) {
	for _, c := range []struct{ freshSecret, elsewhere, recordComesBack bool }{
		{}, {recordComesBack: true}, {freshSecret: true}, {freshSecret: true, recordComesBack: true}, {freshSecret: true, elsewhere: true},
	} {
		ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 1)
		parent := auth.NewToken("secret", "fleet", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID}})
		check(w.catalog.AddCredential(ctx, parent))
		_, task, err := auth.Mint(w.catalog, auth.Identity{ID: parent.ID, Created: parent.Created, Grant: parent.Grant}, "", parent.Grant, 0)
		check(err)
		change := &checks.Change{Branch: full("main"), Commit: w.tip("main"), Stage: checks.Waiting, Credential: task.Issue(), Cluster: "another"}
		if !c.elsewhere {
			change.Cluster = w.catalog.State().ID
		}
		check(w.queue("main").Admit(ctx, change))
		w.backup(store)
		w.purge()
		restored, keys := w.restore(store), w.catalog.Keys
		if c.freshSecret {
			keys = catalog.NewMemory(cluster.State{}).Keys
		}
		if c.recordComesBack {
			check(w.catalog.RestoreCredential(ctx, parent, restored.Repo.ID))
		}
		changes := must(restored.queue("main").Read(ctx))
		checks.Rebind(changes, restored.Repo, w.catalog)
		if got := changes[0].Revoked(restored.Repo, w.catalog, keys); got != (c.freshSecret && !c.elsewhere) {
			t.Errorf("with %+v, the change counts as revoked: %v", c, got)
		}
	}
}

func TestARestoreAfterAPurgeHoldsAChangeWhoseRevocationMayHaveLeftNoEpitaph(t *testing.T) {
	for c, want := range map[struct{ format3, elsewhere, withCredentials bool }]bool{
		{format3: true}: true, {}: false, {format3: true, elsewhere: true}: false, {format3: true, withCredentials: true}: false,
	} {
		ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 1)
		token := auth.NewToken("secret", "agent", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID}})
		check(w.catalog.AddCredential(ctx, token))
		check(w.queue("main").Admit(ctx, &checks.Change{Branch: full("main"), Commit: w.tip("main"), Stage: checks.Waiting, Credential: token.Issue()}))
		if c.format3 {
			check(w.catalog.Update(ctx, func(s *cluster.State) error {
				s.Version.Format, s.Repos.Get("demo").LandingKey.Signers = 3, nil
				return nil
			}))
		}
		saving := w.job(store, "demo")
		saving.Credentials = true
		must(saving.Backup(ctx))
		check(w.catalog.Revoke(ctx, &token))
		check(w.catalog.DeleteCredential(ctx, token.Epitaph().ID)) // Release 0.3 leaves none.
		w.purge()
		check(w.catalog.Update(ctx, func(s *cluster.State) error { s.Version.Format = cluster.NewestFormat; return nil }))
		if c.elsewhere {
			w = newWorld(t)
		}
		restoring := w.job(store, "copy")
		restoring.Credentials = c.withCredentials
		must(restoring.Restore(ctx, ""))
		change := must(w.checked("copy").queue("main").Read(ctx))[0]
		if isHeld := change.Held != ""; isHeld != want || strings.Contains(fmt.Sprint(w.warnings), "is held") != want {
			t.Errorf("with %+v, the change is held: %q; the warnings were %q", c, change.Held, w.warnings)
		}
	}
}

func (w *world) purge() {
	check(w.catalog.Update(w.t.Context(), func(s *cluster.State) error {
		s.Hide(s.RepoByID(w.Repo.ID), cluster.Hidden{Phase: cluster.Purging})
		return nil
	}))
	check(w.catalog.ForgetRepo(w.t.Context(), w.Repo.ID))
}

func TestARestoreMendsTheOwnersWhoseNamesWereCutAtAColon(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	ann := refdb.Owner{Credential: "team:agents", Person: "ann"}
	check(w.catalog.PutCredential(ctx, auth.NewToken("secret", ann.Credential, auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID}})))
	const branches = "abcdefghijklmnop"
	for _, branch := range branches {
		w.grow(string(branch), "main", 1)
		check(w.Store.RefDB.SetOwners(ctx, w.Record(full(string(branch))), []refdb.Owner{{Credential: "team", Person: "agents:ann"}}))
	}
	saving := w.job(store, "demo")
	saving.Credentials = true
	must(saving.Backup(ctx))
	for _, into := range []*world{w, newWorld(t)} {
		restoring := into.job(store, "copy")
		restoring.Credentials = true
		must(restoring.Restore(ctx, ""))
		restored := into.checked("copy")
		for _, branch := range branches {
			r := restored.Record(full(string(branch)))
			if !owners.Has(r, ann) {
				t.Fatalf("%s is owned by %v; the warnings were %q", r.Ref(), r.Owners, into.warnings)
			}
		}
	}
}
