package namesake

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestEachRowOfTheRule(t *testing.T) {
	repo := new(cluster.NewRepo("demo"))
	for _, refs := range []cluster.Pattern{heads + "stable", heads + "v*", heads + "tags/*", tags + "rel*"} {
		repo.Rules = append(repo.Rules, cluster.Rule{Refs: refs, NoForce: true})
	}
	for _, c := range []struct {
		Change
		refusal, absent, contested string
	}{
		{Change: Change{Ref: heads + "tags/x", Creates: true, Admin: true}, refusal: "take its name for refs/tags/x"},
		{
			Change: Change{Ref: heads + "tags/x", Creates: true, Admin: true, Imports: true}, contested: tags + "x",
			absent: "tags/heads/tags/x tags/origin/tags/x tags/remotes/origin/tags/x tags/tags/x tags/x",
		},
		{Change: Change{Ref: tags + "rel1", Creates: true, Admin: true}, absent: "heads/rel1 rel1"},
		{Change: Change{Ref: tags + "origin/v1", Creates: true, Admin: true}},
		{Change: Change{Ref: tags + "origin/v1", Creates: true}, refusal: "protected branch v1"},
		{Change: Change{Ref: tags + "v1", Creates: true}, absent: "heads/tags/v1 heads/v1"},
		{Change: Change{Ref: heads + "rel1", Creates: true}, absent: "tags/rel1"},
		{Change: Change{Ref: heads + "topic", Creates: true}},
		{Change: Change{Ref: tags + "main", Admin: true}},
		{Change: Change{Ref: "refs/replace/1"}, refusal: "special meaning"},
		{Change: Change{Ref: "refs/for/Head"}, refusal: "special meaning"},
		{Change: Change{Ref: "refs/remotes/v1/HEAD"}, refusal: "protected branch v1"},
		{Change: Change{Ref: "refs/rel1"}, refusal: "protected tag rel1"},
		{Change: Change{Ref: heads + "Main"}, refusal: "protected branch main"},
		{Change: Change{Ref: tags + "stable"}, refusal: "protected branch stable"},
		{Change: Change{Ref: tags + "v1"}, absent: "heads/v1"},
		{Change: Change{Ref: tags + "topic"}},
		{Change: Change{Ref: heads + "main"}},
	} {
		got := Decide(repo, c.Change)
		refusedSo := (got.Refusal == nil) == (c.refusal == "") && strings.Contains(fmt.Sprint(got.Refusal), c.refusal)
		absent := strings.ReplaceAll(strings.Join(got.MustBeAbsent, " "), "refs/", "")
		if !refusedSo || absent != c.absent || got.Contested != c.contested {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
