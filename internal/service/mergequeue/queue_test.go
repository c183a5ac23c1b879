package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/timeouts"
)

// gated holds up the first swap until it is opened.
type gated struct {
	refstore.Store
	reached *atomic.Bool
	open    chan struct{}
}

func (g gated) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	g.reached.Store(true)
	<-g.open
	return g.Store.Swap(ctx, txn)
}

func (s *site) awaitQueued(changes int) {
	for ; ; time.Sleep(time.Millisecond) {
		s.lander.queues.mu.Lock()
		now := s.lander.queues.changes
		s.lander.queues.mu.Unlock()
		if now == changes {
			return
		}
	}
}

// together lands a change that adds the file "ahead", and then the requests as one batch, in order. The
// token of each is its index.
func (s *site) together(requests ...push.Request) []push.Result {
	return s.togetherThrough(s.Refs, requests...)
}

func (s *site) togetherThrough(refs refstore.Store, requests ...push.Request) []push.Result {
	gate := gated{refs, new(atomic.Bool), make(chan struct{})}
	slow := s.Gateway(gate, s.Packs)
	s.lander = New(Config{Store: slow.Store, Pusher: slow.Pusher})
	requests = slices.Insert(requests, 0, s.request(s.git.Commit(files{"ahead": "1"}, s.first)))
	results := make([]push.Result, len(requests))
	var clients sync.WaitGroup
	for i, req := range requests {
		req.Pusher, req.User = fmt.Sprint(i-1), "u"
		ctx, spending := budget.Start(s.t.Context(), budget.Request{Caller: admit.Caller{Credential: req.Pusher}, Limits: budget.Push})
		defer spending.End()
		clients.Go(func() { results[i] = s.lander.Land(ctx, req, Terms{}, func() {}) })
		for s.awaitQueued(i + 1); !gate.reached.Load(); {
			time.Sleep(time.Millisecond)
		}
	}
	close(gate.open)
	clients.Wait()
	return results[1:]
}

func TestEachChangeOfABatchIsLoggedUnderItsOwnToken(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.Repo.LogRetention = time.Hour
	results := s.together(s.request(s.git.Commit(files{"a": "1"}, s.first)),
		s.request(s.git.Commit(files{"b": "1"}, s.first)), s.request(s.git.Commit(files{"a": "refused"}, s.first)))
	log, err := reflog.Read(t.Context(), s.Store, s.Repo, pushtest.Trunk, time.Now().Add(time.Hour), 2)
	if err != nil || len(log) != 2 || results[2].Err == nil {
		t.Fatal(log, results, err)
	}
	for i, result := range results[:2] {
		if e := log[1-i]; e.Pusher != fmt.Sprint(i, ":u") || e.Old != result.Old || e.New != result.New {
			t.Errorf("change %d, which was %+v, is logged as %+v", i, result, e)
		}
	}
	if pusher := s.Record(pushtest.Trunk).Pusher; pusher != "1:u" {
		t.Errorf("trunk was last moved by %q", pusher)
	}
}

func TestNoChangeLandsUnderThePushOptionsOfAnother(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	skipped, tested := s.request(s.git.Commit(files{"a": "1"}, s.first)), s.request(s.git.Commit(files{"b": "1"}, s.first))
	skipped.Options, tested.Options = "ci.skip", "ci.full"
	s.together(skipped, tested)
	if options := s.Record(pushtest.Trunk).Options; options != tested.Options {
		t.Errorf("the last change landed with %q", options)
	}
	if options := sharedOptions([]*checks.Change{{Options: "ci.skip\nteam.a"}, {Options: "team.a\nci.full"}}); options != "team.a" {
		t.Errorf("a checked batch lands with %q", options)
	}
}

func TestChangesThatWaitTogetherLandInOrderOfArrival(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	var requests []push.Request
	for i := range 20 {
		requests = append(requests, s.request(s.git.Commit(files{fmt.Sprint(i): "1"}, s.first)))
	}
	results := s.together(requests...)
	for i, result := range results {
		if result.Err != nil || i > 0 && result.Old != results[i-1].New {
			t.Errorf("change %d did not follow the one before it: %+v", i, result)
		}
	}
	if tip := s.Record(pushtest.Trunk).Tip; tip != results[len(results)-1].New {
		t.Errorf("trunk is at %v, which is not the last change", tip)
	}
}

func TestAPatchThatItsOwnBatchTookAndRevertedIsLeftOut(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.together(s.request(s.git.Commit(files{"a": "0"}, s.git.Commit(files{"a": "1"}, s.first))),
		s.request(s.git.Commit(files{"b": "1"}, s.git.Commit(files{"a": "1"}, s.first))))
	s.want(5, files{"a": "0", "ahead": "1", "b": "1"})
}

