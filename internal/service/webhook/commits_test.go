package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// history is a repository with one commit on trunk.
type history struct {
	*pushtest.Cluster
	t     *testing.T
	git   *pushtest.Client
	first object.ID
}

func newHistory(t *testing.T) history {
	h := history{Cluster: pushtest.NewCluster(t), t: t, git: pushtest.NewClient()}
	h.first = h.git.Commit(pushtest.Files{"a": "1"})
	h.push(pushtest.Trunk, h.first)
	return h
}

func (h history) push(ref string, tip object.ID, haves ...object.ID) event {
	h.Push(ref, tip, h.git.Pack(tip, haves...))
	events := h.events()
	return events[len(events)-1]
}

// events returns those since the last call.
func (h history) events() []event {
	var events []event
	h.Refs.Consume(refstore.Consumer{Name: Consumer, Take: func(_ context.Context, b refstore.Batch) (err error) {
		events, err = eventsOf(h.Repo.ID, b)
		return err
	}})
	if err := h.Refs.AwaitConsumer(h.t.Context(), Consumer); err != nil {
		h.t.Fatal(err)
	}
	return events
}

// saying returns a commit on the first, with an author's name and all that follows the committer.
func (h history) saying(author, rest string) object.ID {
	tree := h.git.Tree(pushtest.Files{"a": "2"})
	text := fmt.Appendf(nil, "tree %s\nparent %s\nauthor %s <a> 1 +0000\ncommitter c <c> 2 +0000\n%s", tree, h.first, author, rest)
	return h.git.Add(object.TypeCommit, text, tree, h.first)
}

type body struct {
	github.PushEvent
	MergeGroup  github.MergeGroup `json:"merge_group"`
	Truncated   bool
	PushOptions []string `json:"push_options"`
}

func (h history) bodyOf(e event) (b body) {
	text, err := payload(h.t.Context(), h.Store.NewReader(h.Repo), "", e, true)
	if err != nil || json.Unmarshal(text, &b) != nil {
		h.t.Fatal(err, string(text))
	}
	return b
}

func TestAPushIsDescribedWholeOrMarkedAsTruncated(t *testing.T) {
	h, long, many := newHistory(t), strings.Repeat("日", 6000), pushtest.Files{}
	for i, c := range []struct {
		author, rest, want string
		truncated          bool
	}{
		{"Zo\xeb", "encoding ISO-8859-1\n\ncaf\xe9\n", "Zoë: café", false},
		{"a", "\n" + long[:16383] + "x\n", "a: " + long[:16383] + "x", false},
		{"a", "\n" + long, "a: " + long[:16383], true},
		{long, "\nm", long[:16383] + ": m", true},
	} {
		b := h.bodyOf(h.push(fmt.Sprint("refs/heads/b", i), h.saying(c.author, c.rest), h.first))
		if got := b.HeadCommit.Author.GetName() + ": " + b.HeadCommit.GetMessage(); got != c.want || b.Truncated != c.truncated {
			t.Errorf("commit %d gives %d bytes, %.20q; truncated: %v", i, len(got), got, b.Truncated)
		}
	}
	for _, files := range []int{maxFiles, maxFiles + 1} {
		for i := range files {
			many[fmt.Sprint(i/50, "/", i)] = "1"
		}
		b := h.bodyOf(h.push(fmt.Sprint("refs/heads/b", files), h.git.Commit(many, h.first), h.first))
		if len(b.HeadCommit.Added) != maxFiles || b.Truncated != (files > maxFiles) {
			t.Errorf("of %d files it lists %d; truncated: %v", files, len(b.HeadCommit.Added), b.Truncated)
		}
	}
}

