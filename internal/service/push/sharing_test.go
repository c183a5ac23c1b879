package push_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

// noise returns a file that does not compress.
func noise(seed byte, bytes int) string {
	data := make([]byte, bytes)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// pushAll moves several refs in one push, in the order given.
func pushAll(t *testing.T, c *Cluster, pack []byte, updates ...protocol.Update) {
	t.Helper()
	for i := range updates {
		updates[i].Old = c.Record(updates[i].Ref).Tip
	}
	for _, result := range c.Pusher.Push(t.Context(), push.Request{Repo: c.Repo, Pack: pack, Commands: updates}) {
		if result.Err != nil {
			t.Fatalf("%s: %v", result.Ref, result.Err)
		}
	}
}

func TestTwoRefsOfOnePushMayEachBuildOnTheOther(t *testing.T) {
	const bugfix, develop = "refs/heads/bugfix", "refs/heads/develop"
	c, git, first := start(t)
	c.Push(bugfix, first, git.PackOf())
	feature := git.Commit(Files{"one": noise(1, 5<<20)}, first)
	c.Push(develop, feature, git.Pack(feature, first))

	fix := git.Commit(Files{"two": noise(2, 5<<20)}, feature)
	moved := git.Commit(Files{"README": "", "READ-ME": Text("hello")}, git.Commit(nil, feature, fix))
	pushAll(t, c, git.Pack(moved, feature), protocol.Update{Ref: bugfix, New: fix}, protocol.Update{Ref: develop, New: moved})
	c.Check(git, bugfix)
	c.Check(git, develop)
}

func TestABaseIsNeverReadFromACopyMadeBeforeItWasShared(t *testing.T) {
	const stacked = "refs/heads/stacked"
	c, git, first := start(t)
	stack := func(seed byte, through *Cluster) {
		below := git.Commit(Files{"large": noise(seed, 5<<20)}, first)
		c.Push(topic, below, git.Pack(below, first))
		above := edits(git, below, "src/a", 1)
		through.Push(stacked, above, git.Pack(above, below))
	}
	stack(1, c)
	stack(2, c.Gateway(c.Refs, c.Packs))

	scope, err := c.Store.NewReader(c.Repo).Open(c.Record(stacked).Line).Closure(t.Context())
	if err != nil || len(scope) != 3 {
		t.Fatalf("the scope is %v, %v", scope, err)
	}
	for _, span := range scope[1:] {
		if !span.Line.Shared() {
			t.Errorf("the base on %s has no rank, so a fetch would send it out of order", span.Line.Ref)
		}
	}
}

func storedBytes(c *Cluster, refs ...string) (bytes int64) {
	for _, ref := range refs {
		bytes += line.Size(c.Record(ref).Line.Packs)
	}
	return bytes
}

func TestManyRefsAtOneObjectDoNotEachStoreIt(t *testing.T) {
	for _, bytes := range []int{200_000, 4_000_000} {
		for name, target := range map[string]func(c *Cluster, git *Client, first, large object.ID) object.ID{
			"OnABranch": func(_ *Cluster, _ *Client, _, large object.ID) object.ID { return large },
			"ABlob": func(_ *Cluster, git *Client, _, _ object.ID) object.ID {
				return git.Add(object.TypeBlob, []byte(noise(1, bytes)))
			},
		} {
			t.Run(fmt.Sprint(name, bytes), func(t *testing.T) {
				c, git, first := start(t)
				large := git.Commit(Files{"large": noise(1, bytes)}, first)
				c.Push(topic, large, git.Pack(large, first))
				id := target(c, git, first, large)
				var refs []string
				var updates []protocol.Update
				for i := range 150 {
					refs = append(refs, fmt.Sprint("refs/tags/", i))
					updates = append(updates, protocol.Update{Ref: refs[i], New: id})
				}
				pack := git.PackOf()
				if id != large {
					pack = git.PackOf(id)
				}
				pushAll(t, c, pack, updates...)
				if stored := storedBytes(c, refs...); stored > int64(bytes)+2<<20 {
					t.Errorf("150 refs stored %d bytes", stored)
				}
				c.Check(git, refs[149])
			})
		}
	}
}

func TestARefMayUseAFileFromOneThatTheSamePushDeletes(t *testing.T) {
	c, git, first := start(t)
	old := git.Commit(Files{"picked": "a file"}, first)
	c.Push(topic, old, git.Pack(old, first))
	picked := git.Commit(Files{"picked": "a file", "more": "work"}, first)
	pushAll(t, c, git.Pack(picked, first, old), protocol.Update{Ref: topic}, protocol.Update{Ref: topic + "2", New: picked})
	c.Check(git, topic+"2")
}

func TestDroppingACommitNeverCopiesAHugeTrunk(t *testing.T) {
	c, git, tip := start(t)
	growAndDrop := func(change Files) *line.Line {
		kept := git.Commit(change, tip)
		dropped := git.CommitTree(git.Tree(Files{"dropped": "file"}), kept)
		c.Push(Trunk, dropped, git.Pack(dropped, tip))
		tip = kept
		return c.Push(Trunk, kept, nil).Line
	}
	for i := range 10 { // more often than trunk may have bases
		growAndDrop(Files{"small": Text(i)})
	}
	if l := growAndDrop(Files{"huge": noise(1, 64<<20)}); l.Len() > 0 {
		t.Errorf("trunk copied %d bytes", line.Size(l.Packs))
	}
}

func TestAPushIsNotChargedForTheRebuildThatItIsAskedFor(t *testing.T) {
	const topic = "refs/heads/topic"
	c, git, first := start(t)
	secret, side := git.Commit(Files{"secret": "s"}, first), git.Commit(Files{"side": noise(1, 2<<20)}, first)
	merge := git.Commit(nil, secret, side)
	c.Push(Trunk, merge, git.Pack(merge, first))
	stranded := c.Push(topic, side, git.PackOf()).Line
	c.Push(Trunk, first, git.PackOf())
	if err := c.Store.RefDB.AskToLeave(t.Context(), c.Repo.ID, stranded.Name); err != nil {
		t.Fatal(err)
	}

	small := budget.Push
	small.WrittenBytes = 1 << 20
	ctx, spending := budget.Start(t.Context(), budget.Request{Limits: small})
	defer spending.End()
	next := git.Commit(Files{"more": "work"}, side)
	if err := c.Pusher.Push(ctx, c.Request(topic, side, next, git.Pack(next, side)))[0].Err; err != nil {
		t.Fatal(err)
	}
	if r := c.Record(topic); r.Line.ID == stranded.ID || r.Retiring {
		t.Errorf("the branch was not rebuilt: %+v", r)
	}
	c.Check(git, topic)
}

// strand leaves a side branch of some commits on a line that trunk has left, behind a commit that it does not reach.
// Whoever wants the side branch must copy it.
func strand(c *Cluster, git *Client, first object.ID, commits int) (side object.ID) {
	secret := git.Commit(Files{"secret": "s"}, first)
	side = first
	for i := range commits {
		side = git.Commit(Files{"side": noise(byte(i), 32<<10)}, side)
	}
	merge := git.Commit(nil, secret, side)
	c.Push(Trunk, merge, git.Pack(merge, first))
	c.Push(Trunk, first, git.PackOf())
	return side
}

func TestAPushReadsNoRecordForEachCommitThatItCopies(t *testing.T) {
	reads := func(commits int) (reads int) {
		synctest.Test(t, func(t *testing.T) { // No copy of a record comes of age.
			c, git, first := start(t)
			side := strand(c, git, first, commits)
			before := c.Refs.Counts().Reads
			if copied := int(c.Push(topic, side, git.PackOf()).Line.Len()); copied != commits {
				t.Errorf("it copied %d commits of %d", copied, commits)
			}
			reads = c.Refs.Counts().Reads - before
			c.Check(git, topic)
		})
		return reads
	}
	if few, many := reads(2), reads(50); many > few {
		t.Errorf("it made %d reads to copy 2 commits, and %d to copy 50", few, many)
	}
}

// begunPacks notes how many reads had been made when a pack was last begun.
type begunPacks struct {
	*packstore.Memory
	reads *int
}

func (s begunPacks) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	*s.reads = s.Counts().Reads
	return s.Memory.Create(ctx, name)
}

