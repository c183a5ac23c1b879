package mergequeue

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// tangle is a history whose commits only add and remove whole files. Git's merge of those is a sum of sets.
type tangle struct {
	*site
	*rand.Rand
	commits map[object.ID]*tangled
	trunk   object.ID
	// landed are the commits that trunk has, as themselves or as copies.
	landed map[object.ID]bool
	// names are the files that those added.
	names []string
}

type tangled struct {
	serial    int
	files     files
	ancestors map[object.ID]bool
	// adds is the file that an author added in this commit.
	adds string
}

// record notes a commit that has been made.
func (g *tangle) record(id object.ID, content files, parents ...object.ID) object.ID {
	c := &tangled{serial: len(g.commits), files: content, ancestors: g.ancestorsOf(parents...)}
	c.ancestors[id], g.commits[id] = true, c
	return id
}

func (g *tangle) commit(content files, parents ...object.ID) object.ID {
	return g.record(g.git.CommitTree(g.git.Tree(content), parents...), content, parents...)
}

func (g *tangle) ancestorsOf(ids ...object.ID) map[object.ID]bool {
	all := map[object.ID]bool{}
	for _, id := range ids {
		maps.Copy(all, g.commits[id].ancestors)
	}
	return all
}

func (g *tangle) oldestFirst(ids map[object.ID]bool) []object.ID {
	return slices.SortedFunc(maps.Keys(ids), func(a, b object.ID) int { return g.commits[a].serial - g.commits[b].serial })
}

// merged returns the files that Git makes of some commits.
func (g *tangle) merged(ids ...object.ID) files {
	theirs := g.commits[ids[len(ids)-1]]
	if len(ids) == 1 {
		return maps.Clone(theirs.files)
	}
	common := g.ancestorsOf(ids[:len(ids)-1]...)
	maps.DeleteFunc(common, func(id object.ID, _ bool) bool { return !theirs.ancestors[id] })
	for _, latest := range slices.Backward(g.oldestFirst(common)) {
		if common[latest] {
			maps.DeleteFunc(common, func(id object.ID, _ bool) bool { return id != latest && g.commits[latest].ancestors[id] })
		}
	}
	base, ours := g.merged(g.oldestFirst(common)...), g.merged(ids[:len(ids)-1]...)
	maps.DeleteFunc(ours, func(name, _ string) bool { return base[name] != "" && theirs.files[name] == "" })
	for name, content := range theirs.files {
		if base[name] == "" {
			ours[name] = content
		}
	}
	return ours
}

func (g *tangle) pull(head, other object.ID) object.ID {
	switch {
	case g.commits[head].ancestors[other]:
		return head
	case g.commits[other].ancestors[head]:
		return other
	}
	return g.commit(g.merged(head, other), head, other)
}

func (g *tangle) add(head object.ID, name string) object.ID {
	content := g.merged(head)
	content[name] = name
	id := g.commit(content, head)
	g.commits[id].adds = name
	return id
}

// revert removes a file that has landed, or restores it, by a plain push.
func (g *tangle) revert() {
	if len(g.names) == 0 {
		return
	}
	content, name := g.merged(g.trunk), g.names[max(0, len(g.names)-1-g.IntN(4))]
	if content[name] == "" {
		content[name] = name
	} else {
		delete(content, name)
	}
	g.trunk = g.commit(content, g.trunk)
	g.Push(pushtest.Trunk, g.trunk, g.git.Pack(g.trunk, g.first))
	g.landed[g.trunk] = true
}

// propose lands a change, which must add to trunk the files of its new commits and do nothing else.
func (g *tangle) propose(head object.ID, style Style) error {
	want, added := g.merged(g.trunk), []string{}
	for _, id := range g.oldestFirst(g.commits[head].ancestors) {
		if name := g.commits[id].adds; name != "" && !g.landed[id] {
			want[name], added = name, append(added, name)
		}
	}
	if len(added) > 1 {
		style = Merge // Of a squash, only the last commit would count as landed.
	}
	result := g.try(head, style)
	if result.Err != nil {
		return result.Err
	}
	tip := g.log()[0]
	if tip.Tree != g.git.Tree(want) {
		return fmt.Errorf("trunk does not have just %v", slices.Sorted(maps.Keys(want)))
	}
	if tip.id != g.trunk {
		g.git.Add(object.TypeCommit, []byte(tip.headers+"\n\n"+tip.message), append([]object.ID{tip.Tree}, tip.Parents...)...)
		g.trunk = g.record(tip.id, want, tip.Parents...)
	}
	maps.Copy(g.landed, g.ancestorsOf(head, g.trunk))
	g.names = append(g.names, added...)
	return nil
}

// play has three authors commit, land, and merge trunk and each other, while trunk reverts.
func (g *tangle) play(steps int) {
	heads, trunks := []object.ID{g.first, g.first, g.first}, []object.ID{g.first}
	for step := range steps {
		head := &heads[g.IntN(len(heads))]
		switch n := g.IntN(16); {
		case n < 4:
			*head = g.pull(*head, heads[g.IntN(len(heads))])
		case n < 9:
			*head = g.pull(*head, trunks[max(0, len(trunks)-1-g.IntN(3))])
		case n < 12:
			g.revert()
		case n < 13:
			*head = g.add(*head, fmt.Sprint("file", step))
		default:
			*head = g.add(*head, fmt.Sprint("file", step))
			if err := g.propose(*head, []Style{Squash, Squash, Merge}[g.IntN(3)]); err != nil {
				g.t.Fatalf("step %d: %v", step, err)
			}
		}
		trunks = slices.Compact(append(trunks, g.trunk))
	}
}

func TestARevertedCommitStaysAwayHoweverAuthorsMerge(t *testing.T) {
	seeds := 40
	if os.Getenv("COPPICE_LONG") != "" {
		seeds = 2000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newTangle(t, seed).play(80) })
	}
}

func newTangle(t *testing.T, seed int) *tangle {
	g := &tangle{site: newSite(t, files{"README": "0"}), Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	g.Repo.Rules, g.commits, g.landed = nil, map[object.ID]*tangled{}, map[object.ID]bool{}
	g.trunk = g.record(g.first, files{"README": "0"})
	return g
}

func TestAnEditThatIsMadeAgainIsNotTakenForOneThatAMergeBroughtBack(t *testing.T) {
	g := newTangle(t, 0)
	first := g.add(g.first, "fix")
	if err := g.propose(first, Squash); err != nil {
		t.Fatal(err)
	}
	g.revert()
	if err := g.propose(g.pull(g.add(g.trunk, "fix"), first), Squash); err != nil && !errors.Is(err, errLandedConflict) {
		t.Error(err)
	}
}
