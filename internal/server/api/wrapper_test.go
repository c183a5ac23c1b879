package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/support/budget"
)

// try serves a route with another handler in place of its own.
func (n *node) try(r route, handle handler) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(r.pattern, " ")
	asked, answer := httptest.NewRequest(method, "/", nil), httptest.NewRecorder()
	asked.Header.Set("Authorization", "Bearer "+n.Token(r.access))
	if strings.Contains(path, "{repo}") {
		asked.SetPathValue("repo", "demo")
	}
	r.handle = handle
	(&server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway}}).serve(r, answer, asked)
	return answer
}

// The handlers here take no care at all.
func TestNoRouteBypassesTheWrapper(t *testing.T) {
	n := start(t, nil)
	for _, r := range new(server).routes() {
		if r.pattern == "GET /api/v1/openapi.yaml" {
			continue
		}
		answer := n.try(r, func(w http.ResponseWriter, r request) error {
			n.Catalog.DeleteCredential(t.Context(), r.Who.ID)
			fmt.Fprint(w, "read since")
			return notFound("read since")
		})
		if answer.Code != http.StatusUnauthorized || strings.Contains(answer.Body.String(), "read since") {
			t.Errorf("%s tells a revoked token %d %s", r.pattern, answer.Code, answer.Body)
		}
		answer = n.try(r, func(http.ResponseWriter, request) error { panic("a bug") })
		if !strings.Contains(answer.Body.String(), "outcome unknown") {
			t.Errorf("%s ends a panic in %d %s", r.pattern, answer.Code, answer.Body)
		}
		answer = n.try(r, func(_ http.ResponseWriter, r request) error { return budget.Work(r.http.Context(), int64(1<<40)) })
		if r.access != auth.Admin && answer.Code != http.StatusUnprocessableEntity {
			t.Errorf("%s has no budget: %d %s", r.pattern, answer.Code, answer.Body)
		}
	}
}

func TestAnAnswerThatIsBrokenOffCannotPassForAWholeOne(t *testing.T) {
	n := start(t, nil)
	s := &server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway}}
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.serve(route{"GET /", auth.Admin, func(w http.ResponseWriter, _ request) error {
			fmt.Fprint(w, "the first half")
			return errors.New("a store failed")
		}}, w, r)
	}))
	defer web.Close()
	body, err := (&Client{URL: web.URL, Token: n.admin}).Open(t.Context(), http.MethodGet, "/", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	if text, err := io.ReadAll(body); err == nil || string(text) != "the first half" {
		t.Errorf("the client read %q, and %v", text, err)
	}
}

func TestATokenThatIsRevokedBetweenAStatusAndItsBodyIsRefused(t *testing.T) {
	n := start(t, nil)
	answer := n.try(route{pattern: "GET /", access: auth.Read}, func(w http.ResponseWriter, r request) error {
		w.WriteHeader(http.StatusOK)
		n.Catalog.DeleteCredential(t.Context(), r.Who.ID)
		fmt.Fprint(w, "read since")
		return nil
	})
	if answer.Code != http.StatusUnauthorized || strings.Contains(answer.Body.String(), "read since") {
		t.Errorf("it is told %d %s", answer.Code, answer.Body)
	}
}

type fixedStatus struct {
	Cluster
	status catalog.Status
}

func (f fixedStatus) Status(context.Context) catalog.Status { return f.status }

func TestATokenThatCannotBeConfirmedIsToldOnlyStatesAndAdvice(t *testing.T) {
	n := start(t, nil)
	for name, c := range map[string]struct {
		leader string
		missed int64
		whole  bool
	}{"in touch": {"n1", 0, true}, "with no majority": {"", 0, false}, "behind a revocation": {"n1", 1, false}} {
		n.PolicyWatermark = func() int64 { return n.Catalog.State().Revision + c.missed }
		s := &server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway, Cluster: fixedStatus{status: catalog.Status{
			Nodes:  []catalog.NodeStatus{{Name: "n1", Addr: "private", URL: "private", Version: "private", Disk: &cluster.DiskUsage{}}},
			Groups: []catalog.GroupStatus{{Name: "catalog", Leader: c.leader}},
			Bucket: &catalog.BucketStatus{Address: "private"}, Advice: []string{"Start n2."},
		}}}}
		text := n.try(route{pattern: "GET /api/v1/status", access: auth.Admin}, document(s.status)).Body.String()
		if strings.Contains(text, "private") != c.whole || !strings.Contains(text, "Start n2.") {
			t.Errorf("%s, a node tells %s", name, text)
		}
	}
}
