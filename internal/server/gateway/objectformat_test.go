package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
)

// firstPush is a push of a branch that is named for its format, with a commit of so many bytes.
func firstPush(f object.Format, size int) []byte {
	tree, _ := f.Hash(object.TypeTree, nil)
	noise := make([]byte, size/2)
	rand.NewChaCha8([32]byte{}).Read(noise)
	text := fmt.Appendf(nil, "tree %s\nauthor a <a@b> 1 +0000\ncommitter a <a@b> 1 +0000\n\n%x\n", tree, noise)
	commit, _ := f.Hash(object.TypeCommit, text)
	var body bytes.Buffer
	w := protocol.NewWriter(&body)
	(&protocol.PushRequest{
		Updates:      []protocol.Update{{Ref: "refs/heads/" + f.String(), New: commit}},
		Capabilities: protocol.Capabilities{"report-status", "side-band-64k", protocol.FormatCapability(f)},
	}).Write(w)
	w.Send()
	pack := packfile.NewWriter(f, &body, 2)
	pack.Write(packfile.AppendWhole(packfile.AppendWhole(nil, object.TypeCommit, text), object.TypeTree, nil))
	pack.Close()
	return body.Bytes()
}

// newRepo has "demo" name an empty repository with no format, and returns a token for it.
func (s *site) newRepo() (token string) {
	s.editCatalog(func(state *cluster.State) {
		repo := cluster.NewRepo("demo")
		repo.ID, repo.FormatUnsettled, state.LastRepo = 2, true, 2
		state.Repos.Delete("demo")
		state.Repos.Put(&repo)
	})
	return s.Token(auth.Write, func(c *auth.Credential) { c.Repos = []cluster.RepoID{2} })
}

func (s *site) editCatalog(edit func(*cluster.State)) {
	if err := s.Catalog.Update(s.t.Context(), func(state *cluster.State) error { edit(state); return nil }); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) wantFormat(f object.Format, loserWasTold string) {
	s.t.Helper()
	if repo := s.Catalog.State().Repos.Get("demo"); repo.FormatUnsettled || repo.ObjectFormat != f {
		s.t.Errorf("the repository is %+v, and should have %v", repo, f)
	}
	if !strings.Contains(loserWasTold, "object format is "+f.String()) {
		s.t.Errorf("the push of the other format was told %q", loserWasTold)
	}
	var refs []string
	for tip, err := range s.RefDB.ScanTips(s.t.Context(), 2) {
		refs = append(refs, fmt.Sprint(tip.Ref, " ", tip.ID.Format(), " ", err))
	}
	if want := fmt.Sprintf("refs/heads/%v %[1]v <nil>", f); strings.Join(refs, ",") != want {
		s.t.Errorf("its refs are %q", refs)
	}
}

func TestAFirstPushOfSHA256StopsOneOfSHA1ThatIsUnderWay(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		token, slow := s.newRepo(), firstPush(object.SHA1, 8<<20)
		rest, send := io.Pipe()
		told := make(chan string)
		go func() { told <- s.push("ann", token, io.MultiReader(bytes.NewReader(slow[:len(slow)-100]), rest)) }()
		synctest.Wait()
		if got := s.push("bob", token, bytes.NewReader(firstPush(object.SHA256, 10))); got != "ok" {
			t.Errorf("the push of SHA-256 was told %q", got)
		}
		send.Write(slow[len(slow)-100:])
		send.Close()
		s.wantFormat(object.SHA256, <-told)
	})
}

// The catalog may not have been told of a push of SHA-1, and its recovery may undo either choice.
func TestTheRefsTellAFormatThatTheCatalogLacks(t *testing.T) {
	for first, second := range map[object.Format]object.Format{object.SHA1: object.SHA256, object.SHA256: object.SHA1} {
		onSite(t, func(t *testing.T, s *site) {
			token := s.newRepo()
			if got := s.push("ann", token, bytes.NewReader(firstPush(first, 10))); got != "ok" {
				t.Fatalf("the push of %v was told %q", first, got)
			}
			s.editCatalog(func(state *cluster.State) {
				repo := state.Repos.Get("demo")
				repo.ObjectFormat, repo.FormatUnsettled = object.SHA1, true
				if first == object.SHA256 {
					state.RecoveredRepos = state.LastRepo
				}
			})
			s.wantFormat(first, s.push("bob", token, bytes.NewReader(firstPush(second, 10))))
		})
	}
}
