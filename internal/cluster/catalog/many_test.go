package catalog

import (
	"fmt"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
)

// catalogOf has so many repositories, and as many tokens.
func catalogOf(tb testing.TB, size int) *Catalog {
	var state cluster.State
	var rows []row
	for i := range size {
		repo := cluster.NewRepo(fmt.Sprint("old-", i))
		repo.ID = cluster.RepoID(i + 1)
		state.Repos.Put(&repo)
		rows = append(rows, credentialRow(auth.Credential{ID: repo.Name, Name: repo.Name}))
	}
	c := NewMemory(state)
	if _, err := c.propose(tb.Context(), proposal{Rows: rows}); err != nil {
		tb.Fatal(err)
	}
	return c
}

func addRepo(tb testing.TB, c *Catalog) {
	if _, err := c.CreateRepo(tb.Context(), cluster.NewRepo(fmt.Sprint("new-", c.State().Revision))); err != nil {
		tb.Fatal(err)
	}
}

func TestAChangeCopiesNoOtherRepository(t *testing.T) {
	const many = 3000
	c := catalogOf(t, many)
	before := c.State()
	copied := -1
	err := c.Update(t.Context(), func(s *cluster.State) error {
		s.Serve(s.RepoByID(7), "a-new-name")
		s.Repos.Get("old-9").Trunk = "refs/heads/other"
		copied = len(s.Repos.Touched())
		return nil
	})
	after := c.State()
	if err != nil || copied != 3 {
		t.Fatalf("the draft touched %d names, want 3: %v", copied, err)
	}
	if after.RepoByID(7).Name != "a-new-name" || after.Repos.Get("old-6") != nil || after.RepoByID(10).Trunk != "refs/heads/other" {
		t.Errorf("the change gave %+v and %+v", after.RepoByID(7), after.RepoByID(10))
	}
	if before.RepoByID(7).Name != "old-6" || before.Repos.Get("a-new-name") != nil || before.RepoByID(10).Trunk == "refs/heads/other" {
		t.Errorf("the earlier State now has %+v and %+v", before.RepoByID(7), before.RepoByID(10))
	}
	if all := slices.Collect(after.Repos.All()); len(all) != many || all[0].ID != 7 {
		t.Errorf("there are %d repositories, and the first is %s", len(all), all[0].Name)
	}
}

func BenchmarkAdditions(b *testing.B) {
	for _, size := range []int{100, 100_000} {
		c := catalogOf(b, size)
		b.Run(fmt.Sprint("repository/", size), func(b *testing.B) {
			for b.Loop() {
				addRepo(b, c)
			}
		})
		b.Run(fmt.Sprint("token/", size), func(b *testing.B) {
			for b.Loop() {
				name := fmt.Sprint("new-", c.State().Revision)
				if err := c.AddCredential(b.Context(), auth.Credential{ID: name, Name: name}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
