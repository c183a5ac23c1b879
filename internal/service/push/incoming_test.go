package push_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// packOf frames entries as a pack.
func packOf(entries ...[]byte) []byte {
	var pack bytes.Buffer
	w := packfile.NewWriter(&pack, uint32(len(entries)))
	w.Write(bytes.Join(entries, nil))
	w.Close()
	return pack.Bytes()
}

func deltaEntry(git *Client, base, id object.ID) []byte {
	return packfile.AppendDelta(nil, base, packfile.Diff(git.Object(base).Data, git.Object(id).Data))
}

// watchedPacks calls a function before each read.
type watchedPacks struct {
	packstore.Store
	beforeRead func()
}

func (w watchedPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	w.beforeRead()
	return w.Store.ReadBlocks(ctx, at, first, count)
}

// A commit comes as a delta against a base that only the cache has. The search for another base, which no one has, reads
// that commit again.
func TestACachedBaseMayAgeOrGoWhileItsPackIsResolved(t *testing.T) {
	for _, name := range []string{"Ages", "Goes"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, git, first := start(t)
				c.SetGrace(time.Hour)
				large := strings.Repeat("x", 8<<20)
				trunk := git.Commit(Files{"large": large}, first)
				c.Push(Trunk, trunk, git.Pack(trunk, first))
				base := git.Commit(Files{"other": "branch"}, first)
				cached := objectdb.Object{Type: object.TypeCommit, Data: git.Object(base).Data, Vouched: time.Now()}

				var gateway *Cluster
				gateway = c.Gateway(c.Refs, watchedPacks{c.Packs, func() {
					time.Sleep(time.Hour)
					if name == "Goes" {
						gateway.Store.NewReader(c.Repo).Cache(base, objectdb.Object{})
					}
				}})
				gateway.Store.NewReader(c.Repo).Cache(base, cached)

				tip := git.Add(object.TypeCommit, fmt.Append(bytes.Clone(cached.Data), "more\n"))
				entries := [][]byte{deltaEntry(git, base, tip)}
				for i := range 9 { // These push the commit out of the pack's own cache.
					entries = append(entries, deltaEntry(git, git.Add(object.TypeBlob, []byte(large)),
						git.Add(object.TypeBlob, fmt.Append([]byte(large), i))))
				}
				err := gateway.Try(topic, tip, packOf(append(entries, packfile.AppendDelta(nil, object.ID{1}, []byte{1, 1, 1, 'x'}))...))
				wantRefusal(t, err, push.BadPack)
				if !strings.Contains(err.Error(), object.ID{1}.String()) {
					t.Errorf("got %v", err)
				}
				time.Sleep(time.Hour) // Background work ends.
			})
		})
	}
}
