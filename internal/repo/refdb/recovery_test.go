package refdb_test

import (
	"context"
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// unaware is the catalog of a node that has learned a recovery's epoch from a watermark, and no more.
type unaware struct{ *pushtest.Cluster }

func (u unaware) State() *cluster.State {
	state := u.Cluster.State()
	state.Recovered = 0
	return state
}

func TestAnUpdateThatWasBuiltBeforeARecoveryTakesNoLostPosition(t *testing.T) {
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	first := git.Commit(pushtest.Files{"a": "kept"})
	second := git.Commit(pushtest.Files{"a": "lost"}, first)
	kept := c.Push(pushtest.Trunk, first, git.Pack(first))
	lost := c.Push(pushtest.Trunk, second, git.Pack(second, first))
	c.Recover(refstore.Entry{Key: kept.Key, Value: kept.Encode()})

	borrowing := func(position line.Position) refdb.Update {
		l := line.New(topic)
		l.Bases = []line.Base{{Name: lost.Line.Name, Rank: lost.Line.Rank, Position: position, Covered: position}}
		return refdb.Update{From: c.Record(topic), Tip: object.ID{1}, Line: l}
	}
	if _, err := c.Store.RefDB.Update(t.Context(), borrowing(2)); !errors.Is(err, refdb.ErrOutdated) {
		t.Errorf("borrowing a lost position gave %v", err)
	}
	worker := refdb.New(c.Refs, c.Cache, unaware{c})
	if _, err := worker.Update(t.Context(), borrowing(2)); !errors.Is(err, refdb.ErrOutdated) {
		t.Errorf("borrowing it through a node that has not heard of the recovery gave %v", err)
	}
	onward := refdb.Update{From: c.Record(pushtest.Trunk), Tip: object.ID{1}, Line: kept.Line}
	if _, err := c.Store.RefDB.Update(t.Context(), onward); !errors.Is(err, refdb.ErrOutdated) {
		t.Errorf("going on with the same line gave %v", err)
	}
	_, err := c.Store.RefDB.Update(t.Context(), borrowing(1))
	must(t, err)
}

func TestADirectoryWhoseMarkerARecoveryLostKeepsItsName(t *testing.T) {
	const directory = "refs/heads/team"
	c := pushtest.NewCluster(t)
	must(t, move(c, directory+"/topic", 1))
	marker := refstore.Key{Kind: refstore.KindMarker, Repo: c.Repo.ID, Name: directory}
	c.Recover(refstore.Entry{Key: marker})
	if _, clash := errors.AsType[*refdb.ClashError](move(c, directory, 1)); !clash {
		t.Error("a ref took the directory's name before its marker was restored")
	}
	must(t, move(c, topic, 1))
	must(t, c.Store.RefDB.RestoreMarkers(t.Context(), c.Repo.ID))
	if got := c.Refs.Read(t.Context(), refstore.Query{Key: marker})[0]; got.Version == refstore.Absent {
		t.Errorf("the marker is not back: %v", got.Err)
	}
}

func TestNoWriterBorrowsALineThatARecoveryHasMadePrivateAgain(t *testing.T) {
	const stacked = "refs/heads/stacked"
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	tip := git.Commit(pushtest.Files{"a": "kept"})
	kept := c.Push(topic, tip, git.Pack(tip))
	shared, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, kept.Line.Name)
	must(t, err)
	built, _ := line.New(stacked).Borrow(shared.Line, shared.Line.Needs(), shared.Line.Covers())
	c.Recover(refstore.Entry{Key: kept.Key, Value: kept.Encode()})

	for _, db := range []*refdb.DB{c.Store.RefDB, refdb.New(c.Refs, c.Cache, unaware{c})} {
		_, err := db.Update(t.Context(), refdb.Update{From: c.Record(stacked), Tip: tip, Line: built})
		if !errors.Is(err, refdb.ErrOutdated) {
			t.Errorf("borrowing it gave %v", err)
		}
	}
}

func TestTheCopyOfAWriteThatARecoveryUndidIsReplaced(t *testing.T) {
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	first := git.Commit(pushtest.Files{"a": "kept"})
	second := git.Commit(pushtest.Files{"a": "lost"}, first)
	kept := c.Push(pushtest.Trunk, first, git.Pack(first))
	c.Push(pushtest.Trunk, second, git.Pack(second, first))
	c.Recover()
	recovered := c.Gateway(rolledBack{c.Refs, kept}, c.Packs).Store.RefDB
	must(t, recovered.RenewCopies(t.Context(), []refstore.Key{kept.Key}, refstore.Fence{Lines: recovered.Recovered()}))
	if r, err := c.Gateway(trunkDown{c.Refs}, c.Packs).Store.RefDB.RecentTrunk(t.Context(), c.Repo); err != nil || r.Tip != kept.Tip {
		t.Errorf("with trunk's shard down, its copy is %+v (%v)", r, err)
	}
}

// rolledBack has one record as it was, with the version that it had then.
type rolledBack struct {
	refstore.Store
	to *refdb.Record
}

func (s rolledBack) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, q := range queries {
		if q.Key == s.to.Key {
			results[i].Entry = refstore.Entry{Key: q.Key, Version: s.to.Version, Value: s.to.Encode()}
		}
	}
	return results
}
