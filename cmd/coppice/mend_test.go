package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/server/api"
)

func TestAMendThatIsOvertakenIsTriedAgainAtOnceAndNotForEver(t *testing.T) {
	clone := gittest.New(t)
	clone.Run("commit", "--allow-empty", "--message", "first")
	source, err := importer.Open(t.Context(), clone.Dir)
	if err != nil {
		t.Fatal(err)
	}
	for conflicts, mended := range map[int64]bool{2: true, 1000: false} {
		var uploads atomic.Int64
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodPut && uploads.Add(1) <= conflicts {
				w.WriteHeader(http.StatusConflict)
				_, _ = io.WriteString(w, `{"status": 409, "error": "try again"}`)
				return
			}
			_, _ = io.WriteString(w, `{"more": false}`)
		}))
		err := salvage(t.Context(), &api.Client{URL: node.URL}, "/line", source)
		node.Close()
		if (err == nil) != mended {
			t.Errorf("with %d conflicts, upload %d ended in %v", conflicts, uploads.Load(), err)
		}
	}
}

// Neither of the leaves ends until both have begun.
func TestLendersAreSalvagedFirstAndPeersTogether(t *testing.T) {
	var mu sync.Mutex
	var order []string
	var leaves sync.WaitGroup
	leaves.Add(2)
	inTurn([]api.LostLine{{Ref: "trunk", Rank: 2}, {Ref: "develop", Rank: 2}, {Ref: "leaf"}, {Ref: "leaf"}}, func(l api.LostLine) {
		if l.Ref == "leaf" {
			leaves.Done()
			leaves.Wait()
		}
		mu.Lock()
		defer mu.Unlock()
		order = append(order, l.Ref)
	})
	if want := []string{"trunk", "develop", "leaf", "leaf"}; !slices.Equal(order, want) {
		t.Errorf("the order was %v", order)
	}
}

// Between its first check and its second round, another mend does all that there was to do.
func TestAMendThatAnotherHasOutrunPasses(t *testing.T) {
	clone := gittest.New(t)
	clone.Run("commit", "--allow-empty", "--message", "first")
	for _, outrun := range []bool{false, true} {
		var checks, writeOffs atomic.Int64
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer := `{}`
			if strings.HasSuffix(r.URL.Path, "/fsck") {
				answer = `{"done": true, "lost_packs": 1}`
				if checks.Add(1) > 1 && outrun {
					answer = `{"done": true, "ok": true}`
				}
			} else if r.Method == http.MethodDelete && strings.HasSuffix(r.URL.Path, "/lost") {
				writeOffs.Add(1)
			}
			_, _ = io.WriteString(w, answer)
		}))
		t.Setenv("COPPICE_URL", node.URL)
		t.Setenv("COPPICE_TOKEN", "token")
		cmd := &cobra.Command{}
		cmd.SetContext(t.Context())
		cmd.SetErr(io.Discard)
		_, err := runMend(cmd, "repo", clone.Dir, "")
		node.Close()
		if (err == nil) != outrun || (writeOffs.Load() == 1) != outrun {
			t.Errorf("outrun is %v, and after %d write-offs the mend gave %v", outrun, writeOffs.Load(), err)
		}
	}
}

// A recovery can break refs and lose no pack.
func TestAMendSeeksNoMoreOnceACheckHasFoundNoLoss(t *testing.T) {
	clone := gittest.New(t)
	clone.Run("commit", "--allow-empty", "--message", "first")
	var searches atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/lost") && !r.URL.Query().Has("restorable") {
			searches.Add(1)
		}
		_, _ = io.WriteString(w, `{"done": true}`)
	}))
	defer node.Close()
	t.Setenv("COPPICE_URL", node.URL)
	t.Setenv("COPPICE_TOKEN", "token")
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	if _, err := runMend(cmd, "repo", clone.Dir, ""); err == nil || searches.Load() != 1 {
		t.Errorf("after %d searches the mend gave %v", searches.Load(), err)
	}
}

// The node lists no loss, so whatever it has marked by the end of the round was never sought.
func TestAMendFromABackupGivesUpNothingThatItHasNotSought(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/lost/log") {
			t.Errorf("it sent %s %s", r.Method, r.URL.Path)
		}
		if !strings.Contains(r.URL.Path, "/backup/") {
			_, _ = io.WriteString(w, `{"done": true, "ok": true}`)
			return
		}
		answer := transfer.NewWriter(w)
		answer.Message(struct{}{})
		_ = answer.Flush()
	}))
	defer node.Close()
	t.Setenv("COPPICE_URL", node.URL)
	t.Setenv("COPPICE_TOKEN", "token")
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	if _, err := runMend(cmd, "repo", "../../internal/client/backup/testdata/format-1", ""); err != nil {
		t.Error(err)
	}
}