// A pack that has been begun soon has a write lease, and the cluster's health waits for those.
func TestAPushReadsWhatItCopiesBeforeItBeginsItsPack(t *testing.T) {
	c, git, first := start(t)
	const commits = 60 // whose blobs are more than a pending pack holds in memory
	side := strand(c, git, first, commits)
	packs := begunPacks{c.Packs, new(int)}
	if copied := c.Gateway(c.Refs, packs).Push(topic, side, git.PackOf()).Line.Len(); copied != commits {
		t.Errorf("it copied %d commits", copied)
	}
	if later := c.Packs.Counts().Reads - *packs.reads; later > 0 {
		t.Errorf("it made %d reads after it had begun its pack", later)
	}
	c.Check(git, topic)
}

func TestAfterARecoveryEachRefBeginsOneNewLine(t *testing.T) {
	c, git, first := start(t)
	tips := map[string]object.ID{}
	for ref, text := range map[string]string{Trunk: "trunk", "refs/heads/small": "small", "refs/heads/large": noise(1, 2<<20)} {
		tips[ref] = git.Commit(Files{"file": text}, first)
		c.Push(ref, tips[ref], git.Pack(tips[ref], first))
	}
	c.Recover()
	for ref, tip := range tips {
		lines := []line.ID{c.Record(ref).Line.ID}
		for i := range 2 {
			next := git.Commit(Files{"more": Text(i)}, tip)
			r := c.Push(ref, next, git.Pack(next, tip))
			tip, lines = next, append(lines, r.Line.ID)
			if stored := r.Line.Bytes(r.Line.Len()); stored > 1<<20 {
				t.Errorf("the new line of %s has copied %d bytes", ref, stored)
			}
		}
		if lines[0] == lines[1] || lines[1] != lines[2] {
			t.Errorf("%s had the lines %v", ref, lines)
		}
		c.Check(git, ref)
	}
}

