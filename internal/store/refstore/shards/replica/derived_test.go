package replica

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

// meddle calls a function with a member's tables, once they are built.
func (r *replica) meddle(t *testing.T, do func(*tables.DB)) {
	grouptest.Await(t, "the tables", func() bool {
		return r.derived.built.Load() && r.withTables(t.Context(), func(snapshot, *tables.View) error {
			r.derived.stepping.Lock()
			defer r.derived.stepping.Unlock()
			do(r.derived.db)
			return nil
		}) == nil
	})
}

// site is a shard of one member, with some lines of one root each.
type site struct {
	*rig
	storetest.Fixture
	t   *testing.T
	dir string
}

const siteLines = 30

func newSite(t *testing.T) *site {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	s := &site{rig: r, Fixture: r.NewFixture(), t: t, dir: r.leader(1).derived.dir}
	for i := range siteLines {
		s.Set(s.Key(fmt.Sprint("b", i)), fmt.Sprintf("line %d: r%[1]d", i))
	}
	s.WantRoot("r0", "b0")
	return s
}

// restart stops the member, with its tables saved, and calls a function before it starts again.
func (s *site) restart(meanwhile func()) {
	s.leader(1).meddle(s.t, func(db *tables.DB) { <-db.Save() })
	s.Groups[1].Stop(0)
	meanwhile()
	s.Roots.Visited.Store(0)
	s.Restart(1, 0)
	s.leader(1).meddle(s.t, func(*tables.DB) {})
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) wantRead(roots int64) {
	s.t.Helper()
	s.WantCensus(wholeCensus, 1)
	s.must(s.Store.CheckLabels(s.t.Context(), s.Repo, storetest.Labeler))
	if got := s.Roots.Visited.Load(); got != roots {
		s.t.Errorf("it has read %d roots, and not %d", got, roots)
	}
}

func TestAMemberWithOldTablesTakesInOnlyWhatItMissed(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted=", compacted), func(t *testing.T) {
			s, old := newSite(t), filepath.Join(t.TempDir(), "old")
			var scanned uint64
			s.restart(func() { s.must(os.CopyFS(old, os.DirFS(s.dir))) })
			s.wantRead(0)
			s.leader(1).meddle(t, func(db *tables.DB) { scanned = db.Cursor.Scanned })
			s.Set(s.Key("b1"), "line 1: r1 grown")
			s.Set(s.Key("b2"), "")
			s.Set(s.Key("b9"), "")
			s.Set(s.Key("new"), "line new: fresh")
			s.restart(func() { s.must(errors.Join(os.RemoveAll(s.dir), os.CopyFS(s.dir, os.DirFS(old)))) })
			if compacted {
				s.compact(1)
				s.restart(func() { s.must(errors.Join(os.RemoveAll(s.dir), os.CopyFS(s.dir, os.DirFS(old)))) })
			}
			s.WantRoot("grown", "b1")
			s.WantRoot("fresh", "new")
			s.WantRoot("r2")
			s.WantRoot("r9")
			s.WantRoot("r3", "b3")
			s.wantRead(2)
			s.leader(1).meddle(t, func(db *tables.DB) {
				if hasScanned := db.Cursor.Scanned != scanned; hasScanned != compacted {
					t.Errorf("it has scanned its keys: %t", hasScanned)
				}
			})
		})
	}
}

// Each leaves the tables without the branch b0, at a revision that the log has.
func TestTablesThatCannotBeBelievedAreBuiltAgain(t *testing.T) {
	spoilFiles := func(s *site, pattern string, spoil func([]byte) []byte) {
		s.restart(func() {
			paths, _ := filepath.Glob(filepath.Join(s.dir, pattern))
			for _, path := range paths {
				data, err := os.ReadFile(path)
				s.must(errors.Join(err, os.WriteFile(path, spoil(data), 0o600)))
			}
		})
	}
	for name, spoil := range map[string]func(*site){
		"of a fork": func(s *site) {
			s.restart(func() {
				db, err := tables.Open(s.dir, s.leaderSchema())
				s.must(err)
				db.Cursor.Entry.Term += 1 << 18
				s.must(db.Update(nil, db.Cursor))
				<-db.Save()
				s.must(db.Close())
			})
		},
		"with a flipped bit": func(s *site) { spoilFiles(s, "*.sst", func(b []byte) []byte { b[20] ^= 1; return b }) },
		"with empty files":   func(s *site) { spoilFiles(s, "*.sst", func([]byte) []byte { return nil }) },
		"deleted":            func(s *site) { s.restart(func() { s.must(os.RemoveAll(s.dir)) }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.leader(1).meddle(t, func(db *tables.DB) {
				s.must(db.Update([]tables.State{{Entry: refstore.Entry{Key: s.Key("b0")}}}, db.Cursor))
			})
			s.WantRoot("r0")
			spoil(s)
			s.WantRoot("r0", "b0")
			s.wantRead(siteLines)
		})
	}
}

func (s *site) leaderSchema() tables.Schema { return s.Server(1, 0).(*Server).schema }

