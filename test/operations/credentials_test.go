package operations

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
)

func TestChecksOfCredentialsHoldForChangesMadeAtOnce(t *testing.T) {
	const callers = 6
	s := open(t)
	var tokens []string
	for i := range callers {
		tokens = append(tokens, s.coppice("token", "create", "--admin", "--name", fmt.Sprint("admin-", i)))
	}
	// atOnce has every caller make a call, and counts those that succeed.
	atOnce := func(call func(client *api.Client, i int) error) int64 {
		var succeeded atomic.Int64
		var calls sync.WaitGroup
		for i, token := range tokens {
			calls.Go(func() {
				if call(&api.Client{URL: s.Nodes[i%len(s.Nodes)].URL, Token: token}, i) == nil {
					succeeded.Add(1)
				}
			})
		}
		calls.Wait()
		return succeeded.Load()
	}

	added := atOnce(func(client *api.Client, i int) error {
		return client.Do(t.Context(), http.MethodPost, "/keys", api.NewCredential{
			Permission: api.Permission{Name: fmt.Sprint("key-", i), Access: auth.Read, Repo: "demo"},
			PublicKey:  "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8g",
		}, &api.Credential{})
	})
	if added != 1 {
		t.Errorf("one key was added %d times", added)
	}

	s.coppice("token", "revoke", "admin")
	revoked := atOnce(func(client *api.Client, i int) error {
		return client.Do(t.Context(), http.MethodDelete, fmt.Sprint("/tokens/admin-", i), nil, &api.Credential{})
	})
	if revoked == 0 || revoked == callers {
		t.Errorf("%d of the last %d administrators were revoked", revoked, callers)
	}
}
