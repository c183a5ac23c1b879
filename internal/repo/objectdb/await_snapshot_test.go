package objectdb_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

func TestARequestDoesNotWaitForASnapshotThatNoOneIsMaking(t *testing.T) {
	for _, failure := range []error{nil, line.ErrLost} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t)
			tip := s.git.Commit(pushtest.Files{"large": string(storetest.Random(int(line.LargePackBytes)))})
			s.Push(pushtest.Trunk, tip, s.git.Pack(tip))
			l := s.Record(pushtest.Trunk).Line
			if failure != nil && s.Store.RefDB.MarkLost(t.Context(), l.Name, l.Packs[0]) != nil {
				t.Fatal("the pack was not marked")
			}
			scope, _ := s.Store.NewReader(s.Repo).Open(l).Closure(t.Context())
			began := time.Now()
			if made, err := scope.AwaitSnapshot(t.Context()); made != (failure == nil) || !errors.Is(err, failure) || time.Since(began) > time.Minute {
				t.Errorf("after %v there is a snapshot: %t (%v)", time.Since(began), made, err)
			}
		})
	}
}