func TestAScanIsRightWhateverHappensMeanwhile(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	refs, member := f.Fill("b", derivedKeys+10), r.leader(1)
	// This second replica of the member has no background work, so the test takes each step.
	slow := &replica{etcd: member.etcd, open: true, derived: newDerived(t.TempDir(), member.derived.schema)}
	db, err := tables.Open(slow.derived.dir, slow.derived.schema)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	slow.derived.set(db)
	rows := func(of *replica) (all []string) {
		err := of.withTables(t.Context(), func(_ snapshot, view *tables.View) error {
			for _, table := range []tables.Rows{view.Owners(), view.Census()} {
				for row := range table(nil, nil) {
					all = append(all, string(row))
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return all
	}
	for i, between := range []func(){func() {}, func() { r.compact(1) }} {
		f.Set(refs[5].Key, fmt.Sprint(i))
		f.Set(refs[6].Key, fmt.Sprint(i))
		r.compact(1)
		if seen, err := slow.stepTables(math.MaxInt64, nil); seen || err != nil {
			t.Fatalf("after one step the tables are complete: %v, %v", seen, err)
		}
		for _, at := range []int{i, derivedKeys + i} { // on both sides of where the scan stands
			f.Set(refs[at].Key, "")
			f.Set(refs[at+2].Key, "moved")
		}
		between()
		if !slices.Equal(rows(slow), rows(member)) {
			t.Errorf("in round %d two tables of one shard differ", i)
		}
		f.WantLabelled(f.List(f.Range()))
		f.WantCensus(wholeCensus, 1)
	}
}

func TestALineThatCannotBeReadIsNamedAndHoldsUpNoOther(t *testing.T) {
	s := newSite(t)
	s.Roots.Unreadable.Store("stuck", nil)
	s.Set(s.Key("b0"), "line 0: r0 stuck")
	s.Set(s.Key("b1"), "line 1: r1 later")
	grouptest.Await(t, "the other line to be read", func() bool {
		refs, unread, err := s.FindRoots(refstore.RootQuery{Prefixes: [][]byte{storetest.RootID("later")}})
		if err == nil && !slices.Contains(unread, "b0") {
			t.Fatalf("it leaves only %q unread", unread)
		}
		return slices.Equal(refs, []string{"b1"}) && len(unread) == 1
	})
	s.restart(func() {})
	s.Roots.Unreadable.Clear()
	s.WantRoot("stuck", "b0")
}

func TestAQueryOfOneRefIsHeldUpByNoOthersLines(t *testing.T) {
	s := newSite(t)
	s.Roots.Unreadable.Store("stuck", nil)
	s.Set(s.Key("b0"), "line 0: r0 stuck")
	s.Set(s.Key("b1"), "line 1: r1 later")
	for _, ref := range []string{"b0", "b1"} {
		grouptest.Await(t, "an answer that leaves only a stuck line of its own ref", func() bool {
			_, unread, err := s.FindRoots(refstore.RootQuery{Prefixes: [][]byte{storetest.RootID("later")}, Of: "refs/heads/" + ref})
			return err == nil && slices.Contains(unread, "b0") == (ref == "b0")
		})
	}
}

func TestAMemberThatIsStillBuildingSaysSoAndProvesNothing(t *testing.T) {
	s := newSite(t)
	s.Roots.Unreadable.Store("stuck", nil)
	for i := range maxUnread + 1 {
		s.Set(s.Key(fmt.Sprint("s", i)), fmt.Sprintf("line s%d: stuck", i))
	}
	s.must(s.Store.RebuildTables(t.Context(), 0))
	server := s.Server(1, 0).(*Server)
	grouptest.Await(t, "the tables to be dropped", func() bool { return server.Building() == 1 })
	grouptest.Await(t, "the lines that can be read", func() bool {
		refs, _, err := s.FindRoots(refstore.RootQuery{Prefixes: [][]byte{storetest.RootID("r3")}})
		if err == nil || server.Building() != 1 {
			t.Fatal("it claims to have all its commits")
		}
		return len(refs) == 1 && errors.Is(err, refstore.ErrBuilding)
	})
	s.WantCensus(wholeCensus, 1)
	s.Roots.Unreadable.Clear()
	grouptest.Await(t, "the tables to be built", func() bool { return server.Building() == 0 })
	s.WantRoot("unknown")
}

func TestCommitsFollowTheirSlots(t *testing.T) {
	m := newMishap(t)
	var branches []string
	for i, e := range m.old[:20] {
		m.Set(e.Key, fmt.Sprintf("line %d: r", i))
		branches = append(branches, e.Key.Name[len("refs/heads/"):])
	}
	slices.Sort(branches)
	for i, stage := range []stage{following, taken, purged} {
		m.advance(stage)
		m.WantRoot("r", branches...)
		for k, e := range m.old[:20] {
			m.Set(e.Key, fmt.Sprintf("line %d: r", k)+" a b c"[:2*i+2])
		}
		m.WantRoot("abc"[i:i+1], branches...)
	}
}

func TestAHitWaitsForNoDeadShardAndAMissIsNoProofWithoutIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2, 1)
	f := r.NewFixture()
	var alive string
	for i := 0; alive == "" || r.State().Owners[f.Key(alive).Slot()] != 1; i++ {
		alive = fmt.Sprint("b", i)
	}
	f.Set(f.Key(alive), "line 1: r")
	f.WantRoot("r", alive)
	r.Groups[2].Stop(0)
	grouptest.Await(t, "the match, and then the failure", func() bool {
		var told []string
		for found, err := range f.Store.FindRoots(t.Context(), refstore.RootQuery{Repo: f.Repo, Prefixes: [][]byte{storetest.RootID("r")}}) {
			told = append(told, fmt.Sprint(len(found.Matches), errors.Is(err, refstore.ErrUnavailable)))
		}
		if !slices.Contains(told, "0 true") {
			t.Fatalf("the answers %q pass for proof", told)
		}
		return slices.Equal(told, []string{"1 false", "0 true"})
	})
}

func TestPacksThatHangKeepNoTableFromBeingBuiltAgain(t *testing.T) {
	s := newSite(t)
	s.Roots.Hanging.Store(true)
	for i := range linesAtOnce + 1 {
		s.Set(s.Key(fmt.Sprint("s", i)), fmt.Sprintf("line s%d: slow%[1]d", i))
	}
	_, _, _ = s.FindRoots(refstore.RootQuery{}) // This has the member begin to read them.
	s.must(s.Store.RebuildTables(t.Context(), 0))
	grouptest.Await(t, "the owners", func() bool { return s.Store.CheckLabels(t.Context(), s.Repo, storetest.Labeler) == nil })
}

func TestAnAnswerThatLeavesOutLinesSaysSo(t *testing.T) {
	s := newSite(t)
	for i := range minMatches + 1 {
		s.Set(s.Key(fmt.Sprint("s", i)), fmt.Sprintf("line s%d: popular", i))
	}
	q := refstore.RootQuery{Prefixes: slices.Repeat([][]byte{storetest.RootID("unknown")}, maxMatches)}
	q.Prefixes[0] = storetest.RootID("popular")
	grouptest.Await(t, "word of too many lines", func() bool {
		refs, unread, err := s.FindRoots(q)
		if err == nil && len(refs)+len(unread) <= minMatches {
			t.Fatalf("%d lines pass for all", len(refs))
		}
		return errors.Is(err, refstore.ErrCrowded)
	})
	q.OneEach = true
	grouptest.Await(t, "one line for the id", func() bool { refs, _, err := s.FindRoots(q); return err == nil && len(refs) == 1 })
}

// A restored repository has the lines of its original.
func TestALineOutlastsThatOfTheSameIDInAnotherRepository(t *testing.T) {
	s := newSite(t)
	restored := storetest.Fixture{T: t, Store: s.Store, Repo: s.Repo + 1}
	restored.Set(restored.Key("b0"), "line 0: r0")
	restored.WantRoot("r0", "b0")
	s.Set(s.Key("b0"), "")
	s.WantRoot("r0")
	restored.WantRoot("r0", "b0")
}

func TestTheTablesLeaveOutTheKeysThatServeListings(t *testing.T) {
	s, others := newSite(t), siteLines
	for _, kind := range refstore.Kinds {
		s.Set(refstore.Key{Kind: kind, Repo: s.Repo, Name: "one of each"}, "1")
		if !kind.ServesListings() {
			others++
		}
	}
	check := func(how string) {
		s.leader(1).meddle(t, func(db *tables.DB) {
			view, count := db.View(), 0
			for range view.Sources(proto.AllEntries) {
				count++
			}
			if err := view.Close(); err != nil || count != others {
				t.Errorf("after %s the tables have %d keys, and not %d: %v", how, count, others, err)
			}
		})
	}
	check("a replay")
	s.restart(func() { s.must(os.RemoveAll(s.dir)) })
	check("a scan")
}

func TestQueriesThatWaitedTogetherShareOneStepOfTheTables(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	refs, member := f.Fill("b", 3), r.leader(1)
	slow := &replica{etcd: member.etcd, open: true, derived: newDerived(t.TempDir(), member.derived.schema)}
	db, err := tables.Open(slow.derived.dir, slow.derived.schema)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	slow.derived.set(db)
	seenFrom := func(from int64) (rev int64) {
		err := slow.withTablesFrom(t.Context(), from, func(v snapshot, view *tables.View) error {
			if rev = v.rev; view.Cursor.Rev != rev || len(view.Cursor.Unscanned) > 0 || v.table == nil {
				t.Errorf("at revision %d the tables are at %+v", rev, view.Cursor)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return rev
	}
	first := seenFrom(1)
	f.Set(refs[0].Key, "moved")
	if shared, later := seenFrom(first), seenFrom(first+1); shared != first || later <= first {
		t.Errorf("after a step to %d and a write, queries from %[1]d and from the next saw %d and %d", first, shared, later)
	}
}
