package push_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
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
	w := packfile.NewWriter(object.SHA1, &pack, uint32(len(entries)))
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

// stalled is the end of an upload that goes no further.
type stalled struct {
	reach    func()
	released chan struct{}
}

func (s stalled) Read([]byte) (int, error) {
	s.reach()
	<-s.released
	return 0, io.ErrUnexpectedEOF
}

// A push that finds no room for its pack's index is refused, so one credential must not have it all.
func TestOneCredentialLeavesRoomForOthersPacks(t *testing.T) {
	const objects = 5000
	c, _, first := start(t)
	c.Pusher.ShareIndexes(500 << 10)
	var pack bytes.Buffer
	w := packfile.NewWriter(object.SHA1, &pack, objects)
	w.Write(bytes.Repeat(packfile.AppendWhole(nil, object.TypeBlob, nil), objects))
	w.Close()
	try := func(credential string, upload io.Reader) error {
		req := c.Request("refs/heads/"+rand.Text(), zero, first, nil)
		req.Credential.ID, req.Upload = credential, upload
		return c.Pusher.Push(t.Context(), req)[0].Err
	}
	var unfinished sync.WaitGroup
	reached := make(chan struct{})
	end := stalled{sync.OnceFunc(func() { close(reached) }), make(chan struct{})}
	unfinished.Go(func() { try("greedy", io.MultiReader(bytes.NewReader(pack.Bytes()[:pack.Len()-100]), end)) })
	<-reached
	wantRefusal(t, try("greedy", bytes.NewReader(pack.Bytes())), push.Busy)
	if err := try("modest", bytes.NewReader(pack.Bytes())); err != nil {
		t.Errorf("another got %v", err)
	}
	close(end.released)
	unfinished.Wait()
	if err := try("greedy", bytes.NewReader(pack.Bytes())); err != nil {
		t.Errorf("once its first push had ended, it got %v", err)
	}

	limits := packfile.DefaultLimits
	limits.Stored = true
	c.Pusher = push.New(c.Store, push.Config{Limits: limits, ScratchDir: t.TempDir()})
	c.Pusher.ShareIndexes(1)
	if err := try("mender", bytes.NewReader(pack.Bytes())); err != nil {
		t.Errorf("a pack that gives back what was lost got %v", err)
	}
}

// The base's pack is compacted away before each read of the push in turn.
func TestALargeBaseMayMoveWhileItIsRead(t *testing.T) {
	shrink(t, &packfile.DefaultLimits.ObjectBytes, 1<<20)
	large := make([]byte, 1<<20+1)
	rand.Read(large)
	for moveAt, moved := int64(1), true; moved; moveAt++ {
		c, git, first := start(t)
		base, file := git.Add(object.TypeBlob, large), git.Add(object.TypeBlob, large[:1000])
		oldTree, tree := git.Tree(Files{"file": string(large)}), git.Tree(Files{"file": string(large[:1000])})
		old := git.CommitTree(oldTree, first)
		tip := git.CommitTree(tree, old)
		r := c.Push(Trunk, old, packOf(wholeEntry(git, old), wholeEntry(git, oldTree), wholeEntry(git, base)))
		var reads atomic.Int64
		gateway := c.Gateway(c.Refs, watchedPacks{c.Packs, func() {
			if reads.Add(1) != moveAt {
				return
			}
			if _, err := c.Store.Compact(t.Context(), r.Line.Name, r.Line.Packs, c.Packs); err != nil {
				t.Error(err)
			}
			_ = c.Packs.Delete(t.Context(), r.Locations()...)
		}})
		if err := gateway.Try(Trunk, tip, packOf(wholeEntry(git, tip), wholeEntry(git, tree), deltaEntry(git, base, file))); err != nil {
			t.Fatalf("with a move before read %d: %v", moveAt, err)
		}
		moved = reads.Swap(moveAt) >= moveAt // Later reads move nothing.
		c.Check(git, Trunk)
	}
}