// nested returns a commit on a parent whose folder "x" has 2^depth files, all with one content. It takes
// three such commits for a merge to visit every one.
func (s *site) nested(depth int, content string, parent object.ID) object.ID {
	tree := s.git.Tree(files{"leaf": content})
	folder := func(names ...string) {
		var data []byte
		for _, name := range names {
			data = object.SHA1.AppendEntry(data, object.TreeEntry{Mode: object.ModeTree, Name: []byte(name), ID: tree})
		}
		tree = s.git.Add(object.TypeTree, data, tree)
	}
	for range depth {
		folder("a", "b")
	}
	folder("x")
	return s.git.CommitTree(tree, parent)
}

// armed returns a site whose trunk has a tree bomb, and the request whose merge sets it off. A push would
// refuse such trees, so they come in as an import's do.
func armed(t *testing.T) (*site, push.Request) {
	s := newSite(t, files{"a": "0"})
	text := "1\n2\n3\n4\n5\n"
	base := s.nested(40, text, s.first)
	ours, theirs := s.nested(40, "first\n"+text, base), s.nested(40, text+"last\n", base)
	rules := s.Repo.Rules
	s.Repo.Rules = nil
	for ref, tip := range map[string]object.ID{pushtest.Trunk: ours, "refs/heads/bomb": theirs} {
		req := s.Request(ref, s.Record(ref).Tip, tip, s.git.Pack(tip, s.first))
		req.Lenient = true
		if err := s.Pusher.Push(t.Context(), req)[0].Err; err != nil {
			t.Fatal(err)
		}
	}
	s.Repo.Rules = rules
	return s, s.Request("refs/for/main", object.ID{}, theirs, nil)
}

// shrink makes the allowances a fraction of what they are, so that spending them is quick.
func shrink(t *testing.T) {
	for _, a := range []*allowance{&usualAllowance, &warmUpAllowance, &largeAllowance} {
		was := *a
		a.workBytes, a.timeout = a.workBytes/16, time.Hour
		t.Cleanup(func() { *a = was })
	}
}

func TestAnExponentialMergeIsRefusedAndTheRestOfItsBatchLands(t *testing.T) {
	shrink(t)
	s, bomb := armed(t)
	results := s.together(s.request(s.git.Commit(files{"b": "1"}, s.first)), bomb, s.request(s.git.Commit(files{"c": "1"}, s.first)))
	if results[0].Err != nil || !errors.Is(results[1].Err, errTooCostly) || results[2].Old != results[0].New {
		t.Errorf("got %+v", results)
	}
}

func TestACredentialsSecondBombNeverEntersTheQueue(t *testing.T) {
	shrink(t)
	s, bomb := armed(t)
	s.lander.Land(t.Context(), bomb, Terms{}, func() {})
	s.lander.queues.changes = 2 * maxQueuedChanges
	if err := s.lander.Land(t.Context(), bomb, Terms{}, func() {}).Err; !errors.Is(err, errTooCostly) {
		t.Errorf("got %v", err)
	}
	s.lander.queues.changes = 0
	s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
}

func TestAMergeThatRunsOutOfTimeIsToBeTriedAgain(t *testing.T) {
	shrink(t)
	s, slow := armed(t)
	largeAllowance.workBytes, largeAllowance.timeout = 1<<60, 0
	warmUpAllowance = largeAllowance
	slow.Recheck = func(context.Context, int64) (*cluster.State, error) { return s.State(), nil }
	for _, required := range [][]cluster.Check{nil, {{Name: "ci"}}} {
		s.Repo.Rules[0].Checks = required
		if err := s.lander.Land(t.Context(), slow, Terms{}, func() {}).Err; push.ReasonOf(err) != push.Busy {
			t.Errorf("with the checks %v it got %v", required, err)
		}
	}
}

func TestAMergeEndsWhenItsSenderLeaves(t *testing.T) {
	was := usualAllowance
	defer func() { usualAllowance = was }()
	usualAllowance.workBytes, usualAllowance.timeout = 1<<60, time.Hour
	s, bomb := armed(t)
	ctx, leave := context.WithCancel(t.Context())
	var client sync.WaitGroup
	client.Go(func() { s.lander.Land(ctx, bomb, Terms{}, func() {}) })
	s.awaitQueued(1)
	time.Sleep(20 * time.Millisecond) // as a rule, time for the merge to start
	leave()
	client.Wait()
	s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase) // The queue is serial, so the merge has ended.
}

func TestALargeChangeLandsAfterTheRestOfItsBatch(t *testing.T) {
	shrink(t)
	s := newSite(t, files{"a": "0"})
	large := files{"large": strings.Repeat("0123456789abcdef", int(usualAllowance.workBytes/8))}
	results := s.together(s.request(s.git.Commit(large, s.first)), s.request(s.git.Commit(files{"b": "1"}, s.first)))
	if results[0].Err != nil || results[1].Err != nil || results[0].Old != results[1].New {
		t.Errorf("got %+v", results)
	}
}

