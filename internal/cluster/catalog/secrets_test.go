package catalog

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
)

func TestAnOlderCatalogsFirstTokenIsToldFromItsNamesake(t *testing.T) {
	n := startCluster(t, 3)[0]
	found := func() string {
		must(0, n.Update(t.Context(), func(s *cluster.State) error {
			s.FirstToken, s.SealedKeys = "", nil
			return nil
		}))
		must(0, n.sealKeys(t.Context()))
		return n.State().FirstToken
	}
	first := n.named(firstTokenName).ID
	if got := found(); got != first {
		t.Errorf("got %q, want %q", got, first)
	}
	must(0, n.DeleteCredential(t.Context(), first))
	must(0, n.AddCredential(t.Context(), auth.NewToken(auth.NewSecret(), firstTokenName, auth.Grant{Access: auth.Admin})))
	if found() != "" {
		t.Error("a first token that was revoked has come back, as its namesake")
	}
}

func TestARotationBringsBackNoFirstTokenThatWasRevoked(t *testing.T) {
	c := NewMemory(cluster.State{FirstToken: "revoked"})
	old := c.secrets[0]
	for _, held := range []auth.Secrets{{old}, {"next", old}, {"next"}, {"outright"}} {
		c.secrets = held
		must(0, (&Agent{Catalog: c}).sealKeys(t.Context()))
		_, err := auth.NewChecker(c).Check(t.Context(), "", auth.FirstToken(held[0]))
		if (err == nil) != (held[0] == "outright") {
			t.Errorf("with the secrets %v: %v", held, err)
		}
	}
}

// The catalog group may be waiting for a resume, which needs that token.
func TestAFreshSecretsTokenWorksBeforeTheCatalogGroupDoes(t *testing.T) {
	c := NewMemory(cluster.State{FirstToken: "revoked"})
	c.secrets = auth.Secrets{"outright"}
	who, err := auth.NewChecker(c).Check(t.Context(), "", auth.FirstToken("outright"))
	if err != nil || who.Access != auth.Admin {
		t.Fatalf("the token is %+v (%v)", who, err)
	}
	must(0, (&Agent{Catalog: c}).sealKeys(t.Context()))
	if who.Issue().Revoked(c) {
		t.Error("its requests end once the group is back")
	}
	must(0, c.DeleteCredential(t.Context(), who.ID))
	if !who.Issue().Revoked(c) {
		t.Error("it cannot be revoked")
	}
}

func TestAFreshSecretEndsWhatTheFormerOnesTokenBegan(t *testing.T) {
	for _, rescued := range []bool{false, true} {
		first := auth.NewToken("founder", firstTokenName, auth.Grant{Access: auth.Admin})
		c := NewMemory(cluster.State{FirstToken: first.ID})
		if !rescued {
			must(0, c.AddCredential(t.Context(), first))
		}
		start := func(held ...string) auth.Issue {
			c.secrets = held
			must(0, (&Agent{Catalog: c}).sealKeys(t.Context()))
			return must(auth.NewChecker(c).Check(t.Context(), "", auth.FirstToken(held[len(held)-1]))).Issue()
		}
		issue, began := start("stolen"), clock.Now()
		start("next", "stolen")
		if issue.ReplacedSince(c, began) {
			t.Error("a rotation has ended it")
		}
		fresh := start("outright")
		if !issue.ReplacedSince(c, began) || fresh.ReplacedSince(c, clock.Now()) {
			t.Errorf("only the former token's work should have ended (as a rescue: %v)", rescued)
		}
	}
}
