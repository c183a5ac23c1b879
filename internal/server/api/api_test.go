package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestDescriptionHasExactlyTheRoutes(t *testing.T) {
	described := map[string]*openapi3.Operation{}
	for path, item := range loadDescription(t).Paths.Map() {
		for method, operation := range item.Operations() {
			described[method+" "+path] = operation
		}
	}
	for _, route := range new(server).routes() {
		if route.isGitHubs() {
			continue
		}
		pattern := strings.ReplaceAll(route.pattern, "...", "")
		if operation := described[pattern]; operation == nil {
			t.Errorf("%s is not described", pattern)
		} else if strings.Contains(operation.Summary, "(admin)") != (route.access == auth.Admin) {
			t.Errorf("%s needs %v access, and its summary is %q", pattern, route.access, operation.Summary)
		}
		delete(described, pattern)
	}
	for pattern := range described {
		t.Errorf("%s is described, and not served", pattern)
	}
}

func TestEveryRouteRefusesTooLittleAccess(t *testing.T) {
	n := start(t, nil)
	stranger := n.Token(auth.Write, func(c *auth.Credential) { c.Repos[0]++ })
	for _, route := range new(server).routes() {
		method, path, _ := strings.Cut(route.pattern, " ")
		tries := map[string]int{"": 401, auth.NewSecret(): 401}
		if route.access > auth.Read {
			tries[n.Token(route.access-1)] = 403
		}
		if strings.Contains(path, "{repo}") {
			tries[stranger] = 404
		}
		for token, want := range tries {
			request := httptest.NewRequest(method, regexp.MustCompile(`\{.*?\}`).ReplaceAllString(path, "demo"), nil)
			request.Header.Set("Authorization", "Bearer "+token)
			answer := httptest.NewRecorder()
			n.mux.ServeHTTP(answer, request)
			if answer.Code != want && route.access != public {
				t.Errorf("%s: %d, want %d", route.pattern, answer.Code, want)
			}
		}
	}
}

// The test above takes each route's access from the table, so this one says what that may be.
func TestOnlyTheseRoutesNeedNoAdministrator(t *testing.T) {
	const repo = "/api/v1/repos/{repo}"
	want := map[auth.Access][]string{
		public: {"GET /api/v1/openapi.yaml"},
		auth.Read: {
			"GET /api/v1/whoami", "GET /api/v1/repos", "GET /metrics", "POST /api/v1/tokens", "DELETE /api/v1/tokens/{id}",
			"GET " + repo + "/policy", "GET " + repo + "/refs", "GET " + repo + "/refs/{ref...}", "GET " + repo + "/events",
			"GET " + repo + "/log/refs/{ref...}", "GET " + repo + "/line/refs/{ref...}", "GET " + repo + "/explain/refs/{ref...}",
			"GET " + repo + "/agreements/{server}/refs", "GET " + repo + "/rules",
			"GET " + repo + "/queue", "GET " + repo + "/queue/{commit}", "POST " + gitHubRepo + "/statuses/{ref}",
			"POST " + repo + "/queue/{commit}/approvals",
		},
		auth.Write: {
			"PUT " + repo + "/refs/{ref...}", "DELETE " + repo + "/refs/{ref...}", "POST " + repo + "/restore", commitRoute,
			"DELETE " + repo + "/queue/{commit}", "PUT " + repo + "/agreements/{server}/refs/{ref...}",
		},
	}
	for _, route := range new(server).routes() {
		if strings.HasPrefix(route.pattern, "GET "+gitHubRepo) && route.access == auth.Read {
			continue
		}
		if route.access != auth.Admin && !slices.Contains(want[route.access], route.pattern) {
			t.Errorf("%s needs only the access %v", route.pattern, route.access)
		}
	}
}

func TestAFormCannotUseARememberedPassword(t *testing.T) {
	n := start(t, nil)
	for contentType, want := range map[string]int{"text/plain": 415, "": 415, "application/json": 200} {
		request := httptest.NewRequest(http.MethodPost, "/api/v1/tokens", strings.NewReader(`{"access":"admin"}`))
		request.SetBasicAuth("me", n.admin)
		request.Header.Set("Content-Type", contentType)
		answer := httptest.NewRecorder()
		n.mux.ServeHTTP(answer, request)
		if answer.Code != want {
			t.Errorf("%q: got %d, want %d", contentType, answer.Code, want)
		}
	}
}

