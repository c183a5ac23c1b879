package push_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestAGatewayWhoseDiskIsFullSpoolsAPushOnThePackNodes(t *testing.T) {
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	pusher := push.New(c.Store, push.Config{ScratchDir: spacetest.SmallDisk(t, 1)})
	tip := client.Commit(pushtest.Files{"photo": string(storetest.Random(3 << 20))})
	request := c.Request(pushtest.Trunk, object.ID{}, tip, nil)
	request.Pack, request.Upload = nil, bytes.NewReader(client.Pack(tip))
	if err := pusher.Push(t.Context(), request)[0].Err; err != nil {
		t.Fatal(err)
	}
	c.Check(client, pushtest.Trunk)
}

// nearlyFull takes only small packs, while full is set.
type nearlyFull struct {
	packstore.Store
	full bool
}

func (s *nearlyFull) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	if !s.full {
		return s.Store.Create(ctx, name)
	}
	return &smallWriter{Writer: s.Store.Create(ctx, name)}
}

type smallWriter struct {
	packstore.Writer
	bytes int
}

func (w *smallWriter) Write(p []byte) (int, error) {
	if w.bytes += len(p); w.bytes > packstore.SmallBytes {
		return 0, packstore.ErrFull
	}
	return w.Writer.Write(p)
}

func (w *smallWriter) Commit() (packstore.Location, error) {
	at, err := w.Writer.Commit()
	at.Nodes = []cluster.NodeID{1} // One with none is in the bucket.
	return at, err
}

func TestALineKeepsItsBoundOnDisksThatTakeOnlySmallPacks(t *testing.T) {
	// No two of the larger pushes make a small pack.
	for pushBytes, atTheBound := range map[int]error{40 << 10: nil, 520 << 10: packstore.ErrFull} {
		synctest.Test(t, func(t *testing.T) {
			c, client := pushtest.NewCluster(t), pushtest.NewClient()
			disks, noise := &nearlyFull{c.Packs, true}, rand.NewChaCha8([32]byte{})
			c = c.Gateway(c.Refs, disks)
			var parents []object.ID
			for n := range line.MaxPacks + 4 {
				file := make([]byte, pushBytes)
				_, _ = noise.Read(file)
				tip := client.Commit(pushtest.Files{fmt.Sprint(n): string(file)}, parents...)
				err := c.Try(pushtest.Trunk, tip, client.Pack(tip, parents...))
				if n == line.MaxPacks && atTheBound != nil {
					if !errors.Is(err, atTheBound) {
						t.Fatalf("a push past the bound got %v", err)
					}
					disks.full = false
					err = c.Try(pushtest.Trunk, tip, client.Pack(tip, parents...))
				}
				if packs := len(c.Record(pushtest.Trunk).Line.Packs); err != nil || packs > line.MaxPacks {
					t.Fatalf("push %d of %d bytes left %d packs (%v)", n, pushBytes, packs, err)
				}
				parents = []object.ID{tip}
			}
			c.Check(client, pushtest.Trunk)
		})
	}
}
