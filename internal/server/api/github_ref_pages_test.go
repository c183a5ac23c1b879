package api

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/test/knownbug"
)

// countedPages makes the branches a to h. Its page asks for two of them by number, and expects a 409 if first is empty.
func countedPages(t *testing.T) (page func(number int, first string), remove func(name string)) {
	t.Helper()
	n := start(t, nil)
	n.Catalog.Update(t.Context(), func(s *cluster.State) error { s.Grace = time.Hour; return nil })
	for _, name := range strings.Split("abcdefgh", "") {
		n.Cluster.Push("refs/heads/"+name, n.First, nil)
	}
	page = func(number int, first string) {
		t.Helper()
		got := n.get(n.admin, fmt.Sprint(demoAtGitHub, "/branches?per_page=2&page=", number), "")
		if first == "" && got.Code != 409 || first != "" && !strings.HasPrefix(got.Body.String(), `[{"name":"`+first+`"`) {
			t.Errorf("page %d should begin with %q, and gave %d %s", number, first, got.Code, got.Body)
		}
	}
	return page, func(name string) {
		n.want(200, n.admin, "DELETE", "/repos/demo/refs/heads/"+name+"?old="+n.First.String(), nil, nil)
	}
}

func TestAWalkOfCountedPagesGoesOnThroughDeletions(t *testing.T) {
	page, remove := countedPages(t)
	page(1, "a")
	remove("a")
	page(2, "c")
	remove("d")
	page(3, "e")
	page(1, "b") // The first walk has left nothing to mislead a second.
	page(2, "e")
}

func TestTwoWalksOfOneCallerSkipNoRef(t *testing.T) {
	page, remove := countedPages(t)
	page(1, "a")
	remove("a")
	page(1, "b")
	page(2, "c")
	page(2, "c")
}

func TestACountedPageOfNoKnownWalkIsRefusedOnlyIfARefBeforeItHasGone(t *testing.T) {
	page, remove := countedPages(t)
	remove("f")
	page(2, "c")
	page(4, "")
	page(9, "")
	remove("a")
	page(2, "")
}

func TestWalksThatTheCacheMayHaveDroppedSkipNoRef(t *testing.T) {
	page, remove := countedPages(t)
	page(1, "a")
	remove("a")
	for range cache.UsualMembers {
		page(1, "b")
	}
	page(2, "")
}

func TestALostRefIsOneThatTheListingDidNotCount(t *testing.T) {
	n := start(t, nil)
	n.Catalog.Update(t.Context(), func(s *cluster.State) error { s.Grace = time.Hour; return nil })
	const ref = "refs/heads/a"
	n.Cluster.Push(ref, n.First, nil)
	n.want(200, n.admin, "DELETE", "/repos/demo/"+ref+"?old="+n.First.String(), nil, nil)
	n.Cluster.Push(ref, n.First, nil)
	call := n.Call(n.admin)
	call.Repo = n.Cluster.Repo
	r := &reading{request: request{Call: call}, objects: n.ObjectDB.NewReader(call.Repo), catalog: n.Catalog}
	if err := r.checkNoneLost(t.Context(), branchPrefix, "refs/heads/b", nil); !errors.Is(err, errPagesShifted) {
		t.Errorf("of a ref that was made again after the listing: %v", err)
	}
	if err := r.checkNoneLost(t.Context(), branchPrefix, "refs/heads/b", []uint64{xxhash.Sum64String(ref)}); err != nil {
		t.Errorf("of one that has pins, and was counted: %v", err)
	}
}

func TestARepeatedPageDoesNotGoByAnotherWalk(t *testing.T) {
	knownbug.Expect(t, "pages-of-branches-skip-one", `page 2 should begin with "", and gave 200`)
	page, remove := countedPages(t)
	page(1, "a")
	page(2, "c") // Its answer is lost.
	remove("a")
	page(1, "b")
	page(2, "")
}
