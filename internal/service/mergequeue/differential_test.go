package mergequeue

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// A checkout maps paths to files.
type checkout map[string]file

type file struct {
	mode  object.Mode
	lines []string
}

// put also removes whatever is in the way.
func (c checkout) put(at string, f file) {
	maps.DeleteFunc(c, func(other string, _ file) bool {
		return strings.HasPrefix(other, at+"/") || strings.HasPrefix(at, other+"/")
	})
	c[at] = f
}

func (c checkout) tree(git *pushtest.Client) object.ID {
	var entries []object.TreeEntry
	folders := map[string]checkout{}
	for name, f := range c {
		if folder, rest, nested := strings.Cut(name, "/"); !nested {
			id := git.Add(object.TypeBlob, []byte(strings.Join(f.lines, "")))
			entries = append(entries, object.TreeEntry{Mode: f.mode, Name: []byte(name), ID: id})
		} else if folders[folder] == nil {
			folders[folder] = checkout{rest: f}
		} else {
			folders[folder][rest] = f
		}
	}
	for name, folder := range folders {
		entries = append(entries, object.TreeEntry{Mode: object.ModeTree, Name: []byte(name), ID: folder.tree(git)})
	}
	slices.SortFunc(entries, object.CompareEntries)
	data, links := []byte{}, []object.ID{}
	for _, e := range entries {
		data, links = object.SHA1.AppendEntry(data, e), append(links, e.ID)
	}
	return git.Add(object.TypeTree, data, links...)
}

// An edit changes a checkout, as far as it applies there.
type edit func(checkout)

// A version is a commit, whose files are the result of some edits, less those that it has reverted. So a
// merge is a union, and a cherry-pick is one more member.
type version struct {
	id              object.ID
	edits, reverted []int
}

// An author makes a random history in a small space of names, so that edits often meet.
type author struct {
	*rand.Rand
	git   *pushtest.Client
	edits []edit
	// shuffling authors have many files that are alike, and mostly move them.
	shuffling bool
}

func oneOf[T any](a *author, choices ...T) T { return choices[a.IntN(len(choices))] }

func (a *author) checkout(v version) checkout {
	c := checkout{}
	for i, e := range a.edits {
		if slices.Contains(v.edits, i) && !slices.Contains(v.reverted, i) {
			e(c)
		}
	}
	return c
}

func (a *author) commit(v version, parents ...object.ID) version {
	v.id = a.git.CommitTree(a.checkout(v).tree(a.git), parents...)
	return v
}

// with returns a version with one more edit, not yet committed.
func (a *author) with(v version, e edit) version {
	a.edits = append(a.edits, e)
	v.edits = append(slices.Clone(v.edits), len(a.edits)-1)
	return v
}

func (a *author) folder() string { return oneOf(a, "", "d", "d", "d/e", "f", "f/e", "g/h", "a") }

func (a *author) path() string {
	return path.Join(a.folder(), oneOf(a, "a", "b.txt", "c.c", "d", "e", "d.c"))
}

func (a *author) lines(count int) (lines []string) {
	for range count {
		lines = append(lines, fmt.Sprintf("%*d%s", a.IntN(90), a.Uint32(), oneOf(a, "\n", "\n", "\n", "\r\n")))
	}
	return lines
}

// create makes a file, which may be a copy of one in c, or like it, or of some odd kind.
func (a *author) create(c checkout) edit {
	at, f := a.path(), file{object.ModeFile, a.lines(8 + a.IntN(30))}
	switch kind := a.IntN(16); {
	case kind == 0:
		f = file{object.ModeSymlink, []string{oneOf(a, "here", "there")}}
	case kind == 1:
		f.lines = nil
	case kind == 2:
		f.lines[0] = "\x00" + f.lines[0]
	case kind == 3:
		f.lines = append(f.lines, "a last line that is long enough to count, with no newline")
	case (kind < 8 || a.shuffling) && len(c) > 0:
		if like := c[oneOf(a, slices.Sorted(maps.Keys(c))...)]; like.mode != object.ModeSymlink {
			f.lines = slices.Concat(like.lines, a.lines(a.IntN(4)))
		}
	}
	return func(c checkout) { c.put(at, f) }
}

// rewrite replaces some lines of a file, wherever the file and the lines now are.
func (a *author) rewrite(f file, count int) edit {
	start := a.IntN(len(f.lines))
	old, fresh := f.lines[start:min(start+count, len(f.lines))], a.lines(count+a.IntN(2))
	if a.IntN(10) == 0 {
		old, fresh = old[:1], []string{" " + old[0]}
	}
	return func(c checkout) {
		for _, name := range slices.Sorted(maps.Keys(c)) {
			if f, at := c[name], slices.Index(c[name].lines, old[0]); at >= 0 && f.mode != object.ModeSymlink {
				c[name] = file{f.mode, slices.Concat(f.lines[:at], fresh, f.lines[min(at+len(old), len(f.lines)):])}
				return
			}
		}
	}
}

