package catalog

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
)

// A trust's ID is only its issuer and audience, so the cluster may have given that ID to another team.
func TestARestoreOpensItsRepositoryToNoOneNew(t *testing.T) {
	const old, restored = 1, 2
	newTrust := func() auth.Credential {
		claims := map[string]auth.List[cluster.Pattern]{"repository": {"acme/app"}}
		trust := auth.Trust{Issuer: "https://issuer.invalid", Audience: "ci", Claims: claims}
		return must(auth.NewTrust(trust, "ci", auth.Grant{Access: auth.Read, Repos: []cluster.RepoID{old}}))
	}
	for name, edit := range map[string]func(saved, stored *auth.Credential){
		"the same":      func(_, _ *auth.Credential) {},
		"other claims":  func(_, stored *auth.Credential) { stored.Trust.Claims["repository"][0] = "rival/*" },
		"more access":   func(_, stored *auth.Credential) { stored.Access = auth.Write },
		"a longer life": func(saved, _ *auth.Credential) { saved.Expires = time.Now().Add(time.Hour) },
		"an edited backup": func(saved, _ *auth.Credential) {
			*saved = auth.NewToken(auth.NewSecret(), "intruder", auth.Grant{Access: auth.Admin})
		},
	} {
		c, saved, stored := NewMemory(cluster.State{}), newTrust(), newTrust()
		edit(&saved, &stored)
		must(0, c.AddCredential(t.Context(), stored))
		err := c.RestoreCredential(t.Context(), saved, restored)
		now := c.Credential(saved.ID)
		if opens, want := now != nil && now.Allows(restored, auth.Read), name == "the same"; opens != want || (err == nil) != want {
			t.Errorf("%s: opens the repository: %v; error: %v", name, opens, err)
		}
	}
}

// The copy's waiting changes would take the removal of their credential for a revocation.
func TestARepositorysCredentialsLastAsLongAsItsRestoredCopy(t *testing.T) {
	c := NewMemory(cluster.State{})
	original := must(c.CreateRepo(t.Context(), cluster.NewRepo("demo")))
	saved := *original
	saved.Name, saved.RestoredFrom = "copy", "backup"
	restored := must(c.CreateRepo(t.Context(), saved))
	token := auth.NewToken(auth.NewSecret(), "agent", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{original.ID}})
	must(0, c.AddCredential(t.Context(), token))
	for _, id := range []cluster.RepoID{original.ID, restored.ID} {
		must(0, c.Update(t.Context(), func(s *cluster.State) error {
			s.Hide(s.RepoByID(id), cluster.Hidden{Phase: cluster.Purging})
			return nil
		}))
		must(0, c.ForgetRepo(t.Context(), id))
		if stands := c.Credential(token.ID) != nil; stands != (id == original.ID) {
			t.Errorf("once repository %d is purged, the token stands: %v", id, stands)
		}
	}
}
