package storetest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
)

// Caller is a user of the repository, with a credential.
func (f Fixture) Caller(user, credential string) refstore.Caller {
	return refstore.Caller{Repo: f.Repo, User: user, Credential: credential}
}

// Remember adds to a caller's names, with no bound.
func (f Fixture) Remember(who refstore.Caller, refs ...string) {
	f.Helper()
	if _, err := f.Store.Remember(f.Context(), who, refs, 1<<20); err != nil {
		f.Fatal(err)
	}
}

// Recall returns the answer to a query, and its refs.
func (f Fixture) Recall(q refstore.NameQuery) (found refstore.Recalled, refs []string) {
	f.Helper()
	found, err := f.Store.Recall(f.Context(), q)
	if err != nil {
		f.Fatal(err)
	}
	for _, n := range found.Names {
		refs = append(refs, n.Ref)
	}
	return found, refs
}

// WantNames checks a credential's names, the latest first.
func (f Fixture) WantNames(who refstore.Caller, want ...string) {
	f.Helper()
	if _, refs := f.Recall(refstore.NameQuery{Caller: who, Own: 1 << 20}); !slices.Equal(refs, want) {
		f.Errorf("%+v has %d names, %.9q; want %d, %.9q", who, len(refs), refs[:min(len(refs), 9)], len(want), want[:min(len(want), 9)])
	}
}

// AllNames returns those of the repository.
func (f Fixture) AllNames() (all []refstore.Name) {
	for last := (refstore.Name{Caller: refstore.Caller{Repo: f.Repo}}); ; last = all[len(all)-1] {
		page, err := f.Store.NamesAfter(f.Context(), last)
		if err != nil {
			f.Fatal(err)
		} else if len(page) == 0 {
			return all
		}
		all = append(all, page...)
	}
}

func namesAreKept(f Fixture) {
	ann := f.Caller("ann", "t")
	f.Remember(ann, "c", "b", "a")
	f.Remember(f.Caller("anne", "t"), "x")
	before, _ := f.Recall(refstore.NameQuery{Caller: ann, Own: 9, Others: 9})
	if held, err := f.Store.Remember(f.Context(), ann, []string{"a"}, 3); held != 3 || err != nil {
		f.Errorf("a repeated name leaves %d, %v", held, err)
	}
	if _, err := f.Store.Remember(f.Context(), ann, []string{"d", "b"}, 3); !errors.Is(err, refstore.ErrNamesFull) {
		f.Errorf("a name too many ends in %v", err)
	}
	f.WantNames(ann, "a", "c", "b")
	if _, refs := f.Recall(refstore.NameQuery{Caller: ann, Own: 2}); !slices.Equal(refs, []string{"a", "c"}) {
		f.Errorf("the latest two are %q", refs)
	}
	for until := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) { // A name that was forgotten may come back.
		err := f.Store.Forget(f.Context(), before.Names)
		_, refs := f.Recall(refstore.NameQuery{Caller: ann, Own: 9})
		if err == nil && slices.Equal(refs, []string{"a"}) {
			break
		} else if err != nil || time.Now().After(until) || !slices.Contains(refs, "a") {
			f.Fatalf("only a was remembered again, and %q are left: %v", refs, err)
		}
	}

	bob := f.Caller("bob", "t")
	if err := f.Store.LoadNames(f.Context(), []refstore.Name{{Caller: bob, Ref: "old", Stamp: 1}, {Caller: bob, Ref: "new", Stamp: 2}}); err != nil {
		f.Fatal(err)
	}
	f.WantNames(bob, "new", "old")

	want := map[string]bool{"ann a": true, "anne x": true, "bob old": true, "bob new": true}
	for user := range 3 {
		var refs []string
		for i := range 1500 { // They fill more than a page.
			refs, want[fmt.Sprint(user, " ", i)] = append(refs, fmt.Sprint(i)), true
		}
		for some := range slices.Chunk(refs, 100) {
			f.Remember(f.Caller(fmt.Sprint(user), "t"), some...)
		}
	}
	for _, n := range f.AllNames() {
		isForgotten := n.Caller == ann && n.Ref != "a" // It may come back.
		if !want[n.User+" "+n.Ref] && !isForgotten || n.Repo != f.Repo {
			f.Fatalf("%+v is listed twice, or is no name of the repository", n)
		}
		delete(want, n.User+" "+n.Ref)
	}
	if len(want) > 0 {
		f.Errorf("%d names are not listed", len(want))
	}
}

func namesAreShared(f Fixture) {
	f.Remember(f.Caller("ann", "earlier"), "e2", "e1")
	f.Remember(f.Caller("ann", "own"), "o")
	f.Remember(f.Caller("ann", "stranger"), "s5", "s4", "s3", "s2", "s1")
	for others, want := range map[int][]string{7: {"s5", "s4", "s3", "s2", "s1", "o", "e2", "e1"}, 5: {"s5", "s4", "s3", "o", "e2", "e1"}} {
		found, refs := f.Recall(refstore.NameQuery{Caller: f.Caller("ann", "own"), Own: 9, Others: others})
		if !slices.Equal(refs, want) || found.Crowded != (others == 5) {
			f.Errorf("with room for %d of others it finds %q, and is crowded: %v", others, refs, found.Crowded)
		}
	}
}
