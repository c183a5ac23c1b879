package api

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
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

// heir is a token, and what a test knows of it.
type heir struct {
	Credential
	parent  *heir
	revoked bool
}

func (h *heir) stands() bool { return h == nil || !h.revoked && h.parent.stands() }

func TestRandomRevocationsEndExactlyATokenAndItsHeirs(t *testing.T) {
	doors := []string{"/whoami", "/repos", "/repos/demo/refs", "/repos/demo/policy", "/repos/demo/queue"}
	for seed := range uint64(3) {
		n, random := start(t, nil), rand.New(rand.NewPCG(seed, 0))
		admin := &heir{Credential: Credential{Token: n.admin}}
		tokens := []*heir{admin}
		for range 150 {
			h, want := tokens[random.IntN(len(tokens))], 200
			if !h.stands() {
				want = 401
			}
			switch luck := random.IntN(8); {
			case luck < 3:
				if strings.Count(h.ID, ".") == 3 || luck == 0 {
					h, want = admin, 200
				}
				made := &heir{parent: h}
				n.want(want, h.Token, "POST", "/tokens", Permission{Access: auth.Read, Repos: []string{"demo"}}, &made.Credential)
				if h.stands() {
					tokens = append(tokens, made)
				}
			case luck == 3 && h != admin && h.stands():
				by := h.parent
				for by != admin && random.IntN(2) == 0 {
					by = by.parent
				}
				n.want(200, by.Token, "DELETE", "/tokens/"+h.ID, nil, nil)
				h.revoked = true
			default:
				n.want(want, h.Token, "GET", doors[random.IntN(len(doors))], nil, nil)
			}
		}
	}
}

func TestAnAdministratorSaysWhetherAFleetSharesAToken(t *testing.T) {
	n := start(t, nil)
	token := n.Token(auth.Write)
	err := n.Catalog.EditCredentials(t.Context(), func(c auth.Credential) (auth.Credential, bool) { return c.WithSharedUsers([]string{"ann"}) })
	if err != nil {
		t.Fatal(err)
	}
	for _, shared := range []bool{false, true, false} {
		n.want(200, n.admin, "PATCH", "/tokens/write", Sharing{&shared}, nil)
		if who, err := auth.NewChecker(n.Catalog).Check(t.Context(), "ann", token); err != nil || who.IsShared() != shared {
			t.Errorf("it should be shared: %v (%v)", shared, err)
		}
	}
	n.want(403, token, "PATCH", "/tokens/write", Sharing{new(true)}, nil)
	n.want(400, n.admin, "PATCH", "/tokens/write", struct{}{}, nil)
	n.want(404, n.admin, "PATCH", "/keys/write", Sharing{new(true)}, nil)
}

// slowToBind takes a second to bind its shards, as when one's leader is paused.
type slowToBind struct{ refstore.Store }

func (s slowToBind) Raise(ctx context.Context, watermark refstore.Fence) error {
	if !wait.For(ctx, time.Second) {
		return ctx.Err()
	}
	return s.Store.Raise(ctx, watermark)
}

func TestATokenThatRevokesItselfIsToldThatItDid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gatewaytest.New(t, pushtest.NewCluster(t))
		defer time.Sleep(time.Hour) // Background work ends.
		store := g.Cluster.Gateway(slowToBind{g.Cluster.Refs}, g.Cluster.Packs).Store
		mux := New(Config{Catalog: g.Catalog, Gateway: g.Gateway, ObjectDB: store})
		g.Token(auth.Admin)
		call := func(token, method, path, body string) *httptest.ResponseRecorder {
			request, answer := httptest.NewRequest(method, "/api/v1"+path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			mux.ServeHTTP(answer, request)
			return answer
		}
		var minted Credential
		json.Unmarshal(call(g.Token(auth.Write), "POST", "/tokens", `{"repos":["demo"],"access":"read"}`).Body.Bytes(), &minted)
		for _, token := range []string{minted.Token, g.Token(auth.Admin)} {
			id, _ := auth.IDOfToken(token)
			if answer := call(token, "DELETE", "/tokens/"+id, ""); answer.Code != 200 {
				t.Errorf("it got %d: %s", answer.Code, answer.Body)
			}
		}
	})
}