func TestAnOversizedTreeFailsNoOtherChange(t *testing.T) {
	if os.Getenv("COPPICE_LONG") == "" {
		t.Skip("set COPPICE_LONG=1: a tree of 33 MiB is slow under the race detector")
	}
	s := newSite(t, files{"a": "0"})
	blob, wide := s.git.Add(object.TypeBlob, []byte("0")), []byte(nil)
	for i := 0; len(wide) <= 33<<20; i++ {
		wide = object.SHA1.AppendEntry(wide, object.TreeEntry{Mode: object.ModeFile, Name: fmt.Appendf(nil, "%0250d", i), ID: blob})
	}
	oversized := s.git.CommitTree(s.git.Add(object.TypeTree, wide, blob), s.first)
	if results := s.together(s.request(oversized), s.request(s.git.Commit(files{"b": "1"}, s.first))); results[1].Err != nil {
		t.Errorf("got %+v", results)
	}
}

func TestAMergeThatMakesAHarmfulFileFailsAlone(t *testing.T) {
	const start = "[submodule \"x\"]\n\tpath = x\n#\n#\n[other]\n#\n#\n"
	s := newSite(t, files{".gitmodules": start})
	joined := s.git.Commit(files{".gitmodules": strings.Replace(start, "[other]\n", "", 1)}, s.first)
	harmful := s.git.Commit(files{".gitmodules": start + "\turl = -u./payload\n"}, s.first)
	results := s.together(s.request(joined), s.request(harmful), s.request(s.git.Commit(files{"b": "1"}, s.first)))
	if results[0].Err != nil || push.ReasonOf(results[1].Err) != push.BadPack || results[2].Err != nil {
		t.Errorf("got %+v", results)
	}
}

func TestOneCredentialCannotFillTheQueuesForOthers(t *testing.T) {
	qs := &New(Config{}).queues
	join := func(credential string) error {
		c := &change{caller: admit.Caller{Credential: credential}, pack: make([]byte, 1)}
		_, err := qs.join(refstore.Key{Name: credential}, &waiter{change: c})
		return err
	}
	for join("hog") == nil {
	}
	if err := join("other"); err != nil || qs.changes != maxQueuedChanges+1 {
		t.Errorf("with %d queued, another's change got %v", qs.changes, err)
	}
}

func TestAnEditThatIsLandedAndUndoneLandsAgain(t *testing.T) {
	for landedBefore := range 3 {
		s := newSite(t, files{"flag": "off"})
		s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
		var requests []push.Request
		tip := s.first
		for i, flag := range []string{"on", "off", "on"} {
			if tip = s.git.Commit(files{"flag": flag}, tip); i < landedBefore {
				s.land(tip, Rebase)
			} else {
				requests = append(requests, s.request(tip))
			}
		}
		s.together(requests...)
		s.want(6, files{"flag": "on", "ahead": "1", "b": "1"})
	}
}

func batchesLanded() float64 {
	var metric dto.Metric
	swaps.Write(&metric)
	return metric.GetCounter().GetValue()
}

func TestAFullBatchOfSmallChangesLandsInOneSwapHoweverManyPacksTheBranchHas(t *testing.T) {
	was := usualAllowance
	defer func() { usualAllowance = was }()
	usualAllowance.workBytes = 1 << 20
	s := newSite(t, files{"a": "0"})
	for i := range 50 {
		s.land(s.git.Commit(files{fmt.Sprint("earlier/", i): fmt.Sprint(i)}, s.first), Rebase)
	}
	var requests []push.Request
	for i := range maxBatchChanges {
		requests = append(requests, s.request(s.git.Commit(files{fmt.Sprint("later/", i): fmt.Sprint("new ", i)}, s.first)))
	}
	before := batchesLanded()
	for i, result := range s.together(requests...) {
		if result.Err != nil {
			t.Fatalf("change %d: %v", i, result.Err)
		}
	}
	if pushes := batchesLanded() - before; pushes != 2 {
		t.Errorf("the batch and the change ahead of it took %v pushes", pushes)
	}
}

// outOfReach loses every swap but the first, until a moment.
type outOfReach struct {
	refstore.Store
	first *atomic.Bool
	until time.Time
}

func (o outOfReach) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if !o.first.Swap(false) && time.Now().Before(o.until) {
		return 0, refstore.ErrUnknown
	}
	return o.Store.Swap(ctx, txn)
}