// The pusher is shown every branch, as in any repository of up to 10,000 refs. None of the others has to do with the push.
func TestAPushReadsNoBranchesThatItDoesNotBuildOn(t *testing.T) {
	// A scene returns the commit to build on, and the new tip. Its pushes go through c, and the last one through gateway.
	type scene func(c, gateway *Cluster, git *Client, first object.ID) (base, tip object.ID)
	onABranch := func(commits int) scene {
		return func(c, _ *Cluster, git *Client, first object.ID) (base, tip object.ID) {
			base = git.Commit(Files{"logo": strings.Repeat("old picture ", 50)}, first)
			c.Push("refs/heads/part-1", base, git.Pack(base, first))
			// The new logo is nothing like the old, so the thin pack has no delta against that.
			return base, edits(git, git.Commit(Files{"logo": strings.Repeat("0123456789", 50)}, base), "src/a", commits-1)
		}
	}
	for name, set := range map[string]scene{
		"FiftyCommitsOnABranch":    onABranch(50), // the control
		"AHundredCommitsOnABranch": onABranch(100),
		"OneCommitOnAFormerTrunk": func(c, _ *Cluster, git *Client, first object.ID) (base, tip object.ID) {
			base, forced := edits(git, first, "dropped", 1), git.Commit(Files{"forced": "1"})
			c.Push(Trunk, base, git.Pack(base, first))
			c.Push(Trunk, forced, git.Pack(forced))
			return base, edits(git, base, "mine", 1)
		},
		"OneCommitOnATrunkThatHasJustMoved": func(c, gateway *Cluster, git *Client, first object.ID) (base, tip object.ID) {
			base, earlier := edits(git, first, "news", 1), edits(git, first, "earlier", 1)
			gateway.Push("refs/heads/earlier", earlier, git.Pack(earlier, first)) // It now has a copy of trunk's record.
			c.Push(Trunk, base, git.Pack(base, first))
			return base, edits(git, base, "mine", 1)
		},
	} {
		cost := func(t *testing.T, others int) (records, packs int) {
			c, git, first := start(t)
			var shown []string
			for i := range others {
				ref, tip := fmt.Sprint("refs/heads/other-", i), edits(git, first, "other", 1)
				c.Push(ref, tip, git.Pack(tip, first))
				shown = append(shown, ref)
			}
			gateway := c.Gateway(c.Refs, c.Packs)
			base, tip := set(c, gateway, git, first)
			request := gateway.Request("refs/heads/part-2", object.ID{}, tip, git.Pack(tip, base))
			request.Nearby = func(context.Context) []string { return append(shown, "refs/heads/part-1") }
			c.LinesWith(first) // The table's reads are not the push's.
			records, packs = -c.Refs.Counts().Keys, -c.Packs.Counts().Reads
			if err := gateway.Pusher.Push(t.Context(), request)[0].Err; err != nil {
				t.Fatal(err)
			}
			defer c.Check(git, "refs/heads/part-2")
			return records + c.Refs.Counts().Keys, packs + c.Packs.Counts().Reads
		}
		t.Run(name, func(t *testing.T) {
			fewRecords, fewPacks := cost(t, 10)
			if records, packs := cost(t, 200); records > fewRecords+20 || packs > fewPacks+20 {
				t.Errorf("beside 10 other branches the push read %d records and %d packs, and beside 200 it read %d and %d",
					fewRecords, fewPacks, records, packs)
			}
		})
	}
}