// move renames a file or a folder.
func move(from, to string) edit {
	return func(c checkout) {
		moved := checkout{}
		for name, f := range c {
			if name == from || strings.HasPrefix(name, from+"/") {
				moved[strings.TrimPrefix(to+name[len(from):], "/")] = f
				delete(c, name)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(moved)) {
			c.put(name, moved[name])
		}
	}
}

func (a *author) attributes() edit {
	f := file{mode: object.ModeFile}
	for range 1 + a.IntN(3) {
		f.lines = append(f.lines, oneOf(a, "*", "*.c", "d/*", "**/e/*", "d/**", "/a", "[a-c]*", "?", "e/", "[attr]own", "# *")+" "+
			oneOf(a, "-merge", "merge=binary", "binary", "merge", "!merge", "merge=text", "own", "-diff", "binary merge")+"\n")
	}
	at := path.Join(oneOf(a, "", "", "d"), ".gitattributes")
	return func(c checkout) { c.put(at, f) }
}

func (a *author) edit(c checkout) edit {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(name string) bool { return path.Base(name) == ".gitattributes" })
	if len(names) == 0 {
		return a.create(c)
	}
	name := oneOf(a, names...)
	f := c[name]
	kind := a.IntN(32)
	if a.shuffling && a.IntN(2) == 0 {
		kind = a.IntN(17)
	}
	switch {
	case kind < 4 || len(f.lines) == 0 && kind > 16:
		return a.create(c)
	case kind < 6:
		return func(c checkout) { delete(c, name) }
	case kind < 9:
		return move(name, oneOf(a, a.path(), path.Join(a.folder(), path.Base(name))))
	case kind < 11:
		return move(path.Dir(name), oneOf(a, a.folder(), "moved", "moved/deeper"))
	case kind < 12:
		mode := oneOf(a, object.ModeExecutable, object.ModeExecutable, object.ModeFile, object.ModeSymlink)
		return func(c checkout) {
			if f, ok := c[name]; ok && mode == object.ModeSymlink {
				c[name] = file{mode, []string{"elsewhere"}}
			} else if ok {
				c[name] = file{mode, f.lines}
			}
		}
	case kind < 13:
		return a.attributes()
	case kind < 17 && len(f.lines) > 0: // a rename, with an edit that may be too large for it to count as one
		rewrite, rename := a.rewrite(f, 1+a.IntN(len(f.lines))), move(name, oneOf(a, a.path(), path.Join(a.folder(), path.Base(name))))
		return func(c checkout) { rewrite(c); rename(c) }
	case len(f.lines) > 0:
		return a.rewrite(f, 1)
	}
	return a.create(c)
}

// history returns a branch and a change to land on it.
func (a *author) history() (branch, change object.ID) {
	var root version
	files := 3 + a.IntN(6)
	a.shuffling = a.IntN(4) == 0
	if a.shuffling {
		files += 8
	}
	for range files {
		root = a.with(root, a.create(a.checkout(root)))
	}
	if a.IntN(4) == 0 {
		root = a.with(root, a.attributes())
	}
	root = a.commit(root)
	initial, merging := len(a.edits), a.IntN(3) == 0
	heads := [][]version{{root}, {root}, {root}}
	for step := range 2 + a.IntN(7) + len(heads)*a.IntN(2) {
		on := step % 2
		if merging && step > 1 {
			on = a.IntN(3)
		}
		v := heads[on][len(heads[on])-1]
		parents := []object.ID{v.id}
		switch kind := a.IntN(12); {
		case step < 2 || kind < 4:
			for range 1 + a.IntN(2) {
				v = a.with(v, a.edit(a.checkout(v)))
			}
		case merging && kind < 10:
			others := heads[(on+1+a.IntN(2))%3]
			other := others[max(0, len(others)-1-a.IntN(2))]
			if other.id != v.id {
				parents = append(parents, other.id)
			}
			v.edits, v.reverted = slices.Concat(v.edits, other.edits), slices.Concat(v.reverted, other.reverted)
		case kind < 5: // an empty commit
		case kind < 9: // a cherry-pick, which is at times reverted at once
			picked := initial + a.IntN(len(a.edits)-initial)
			v.edits = append(slices.Clone(v.edits), picked)
			if a.IntN(2) == 0 {
				v = a.commit(v, v.id)
				parents, v.reverted = []object.ID{v.id}, append(slices.Clone(v.reverted), picked)
			}
		default:
			v.reverted = append(slices.Clone(v.reverted), initial+a.IntN(len(a.edits)-initial))
		}
		heads[on] = append(heads[on], a.commit(v, parents...))
	}
	return heads[0][len(heads[0])-1].id, heads[1][len(heads[1])-1].id
}

