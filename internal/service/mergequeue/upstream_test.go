package mergequeue

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// Trunk took a patch in p, and reverted it in r. A change that forks at y makes the same patch again.
//
//	pushed   a p r y m
//	mended   a y p r m
func TestARevertedPatchIsLeftOutThoughMendingHasMovedIt(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		t.Run(fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			s, ctx := newSite(t, files{"a": "0"}), t.Context()
			rules := s.Repo.Rules
			s.Repo.Rules = nil
			r := s.git.Commit(files{"a": "0"}, s.git.Commit(files{"a": "1"}, s.first))
			y := s.git.Commit(files{"y": "1"}, s.first)
			m := s.git.Commit(nil, y, r)
			s.Push(pushtest.Trunk, r, s.git.Pack(r, s.first))
			lost := s.Push(pushtest.Trunk, m, s.git.Pack(m, r)).Line
			s.Repo.Rules = rules
			s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)

			s.Packs.Delete(ctx, lost.Packs[1].Location, lost.Packs[2].Location)
			fresh := s.Gateway(s.Refs, s.Packs).Store
			fsck.New(fresh, nil, s).Check(ctx, s.Repo, func(fsck.Report) {})
			clone := bytes.NewReader(s.git.PackOf(s.git.Reachable(m)...))
			if err := mend.New(fresh, t.TempDir()).Salvage(ctx, s.Repo, lost.Name, clone); err != nil {
				t.Fatal(err)
			}
			if restarted {
				s.lander = New(Config{Store: s.Store, Pusher: s.Pusher})
			}

			s.land(s.git.Commit(files{"c": "1"}, s.git.Commit(files{"a": "1"}, y)), Rebase)
			s.want(5, files{"a": "0", "b": "1", "c": "1", "y": "1"})
		})
	}
}

func TestWhatHasLandedIsRememberedThoughItsPackIsMended(t *testing.T) {
	for _, c := range []struct {
		style   Style
		commits int
	}{{Rebase, 4}, {Squash, 3}} {
		style, commits := c.style, c.commits
		s, ctx := newSite(t, files{"a": "0"}), t.Context()
		s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
		tip := s.git.Commit(files{"a": "2"}, s.git.Commit(files{"a": "1"}, s.first))
		s.land(tip, style)

		lost, clone := s.Record(pushtest.Trunk).Line, s.cloneOfTrunk()
		s.Packs.Delete(ctx, lost.Packs[2].Location)
		fresh := s.Gateway(s.Refs, s.Packs)
		fsck.New(fresh.Store, nil, s).Check(ctx, s.Repo, func(fsck.Report) {})
		if err := mend.New(fresh.Store, t.TempDir()).Salvage(ctx, s.Repo, lost.Name, bytes.NewReader(clone)); err != nil {
			t.Fatal(err)
		}
		s.lander = New(Config{Store: fresh.Store, Pusher: fresh.Pusher})

		s.land(s.git.Commit(files{"a": "0"}, tip), style)
		s.want(commits+1, files{"a": "0", "b": "1"})
		if again := s.try(tip, style); again.Err != nil || again.Old != again.New {
			t.Errorf("style %d landed again: %+v", style, again)
		}
		s.want(commits+1, files{"a": "0", "b": "1"})
	}
}

// Trunk was once forced, so what the queue made is on a base. That part has survived, and the index has not.
func TestASalvageRemembersWhatHasLandedOnABase(t *testing.T) {
	s, ctx := newSite(t, files{"a": "0"}), t.Context()
	s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
	tip := s.git.Commit(files{"a": "2"}, s.git.Commit(files{"a": "1"}, s.first))
	s.land(tip, Squash)
	kept, clone, rules := s.Record(pushtest.Trunk), s.cloneOfTrunk(), s.Repo.Rules
	s.land(s.git.Commit(files{"c": "1"}, s.first), Rebase)
	s.Repo.Rules = nil
	name := s.Push(pushtest.Trunk, kept.Tip, nil).Line.Name
	s.Repo.Rules = rules

	s.Packs.Delete(ctx, kept.Line.Packs[1].Location)
	fresh := s.Gateway(s.Refs, s.Packs)
	s.Cache.Lose()
	fsck.New(fresh.Store, nil, s).Check(ctx, s.Repo, func(fsck.Report) {})
	if err := mend.New(fresh.Store, t.TempDir()).Salvage(ctx, s.Repo, name, bytes.NewReader(clone)); err != nil {
		t.Fatal(err)
	}
	s.lander = New(Config{Store: fresh.Store, Pusher: fresh.Pusher})
	s.land(s.git.Commit(files{"a": "0"}, tip), Squash)
	s.want(4, files{"a": "0", "b": "1"})
}

// cloneOfTrunk returns a pack of trunk, which has no folders, with the objects that the queue has made.
func (s *site) cloneOfTrunk() []byte {
	ctx := s.t.Context()
	scope := objectdb.Scope{s.Store.NewReader(s.Repo).Open(s.Record(pushtest.Trunk).Line).Whole()}
	var ids []object.ID
	add := func(t object.Type, id object.ID) []byte {
		data, err := scope.Load(ctx, id)
		if err != nil {
			s.t.Fatal(err)
		}
		if !slices.Contains(ids, id) {
			ids = append(ids, s.git.Add(t, data))
		}
		return data
	}
	for at := range scope[0].Last {
		root, _ := scope[0].Line.Root(ctx, at+1)
		add(object.TypeCommit, root.ID)
		_ = object.SHA1.Added(add(object.TypeTree, root.Tree), nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
			add(object.TypeBlob, e.ID)
			return nil
		})
	}
	return s.git.PackOf(ids...)
}