// roundTrip is how long a read of the distant stores takes by a bubble's clock, which so counts the reads made in turn.
const roundTrip = 20 * time.Millisecond

type distantRefs struct{ refstore.Store }

func (s distantRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	time.Sleep(roundTrip)
	return s.Store.Read(ctx, queries...)
}

type distantPacks struct{ packstore.Store }

func (s distantPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(roundTrip)
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestAPushThatSearchesManySharedLinesDoesNotReadThemInTurn(t *testing.T) {
	const lines = 100
	for name, ref := range map[string]func(int) string{
		"FormerTrunks":  func(int) string { return Trunk },
		"OtherBranches": func(i int) string { return fmt.Sprint("refs/heads/release-", i) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, git, first := start(t)
				for i := range lines {
					tip := git.Commit(Files{"line": fmt.Sprint(i)})
					if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Push(ref(i), tip, git.Pack(tip)).Line.Name); err != nil {
						t.Fatal(err)
					}
				}
				unsent := edits(git, first, "unsent", 1)
				tip, began := edits(git, unsent, "mine", 1), time.Now()
				err := c.Gateway(distantRefs{c.Refs}, distantPacks{c.Packs}).Try(topic, tip, git.Pack(tip, unsent))
				if trips := int(time.Since(began) / roundTrip); trips > lines/2 || !strings.Contains(fmt.Sprint(err), "cannot find") {
					t.Errorf("after %d reads in turn the push ended in %v", trips, err)
				}
			})
		})
	}
}

// deadRefs fails to read the releases' records, after a wait, as their shard would if it were down.
type deadRefs struct{ refstore.Store }

func (s deadRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results, waited := s.Store.Read(ctx, queries...), false
	for i, query := range queries {
		if query.Key.Kind != refstore.KindCopy && strings.Contains(query.Key.Name, "release") {
			results[i], waited = refstore.Result{Err: refstore.ErrUnavailable}, true
		}
	}
	if waited {
		time.Sleep(roundTrip)
	}
	return results
}

func TestAPushThatSearchesManySharedLinesDoesNotAskForEachBaseAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pairs = 40
		c, git, first := start(t)
		for i := range pairs {
			tip := first
			for _, ref := range []string{fmt.Sprint("refs/heads/release-", i), fmt.Sprint("refs/heads/fixes-", i)} {
				parent := tip
				tip = git.Commit(Files{"line": ref}, parent)
				if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Push(ref, tip, git.Pack(tip, parent)).Line.Name); err != nil {
					t.Fatal(err)
				}
			}
		}
		unsent := edits(git, first, "unsent", 1)
		tip, began := edits(git, unsent, "mine", 1), time.Now()
		err := c.Gateway(deadRefs{c.Refs}, c.Packs).Try(topic, tip, git.Pack(tip, unsent))
		if trips := int(time.Since(began) / roundTrip); trips > pairs/2 || err == nil {
			t.Errorf("after %d reads in turn the push ended in %v", trips, err)
		}
	})
}

// withLittleToWrite scales down what a push may write, and returns a way to push within that. A file of largeBytes is
// too much to copy.
func withLittleToWrite(t *testing.T, c *Cluster) (mustPush func(ref string, to object.ID, pack []byte) *line.Line) {
	return withLittleToWriteAndAPayer(t, c, nil)
}

// payer is a Request's PayForCopies.
type payer = func(bytes int64) error

