package push_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

var (
	smallFiles = cluster.ContentRule{ID: "1", Name: "small", MaxFileBytes: 10_000}
	noSecrets  = cluster.ContentRule{ID: "2", Name: "no-secrets", Secrets: true}
	fixedDocs  = cluster.ContentRule{ID: "3", Name: "docs", DenyPaths: []string{"docs/**"}}
)

// fakeToken is put together here, so that this file has no secret.
func fakeToken(n int) string { return fmt.Sprintf("ghp_%x", sha256.Sum224([]byte{byte(n)})) }

func wantRule(t *testing.T, err error, rule cluster.ContentRule) {
	t.Helper()
	wantRefusal(t, err, push.Rule)
	if !strings.HasPrefix(err.Error(), fmt.Sprintf("rule %q: ", rule.Name)) {
		t.Fatalf("got %v, want a refusal by %s", err, rule.Name)
	}
}

func TestOnlyWhatIsNewToAFileIsASecret(t *testing.T) {
	c, git, first := start(t)
	old := git.Commit(Files{"keys": fakeToken(1), "large": strings.Repeat("x", 10_001)}, first)
	c.Push(Trunk, old, git.Pack(old, first))
	c.Repo.ContentRules = []cluster.ContentRule{smallFiles, noSecrets}

	kept := git.Commit(Files{"keys": "a\n" + fakeToken(1), "large": "", "moved": strings.Repeat("x", 10_001)}, old)
	c.Push(topic, kept, git.Pack(kept, old))
	packs := len(c.Packs.Names())
	for _, change := range []Files{{"keys": fakeToken(1) + "\n" + fakeToken(2)}, {"copy": fakeToken(1)}, {fakeToken(3) + "/a": fakeToken(3)}} {
		tip := git.Commit(change, kept)
		err := c.Try(topic, tip, git.Pack(tip, kept))
		if wantRule(t, err, noSecrets); strings.Contains(err.Error(), "ghp_") {
			t.Errorf("the refusal has the secret: %v", err)
		}
	}
	if len(c.Packs.Names()) != packs {
		t.Error("a refused pack was stored")
	}
}

func TestASubmoduleDoesNotVouchForTheBlobThatHasItsID(t *testing.T) {
	c, git, first := start(t)
	c.Repo.ContentRules = []cluster.ContentRule{smallFiles}
	large := git.Add(object.TypeBlob, make([]byte, 10_001))
	as := func(mode object.Mode, parent object.ID, links ...object.ID) object.ID {
		return git.CommitTree(git.Add(object.TypeTree, object.SHA1.AppendEntry(nil, object.TreeEntry{Mode: mode, Name: []byte("a"), ID: large}), links...), parent)
	}
	tip := as(object.ModeFile, as(object.ModeSubmodule, first), large)
	wantRule(t, c.Try(topic, tip, git.Pack(tip, first)), smallFiles)
}

func TestARefThatLeadsToNoCommitIsJudgedToo(t *testing.T) {
	c, git, _ := start(t)
	c.Repo.ContentRules = []cluster.ContentRule{noSecrets}
	blob, tree := git.Add(object.TypeBlob, []byte(fakeToken(1))), git.Tree(Files{"a/b": fakeToken(2)})
	harmless := git.Tree(Files{"a": "a"})
	for _, tip := range []object.ID{blob, tree, git.Tag("t", git.Tag("t", blob)), git.Tag("t", tree), git.Tag(fakeToken(3), harmless)} {
		wantRule(t, c.Try("refs/tags/t", tip, git.Pack(tip)), noSecrets)
	}
	tag := git.Tag("t", harmless)
	c.Push("refs/tags/t", tag, git.Pack(tag))
}

func TestToMergeTrunkChangesNothingThoughThisNodeHasAnOldRecordOfIt(t *testing.T) {
	c, git, first := start(t)
	own := edits(git, first, "src/a", 1)
	c.Push(topic, own, git.Pack(own, first))
	trunk := edits(git, first, "docs/c", 2)
	c.Gateway(c.Refs, c.Packs).Push(Trunk, trunk, git.Pack(trunk, first))
	c.Repo.ContentRules, c.Repo.Rules = []cluster.ContentRule{fixedDocs}, cluster.NewRepo("").Rules

	merged := git.Commit(Files{"src/a": "both"}, trunk, own)
	c.Push(topic, merged, git.Pack(merged, own))
	undone := git.Commit(Files{"docs/c": "c"}, merged, first)
	wantRule(t, c.Try(topic, undone, git.Pack(undone, merged)), fixedDocs)
}

