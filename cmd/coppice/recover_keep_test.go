package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
)

func TestAChoiceOfHistoryWaitsForEveryGroupToStop(t *testing.T) {
	var asked, recovered atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			recovered.Add(1)
			_, _ = io.WriteString(w, `{}`)
			return
		}
		var status catalog.Status
		turn := asked.Add(1)
		for i, name := range []string{"catalog", "shard-1"} {
			group := catalog.GroupStatus{Name: name, Health: catalog.Down}
			if turn > int64(i)+1 {
				group.Health, group.Rivals = catalog.Stuck, [][]string{{"n1"}, {"n2", "n3"}}
			}
			status.Groups = append(status.Groups, group)
		}
		_ = json.NewEncoder(w).Encode(status)
	}))
	defer node.Close()
	t.Setenv("COPPICE_URL", node.URL)
	t.Setenv("COPPICE_TOKEN", "token")
	cmd := rootCommand()
	cmd.SetArgs([]string{"recover", "--accept-loss", "--keep", "n1"})
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.ExecuteContext(t.Context()); err != nil || recovered.Load() != 2 {
		t.Errorf("it recovered %d groups of 2: %v", recovered.Load(), err)
	}
}
