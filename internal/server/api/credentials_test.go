package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestPagesOfCredentialsMissNoneThoughSomeAreRevoked(t *testing.T) {
	n := start(t, nil)
	for range defaultPageItems + 1 {
		n.Token(auth.Read)
	}
	var whole Credentials
	n.want(200, n.admin, "GET", "/tokens", nil, &whole)
	if len(whole.Credentials) <= defaultPageItems {
		t.Fatalf("with no limit, only %d are listed", len(whole.Credentials))
	}
	var paged []Credential
	for after, more := "", true; more; {
		var page Credentials
		n.want(200, n.admin, "GET", "/tokens?limit=30&after="+after, nil, &page)
		paged, after, more = append(paged, page.Credentials...), page.Next, page.Next != ""
		if len(page.Credentials) > 30 {
			t.Fatalf("a page has %d", len(page.Credentials))
		}
		n.want(200, n.admin, "DELETE", "/tokens/"+paged[len(paged)-1].ID, nil, nil)
	}
	if !slices.EqualFunc(paged, whole.Credentials, func(a, b Credential) bool { return a.ID == b.ID }) {
		t.Errorf("the pages have %d, and the whole has %d", len(paged), len(whole.Credentials))
	}
}

func TestOnlyTheRevocationOfAMintedTokenChangesTheCatalog(t *testing.T) {
	n := start(t, nil)
	parent := n.Token(auth.Write)
	before := n.Catalog.State().Revision
	var minted Credential
	for range 50 {
		n.want(200, parent, "POST", "/tokens", Permission{Access: auth.Read, Repos: []string{"demo"}}, &minted)
		n.want(200, minted.Token, "GET", "/whoami", nil, nil)
	}
	if minted.Repo != "demo" || minted.Root != "write" {
		t.Errorf("got %+v", minted)
	}
	n.want(404, n.admin, "DELETE", "/tokens/x"+minted.ID[1:], nil, nil)
	n.want(200, minted.Token, "DELETE", "/tokens/"+minted.ID, nil, nil)
	n.want(401, minted.Token, "GET", "/whoami", nil, nil)
	if changes := n.Catalog.State().Revision - before; changes != 1 {
		t.Errorf("the catalog changed %d times", changes)
	}
}

// To be told that there is no such token would pass a leaked one off as dead.
func TestAnyTokenThatWorksCanBeRevokedByItself(t *testing.T) {
	n := start(t, nil)
	n.Token(auth.Admin, func(c *auth.Credential) {
		n.Catalog.Update(t.Context(), func(s *cluster.State) error {
			s.FirstToken = c.ID
			return nil
		})
	})
	for token, ending := range map[string]string{auth.FirstToken(n.Catalog.Secrets()[0]): "", n.Token(auth.Read): "\r"} {
		n.want(200, token, "GET", "/whoami", nil, nil)
		id, _ := auth.IDOfToken(token + ending)
		n.want(200, n.admin, "DELETE", "/tokens/"+id, nil, nil)
		n.want(401, token, "GET", "/whoami", nil, nil)
	}
}

func TestANodeThatIsCutOffTellsNoTokenItsRepositories(t *testing.T) {
	n := start(t, nil)
	reader := n.Token(auth.Read)
	n.Touch = func(context.Context) error { return refstore.ErrUnavailable }
	n.Catalog.CutOff(func() bool { return true })
	n.want(503, reader, "GET", "/whoami", nil, nil)
	n.want(200, n.admin, "GET", "/whoami", nil, nil)
}

func TestATokenThatRevokesWithoutPauseIsStillRevokedByItsParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent := auth.Identity{ID: auth.NewSecret()}
		task, spent := auth.Identity{ID: parent.ID, Minted: auth.ShortID(parent.ID) + ".task"}, 0
		for mayRevokeNow(task) {
			spent++
		}
		if spent != revocationBurst || !mayRevokeNow(parent) {
			t.Errorf("the task revoked %d tokens, and that may have stopped its parent", spent)
		}
	})
}