func TestWhatHasJustBeenForcedOffTrunkIsNoLongerExcused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // No time passes, so this node's record of trunk stays young.
		c, git, first := start(t)
		dropped := edits(git, first, "docs/c", 1)
		c.Push(Trunk, dropped, git.Pack(dropped, first))
		c.Gateway(c.Refs, c.Packs).Push(Trunk, first, nil)
		c.Repo.ContentRules = []cluster.ContentRule{fixedDocs}
		wantRule(t, c.Try(topic, dropped, nil), fixedDocs)
	})
}

func TestARuleThatIsAddedInMidPushBindsIt(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		c, git, first := start(t)
		gateway := c.Gateway(c.Refs, c.Packs)
		if forwarded {
			connect(t, gateway, c)
		}
		before := *c.Repo
		c.Repo.ContentRules = []cluster.ContentRule{fixedDocs}
		try := func(path string) error {
			tip := edits(git, first, path, 1)
			req := c.Request(topic, zero, tip, git.Pack(tip, first))
			req.Repo, req.Recheck = &before, func(context.Context, int64) (*cluster.State, error) { return c.State(), nil }
			return gateway.Pusher.Push(t.Context(), req)[0].Err
		}
		wantRule(t, try("docs/c"), fixedDocs)
		if err := try("src/a"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALeaderJudgesWhatIsForwarded(t *testing.T) {
	leader, git, first := start(t)
	gateway := leader.Gateway(leader.Refs, leader.Packs)
	connect(t, gateway, leader)
	leader.Repo.ContentRules = []cluster.ContentRule{fixedDocs}
	tip := edits(git, first, "docs/c", 1)
	wantRule(t, gateway.Try(topic, tip, git.Pack(tip, first)), fixedDocs)
}

func TestAnUpdateThatIsTooLongToJudgeIsRefusedUnlessTheRuleOnlyLogs(t *testing.T) {
	c, git, first := start(t)
	tip, tree := first, git.Tree(Files{"a": "a"})
	for range 10_001 {
		tip = git.CommitTree(tree, tip)
	}
	messages := cluster.ContentRule{Name: "messages", Message: "^Change"}
	c.Repo.ContentRules = []cluster.ContentRule{messages}
	c.Push(topic, tip, git.Pack(tip, first)) // What is sent has no such bound.
	wantRule(t, c.Try("refs/heads/copy", tip, nil), messages)
	c.Repo.ContentRules[0].LogOnly = true
	c.Push("refs/heads/copy", tip, nil)
}

func TestTheOperatorsServiceIsAskedOnceAndFailsClosed(t *testing.T) {
	c, git, first := start(t)
	gateway := c.Gateway(c.Refs, c.Packs)
	connect(t, gateway, c)
	var status atomic.Int64
	questions := make(chan rules.Question, 16)
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mac := hmac.New(sha256.New, []byte("s"))
		mac.Write(body)
		var q rules.Question
		if json.Unmarshal(body, &q) != nil || r.Header.Get("X-Hub-Signature-256") != "sha256="+hex.EncodeToString(mac.Sum(nil)) {
			t.Errorf("the service was sent %s, with %v", body, r.Header)
		}
		questions <- q
		http.Error(w, "not on a Friday", int(status.Load()))
	}))
	defer service.Close()
	rule := cluster.ContentRule{ID: "4", Name: "ours", Ask: cluster.Webhook{URL: service.URL + "/private", Secret: "s"}}
	c.Repo.ContentRules = []cluster.ContentRule{rule, noSecrets}
	tip := git.Commit(Files{"docs/c": ""}, edits(git, first, "src/a", 1))
	try := func(answer int, tip object.ID) error {
		t.Helper()
		status.Store(int64(answer))
		req, steppedAside := c.Request(topic, c.Record(topic).Tip, tip, git.Pack(tip, first)), false
		req.AwaitService = func(context.Context) error { steppedAside = len(questions) == 0; return nil }
		err := gateway.Pusher.Push(t.Context(), req)[0].Err
		if len(questions) != 1 || !steppedAside {
			t.Fatalf("it was asked %d times, and the push ended with %v", len(questions), err)
		}
		q := <-questions
		isWhole := len(q.Commits) == 2 && q.Commits[1].Author.Email == "a@example.com" && slices.Equal(q.Paths, []string{"docs/c", "src/a"})
		if q.Rule != rule.Name || q.Ref != topic || q.After != tip || isWhole == tip.IsZero() {
			t.Errorf("it was asked %+v", q)
		}
		return err
	}
	err := try(http.StatusForbidden, tip)
	if wantRule(t, err, rule); !strings.Contains(err.Error(), "not on a Friday") {
		t.Errorf("the refusal lacks the service's reason: %v", err)
	}
	wantRefusal(t, try(http.StatusInternalServerError, tip), push.Busy)
	wantRefusal(t, try(http.StatusFound, tip), push.Busy)
	if err := try(http.StatusOK, tip); err != nil {
		t.Fatal(err)
	}
	wantRule(t, try(http.StatusForbidden, zero), rule)

	leak := git.Commit(Files{"key": fakeToken(1)}, tip)
	if wantRule(t, gateway.Try(topic, leak, git.Pack(leak, tip)), noSecrets); len(questions) > 0 {
		t.Error("the service was sent a secret that another rule refuses")
	}
	service.Close()
	next := edits(git, tip, "src/a", 1)
	err = gateway.Try(topic, next, git.Pack(next, tip))
	if wantRefusal(t, err, push.Busy); !strings.Contains(err.Error(), `rule "ours"`) || strings.Contains(err.Error(), "private") {
		t.Errorf("with no service, the refusal is %v", err)
	}
	c.Repo.ContentRules[0].LogOnly = true
	gateway.Push(topic, next, git.Pack(next, tip))
}