func withLittleToWriteAndAPayer(t *testing.T, c *Cluster, pay payer) func(ref string, to object.ID, pack []byte) *line.Line {
	shrink(t, push.MaxCopyBytes, 1<<10)
	shrink(t, push.HugeLineBytes, 64<<10)
	shrink(t, push.MuchCopyBytes, 128<<10)
	limits := budget.Push
	limits.WrittenBytes, limits.WrittenRatio = 160<<10, 2
	return func(ref string, to object.ID, pack []byte) *line.Line {
		t.Helper()
		ctx, spending := budget.Start(t.Context(), budget.Request{Limits: limits})
		defer spending.End()
		request := c.Request(ref, c.Record(ref).Tip, to, pack)
		request.PayForCopies = pay
		if err := c.Pusher.Push(ctx, request)[0].Err; err != nil {
			t.Fatalf("push to %s: %v", ref, err)
		}
		return c.Record(ref).Line
	}
}

const largeBytes = 170 << 10

// Git sends nothing but the merge commit, and there are no smaller parts to try.
func TestTrunkCanMergeAnyNumberOfLargeBranches(t *testing.T) {
	c, git, tip := start(t)
	c.Repo.Rules = []cluster.Rule{{Refs: Trunk, NoForce: true}}
	mustPush := withLittleToWrite(t, c)
	merge := func(i, bytes int) *line.Line {
		side := git.CommitTree(git.Tree(Files{"asset": noise(byte(i), bytes)}), tip)
		mustPush(fmt.Sprint(topic, i), side, git.Pack(side, tip))
		tip = git.CommitTree(git.Tree(Files{"asset": noise(byte(i), bytes)}), tip, side)
		return mustPush(Trunk, tip, git.PackOf(tip))
	}
	if before, l := c.Record(Trunk).Line, merge(0, 120<<10); l.ID != before.ID || len(l.Bases) > 0 {
		t.Errorf("trunk did not copy what it could afford to, and has the bases %+v", l.Bases)
	}
	if l := merge(1, largeBytes); line.Size(l.Packs) > 1<<10 {
		t.Errorf("trunk copied %d bytes", line.Size(l.Packs))
	}
	for i := 2; i < 36; i++ { // more often than trunk may have bases
		if l := merge(i, largeBytes); len(l.Bases) > 64 {
			t.Fatalf("trunk has %d bases", len(l.Bases))
		}
	}
	c.Check(git, Trunk)

	// Others can still build on it.
	next := edits(git, tip, "mine", 1)
	if l := mustPush(topic, next, git.Pack(next, tip)); l.Len() != 1 {
		t.Errorf("a branch of trunk has %d positions", l.Len())
	}
}

// squashOnto pushes a large branch, and then its squash. A Git that has bitmaps sends only the commit.
func squashOnto(t *testing.T, ref string, pay payer, rules ...cluster.Rule) error {
	c, git, tip := start(t)
	c.Repo.Rules = rules
	files := git.Tree(Files{"asset": noise(0, largeBytes)})
	side, squash := git.CommitTree(files, git.Commit(Files{"asset": "a draft"}, tip)), git.CommitTree(files, tip)
	c.Push(topic, side, git.Pack(side, tip))

	limits := budget.Push
	limits.WrittenBytes, limits.WrittenRatio = largeBytes/2, 2
	ctx, spending := budget.Start(t.Context(), budget.Request{Limits: limits})
	defer spending.End()
	request := c.Request(ref, c.Record(ref).Tip, squash, git.PackOf(squash))
	request.Nearby, request.PayForCopies = func(context.Context) []string { return []string{topic} }, pay
	if err := c.Pusher.Push(ctx, request)[0].Err; err != nil {
		return err
	}
	c.Check(git, ref)
	return nil
}

func TestTrunkCanTakeTheSquashOfALargeBranch(t *testing.T) {
	if err := squashOnto(t, Trunk, nil, cluster.Rule{Refs: Trunk, NoForce: true, NoDelete: true}); err != nil {
		t.Fatal(err)
	}
}

// It could be made again and again, and copy as much each time.
func TestATrunkThatCanBeDeletedPaysForWhatItCopies(t *testing.T) {
	err := squashOnto(t, Trunk, nil, cluster.Rule{Refs: Trunk, NoForce: true})
	if !strings.Contains(fmt.Sprint(err), "far more than it sent") {
		t.Errorf("a push of one commit ended in %v", err)
	}
}

