package gateway_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

var haveLine = regexp.MustCompile(`([0-9a-f]{40}) (\.have[.\d]*)`)

func TestALibraryThatKeepsOneIDForEachNameLearnsEveryHave(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip := s.First
		advance := func() {
			for i := range 20 {
				old := tip
				tip = s.Client.Commit(pushtest.Files{"file": fmt.Sprint(i)}, old)
				s.Cluster.Push(pushtest.Trunk, tip, s.Client.Pack(tip, old))
			}
		}
		advance()
		cloned := tip
		s.command((&protocol.FetchRequest{Wants: []object.ID{cloned}, Done: true}).Write)
		advance()
		read := func(agent string) (all []string, byName map[string]string) {
			_, text := s.do("reader", s.writer, advertisePush, nil, "User-Agent", agent)
			byName = map[string]string{}
			for _, line := range haveLine.FindAllStringSubmatch(text, -1) {
				all, byName[line[2]] = append(all, line[1]), line[1]
			}
			return all, byName
		}
		haves, byName := read("git/2.56.0")
		if len(haves) < 4 || len(byName) != 1 || byName[".have"] != cloned.String() {
			t.Errorf("Git, which cloned %s, is shown %v, or by name %v", cloned, haves, byName)
		}
		for _, agent := range []string{"go-git/5.x", "git/1.0", "git/dulwich/1.2.17"} {
			_, byName := read(agent)
			for _, id := range byName {
				haves = slices.DeleteFunc(haves, func(have string) bool { return have == id })
			}
			if len(haves) > 0 {
				t.Errorf("%s does not learn of %v", agent, haves)
			}
			haves, _ = read("git/2.56.0")
		}
	})
}

// libgit2 takes such a line only if the id ends the packet.
func TestTheLinesOfAShallowBoundaryEndWithTheirIDs(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip := s.Client.Commit(pushtest.Files{"file": "2"}, s.First)
		s.Cluster.Push(pushtest.Trunk, tip, s.Client.Pack(tip, s.First))
		request := fmt.Sprintf("0032want %s\n0035shallow %[1]s\n000ddeepen 2\n0000", tip)
		_, answer := s.do("reader", s.writer, uploadPack, strings.NewReader(request))
		if want := fmt.Sprintf("0034shallow %s0036unshallow %s0000", s.First, tip); answer != want {
			t.Errorf("the answer was %q, and not %q", answer, want)
		}
	})
}