func TestARepositoryRemembersItsFormerTrunks(t *testing.T) {
	n := start(t, nil)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "app", Trunk: "refs/heads/master"}, nil)
	n.want(200, n.admin, "PUT", "/repos/app", Repo{Trunk: "refs/heads/develop"}, nil)
	if repo := n.Catalog.State().Repos.Get("app"); !repo.HasBeenTrunk("refs/heads/master") || repo.HasBeenTrunk(pushtest.Trunk) {
		t.Errorf("its former trunks are %v", repo.FormerTrunks)
	}
}

func TestCredentialsAreCreatedListedAndRevoked(t *testing.T) {
	n := start(t, nil)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "app", Trunk: "refs/heads/master"}, nil)
	n.want(409, n.admin, "POST", "/repos", Repo{Name: "app"}, nil)
	n.want(400, n.admin, "POST", "/repos", Repo{Name: "../app"}, nil)

	asked := NewCredential{TTL: Duration(day), Permission: Permission{
		Name: "ci", Access: auth.Write, Repo: "app", Refs: []cluster.Pattern{"refs/heads/ci/*"},
	}}
	var made Credential
	var repos Repos
	n.want(200, n.admin, "POST", "/tokens", asked, &made)
	n.want(200, made.Token, "GET", "/whoami", nil, nil)
	n.want(200, made.Token, "GET", "/repos", nil, &repos)
	if len(repos.Repos) != 1 || repos.Repos[0].Name != "app" {
		t.Errorf("the token sees %+v", repos)
	}
	var listed json.RawMessage
	n.want(200, n.admin, "GET", "/tokens", nil, &listed)
	if bytes.Contains(listed, []byte(made.Token)) {
		t.Error("a listing holds a secret")
	}
	n.want(400, n.admin, "POST", "/tokens", map[string]any{"access": "write", "repo": "app", "ref": []string{"x"}}, nil)
	n.want(400, n.admin, "POST", "/tokens", map[string]any{"access": "write"}, nil)
	n.want(400, n.admin, "POST", "/tokens", map[string]any{"access": "read", "repo": "app", "name": "ci:bot"}, nil)
	n.want(200, n.admin, "DELETE", "/tokens/"+made.ID, nil, nil)
	n.want(401, made.Token, "GET", "/whoami", nil, nil)
	n.want(409, n.admin, "DELETE", "/tokens/admin", nil, nil)

	asked.PublicKey = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8g"
	n.want(200, n.admin, "POST", "/keys", asked, nil)
	n.want(409, n.admin, "POST", "/keys", asked, nil)
	asked.Trust = &auth.Trust{Issuer: "https://ci.example.com", Audience: "coppice"}
	n.want(400, n.admin, "POST", "/trusts", asked, nil)
	asked.Trust.Claims = map[string]auth.List[cluster.Pattern]{"sub": {"app"}}
	n.want(409, n.admin, "POST", "/trusts", asked, nil) // The key has that name.
	asked.Name = "builds"
	n.want(200, n.admin, "POST", "/trusts", asked, nil)
	n.want(200, n.admin, "DELETE", "/trusts/builds", nil, nil)

	asked.Name, asked.PublicKey = "", strings.Replace(asked.PublicKey, "Hh8g", "Hh8h ci:laptop", 1)
	n.want(200, n.admin, "POST", "/keys", asked, &made)
	if made.Name != "ci-laptop" {
		t.Errorf("a key is named %q after its comment", made.Name)
	}
}

func TestAnAdministratorsLongCallEndsWithItsToken(t *testing.T) {
	n := start(t, nil)
	for _, revoked := range []bool{false, true} {
		token := n.Token(auth.Admin)
		var bodyErr error
		handle := untimed(func(ctx context.Context, r request) (string, error) {
			if revoked {
				n.Catalog.DeleteCredential(ctx, r.Who.ID)
			}
			_, bodyErr = io.ReadAll(r.http.Body)
			return "read since", nil
		})
		asked, answer := httptest.NewRequest(http.MethodPut, "/", strings.NewReader("a pack")), httptest.NewRecorder()
		asked.Header.Set("Authorization", "Bearer "+token)
		s := &server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway}}
		s.serve(route{"PUT /", auth.Admin, handle}, answer, asked)
		if (bodyErr != nil) != revoked || strings.Contains(answer.Body.String(), "read since") == revoked {
			t.Errorf("revoked=%v: the body was read with %v, and the answer is %s", revoked, bodyErr, answer.Body)
		}
	}
}