func TestAnyBranchCanTakeTheSquashOfALargeOne(t *testing.T) {
	var paid int64
	if err := squashOnto(t, "refs/heads/release", func(bytes int64) error { paid += bytes; return nil }); err != nil {
		t.Fatal(err)
	}
	if paid < largeBytes || paid > 2*largeBytes {
		t.Errorf("a copy of %d bytes was paid for with %d", largeBytes, paid)
	}
}

// mergeLargeBranchesInto makes more merges than a branch may have bases.
func mergeLargeBranchesInto(t *testing.T, ref string, pay payer, rules ...cluster.Rule) {
	c, git, tip := start(t)
	c.Repo.Rules = rules
	mustPush := withLittleToWriteAndAPayer(t, c, pay)
	mustPush(ref, tip, nil)
	for i := range 90 {
		tree := git.Tree(Files{"asset": noise(byte(i), largeBytes)})
		side := git.CommitTree(tree, tip)
		mustPush(fmt.Sprint(topic, i), side, git.Pack(side, tip))
		tip = git.CommitTree(tree, tip, side)
		mustPush(ref, tip, git.PackOf(tip))
	}
	c.Check(git, ref)
}

func TestABranchThatARuleKeepsForGoodCanMergeAnyNumberOfLargeOnes(t *testing.T) {
	const develop = "refs/heads/develop"
	mergeLargeBranchesInto(t, develop, nil, cluster.Rule{Refs: develop, NoForce: true, NoDelete: true})
}

func TestAnyBranchCanMergeAnyNumberOfLargeOnes(t *testing.T) {
	mergeLargeBranchesInto(t, "refs/heads/develop", func(int64) error { return nil })
}

// Each merge leaves a line behind that is small enough to copy, though all of them together are not.
func TestABranchThatHasMergedLargeOnesCanStillTakeANewLine(t *testing.T) {
	for _, test := range []struct {
		ref    string
		merges int
	}{{Trunk, 8}, {Trunk, 33}, {topic, 20}} {
		c, git, tip := start(t)
		mustPush := withLittleToWrite(t, c)
		extend := func(files Files) {
			next := git.Commit(files, tip)
			mustPush(test.ref, next, git.Pack(next, tip))
			tip = next
		}
		for i := range test.merges {
			extend(Files{"work": noise(byte(100+i), 50<<10)})
			side := git.Commit(Files{"asset": noise(byte(i), largeBytes)}, tip)
			mustPush(fmt.Sprint(topic, i), side, git.Pack(side, tip))
			if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Record(test.ref).Line.Name); err != nil {
				t.Fatal(err)
			}
			tip = git.Commit(Files{"asset": noise(byte(i), largeBytes)}, tip, side)
			mustPush(test.ref, tip, git.PackOf(tip))
		}
		mistake := edits(git, tip, "secret", 1)
		mustPush(test.ref, mistake, git.Pack(mistake, tip))
		extend(Files{"forced": "1"})
		c.Recover()
		extend(Files{"recovered": "1"})
		c.Check(git, test.ref)
	}
}

// After the force-push, trunk's line no longer has a lower rank than the branch's.
func TestASharedBranchCanMergeATrunkThatWasForced(t *testing.T) {
	c, git, first := start(t)
	mustPush := withLittleToWrite(t, c)
	release := edits(git, first, "notes", 1)
	if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, mustPush(topic, release, git.Pack(release, first)).Name); err != nil {
		t.Fatal(err)
	}
	secret, large := edits(git, first, "secret", 1), git.Commit(Files{"asset": noise(1, largeBytes)}, first)
	mustPush(Trunk, secret, git.Pack(secret, first))
	mustPush(Trunk, large, git.Pack(large, first))

	merge := git.Commit(nil, release, large)
	if l := mustPush(topic, merge, git.Pack(merge, release, large)); l.Len() != 1 {
		t.Errorf("the branch has %d positions", l.Len())
	}
	c.Check(git, topic)
}

