package gateway_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// command sends one command of version 2, and returns the answer.
func (s *site) command(write func(*protocol.Writer)) string {
	var body bytes.Buffer
	w := protocol.NewWriter(&body)
	write(w)
	w.Send()
	_, answer := s.do("reader", s.writer, uploadPack, &body, "Git-Protocol", "version=2")
	return answer
}

func TestAFetchOfWhatWasJustListedByNameReadsAtMostOneRecord(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		c := s.Cluster
		for branch, wantReads := range map[string]int{"topic": 1, "main": 0} {
			tip := s.Client.Commit(pushtest.Files{"file": branch}, s.First)
			c.Push("refs/heads/"+branch, tip, s.Client.Pack(tip, s.First))
			listing := protocol.LsRefsRequest{Prefixes: []string{
				branch, "refs/" + branch, "refs/tags/" + branch, "refs/heads/" + branch,
				"refs/remotes/" + branch, "refs/remotes/" + branch + "/HEAD",
			}}
			s.command(func(w *protocol.Writer) { listing.Write(w, nil) })

			refs, lookups := c.Refs.Counts(), c.Cache.Counts()
			fetch := protocol.FetchRequest{Wants: []object.ID{tip}, Haves: []object.ID{s.First}, NoProgress: true}
			if answer := s.command(fetch.Write); !strings.Contains(answer, "PACK") {
				t.Fatalf("the answer for %s was %q", branch, answer)
			}
			reads, lists := c.Refs.Counts().Reads-refs.Reads, c.Refs.Counts().Lists-refs.Lists
			if gets := c.Cache.Counts().Gets - lookups.Gets; reads != wantReads || lists+gets > 0 {
				t.Errorf("%s took %d reads, %d listings and %d lookups in the cache", branch, reads, lists, gets)
			}
		}
	})
}

func TestAFloodOfExclusionsIsRefusedBeforeAnythingIsRead(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		flood := protocol.FetchRequest{Wants: []object.ID{s.First}, DeepenNot: slices.Repeat([]string{"main"}, 50_000)}
		before := s.Cluster.Refs.Counts()
		if answer := s.command(flood.Write); !strings.Contains(answer, "at most 256") || s.Cluster.Refs.Counts() != before {
			t.Errorf("after %d reads the answer was %.100q", s.Cluster.Refs.Counts().Reads-before.Reads, answer)
		}
	})
}

// Names become keys, which are copied into batches that other requests share.
func TestANameThatIsTooLongForAnyRefIsNotExcludedAndListsNothing(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		name := "refs/heads/" + strings.Repeat("n", 64_000)
		fetch := protocol.FetchRequest{Wants: []object.ID{s.First}, DeepenNot: []string{name}}
		before := s.Cluster.Refs.Counts()
		if answer := s.command(fetch.Write); !strings.Contains(answer, "at most 512 bytes") || s.Cluster.Refs.Counts() != before {
			t.Errorf("after %d reads the answer was %.100q", s.Cluster.Refs.Counts().Reads-before.Reads, answer)
		}
		listing := protocol.LsRefsRequest{Prefixes: []string{name}}
		if answer := s.command(func(w *protocol.Writer) { listing.Write(w, nil) }); answer != "0000" {
			t.Errorf("the listing was %.100q", answer)
		}
	})
}
