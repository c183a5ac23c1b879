package attacks

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/devcluster"
)

func TestEventsGoOnlyWhereAnAdministratorHasSentThem(t *testing.T) {
	c := devcluster.Start(t, "--nodes=1", "--replicas=1")
	s, other := newSite(t, c, "watched"), newSite(t, c, "other")
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var event struct {
			Ref    string
			Sender struct{ Credential string }
		}
		json.NewDecoder(r.Body).Decode(&event)
		if got := fmt.Sprint(r.URL.Path, event); got != "/hook{"+own+"told {fleet}}" {
			t.Errorf("the receiver got %s", got)
		}
		http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
	}))
	defer receiver.Close()
	var hook cluster.Webhook
	json.Unmarshal([]byte(s.admin("webhook", "add", s.repo, receiver.URL+"/hook", "--secret=s", "--json")), &hook)

	fleet := s.as("--write", "--name", "fleet")
	task := fleet.mint(auth.Write)
	for method, id := range map[string]string{"GET": "", "POST": "", "PATCH": "/" + hook.ID, "DELETE": "/" + hook.ID} {
		for _, writer := range []*site{fleet, task} {
			asked := map[string]string{"url": receiver.URL + "/stolen", "secret": "mine"}
			if status, _ := writer.api(method, "/repos/"+s.repo+"/webhooks"+id, asked); status != http.StatusForbidden {
				t.Errorf("a writer's %s got %d", method, status)
			}
		}
	}
	other.mustPush(own+"untold", object.ID{}, other.first, other.Pack(other.first))
	task.mustPush(own+"told", object.ID{}, s.first, s.Pack(s.first))
	rpctest.Eventually(t, "the redirect counts as a failure", func() bool {
		return strings.Contains(s.admin("webhook", "show", s.repo, hook.ID), "status 307")
	})
}
