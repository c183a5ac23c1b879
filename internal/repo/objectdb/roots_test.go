package objectdb_test

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// read returns the ids of the roots that a member would file for a record, after a position.
func (s *site) read(packs packstore.Store, r *refdb.Record, after uint32) (ids []object.ID, through uint32, err error) {
	e := refstore.Entry{Key: r.Key, Version: r.Version, Value: r.Encode()}
	through, err = s.Gateway(s.Refs, packs).Store.RootReader().ReadRoots(s.t.Context(), e, after, func(root refstore.Root) error {
		ids = append(ids, object.SHA1.ID(root.ID))
		return nil
	})
	return ids, through, err
}

// A restore writes a ref's last tip first, and then appends its packs.
func TestALineThatGrowsByOneCommitOtherThanItsTipIsRead(t *testing.T) {
	s := newSite(t)
	s.push(topic)
	before := s.Record(topic)
	added := s.git.Commit(pushtest.Files{"more": "1"}, before.Tip)
	after := s.pusher.Push(topic, added, s.git.Pack(added, before.Tip))
	after.Tip = object.ID{9}
	if ids, through, err := s.read(s.Packs, after, 2); len(ids) != 1 || ids[0] != added || through != 3 {
		t.Errorf("it read %v, through %d (%v)", ids, through, err)
	}
}

func TestAPackThatHasMovedIsNeitherPassedOverNorTakenForLost(t *testing.T) {
	s := newSite(t)
	s.push(topic)
	before := s.Record(topic)
	if _, err := s.Store.Compact(t.Context(), before.Line.Name, before.Line.Packs, s.Packs); err != nil {
		t.Fatal(err)
	}
	s.Packs.Delete(t.Context(), before.Locations()...)
	if _, _, err := s.read(s.Packs, before, 0); err == nil || s.Record(topic).Line.FirstLost() != nil {
		t.Errorf("the read ended in %v, or a pack is marked as lost", err)
	}
}

type unreadablePacks struct {
	packstore.Store
	failure error
}

func (s unreadablePacks) ReadBlocks(context.Context, packstore.Location, int64, int) ([][]byte, error) {
	return nil, s.failure
}

func TestAPackIsPassedOverOnlyOnceItIsMarkedAsLost(t *testing.T) {
	for failure, lost := range map[error]bool{packstore.ErrGone: false, &packstore.NoCopyError{Cause: packstore.ErrGone}: true} {
		s := newSite(t)
		s.push(topic)
		ids, through, err := s.read(unreadablePacks{s.Packs, failure}, s.Record(topic), 0)
		r := s.Record(topic)
		if marked := r.Line.FirstLost() != nil; marked != lost || (err == nil) != lost || through > 0 || lost && ids[0] != r.Tip {
			t.Errorf("every holder has answered: %t; the pack is marked: %t, and it read %v through %d (%v)", lost, marked, ids, through, err)
		}
	}
}

func TestALineThatAMemberCannotReadIsSearchedByTheCaller(t *testing.T) {
	s := newSite(t)
	id, blind := s.push(topic), s.Gateway(s.Refs, unreadablePacks{s.Packs, packstore.ErrGone})
	blind.RunIndexer()
	s.expect(blind, id, false, packstore.ErrGone)
	s.expectShortID(s.Cluster, id)
	s.expect(s.Cluster, id, true, nil)
}