func TestACheckTellsARevokedAdministratorNothing(t *testing.T) {
	n := start(t, nil)
	for _, revoked := range []bool{false, true} {
		s := &server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway, Checker: fsck.New(n.Cluster.Store, nil, n.Cluster)}}
		handle := func(w http.ResponseWriter, r request) error {
			if revoked {
				n.Catalog.DeleteCredential(t.Context(), r.Who.ID)
			}
			return s.checkRepo(w, r)
		}
		asked, answer := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		asked.Header.Set("Authorization", "Bearer "+n.Token(auth.Admin))
		asked.SetPathValue("repo", "demo")
		s.serve(route{"POST /{repo}/fsck", auth.Admin, handle}, answer, asked)
		if strings.Contains(answer.Body.String(), `"refs"`) == revoked {
			t.Errorf("revoked=%v: the answer is %s", revoked, answer.Body)
		}
	}
}

// Not every change of an administrator's goes through the catalog, which would refuse it.
func TestACallEndsIfItsTokenIsRevokedWhileItsBodyIsAwaited(t *testing.T) {
	n := start(t, nil)
	s := &server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway}}
	for revoked, want := range map[bool]int{false: 200, true: 401} {
		var id string
		token, worked := n.Token(auth.Admin, func(c *auth.Credential) { id = c.ID }), false
		body, client := io.Pipe()
		go func() {
			defer client.Close()
			fmt.Fprint(client, "{") // It returns once the server reads.
			if revoked {
				n.Catalog.DeleteCredential(t.Context(), id)
			}
		}()
		asked, answer := httptest.NewRequest(http.MethodPost, "/", body), httptest.NewRecorder()
		asked.Header.Set("Authorization", "Bearer "+token)
		s.serve(route{"POST /bucket/adopt", auth.Admin, document(func(context.Context, request) (bool, error) {
			worked = true
			return worked, nil
		})}, answer, asked)
		if answer.Code != want || worked == revoked {
			t.Errorf("revoked=%v: the call got %d, and worked is %v", revoked, answer.Code, worked)
		}
	}
}

// Each scrape gathers every metric afresh, and any token may ask for one.
func TestOneTokenHasFewScrapesUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, running := gatewaytest.New(t, pushtest.NewCluster(t)), new(atomic.Int64)
		s, token := &server{Config: Config{Catalog: g.Catalog, Gateway: g.Gateway}}, g.Token(auth.Read)
		slow := plain(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			running.Add(1)
			time.Sleep(time.Minute)
		}))
		for range 200 {
			asked := httptest.NewRequest(http.MethodGet, "/metrics", nil)
			asked.Header.Set("Authorization", "Bearer "+token)
			go s.serve(route{"GET /metrics", auth.Read, slow}, httptest.NewRecorder(), asked)
		}
		synctest.Wait()
		if running.Load() != 64 {
			t.Errorf("%d are under way", running.Load())
		}
		time.Sleep(time.Hour)
	})
}

// stalledClient reads no answer that has succeeded, and sends no body, until the test ends.
type stalledClient struct {
	*httptest.ResponseRecorder
	ctx     context.Context
	waiting *atomic.Int64
}

func (c stalledClient) Read([]byte) (int, error) {
	c.waiting.Add(1)
	<-c.ctx.Done()
	return 0, c.ctx.Err()
}

func (c stalledClient) Write(p []byte) (int, error) {
	if c.Code != http.StatusOK {
		return len(p), nil
	}
	return c.Read(p)
}

