package mergequeue

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func TestLandingsInAWideFolderLeaveItsLastVersionAtHand(t *testing.T) {
	s := newSite(t, files{"a": "a"})
	blob := s.git.Add(object.TypeBlob, []byte("0"))
	entry := func(i int) []byte {
		return object.SHA1.AppendEntry(nil, object.TreeEntry{Mode: object.ModeFile, Name: fmt.Appendf(nil, "%0250d", i), ID: blob})
	}
	var wide []byte
	for i := 100; int64(len(wide)) <= objectdb.MaxCachedObjectBytes; i++ {
		wide = append(wide, entry(i)...)
	}
	s.first = s.land(s.git.CommitTree(s.git.Add(object.TypeTree, wide, blob), s.first), Rebase)

	var added []byte
	var landings sync.WaitGroup
	for i := range 6 {
		added = append(added, entry(i)...)
		req := s.request(s.git.CommitTree(s.git.Add(object.TypeTree, slices.Concat(entry(i), wide), blob), s.first))
		landings.Go(func() {
			if err := s.lander.Land(t.Context(), req, Terms{}, func() {}).Err; err != nil {
				t.Error(err)
			}
		})
	}
	landings.Wait()
	want := s.git.Add(object.TypeTree, slices.Concat(added, wide), blob)
	if _, atHand := s.Store.NewReader(s.Repo).Cached(want); !atHand || s.log()[0].Tree != want {
		t.Errorf("trunk has the tree %s, and should have %s; that is at hand: %v", s.log()[0].Tree, want, atHand)
	}

	// A node with nothing cached rebuilds it from its chain of deltas.
	reader, trunk := s.Gateway(s.Refs, s.Packs).Store.NewReader(s.Repo), s.Record(pushtest.Trunk).Line
	stored, err := objectdb.Scope{reader.Open(trunk).Whole()}.Object(t.Context(), want)
	if err != nil || stored.Depth < 2 || !slices.Equal(stored.Data, slices.Concat(added, wide)) {
		t.Errorf("it is stored as %d bytes at depth %d, %v", len(stored.Data), stored.Depth, err)
	}
}

// A client with bitmaps sends each changed tree whole.
func TestAWideTreeThatIsSentWholeIsStoredAsADelta(t *testing.T) {
	s := newSite(t, files{"a": "a"})
	many := pushtest.Files{}
	for i := range 1000 {
		many[fmt.Sprint("file-", i)] = fmt.Sprint(i)
	}
	base := s.land(s.git.Commit(many, s.first), Rebase)
	tip := s.git.Commit(pushtest.Files{"copy": "0"}, base)
	commit, _ := object.ParseCommit(s.git.Object(tip).Data)
	tree := commit.Tree
	req := s.request(tip)
	req.Pack = s.git.PackOf(tip, tree)
	if err := s.lander.Land(t.Context(), req, Terms{}, func() {}).Err; err != nil {
		t.Fatal(err)
	}
	trunk := s.Store.NewReader(s.Repo).Open(s.Record(pushtest.Trunk).Line)
	stored, err := objectdb.Scope{trunk.Whole()}.Entry(t.Context(), tree)
	if err != nil || stored.Type != object.TypeTree || stored.End-stored.Offset > 200 {
		t.Errorf("it is stored as %+v, %v", stored.Entry, err)
	}
}
