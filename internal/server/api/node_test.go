package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func loadDescription(t *testing.T) *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(description)
	if err == nil {
		err = doc.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return doc
}

// node serves the API, and checks every document that goes either way against the description.
type node struct {
	*gatewaytest.Gateway
	t     *testing.T
	url   string
	admin string
	doc   *openapi3.T
	mux   *router
	drain context.CancelFunc
}

func start(t *testing.T, watcher refstore.Watcher) *node {
	n := &node{Gateway: gatewaytest.New(t, pushtest.NewCluster(t)), t: t, doc: loadDescription(t)}
	if watcher == nil {
		watcher = n.Cluster.Refs
	}
	draining, drain := context.WithCancel(t.Context())
	n.mux = New(Config{
		Catalog: n.Catalog, Gateway: n.Gateway.Gateway, ObjectDB: n.Cluster.Store, Watcher: watcher, Draining: draining.Done(),
	}).(*router)
	server := httptest.NewServer(n.Handler(n.mux))
	t.Cleanup(server.Close)
	n.url, n.admin, n.drain = server.URL, n.Token(auth.Admin), drain
	return n
}

// use has the API's own reads and writes go to another ref store.
func (n *node) use(refs refstore.Store) {
	store := n.Cluster.Gateway(refs, n.Cluster.Packs).Store
	n.mux = New(Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway, ObjectDB: store}).(*router)
	server := httptest.NewServer(n.mux)
	n.t.Cleanup(server.Close)
	n.url = server.URL
}

// call returns the status of the answer, and decodes it into out if that is not nil.
func (n *node) call(token, method, path string, in, out any) int {
	n.t.Helper()
	var answer json.RawMessage
	status := http.StatusOK
	err := (&Client{URL: n.url, Token: token}).Do(n.t.Context(), method, path, in, &answer)
	if refusal, ok := errors.AsType[*Error](err); ok {
		status, answer = refusal.Status, mustMarshal(refusal)
	} else if err != nil {
		n.t.Fatal(err)
	}
	_, pattern := n.mux.Handler(httptest.NewRequest(method, "/api/v1"+path, nil))
	operation := n.doc.Paths.Value(strings.ReplaceAll(strings.Fields(pattern)[1], "...", "")).GetOperation(method)
	if status != http.StatusOK {
		n.conform(path, operation.Responses.Default().Value.Content, answer)
		return status
	}
	if in != nil {
		n.conform(path, operation.RequestBody.Value.Content, mustMarshal(in))
	}
	n.conform(path, operation.Responses.Status(status).Value.Content, answer)
	if out != nil {
		json.Unmarshal(answer, out)
	}
	return status
}

func mustMarshal(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

func (n *node) conform(path string, content openapi3.Content, text []byte) {
	n.t.Helper()
	var value any
	json.Unmarshal(text, &value)
	schema := content.Get("application/json").Schema.Value
	if err := errors.Join(schema.VisitJSON(value), allDescribed(schema, value)); err != nil {
		n.t.Errorf("%s: %s: %v", path, text, err)
	}
}

// allDescribed finds fields that a schema allows only by saying nothing of them.
func allDescribed(schema *openapi3.Schema, value any) (err error) {
	items, _ := value.([]any)
	for _, item := range items {
		err = errors.Join(err, allDescribed(schema.Items.Value, item))
	}
	fields, _ := value.(map[string]any)
	for name, field := range fields {
		if property := schema.Properties[name]; property != nil {
			err = errors.Join(err, allDescribed(property.Value, field))
		} else if schema.AdditionalProperties.Schema == nil {
			return fmt.Errorf("%q is not described", name)
		}
	}
	return err
}

func (n *node) want(status int, token, method, path string, in, out any) {
	n.t.Helper()
	if got := n.call(token, method, path, in, out); got != status {
		n.t.Fatalf("%s %s: %d, want %d", method, path, got, status)
	}
}