func TestAConflictIsNotInDoubtBecauseTheRestOfItsBatchWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, files{"a": "0"})
		refs := outOfReach{s.Refs, new(atomic.Bool), time.Now().Add(timeouts.Resolve + time.Second)}
		refs.first.Store(true)
		results := s.togetherThrough(refs,
			s.request(s.git.Commit(files{"b": "1"}, s.first)), s.request(s.git.Commit(files{"ahead": "2"}, s.first)))
		if results[0].Err != nil || push.ReasonOf(results[1].Err) != push.Conflict {
			t.Errorf("the changes ended in %v and %v", results[0].Err, results[1].Err)
		}
	})
}

// raced calls a function before each swap of a ref, with the record that is to be written.
type raced struct {
	refstore.Store
	before func(*refdb.Record)
}

func (r raced) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if step := txn.Steps[0]; step.Key.Kind == refstore.KindRef {
		if record, err := refdb.Decode(refstore.Entry{Key: step.Key, Version: step.Expect, Value: step.Put}); err == nil {
			r.before(record)
		}
	}
	return r.Store.Swap(ctx, txn)
}

// The branch moves in the time that it takes to merge three changes.
func TestABatchThatKeepsLosingItsRaceShrinksUntilItWins(t *testing.T) {
	const changes, mostRivals = 16, 30
	s := newSite(t, files{"a": "0"})
	var requests []push.Request
	for i := range changes + mostRivals {
		requests = append(requests, s.request(s.git.Commit(files{fmt.Sprint("file", i): fmt.Sprint(i)}, s.first)))
	}
	other, rivals := s.lander, requests[changes:]
	results := s.togetherThrough(raced{s.Refs, func(next *refdb.Record) {
		if next.Line.Len() > s.Record(pushtest.Trunk).Line.Len()+2 && len(rivals) > 0 {
			other.Land(t.Context(), rivals[0], Terms{}, func() {})
			rivals = rivals[1:]
		}
	}}, slices.Clip(requests[:changes])...)
	for i, result := range results {
		if result.Err != nil || i > 0 && result.Old != results[i-1].New {
			t.Fatalf("change %d did not land in its turn: %+v", i, result)
		}
	}
	if lost := mostRivals - len(rivals); lost == 0 || lost > 3 {
		t.Errorf("the queue lost %d races", lost)
	}
}

// Most swaps lose, however few changes they have. To land those one by one would take hundreds.
func TestABatchDoesNotStaySmallIfThatDoesNotHelp(t *testing.T) {
	const changes, lossesPerWin, mostSwaps = maxBatchChanges, 7, 32
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, files{"a": "0"})
		var requests []push.Request
		for i := range changes + mostSwaps {
			requests = append(requests, s.request(s.git.Commit(files{fmt.Sprint("file", i): fmt.Sprint(i)}, s.first)))
		}
		other, rivals, swaps := s.lander, requests[changes:], 0
		results := s.togetherThrough(raced{s.Refs, func(*refdb.Record) {
			time.Sleep(time.Millisecond)
			if swaps%(lossesPerWin+1) != 0 && swaps < mostSwaps {
				other.Land(t.Context(), rivals[swaps], Terms{}, func() {})
			}
			swaps++
		}}, slices.Clip(requests[:changes])...)
		for i, result := range results {
			if result.Err != nil {
				t.Fatalf("change %d did not land: %v", i, result.Err)
			}
		}
		if swaps > mostSwaps+2 {
			t.Errorf("the batch took %d swaps", swaps)
		}
		time.Sleep(time.Minute) // Background work ends.
	})
}

func TestAChangeWaitsForFewOfAnotherCredentialsCostlyOnes(t *testing.T) {
	qs, key := &New(Config{}).queues, refstore.Key{Name: "main"}
	for _, credential := range append(slices.Repeat([]string{"hog"}, 100), "other") {
		if _, err := qs.join(key, &waiter{change: &change{caller: admit.Caller{Credential: credential}, large: true}}); err != nil {
			t.Fatal(err)
		}
	}
	ahead := 0
	for qs.next(key)[0].caller.Credential == "hog" {
		ahead++
	}
	if ahead > 1 {
		t.Errorf("it waited for %d costly changes", ahead)
	}
}

func TestACredentialsCostlyChangesKeepTheirOrderAndAreNotStarvedByNewcomers(t *testing.T) {
	qs, key := &New(Config{}).queues, refstore.Key{Name: "main"}
	join := func(credential string) *waiter {
		w := &waiter{change: &change{caller: admit.Caller{Credential: credential}, large: true}}
		if _, err := qs.join(key, w); err != nil {
			t.Fatal(err)
		}
		return w
	}
	own := []*waiter{join("fleet"), join("fleet"), join("fleet")}
	var taken []*waiter
	for i := range 8 {
		join(fmt.Sprint("newcomer", i))
		if w := qs.next(key)[0]; w.caller.Credential == "fleet" {
			taken = append(taken, w)
		}
	}
	if !slices.Equal(taken, own) {
		t.Errorf("%d of its %d changes were taken, or not in order", len(taken), len(own))
	}
}