// wideTree is a tree of folders of folders of files, which it edits without making the whole again.
type wideTree struct {
	git    *Client
	fanOut int
	top    []object.TreeEntry
	// middle and bottom have the entries of the first folder at those depths.
	middle, bottom []object.TreeEntry
}

func (w *wideTree) add(entries []object.TreeEntry) object.ID {
	var data []byte
	var links []object.ID
	for _, e := range entries {
		data, links = object.SHA1.AppendEntry(data, e), append(links, e.ID)
	}
	return w.git.Add(object.TypeTree, data, links...)
}

func (w *wideTree) fill(mode object.Mode, child func(i int) object.ID) (entries []object.TreeEntry) {
	for i := range w.fanOut {
		entries = append(entries, object.TreeEntry{Mode: mode, Name: fmt.Appendf(nil, "%03d", i), ID: child(i)})
	}
	return entries
}

func newWideTree(git *Client, fanOut int) *wideTree {
	w := &wideTree{git: git, fanOut: fanOut}
	w.top = w.fill(object.ModeTree, func(i int) object.ID {
		middle := w.fill(object.ModeTree, func(j int) object.ID {
			bottom := w.fill(object.ModeFile, func(k int) object.ID { return git.Add(object.TypeBlob, fmt.Append(nil, i, j, k)) })
			if i+j == 0 {
				w.bottom = bottom
			}
			return w.add(bottom)
		})
		if i == 0 {
			w.middle = middle
		}
		return w.add(middle)
	})
	return w
}

// commit changes four files of 16 KiB, and returns a pack of about 20 KiB.
func (w *wideTree) commit(parent object.ID, n int) (object.ID, []byte) {
	var made []object.ID
	for i := range 4 {
		var text []byte
		for len(text) < 16<<10 {
			sum := sha256.Sum256(fmt.Append(nil, n, i, len(text)))
			text = fmt.Appendf(text, "\tif err := task_%x(ctx, s.store); err != nil {\n", sum[:10])
		}
		w.bottom[i].ID = w.git.Add(object.TypeBlob, text)
		made = append(made, w.bottom[i].ID)
	}
	w.middle[0].ID = w.add(w.bottom)
	w.top[0].ID = w.add(w.middle)
	tree := w.add(w.top)
	tip := w.git.CommitTree(tree, parent)
	return tip, w.git.PackOf(append(made, w.middle[0].ID, w.top[0].ID, tree, tip)...)
}

