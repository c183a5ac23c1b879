package objectdb_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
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

func TestASnapshotThatWasCopiedFromAnUnrelatedTrunkIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newSite(t), t.Context()
		for range 2 {
			tip := s.git.Commit(pushtest.Files{"same": "text", "large": string(storetest.Random(int(line.LargePackBytes)))})
			s.pusher.Push(pushtest.Trunk, tip, s.git.Pack(tip))
			if err := s.Store.RenewSnapshot(ctx, s.Repo, s.pusher.Record(pushtest.Trunk), 0, t.TempDir()); err != nil {
				t.Fatal(err)
			}
		}
		scope, _ := s.Gateway(s.Refs, s.Packs).Store.NewReader(s.Repo).Open(s.Record(pushtest.Trunk).Line).Closure(ctx)
		id, _ := object.SHA1.Hash(object.TypeBlob, []byte("text"))
		if o, err := scope.Object(ctx, id); string(o.Data) != "text" {
			t.Errorf("got %q (%v)", o.Data, err)
		}
	})
}