func TestAPushSaysTheSameOnceTrunkHasTakenItsCommits(t *testing.T) {
	h := newHistory(t)
	tip := h.git.Commit(pushtest.Files{"c": "1"}, h.git.Commit(pushtest.Files{"b": "1"}, h.first))
	e := h.push("refs/heads/topic", tip, h.first)
	early := h.bodyOf(e)
	h.push(pushtest.Trunk, tip, h.first)
	if late := h.bodyOf(e); len(early.Commits) != 2 || !early.HeadCommit.GetDistinct() || late.String() != early.String() {
		t.Errorf("it said %v, and later %v", early, late)
	}
	for name, haves := range map[string][]object.ID{"knowing": {tip}, "sending-all-again": nil} {
		if b := h.bodyOf(h.push("refs/heads/"+name, tip, haves...)); len(b.Commits) > 0 || b.HeadCommit.GetDistinct() {
			t.Errorf("a branch at trunk's tip says %v", b)
		}
	}
}

func TestANewBranchListsNothingThatTrunkHadWhereverItIsStored(t *testing.T) {
	h := newHistory(t)
	h.Repo.LogRetention = time.Hour
	landed := h.git.Commit(pushtest.Files{"b": "1"}, h.first)
	own := h.git.Commit(pushtest.Files{"c": "1"}, landed)
	e := h.push("refs/heads/topic", own, h.first) // as through a node whose copy of trunk is stale
	h.push(pushtest.Trunk, landed, h.first)
	time.Sleep(2 * time.Millisecond)
	e.time = clock.Now()
	time.Sleep(2 * time.Millisecond)
	for moves, tip := 0, own; moves < 20; moves++ {
		if b := h.bodyOf(e); len(b.Commits) != 1 || !b.HeadCommit.GetDistinct() {
			t.Fatalf("after %d moves of trunk it lists %v", moves, b.Commits)
		}
		tip = h.git.Commit(pushtest.Files{"d": fmt.Sprint(moves)}, tip)
		h.push(pushtest.Trunk, tip, landed)
	}
}

func TestABranchListsNothingOfTheTrunkThatTheSamePushChose(t *testing.T) {
	const topic, master = "refs/heads/feature", "refs/heads/master"
	for _, trunk := range []string{master, "refs/heads/a-stand-in", "refs/heads/1.x"} {
		h := history{Cluster: pushtest.NewCluster(t), t: t, git: pushtest.NewClient()}
		h.Repo.TrunkUnsettled = true
		base := h.git.Commit(pushtest.Files{"a": "1"})
		own := h.git.Commit(pushtest.Files{"b": "1"}, base)
		req := h.Request(topic, object.ID{}, own, h.git.Pack(own))
		req.Commands, req.ChoosesTrunk = append(req.Commands, protocol.Update{Ref: trunk, New: base}), true
		slices.SortFunc(req.Commands, func(a, b protocol.Update) int { return strings.Compare(a.Ref, b.Ref) })
		for _, result := range h.Pusher.Push(t.Context(), req) {
			if result.Err != nil {
				t.Fatal(result.Err)
			}
		}
		events := h.events()
		if len(events) != 2 {
			t.Fatalf("got %v", events)
		}
		eachListsItsOwn := func() {
			for _, e := range events {
				if b := h.bodyOf(e); len(b.Commits) != 1 || b.Truncated {
					t.Errorf("while trunk is %s, %s lists %d commits; truncated: %v", h.Repo.Trunk, e.ref, len(b.Commits), b.Truncated)
				}
				if told := slices.DeleteFunc(strings.Fields(e.options), refdb.IsMark); len(told) > 0 {
					t.Errorf("a webhook would be told of the options %q", told)
				}
			}
		}
		eachListsItsOwn() // as when events are sent before the push has ended
		if err := h.Repo.TakeTrunk(trunk); err != nil {
			t.Fatal(err)
		}
		eachListsItsOwn()
	}
}

