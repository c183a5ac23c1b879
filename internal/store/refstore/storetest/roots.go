package storetest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/store/refstore"
)

// Roots is the RootReader that a store under test must use. The value "line L: a b c" holds a line of three roots.
// RootID gives their ids, and those of their trees are RootID("tree a") and so on.
type Roots struct {
	// Unreadable has the names of the roots at which a read fails.
	Unreadable sync.Map
	// Hanging has reads wait for as long as they may.
	Hanging atomic.Bool
	// Visited counts the roots that have been read.
	Visited atomic.Int64
}

// RootID is 32 bytes long for a name that begins with "wide", and otherwise 20.
func RootID(name string) []byte {
	sum := sha256.Sum256([]byte(name))
	if strings.HasPrefix(name, "wide") {
		return sum[:]
	}
	return sum[:20]
}

// LineOf implements refstore.RootReader.
func (*Roots) LineOf(e refstore.Entry) (id refstore.LineID, last uint32, held bool) {
	rest, held := strings.CutPrefix(string(e.Value), "line ")
	name, roots, _ := strings.Cut(rest, ":")
	copy(id[:], name)
	return id, uint32(len(strings.Fields(roots))), held
}

// ReadRoots implements refstore.RootReader.
func (r *Roots) ReadRoots(ctx context.Context, e refstore.Entry, through uint32, visit func(refstore.Root) error) (uint32, error) {
	if r.Hanging.Load() {
		<-ctx.Done()
		return through, ctx.Err()
	}
	_, roots, _ := strings.Cut(string(e.Value), ":")
	for _, name := range strings.Fields(roots)[through:] {
		if _, fails := r.Unreadable.Load(name); fails {
			return through, errors.New("its pack cannot be read")
		}
		r.Visited.Add(1)
		if err := visit(refstore.Root{Position: through + 1, ID: RootID(name), Tree: RootID("tree " + name)}); err != nil {
			return through, err
		}
		through++
	}
	return through, nil
}

// FindRoots returns the refs that a query finds, in order, and those that are left unread.
func (f Fixture) FindRoots(q refstore.RootQuery) (refs, unread []string, _ error) {
	q.Repo = f.Repo
	short := func(l refstore.Line) string { return strings.TrimPrefix(l.Ref, "refs/heads/") }
	for found, err := range f.Store.FindRoots(f.Context(), q) {
		if err != nil {
			return refs, unread, err
		}
		for _, m := range found.Matches {
			refs = append(refs, short(m.Line))
		}
		for _, l := range found.Unread {
			unread = append(unread, short(l))
		}
	}
	slices.Sort(refs)
	slices.Sort(unread)
	return slices.Compact(refs), slices.Compact(unread), nil
}

// WantRoot fails unless a root is on exactly some branches. No answer on the way there may leave one of them out.
func (f Fixture) WantRoot(name string, branches ...string) {
	f.Helper()
	f.wantRoots(refstore.RootQuery{Prefixes: [][]byte{RootID(name)}}, branches...)
}

func (f Fixture) wantRoots(q refstore.RootQuery, branches ...string) {
	f.Helper()
	for {
		refs, unread, err := f.FindRoots(q)
		if errors.Is(err, refstore.ErrBuilding) {
			continue
		}
		isLeftOut := func(branch string) bool { return !slices.Contains(refs, branch) && !slices.Contains(unread, branch) }
		if err != nil || slices.ContainsFunc(branches, isLeftOut) || len(unread) == 0 && !slices.Equal(refs, branches) {
			f.Fatalf("%x is on %q, and perhaps on %q, and not on %q (%v)", q.Prefixes, refs, unread, branches, err)
		}
		if len(unread) == 0 {
			return
		}
	}
}

func rootsFollow(f Fixture) {
	for i := range 8 {
		f.Set(f.Key(fmt.Sprint("b", i)), fmt.Sprintf("line %d: common own%[1]d", i))
		f.WantRoot(fmt.Sprint("own", i), fmt.Sprint("b", i))
	}
	f.WantRoot("common", "b0", "b1", "b2", "b3", "b4", "b5", "b6", "b7")
	f.WantRoot("unknown")
	f.WantRoot("tree own1")
	f.wantRoots(refstore.RootQuery{Prefixes: [][]byte{RootID("tree own1"), RootID("own2")[:4]}, Trees: true}, "b1", "b2")
	f.wantRoots(refstore.RootQuery{Prefixes: [][]byte{RootID("own3")}, Of: "refs/heads/b3"}, "b3")

	f.Set(f.Key("b0"), "line 0: common own0 later wide")
	f.WantRoot("wide", "b0")
	f.Set(f.Key("b0"), "line new: forced")
	f.Set(f.hold("b0"), "line 0: common own0 later")
	f.WantRoot("forced", "b0")
	f.WantRoot("later", "b0")
	f.WantRoot("wide")
	f.Set(f.hold("b0"), "")
	f.WantRoot("later")
	f.wantRoots(refstore.RootQuery{Prefixes: [][]byte{RootID("tree later")}, Trees: true})
	Fixture{f.T, f.Store, f.Repo + 1000}.WantRoot("common")
}
