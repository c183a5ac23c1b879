package backup

import (
	"fmt"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/repo/owners"
)

func TestARestoredRepositoryHasItsCallersNamesInOrder(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	var refs []string
	for i := range 1500 {
		refs = append(refs, fmt.Sprint("refs/heads/\xff", i))
	}
	callers := []owners.Namer{{User: "ann", Credential: "laptop"}, {User: "ann", Credential: "key"}, {User: "\nstand-ins"}}
	for i := range 300 { // They fill more than a page.
		callers = append(callers, owners.Namer{User: fmt.Sprint(i % 2 * i), Credential: fmt.Sprint(i)})
	}
	refsOf := func(i int) []string { return refs[:max(len(refs)>>i, 2)] }
	for i, who := range callers {
		who.Repo = w.Repo.ID
		must(owners.Names{DB: w.Store.RefDB}.Remember(t.Context(), who, refsOf(i), len(refs)))
	}
	w.backup(store)
	restored := w.restore(store)
	for i, who := range callers {
		who.Repo = restored.Repo.ID
		found := must(owners.Names{DB: restored.Store.RefDB}.Recall(t.Context(), owners.NameQuery{Namer: who, Own: 2 * len(refs)}))
		if !slices.EqualFunc(found.Names, refsOf(i), func(n owners.Name, ref string) bool { return n.Ref == ref }) {
			t.Errorf("%+v has %d names, or has them in another order", who, len(found.Names))
		}
	}
}