func TestWithNoRefLogANewBranchListsNothingThatTrunkHad(t *testing.T) {
	h := newHistory(t)
	h.Repo.LogRetention, h.Repo.Webhooks = 0, []cluster.Webhook{{ID: "h"}}
	landed := h.git.Commit(pushtest.Files{"b": "1"}, h.first)
	own := h.git.Commit(pushtest.Files{"c": "1"}, landed)
	stale := h
	stale.Cluster = h.Gateway(h.Refs, h.Packs)
	stale.Push("refs/heads/earlier", h.first, nil)
	h.push(pushtest.Trunk, landed, h.first)
	e := stale.push("refs/heads/topic", own, h.first)
	h.push(pushtest.Trunk, own, landed)
	if b := h.bodyOf(e); len(b.Commits) != 1 || !b.HeadCommit.GetDistinct() || b.Truncated {
		t.Errorf("it lists %d commits; truncated: %v", len(b.Commits), b.Truncated)
	}
}

func TestWithNoRefLogANewBranchListsNothingThatTrunkHadBorrowed(t *testing.T) {
	h := newHistory(t)
	h.Repo.LogRetention = 0
	h.push("refs/heads/renamed", h.first, h.first)
	h.Repo.Trunk, h.Repo.FormerTrunks = "refs/heads/renamed", []string{pushtest.Trunk}
	e := h.push("refs/heads/topic", h.git.Commit(pushtest.Files{"b": "1"}, h.first), h.first)
	h.push(h.Repo.Trunk, h.git.Commit(pushtest.Files{"c": "1"}, h.first), h.first)
	if b := h.bodyOf(e); len(b.Commits) != 1 {
		t.Errorf("it lists %d commits", len(b.Commits))
	}
}

// trunkless is a ref store in which trunk cannot be read, while it is down.
type trunkless struct {
	refstore.Store
	down atomic.Bool
}