// startWide returns a function that prepares the next push to a branch, in a repository that has the cube of fanOut files.
// That returns one which makes it, and says how much work it was.
func startWide(tb testing.TB, fanOut int) (*Cluster, func() func() int64) {
	c, git := NewCluster(tb), NewClient()
	c.Repo.Rules = cluster.NewRepo("").Rules
	w := newWideTree(git, fanOut)
	first := git.CommitTree(w.add(w.top))
	c.Push(Trunk, first, git.Pack(first))
	const pushesToABranch = 4 // No worker compacts a line here.
	var old object.ID
	pushes := 0
	return c, func() func() int64 {
		if pushes%pushesToABranch == 0 {
			old = zero
		}
		tip, pack := w.commit(cmp.Or(old, first), pushes)
		req := c.Request(fmt.Sprint(topic, pushes/pushesToABranch), old, tip, pack)
		old, pushes = tip, pushes+1
		return func() int64 {
			ctx, spending := budget.Start(tb.Context(), budget.Request{Limits: budget.Push})
			defer spending.End()
			if err := c.Pusher.Push(ctx, req)[0].Err; err != nil {
				tb.Fatal(err)
			}
			return budget.Worked(ctx)
		}
	}
}

var usualRules = []cluster.ContentRule{{Name: "small", MaxFileBytes: 10 << 20}, noSecrets, {Name: "ci", DenyPaths: []string{".github/**", "**/*.pem"}}}

func TestRulesCostWhatTheChangeDoesAndNotWhatTheTreeWould(t *testing.T) {
	const changeBytes = 4 * 16 << 10
	for _, fanOut := range []int{4, 24} {
		c, next := startWide(t, fanOut)
		c.Repo.ContentRules = usualRules
		next()()
		with := next()()
		c.Repo.ContentRules = nil
		if more := with - next()(); more < changeBytes || more > 3*changeBytes {
			t.Errorf("among %d files, rules took %d more bytes of work", fanOut*fanOut*fanOut, more)
		}
	}
}

// BenchmarkRules is the build and the swap of a usual push, with stores in memory, in a tree of 512,000 files.
func BenchmarkRules(b *testing.B) {
	c, next := startWide(b, 80)
	for _, name := range []string{"none", "usual"} {
		b.Run(name, func(b *testing.B) {
			c.Repo.ContentRules = map[string][]cluster.ContentRule{"usual": usualRules}[name]
			next()()
			var work int64
			b.ReportAllocs()
			before := c.Refs.Counts()
			for b.Loop() {
				b.StopTimer()
				push := next()
				b.StartTimer()
				work += push()
			}
			b.ReportMetric(float64(work)/float64(b.N), "work-B/op")
			b.ReportMetric(float64(c.Refs.Counts().Reads-before.Reads)/float64(b.N), "reads/op")
		})
	}
}

// withoutTrunk is a store in which trunk's shard is out of reach.
type withoutTrunk struct {
	refstore.Store
	cut bool
}

