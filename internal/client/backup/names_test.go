package backup

import (
	"fmt"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
)

func TestARestoredRepositoryHasItsCallersNamesInOrder(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	var refs []string
	for i := range 1500 {
		refs = append(refs, fmt.Sprint("refs/heads/\xff", i))
	}
	callers := []refstore.Caller{{User: "ann", Credential: "laptop"}, {User: "ann", Credential: "key"}, {User: "\nstand-ins"}}
	for _, who := range callers {
		who.Repo = w.Repo.ID
		must(w.Refs.Remember(t.Context(), who, refs, len(refs)))
	}
	w.backup(store)
	restored := w.restore(store)
	for _, who := range callers {
		who.Repo = restored.Repo.ID
		found := must(restored.Refs.Recall(t.Context(), refstore.NameQuery{Caller: who, Own: 2 * len(refs)}))
		if !slices.EqualFunc(found.Names, refs, func(n refstore.Name, ref string) bool { return n.Ref == ref }) {
			t.Errorf("%+v has %d names, or has them in another order", who, len(found.Names))
		}
	}
}