func (s *trunkless) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, q := range queries {
		if s.down.Load() && q.Key.Name == pushtest.Trunk {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func TestWithNoRefLogANewBranchThatCouldNotReadTrunkIsTruncated(t *testing.T) {
	h := newHistory(t)
	h.Repo.LogRetention, h.Repo.Webhooks = 0, []cluster.Webhook{{ID: "h"}}
	landed := h.git.Commit(pushtest.Files{"b": "1"}, h.first)
	stale, refs := h, &trunkless{Store: h.Refs}
	stale.Cluster = h.Gateway(refs, h.Packs)
	stale.Push("refs/heads/earlier", h.first, nil)
	refs.down.Store(true)
	h.push(pushtest.Trunk, landed, h.first)
	e := stale.push("refs/heads/topic", h.git.Commit(pushtest.Files{"c": "1"}, landed), h.first)
	h.push(pushtest.Trunk, h.git.Commit(pushtest.Files{"d": "1"}, landed), landed)
	if b := h.bodyOf(e); len(b.Commits) != 1 || !b.Truncated || len(b.PushOptions) > 0 {
		t.Errorf("it lists %d commits, with the options %q; truncated: %v", len(b.Commits), b.PushOptions, b.Truncated)
	}
}

func TestWithNoRefLogNothingThatAnOldBranchTakesFromTrunkIsDistinct(t *testing.T) {
	for _, c := range []struct{ addsOwn, down bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		h := newHistory(t)
		h.Repo.LogRetention, h.Repo.Webhooks = 0, []cluster.Webhook{{ID: "h"}}
		landed := h.git.Commit(pushtest.Files{"b": "1"}, h.first)
		stale, refs, tip := h, &trunkless{Store: h.Refs}, landed
		if c.addsOwn {
			tip = h.git.Commit(pushtest.Files{"c": "1"}, landed)
		}
		stale.Cluster = h.Gateway(refs, h.Packs)
		stale.Push("refs/heads/topic", h.first, nil)
		refs.down.Store(c.down)
		h.push(pushtest.Trunk, landed, h.first)
		e := stale.push("refs/heads/topic", tip, h.first)
		h.push(pushtest.Trunk, h.git.Commit(pushtest.Files{"d": "1"}, landed), landed)
		b := h.bodyOf(e)
		if len(b.Commits) == 0 || b.Commits[0].GetDistinct() || b.HeadCommit.GetDistinct() != c.addsOwn || b.Truncated != c.down {
			t.Errorf("%+v: it lists %v; truncated: %v", c, b.Commits, b.Truncated)
		}
	}
}

func TestAnEventGoesByTheTrunkOfItsOwnTime(t *testing.T) {
	for _, successor := range []string{"refs/heads/copy", "refs/heads/behind"} {
		h := newHistory(t)
		h.push("refs/heads/behind", h.first, h.first)
		tip := h.git.Commit(pushtest.Files{"b": "1"}, h.first)
		h.push(pushtest.Trunk, tip, h.first)
		time.Sleep(2 * time.Millisecond)
		copied, topic := h.push("refs/heads/copy", tip, tip), h.push("refs/heads/topic", h.git.Commit(pushtest.Files{"c": "1"}, tip), tip)
		h.Repo.EndTrunkTerm(clock.Now())
		h.Repo.Trunk, h.Repo.FormerTrunks, h.Repo.Rules = successor, []string{pushtest.Trunk}, nil
		for _, deleted := range []bool{false, true} {
			if deleted {
				h.Push(pushtest.Trunk, object.ID{}, nil)
			}
			for want, e := range []event{copied, topic} {
				if b := h.bodyOf(e); b.Truncated != deleted || !deleted && len(b.Commits) != want {
					t.Errorf("under %s, %s lists %d commits; deleted: %v, truncated: %v", successor, e.ref, len(b.Commits), deleted, b.Truncated)
				}
			}
		}
	}
}

func TestAMergeGroupDescribesItsCandidate(t *testing.T) {
	h := newHistory(t)
	there := h.saying("Ann", "\nchange\n")
	h.push("refs/heads/candidate", there, h.first)
	for id, want := range map[object.ID]string{there: "Ann change false", {1}: "  true"} {
		change := &checks.Change{Branch: pushtest.Trunk, Candidate: &checks.Candidate{Commit: id}}
		b := h.bodyOf(queueEvents([]checks.Event{checks.EventCandidate}, change, time.Now())[0])
		head := b.MergeGroup.GetHeadCommit()
		if got := fmt.Sprintf("%s %s %v", head.GetAuthor().GetName(), head.GetMessage(), b.Truncated); head == nil || got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAMergeGroupIsHeardByThePrefixOfItsBranchOrOfItsCandidate(t *testing.T) {
	h, hears := newHistory(t), map[string]int{"refs/heads/main": 1, "refs/queue/": 1, "refs/queue/other/": 0}
	for prefix := range hears {
		hook := cluster.Webhook{ID: fmt.Sprint(len(prefix)), Events: []string{cluster.EventMergeGroup}, Prefixes: []string{prefix}}
		h.Repo.Webhooks = append(h.Repo.Webhooks, hook)
	}
	h.Refs.Consume(refstore.Consumer{Name: Consumer, Take: func(ctx context.Context, b refstore.Batch) error {
		return Enqueue(ctx, h.Store.RefDB, h.State(), b)
	}})
	q := checks.Queue{DB: h.Store.RefDB, Repo: h.Repo.ID, Branch: pushtest.Trunk}
	change := &checks.Change{Branch: q.Branch, Stage: checks.Waiting, Candidate: &checks.Candidate{Ref: "refs/queue/main/1"}}
	if err := errors.Join(q.Admit(t.Context(), change), h.Refs.AwaitConsumer(t.Context(), Consumer)); err != nil {
		t.Fatal(err)
	}
	for _, hook := range h.Repo.Webhooks {
		if report, err := ReportOn(t.Context(), h.Store.RefDB, h.Repo.ID, hook.ID); err != nil || report.Waiting != hears[hook.Prefixes[0]] {
			t.Errorf("%d events wait for %v: %v", report.Waiting, hook.Prefixes, err)
		}
	}
}