// stockLanding returns the tree that Git makes of a change, or "" if it stops.
func stockLanding(stock *gittest.Repo, style Style, branch, change string) string {
	defer func() {
		_ = os.RemoveAll(stock.Dir + "/.git/rebase-merge")
		_ = os.Remove(stock.Dir + "/.git/index.lock") // A few tangles of renames crash Git.
		stock.Run("reset", "--quiet", "--hard")
	}()
	start, command := branch, []string{"merge", "--no-ff", "--no-edit", change}
	switch style {
	case Rebase:
		start, command = change, []string{"rebase", branch}
	case Squash:
		command = []string{"merge", "--squash", change}
	}
	stock.Run("checkout", "--quiet", "--force", "--detach", start)
	if _, err := stock.Try(nil, command...); err != nil {
		return ""
	}
	return stock.Run("write-tree")
}

// The outcomes that agree with Git's. Any other is a refusal of what Git merges, named by its reason.
const sameTree, bothRefuse = "the same tree", "a conflict in both"

var refusalReason = regexp.MustCompile(`\(.*?\)|^[^c][^;]*`)

// compareLandings lands one seed's change in each style, on Coppice and with Git.
func compareLandings(t *testing.T, stock *gittest.Repo, seed uint64) (outcomes []string) {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 0)), git: pushtest.NewClient()}
	branch, change := a.history()
	stock.Pipe(a.git.PackOf(a.git.Reachable(branch, change)...), "index-pack", "--stdin")

	// At times the branch borrows from a trunk that has merged both, and so holds commits that it does not reach.
	s := &site{Cluster: pushtest.NewCluster(t), t: t, git: a.git}
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher})
	trunk := oneOf(a, branch, a.git.CommitTree(checkout{}.tree(a.git), change, branch))
	s.Push(pushtest.Trunk, trunk, a.git.Pack(trunk))
	for _, style := range []Style{Rebase, Merge, Squash} {
		name := fmt.Sprint("style", style)
		s.Push("refs/heads/"+name, branch, nil)
		req := s.Request("refs/for/"+name, object.ID{}, change, a.git.Pack(change, trunk))
		err := s.lander.Land(t.Context(), req, Terms{Style: style}, func() {}).Err
		got, want := s.logOf("refs/heads/" + name)[0].Tree.String(), stockLanding(stock, style, branch.String(), change.String())
		switch {
		case err == nil && got == want:
			outcomes = append(outcomes, sameTree)
		case push.ReasonOf(err) != push.Conflict:
			t.Errorf("seed %d, style %d: landing gave %s, %v; Git gave %s", seed, style, got, err, cmp.Or(want, "a conflict"))
		case want == "":
			outcomes = append(outcomes, bothRefuse)
		case strings.Contains(err.Error(), "force-pushed"):
			t.Errorf("seed %d, style %d: %v", seed, style, err)
		default:
			outcomes = append(outcomes, "refused: "+cmp.Or(refusalReason.FindString(err.Error()), "a plain conflict"))
			t.Logf("seed %d, style %d: Git merges what was refused with: %v", seed, style, err)
		}
	}
	return outcomes
}

// Coppice may refuse a little of what Git merges, but must never land anything else than Git would.
func TestRandomChangesLandAsGitWouldLandThem(t *testing.T) {
	seeds, workers := 120, 4
	if os.Getenv("COPPICE_LONG") != "" {
		seeds, workers = 8000, 8
	}
	var mu sync.Mutex
	counts := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		slots := make(chan struct{}, workers)
		for first := 0; first < seeds; first += 40 {
			t.Run(fmt.Sprint(first), func(t *testing.T) {
				t.Parallel()
				slots <- struct{}{}
				defer func() { <-slots }()
				stock := gittest.New(t)
				stock.Run("config", "maintenance.auto", "false") // It would outlive the test.
				for seed := first; seed < first+40; seed++ {
					outcomes := compareLandings(t, stock, uint64(seed))
					mu.Lock()
					for _, outcome := range outcomes {
						counts[outcome]++
					}
					mu.Unlock()
				}
			})
		}
	})
	total := 0
	for _, outcome := range slices.Sorted(maps.Keys(counts)) {
		total += counts[outcome]
		t.Logf("%6d  %s", counts[outcome], outcome)
	}
	if counts[sameTree] < total/4 || counts[bothRefuse] < total/5 {
		t.Errorf("%v is too lopsided to prove much", counts)
	}
	if refused := total - counts[sameTree] - counts[bothRefuse]; refused > total/20 {
		t.Errorf("%d of %d landings were refused though Git merges them", refused, total)
	}
}