// Topic merges a commit of trunk, which a recovery loses, and copies one of side. Stacked borrows only what
// topic had before that.
func TestWhatARecoveryHasSeveredHarmsNoOtherRefAndCanBePushedAgain(t *testing.T) {
	const stacked, side = "refs/heads/stacked", "refs/heads/side"
	c, git, first := start(t)
	commit := func(ref string, change Files, parents ...object.ID) object.ID {
		tip := git.Commit(change, parents...)
		c.Push(ref, tip, git.Pack(tip, parents...))
		return tip
	}
	first = commit(Trunk, Files{"edited": Text(1)}, first)
	kept := c.Record(Trunk)
	early := commit(topic, Files{"edited": Text(2), "large": noise(1, 2<<20)}, first)
	above := commit(stacked, Files{"stacked": "1"}, early)
	lost, aside := commit(Trunk, Files{"lost": "1"}, first), commit(side, Files{"side": "1"}, first)
	late := commit(topic, nil, early, lost, aside)
	c.Recover(refstore.Entry{Key: kept.Key, Value: kept.Encode()})
	c.Check(git, stacked)

	check := func(broken ...string) {
		t.Helper()
		var found []string
		for _, finding := range fsck.New(c.Store, nil, c).Check(t.Context(), c.Repo, func(fsck.Report) {}).Failures {
			found = append(found, finding.Ref)
		}
		if !slices.Equal(found, broken) {
			t.Errorf("fsck names %q, and should name %q", found, broken)
		}
	}
	check(topic)
	c.Push(topic, object.ID{}, nil)
	commit("refs/heads/beside", Files{"beside": "1"}, aside)
	c.Push(Trunk, lost, git.Pack(lost, first))
	merge := git.Commit(nil, above, late)
	c.Push(stacked, merge, git.Pack(merge, above, lost, aside))
	c.Push(topic, late, nil)
	c.Check(git, stacked)
	c.Check(git, topic)
	check()
}

// Topic is shared while it borrows side. A recovery takes it back to before both, so it is shared again at a lower rank.
func TestABranchIsSoundAgainOnceItsBaseIsSharedAgain(t *testing.T) {
	const stacked, side, beside = "refs/heads/stacked", "refs/heads/side", "refs/heads/beside"
	c, git, first := start(t)
	commit := func(ref string, change Files, parents ...object.ID) object.ID {
		tip := git.Commit(change, parents...)
		c.Push(ref, tip, git.Pack(tip, parents...))
		return tip
	}
	early := commit(topic, Files{"large": noise(1, 2<<20)}, first)
	kept := c.Record(topic)
	commit(topic, nil, early, commit(side, Files{"side": noise(2, 2<<20)}, first))
	commit(stacked, Files{"stacked": "1"}, early)
	rank := c.Record(topic).Line.Rank
	c.Recover(refstore.Entry{Key: kept.Key, Value: kept.Encode()})
	if report := fsck.New(c.Store, nil, c).Check(t.Context(), c.Repo, func(fsck.Report) {}); report.OK {
		t.Error("fsck accepts a base on a private line")
	}

	commit(beside, Files{"beside": "1"}, early)
	if again := c.Record(topic).Line; !again.Shared() || again.Rank >= rank {
		t.Fatalf("topic had rank %d, and has rank %d", rank, again.Rank)
	}
	c.Push(topic, object.ID{}, nil) // So fsck comes to its line only by way of stacked.
	c.Push(beside, object.ID{}, nil)
	c.Check(git, stacked)
	if report := fsck.New(c.Store, nil, c).Check(t.Context(), c.Repo, func(fsck.Report) {}); !report.OK {
		t.Errorf("fsck names %+v", report.Failures)
	}
}