func (s *withoutTrunk) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, q := range queries {
		if s.cut && strings.HasPrefix(q.Key.Name, Trunk) {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func TestATrunkThatMayHaveBeenForcedExcusesNothingUnread(t *testing.T) {
	for name, test := range map[string]struct{ protected, mirrored, logOnly, taken bool }{
		"forceable": {}, "mirrored": {protected: true, mirrored: true}, "protected": {protected: true, taken: true}, "logged": {logOnly: true, taken: true},
	} {
		c, git, first := start(t)
		c.SetGrace(time.Hour)
		store := &withoutTrunk{Store: c.Refs}
		far, tip := c.Gateway(store, c.Packs), edits(git, first, "docs/c", 1)
		req := c.Request(Trunk, first, tip, git.Pack(tip, first))
		if test.mirrored {
			req.Options = push.MirrorMark
		}
		if err := far.Pusher.Push(t.Context(), req)[0].Err; err != nil {
			t.Fatal(err)
		}
		if test.protected {
			c.Repo.Rules = cluster.NewRepo("").Rules
		}
		c.Repo.ContentRules, store.cut = []cluster.ContentRule{fixedDocs}, true
		c.Repo.ContentRules[0].LogOnly = test.logOnly
		if err := far.Try(topic, tip, nil); test.taken && err != nil || !test.taken && !errors.Is(err, refstore.ErrUnavailable) {
			t.Errorf("%s: the push ended with %v", name, err)
		}
	}
}

func TestAMergeThatOnlyMovesAFileBringsNothingNew(t *testing.T) {
	c, git, first := start(t)
	large := func(end string) string { return strings.Repeat("x", 10_001) + end }
	base := git.Commit(Files{"large": large("")}, first)
	moved, edited := git.Commit(Files{"large": "", "moved": large("")}, base), git.Commit(Files{"large": large("more")}, base)
	c.Push(Trunk, edited, git.Pack(edited, first))
	c.Repo.ContentRules = []cluster.ContentRule{smallFiles}
	c.Push(topic, moved, git.Pack(moved, base))
	other := git.Commit(Files{"large": "", "moved": large("other")}, moved, edited)
	wantRule(t, c.Try(topic, other, git.Pack(other, moved, edited)), smallFiles)
	merged := git.Commit(Files{"large": "", "moved": large("more")}, moved, edited)
	c.Push(topic, merged, git.Pack(merged, moved, edited))
}

func TestRulesDoNotSpendTheBudgetOfAPushOfManyRefs(t *testing.T) {
	const fileBytes, tags = 1 << 20, 40
	logged := noSecrets
	logged.LogOnly = true
	// A file that has a secret is searched for each ref, which only the rules that log may pay for.
	for ending, rule := range map[string]cluster.ContentRule{"": noSecrets, " " + fakeToken(1): logged} {
		c, git, first := start(t)
		tip := git.Commit(Files{"lock": strings.Repeat("x", fileBytes) + ending}, first)
		if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Push(topic, tip, git.Pack(tip, first)).Line.Name); err != nil {
			t.Fatal(err)
		}
		c.Repo.ContentRules = []cluster.ContentRule{rule}
		req := c.Request("refs/tags/v", zero, tip, nil)
		for i := range tags {
			req.Commands = append(req.Commands, protocol.Update{Ref: fmt.Sprint("refs/tags/v", i), New: tip})
		}
		limits := budget.Push
		limits.WorkBytes = tags * fileBytes / 2
		ctx, spending := budget.Start(t.Context(), budget.Request{Limits: limits})
		for _, result := range c.Pusher.Push(ctx, req) {
			if result.Err != nil {
				t.Fatalf("under %+v: %v", rule, result.Err)
			}
		}
		spending.End()
	}
}

func TestTheOperatorsServiceIsSentASmallPackThatCameAsAStream(t *testing.T) {
	c, git, first := start(t)
	packs := make(chan []byte, 1)
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var q rules.Question
		_ = json.NewDecoder(r.Body).Decode(&q) // It then has no pack.
		packs <- q.Pack
	}))
	defer service.Close()
	c.Repo.ContentRules = []cluster.ContentRule{{ID: "4", Name: "ours", Ask: cluster.Webhook{URL: service.URL, Secret: "s"}}}
	for size, isSent := range map[int]bool{100: true, 1_000_000: true, 1 << 20: false} {
		tip := git.Commit(Files{"file": string(storetest.Random(size))}, first)
		req, pack := c.Request(fmt.Sprint(topic, size), zero, tip, nil), git.Pack(tip, first)
		req.Upload = bytes.NewReader(pack)
		if err := c.Pusher.Push(t.Context(), req)[0].Err; err != nil {
			t.Fatal(err)
		}
		if got := <-packs; isSent && !bytes.Equal(got, pack) || !isSent && got != nil {
			t.Errorf("of a pack of %d bytes, the service got %d", len(pack), len(got))
		}
	}
}