func TestSlowClientsHoldNoPermitAndOnlyTheirShareOfMemory(t *testing.T) {
	const clients, answerBytes, shareBytes, leftBytes = 100, 1 << 20, 512 << 20, 16<<20 + 512<<10
	answer := strings.Repeat("x", answerBytes)
	for name, c := range map[string]struct {
		route
		mostWaiting int64
	}{
		"a scrape": {route{"GET /metrics", auth.Read, plain(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, "a page")
		}))}, clients},
		"an upload": {route{"PUT /ref", auth.Read, document(func(_ context.Context, r request) (asked Swap, _ error) {
			return asked, r.decode(&asked)
		})}, clients},
		"a long answer": {route{"GET /refs", auth.Read, document(func(context.Context, request) (string, error) {
			return answer, nil
		})}, leftBytes / answerBytes},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, waiting := gatewaytest.New(t, pushtest.NewCluster(t)), new(atomic.Int64)
				s, token := &server{Config: Config{Catalog: g.Catalog, Gateway: g.Gateway}}, g.Token(auth.Read)
				g.Call(token).Hold(shareBytes - leftBytes)
				serve := func(r route, w http.ResponseWriter, body io.Reader) {
					method, path, _ := strings.Cut(r.pattern, " ")
					if method == http.MethodGet {
						body = nil
					}
					asked := httptest.NewRequest(method, path, body)
					asked.ContentLength = 100
					asked.Header.Set("Authorization", "Bearer "+token)
					s.serve(r, w, asked)
				}
				for range clients {
					client := stalledClient{httptest.NewRecorder(), t.Context(), waiting}
					go serve(c.route, client, client)
					synctest.Wait()
				}
				other := httptest.NewRecorder()
				serve(route{"GET /whoami", auth.Read, document(s.whoami)}, other, nil)
				if other.Code != http.StatusOK || waiting.Load() > c.mostWaiting {
					t.Errorf("beside %d clients that stall in %s, a call got %d", waiting.Load(), name, other.Code)
				}
			})
		})
	}
}

func TestABodyOfUnknownLengthCountsAsLittleUntilMuchHasCome(t *testing.T) {
	const clients, shareBytes, requestBytes = 600, 512 << 20, 32 << 10
	for sent, want := range map[int]int64{100: clients, 10 << 10: shareBytes / (maxBodyBytes + requestBytes)} {
		synctest.Test(t, func(t *testing.T) {
			g, waiting := gatewaytest.New(t, pushtest.NewCluster(t)), new(atomic.Int64)
			s, token := &server{Config: Config{Catalog: g.Catalog, Gateway: g.Gateway}}, g.Token(auth.Read)
			serve := func(w http.ResponseWriter, rest io.Reader) {
				asked := httptest.NewRequest(http.MethodPut, "/ref", io.MultiReader(strings.NewReader("{"+strings.Repeat(" ", sent)), rest))
				asked.Header.Set("Authorization", "Bearer "+token)
				s.serve(route{"PUT /ref", auth.Read, document(func(_ context.Context, r request) (asked Swap, _ error) {
					return asked, r.decode(&asked)
				})}, w, asked)
			}
			whole := httptest.NewRecorder()
			serve(whole, strings.NewReader("}"))
			for range clients {
				client := stalledClient{httptest.NewRecorder(), t.Context(), waiting}
				go serve(client, client)
				synctest.Wait()
			}
			if open := waiting.Load(); whole.Code != http.StatusOK || open != want {
				t.Errorf("after %d bytes, a whole body got %d, and %d of %d that stalled are open", sent, whole.Code, open, clients)
			}
		})
	}
}

func TestAChangeThatMeetsABugIsOfUnknownOutcome(t *testing.T) {
	n := start(t, nil)
	s := &server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway}}
	for method, want := range map[string]int{http.MethodGet: 500, http.MethodPut: 504} {
		asked, answer := httptest.NewRequest(method, "/ref", nil), httptest.NewRecorder()
		asked.Header.Set("Authorization", "Bearer "+n.admin)
		s.serve(route{method + " /ref", auth.Read, func(http.ResponseWriter, request) error { panic("a bug") }}, answer, asked)
		if answer.Code != want {
			t.Errorf("a %s got %d", method, answer.Code)
		}
	}
}

