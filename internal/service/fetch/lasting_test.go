package fetch_test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// sentFiles returns the contents of the blobs among some objects.
func (w *world) sentFiles(sent []object.ID) (files []string) {
	for _, id := range sent {
		if o := w.author.Object(id); o.Type == object.TypeBlob {
			files = append(files, string(o.Data))
		}
	}
	slices.Sort(files)
	return files
}

func TestATreeThatIsFilledInComesWithTheFilesThatMayGo(t *testing.T) {
	w := newWorld(t, 0)
	base := w.commit(agents+"base", pushtest.Files{"model": "base's"}, w.commit(trunk, pushtest.Files{"README": "trunk's"}))
	must(w.Store.RefDB.Share(t.Context(), w.Repo.ID, w.Record(agents+"base").Line.Name))
	top := w.commit(agents+"top", pushtest.Files{"fix": "top's"}, base)
	c := w.newClone()
	c.filter = "tree:0"
	c.fetchRefs(agents + "top")
	w.push(agents+"base", object.ID{})
	c.filter, c.tips = "blob:none", nil
	sent := c.fetch(protocol.FetchRequest{Wants: []object.ID{w.treeOf(top)}})
	if files := fmt.Sprint(w.sentFiles(sent)); files != "[base's top's]" {
		t.Errorf("the files sent are %s", files)
	}
}

func TestABloblessCloneIsSentTheFilesOfAStandIn(t *testing.T) {
	w := newWorld(t, 0)
	w.Repo.Trunk, w.Repo.TrunkUnsettled = topic, true
	w.commit(topic, pushtest.Files{"file": "two"}, w.commit(topic, pushtest.Files{"file": "one"}))
	must(w.Store.RefDB.Share(t.Context(), w.Repo.ID, w.Record(topic).Line.Name))
	for standsIn, want := range map[bool]string{true: "[one two]", false: "[]"} {
		w.Repo.TrunkUnsettled = standsIn
		c := w.newClone()
		c.filter = "blob:none"
		if files := fmt.Sprint(w.sentFiles(c.fetchRefs(topic))); files != want {
			t.Errorf("as a stand-in %v, the files sent are %s", standsIn, files)
		}
	}
}

// The twin is the latest line to hold the commit, so the cache names it first.
func TestAWantIsServedFromTheLineThatLastsAsLongAsItsRef(t *testing.T) {
	for _, c := range []struct {
		name, ref        string
		deleted, isLarge bool
	}{
		{name: "a deleted twin", ref: topic, deleted: true},
		{name: "a deleted twin of an unlisted branch", ref: agents + "mine", deleted: true},
		{name: "a stranger's twin in a large clone", ref: topic, isLarge: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 0)
			files := pushtest.Files{"README": "0"}
			if c.isLarge {
				files["bulk"] = noise(2 << 20)
			}
			base := w.commit(trunk, files)
			tip := w.commit(c.ref, pushtest.Files{"notes": "1"}, base)
			w.push(agents+"twin", tip, base)
			if c.deleted {
				w.push(agents+"twin", object.ID{})
			}
			if from := w.servedFrom(tip); from != c.ref {
				t.Errorf("it was served from %s", from)
			}
			w.push(c.ref, object.ID{})
			w.servedFrom(tip) // Any line will do as a last resort.
		})
	}
}

// servedFrom clones a commit that is not trunk's, and returns the ref whose line was read.
func (w *world) servedFrom(tip object.ID) string {
	w.t.Helper()
	served, err := w.fetcher.ServeV2(w.t.Context(), io.Discard, w.request(&protocol.FetchRequest{Wants: []object.ID{tip}, Done: true}))
	if err != nil {
		w.t.Fatal(err)
	}
	return served.OtherLine.Ref
}