// A shallow client, or one with bitmaps, leaves out a blob that any tip which it was shown has.
func TestAPushMayLeaveOutWhatARefHadUntilAMomentAgo(t *testing.T) {
	const other, mine = "refs/heads/other", "refs/heads/mine"
	for _, fate := range []string{"kept", "deleted", "forced", "deleted among a crowd"} {
		t.Run(fate, func(t *testing.T) {
			c, git, first := start(t)
			shared, shown := Files{"picked": "only the other branch has this"}, []string{other}
			theirs := git.Commit(shared, first)
			c.Push(other, theirs, git.Pack(theirs, first))
			switch fate {
			case "deleted": // A small repository shows all its refs, and then no longer names this one.
				c.Push(other, object.ID{}, nil)
				shown = nil
			case "forced":
				c.Push(other, first, nil)
			case "deleted among a crowd":
				shrink(t, push.MaxScannedPins, 2)
				for _, ref := range []string{"refs/heads/a", "refs/heads/b", "refs/heads/c"} {
					tip := edits(git, first, ref, 1)
					c.Push(ref, tip, git.Pack(tip, first))
					c.Push(ref, object.ID{}, nil)
				}
				c.Push(other, object.ID{}, nil)
			}
			tip := git.Commit(shared, edits(git, first, "mine", 1))
			request := c.Request(mine, object.ID{}, tip, git.Pack(tip, theirs))
			request.Nearby = func(context.Context) []string { return shown }
			if err := c.Gateway(c.Refs, c.Packs).Pusher.Push(t.Context(), request)[0].Err; err != nil {
				t.Fatal(err)
			}
			c.Check(git, mine)
		})
	}
}

// releases returns commits that each add a file of 20 kB to the one before.
func releases(git *Client, parent object.ID, count int) (commits []object.ID) {
	for i := range count {
		parent = git.Commit(Files{"release": noise(byte(i), 20<<10)}, parent)
		commits = append(commits, parent)
	}
	return commits
}

func TestRefsAlongOneHistoryDoNotEachStoreIt(t *testing.T) {
	const count = 150
	for shape, mostCopies := range map[string]float64{
		"tags": 1.5, "annotated tags": 1.5, "branches": 1.5, "tags beside it": 1.5, "a refused half": 4, "one push each": 6,
	} {
		t.Run(shape, func(t *testing.T) {
			c, git, first := start(t)
			commits := releases(git, first, count)
			if shape == "a refused half" {
				bad := git.Commit(Files{".git/config": "refused"}, commits[count-1])
				commits = append(commits, releases(git, bad, count)...)
			}
			request := c.Request(topic, zero, first, nil)
			request.Commands = nil
			var refs []string
			var tips []object.ID
			for i, tip := range commits {
				ref := fmt.Sprintf("refs/tags/v%03d", i)
				switch shape {
				case "annotated tags":
					tip = git.Tag(ref, tip)
				case "tags beside it":
					tip = git.Commit(Files{"version": ref}, tip)
				case "branches", "one push each":
					ref = fmt.Sprintf("refs/heads/b%03d", i)
				}
				refs, tips = append(refs, ref), append(tips, tip)
				request.Commands = append(request.Commands, protocol.Update{Ref: ref, New: tip})
			}
			if shape == "one push each" {
				shrink(t, push.MaxCopyBytes, 1<<10)
				for i, parent := range append([]object.ID{first}, tips[:count-1]...) {
					c.Push(refs[i], tips[i], git.Pack(tips[i], parent))
				}
			} else {
				request.Pack = git.PackOf(git.Reachable(tips...)...)
				// This is room to check the history some tens of times, and not once for each ref.
				limits := budget.Push
				limits.WorkBytes, limits.WorkRatio = 200<<20, 0
				ctx, b := budget.Start(t.Context(), budget.Request{Limits: limits})
				defer b.End()
				for i, result := range c.Pusher.Push(ctx, request) {
					if (result.Err == nil) != (i < count) {
						t.Fatalf("%s: %v", result.Ref, result.Err)
					}
				}
			}
			copies := float64(storedBytes(c, refs[:count]...)) / (count * 20 << 10)
			if t.Logf("%.1f copies", copies); copies > mostCopies {
				t.Errorf("the history is stored %.1f times", copies)
			}
			for i := count - 1; i >= 0; i -= 7 {
				c.Check(git, refs[i])
			}
		})
	}
}

// A partial clone may commit a file that it was promised by a branch which its push is not shown.
func TestAFileOfASharedLineIsFoundThoughTheCacheIsLost(t *testing.T) {
	c, git, first := start(t)
	release := git.Commit(Files{"fix": "promised"}, first)
	if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Push("refs/heads/release", release, git.Pack(release, first)).Line.Name); err != nil {
		t.Fatal(err)
	}
	c.Cache.Lose()
	tip := git.Commit(Files{"fix": "promised", "mine": "1"}, first)
	c.Push(topic, tip, git.Pack(tip, release))
	c.Check(git, topic)
}