func TestPolicyIsReplacedByCompareAndSwap(t *testing.T) {
	n := start(t, nil)
	var policy Policy
	n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
	rule := policy.RuleFor("refs/heads/agents/*")
	rule.TTL, rule.NoForce = Duration(7*day), true
	n.want(200, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	n.want(409, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	if got := n.Catalog.State().Repos.Get("demo").RuleFor("refs/heads/agents/1"); got.TTL != 7*day || !got.NoForce {
		t.Errorf("the rule is %+v", got)
	}
	policy.RuleFor("main")
	n.want(400, n.admin, "PUT", "/repos/demo/policy", policy, nil)
}

func TestRefsMoveOnlyByCompareAndSwapAndAreLogged(t *testing.T) {
	n := start(t, nil)
	n.Catalog.Update(t.Context(), func(s *cluster.State) error { s.Grace = time.Hour; return nil })
	n.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error { r.Listing.Limit, r.LogRetention = 1, day; return nil })
	second := n.Client.Commit(pushtest.Files{"a": "b"}, n.First)
	n.Cluster.Push(pushtest.Trunk, second, n.Client.Pack(second, n.First))
	token := n.Token(auth.Write, func(c *auth.Credential) { c.Refs = []cluster.Pattern{"refs/heads/t/*"} })
	const path = "/repos/demo/refs/heads/t/"
	for i := range 5 {
		n.want(200, token, "PUT", fmt.Sprint(path, i), Swap{New: n.First}, nil)
	}
	n.want(403, token, "PUT", "/repos/demo/refs/heads/other", Swap{New: n.First}, nil)
	n.want(403, token, "PUT", "/repos/demo/refs/for/main", Swap{New: second}, nil)
	n.want(403, token, "POST", "/repos/demo/restore", Restore{"refs/heads/other", second}, nil)
	n.want(403, token, "DELETE", "/repos/demo/refs/heads/main?old="+second.String(), nil, nil)
	n.want(409, token, "PUT", path+"0", Swap{New: second}, nil) // even as a fast-forward in a large repository
	n.want(422, token, "PUT", path+"0", Swap{n.First, object.ID{1}}, nil)
	n.want(200, token, "PUT", path+"0", Swap{n.First, second}, nil)
	n.want(409, token, "DELETE", path+"0?old="+n.First.String(), nil, nil)
	n.want(200, token, "DELETE", path+"0?old="+second.String(), nil, nil)
	n.want(404, token, "GET", path+"0", nil, nil)
	n.want(200, token, "POST", "/repos/demo/restore", Restore{Ref: "refs/heads/t/0"}, nil)
	var ref Ref
	n.want(200, token, "GET", path+"0", nil, &ref)
	if ref.ID != second {
		t.Errorf("restored to %+v", ref)
	}

	var pages [][]Ref
	for after := ""; len(pages) == 0 || after != ""; {
		var page Refs
		n.want(200, token, "GET", "/repos/demo/refs?prefix=refs/heads/t/&limit=2&after="+after, nil, &page)
		pages, after = append(pages, page.Refs), page.Next
	}
	if all := slices.Concat(pages...); len(pages) != 3 || len(all) != 5 || all[4].Ref != "refs/heads/t/4" {
		t.Errorf("the pages are %+v", pages)
	}

	var log Log
	for deadline := time.Now().Add(time.Minute); len(log.Entries) < 4 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
		n.want(200, token, "GET", "/repos/demo/log/refs/heads/t/0", nil, &log)
	}
	if len(log.Entries) != 4 || log.Entries[1].Old != second || !log.Entries[1].New.IsZero() {
		t.Errorf("the log is %+v", log)
	}
}

func TestSettingsAreCheckedAndShown(t *testing.T) {
	n := start(t, nil)
	n.want(200, n.admin, "PUT", "/settings/trust-disks", NewValue{"true"}, nil)
	n.want(400, n.admin, "PUT", "/settings/trust-disks", NewValue{"perhaps"}, nil)
	n.want(400, n.admin, "PUT", "/settings/grace", NewValue{"0s"}, nil)
	n.want(400, n.admin, "PUT", "/settings/bucket", NewValue{""}, nil)
	n.want(404, n.admin, "PUT", "/settings/colour", NewValue{"green"}, nil)
	n.want(200, n.admin, "GET", "/settings", nil, nil)
	if !n.Catalog.State().TrustDisks {
		t.Error("the setting is not in the catalog")
	}
}

func TestAChangeOfTheGracePeriodFencesWorkersThatHaveNotHeard(t *testing.T) {
	n := start(t, nil)
	before := n.Catalog.State().Revision
	n.want(200, n.admin, "PUT", "/settings/grace", NewValue{"9h"}, nil)
	pin := refstore.Step{Key: refstore.Key{Repo: 1, Kind: refstore.KindPin, Name: "pin"}, Delete: true}
	_, err := n.Cluster.Refs.Swap(t.Context(), refstore.Txn{Relies: refstore.Fence{Policy: before}, Steps: []refstore.Step{pin}})
	if _, fenced := errors.AsType[*refstore.FencedError](err); !fenced {
		t.Errorf("a removal by the old setting ended in %v", err)
	}
}
