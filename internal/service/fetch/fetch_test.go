package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/encoded"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

const topic = "refs/heads/topic"

// longTrunk pushes many commits at once, each of which edits one of ten files.
func (w *world) longTrunk(commits int) (ids []object.ID) {
	ids = append(ids, w.edit(trunk, "README", 0))
	for i := range commits {
		change := pushtest.Files{fmt.Sprint("src/", i%10): pushtest.Text(i)}
		ids = append(ids, w.author.Commit(change, ids[i]))
	}
	w.push(trunk, ids[commits], ids[0])
	return ids
}

// reconnect goes to a gateway with nothing cached, which reads the packs given.
func (w *world) reconnect(packs packstore.Store) *objectdb.Store {
	store := objectdb.NewStore(refdb.New(w.Refs, w.Cache, w), packs, 64<<20)
	store.TakeShortcuts(encoded.New(w.t.TempDir(), encoded.DefaultBytes))
	w.fetcher = fetch.New(store, fetch.Config{LinkKey: linkKey})
	return store
}

func noise(bytes int) string {
	data := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(bytes)}).Read(data)
	return string(data)
}

func TestSmallFetchReadsOneRecordAndFewBlocks(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(3000)
	w.commit(topic, pushtest.Files{"mine": "1"}, commits[2000])
	c := w.newClone()
	c.fetchRefs(topic)
	c.tips = append(c.tips, commits[1985:2000]...)
	w.edit(topic, "mine", 2)

	refs, packs, lookups := w.Refs.Counts(), w.Packs.Counts(), w.Cache.Counts()
	if sent := c.fetchRefs(topic); len(sent) != 3 {
		t.Errorf("sent %d objects, want a commit, a tree and a blob", len(sent))
	}
	// The second record is trunk's, if its copy has just grown old.
	reads := w.Refs.Counts().Reads - refs.Reads
	if reads > 2 || w.Cache.Counts() != lookups || w.Refs.Counts().Lists != refs.Lists {
		t.Errorf("it took %d reads of records, or a call to the cache, or a listing", reads)
	}
	if blocks := w.Packs.Counts().Blocks - packs.Blocks; blocks > 12 {
		t.Errorf("it read %d blocks", blocks)
	}
}

func TestCloneOfOneLineReadsNoEntryRows(t *testing.T) {
	w := newWorld(t, 0)
	w.longTrunk(3000)
	before := w.Packs.Counts().Blocks
	r := must(w.ask(&protocol.FetchRequest{Wants: w.listed(trunk), Done: true}))
	if blocks, data := w.Packs.Counts().Blocks-before, len(r.pack)/packstore.BlockBytes; blocks > data+5 {
		t.Errorf("read %d blocks to send %d", blocks, data)
	}
}

func TestCloneWithoutBlobsReadsNoneOfThem(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.edit(trunk, "README", 0)
	for i := range 1500 {
		tip = w.author.Commit(pushtest.Files{"file": fmt.Sprint(i, noise(8192+i))}, tip)
		if i%500 == 499 {
			w.push(trunk, tip, w.tips[trunk], w.tips[trunk])
		}
	}
	w.compact(trunk)
	w.reconnect(w.Packs)
	before := w.Packs.Counts().Blocks
	r := must(w.ask(&protocol.FetchRequest{Wants: w.listed(trunk), Filter: "blob:none", Done: true}))
	if blocks, data := w.Packs.Counts().Blocks-before, len(r.pack)/packstore.BlockBytes; blocks > data+5 {
		t.Errorf("read %d blocks to send %d", blocks, data)
	}
	c := w.newClone()
	c.filter = "blob:none"
	if sent := c.fetchRefs(trunk); len(sent) != 2*1501 {
		t.Errorf("sent %d objects, want a commit and a tree for each position", len(sent))
	}
}

// A blob of a private line cannot be found later by its id, however long the line is.
func TestCloneWithoutBlobsGetsThoseOfAPrivateLine(t *testing.T) {
	const files, topic = 5000, "refs/heads/topic"
	w, many := newWorld(t, 0), pushtest.Files{}
	for i := range files {
		many[fmt.Sprint(i%50, "/", i)] = fmt.Sprint(i)
	}
	w.commit(topic, many, w.edit(trunk, "README", 0))
	c := w.newClone()
	c.filter = "blob:none"
	if sent := c.fetchRefs(topic); len(sent) < files {
		t.Errorf("sent %d objects of a line with %d blobs", len(sent), files)
	}
}

func TestMirrorOfManyBranchesCostsTheSameForEach(t *testing.T) {
	perBranch := func(branches int) float64 {
		w := newWorld(t, 0)
		base := w.edit(trunk, "README", 0)
		for i := range branches {
			w.commit(fmt.Sprint("refs/heads/b", i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		}
		c := w.newClone()
		c.fetchRefs(w.refs("refs/")...)
		for i := range branches {
			w.edit(fmt.Sprint("refs/heads/b", i), "file", i)
		}
		before := w.Packs.Counts().Reads
		if sent := c.fetchRefs(w.refs("refs/")...); len(sent) != 3*branches {
			t.Errorf("sent %d objects for %d new commits", len(sent), branches)
		}
		return float64(w.Packs.Counts().Reads-before) / float64(branches)
	}
	if few, many := perBranch(40), perBranch(400); many > few*1.1 {
		t.Errorf("reads for each branch rose from %.1f to %.1f", few, many)
	}
}

func TestTipOfAnotherBranchVouchesForTrunk(t *testing.T) {
	w := newWorld(t, 0)
	w.commit(trunk, pushtest.Files{"large": noise(2 << 20)})
	w.commit(topic, pushtest.Files{"mine": "1"}, w.tips[trunk])
	for _, isLost := range []bool{false, true} {
		if w.reconnect(w.Packs); isLost {
			w.Cache.Lose()
		}
		c := w.newClone()
		c.fetchRefs(topic)
		w.edit(trunk, "README", len(c.owns))
		want := len(c.missing([]object.ID{w.tips[trunk]}))
		if sent := c.fetchRefs(trunk); len(sent) != want {
			t.Errorf("sent %d objects, want %d", len(sent), want)
		}
	}
}

func TestCommitsAreFoundByIDWithTheIndexLost(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	forcedAway := w.commit(topic, pushtest.Files{"mine": "0"}, base)
	inner := w.commit(topic, pushtest.Files{"mine": "1"}, base)
	tip := w.edit(topic, "mine", 2)
	w.Cache.Lose()
	w.reconnect(w.Packs)
	for _, id := range []object.ID{base, tip, inner, forcedAway} {
		w.newClone().fetch(protocol.FetchRequest{Wants: []object.ID{id}})
	}
}

func TestUnfinishedPushIsNeverServed(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.push("refs/heads/x/y", base, base)
	// The clash of names is found after the pack and its index entries have been written.
	lost := w.author.Commit(pushtest.Files{"secret": "1"}, base)
	if err := w.Try("refs/heads/x", lost, w.author.Pack(lost, base)); err == nil {
		t.Fatal("the push went through")
	}
	for _, id := range w.author.Reachable(lost) {
		_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{id}, Done: true})
		if served := slices.Contains(w.author.Reachable(base), id); served != (err == nil) {
			t.Errorf("wanting %s %s: %v", w.author.Object(id).Type, id, err)
		}
	}
}

func TestTagsOfSentCommitsAreIncluded(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(4)
	old, fresh := w.author.Tag("old", commits[1]), w.author.Tag("fresh", commits[4])
	w.push("refs/tags/old", old, commits[1])
	w.push("refs/tags/fresh", fresh, commits[4])
	for i := range 20 { // which is more tags than objects are sent
		name := fmt.Sprint("older-", i)
		w.push("refs/tags/"+name, w.author.Tag(name, commits[i%2]), commits[i%2])
	}
	for _, depth := range []int{0, 1} {
		c := w.newClone()
		c.fetch(protocol.FetchRequest{Wants: commits[2:3], Depth: depth})
		sent := c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), IncludeTag: true})
		if !slices.Contains(sent, fresh) || slices.Contains(sent, old) {
			t.Errorf("at depth %d, the wrong tags came", depth)
		}
	}
}

// A request with haves may be a clone with a reference, which does not go back for a tag.
func TestAFetchFailsRatherThanLeaveOutATagThatCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		w.SetGrace(time.Hour)
		base := w.edit(trunk, "README", 0)
		tip := w.commit(topic, pushtest.Files{"mine": "1"}, base)
		w.listByName(topic)
		request := w.request(&protocol.FetchRequest{
			Wants: []object.ID{tip}, Haves: []object.ID{base}, ThinPack: true, IncludeTag: true, Done: true,
		})
		request.Tags = func(context.Context) ([]refdb.Tip, error) { return nil, refstore.ErrUnavailable }
		_, err := w.fetcher.ServeV2(t.Context(), io.Discard, request)
		if !errors.Is(err, refstore.ErrUnavailable) || w.fetcher.ServeBundle(t.Context(), io.Discard, request) {
			t.Errorf("it ended in %v, or was sent a bundle", err)
		}
	})
}

func TestPushNegotiationFindsCommitsOnAnyBranch(t *testing.T) {
	w := newWorld(t, 0)
	pushed := w.commit(topic, pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 0))
	local := w.author.Commit(pushtest.Files{"mine": "2"}, pushed)
	r := must(w.ask(&protocol.FetchRequest{Haves: []object.ID{local, pushed}, WaitForDone: true}))
	if got := r.sections["acknowledgments"]; !slices.Equal(got, []string{"ACK " + pushed.String()}) || r.pack != nil {
		t.Errorf("the answer was %q", got)
	}
}

func TestPushNegotiationPassesOverWhatOnlyAPinKeeps(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	dropped := w.commit(topic, pushtest.Files{"mine": "1"}, base)
	w.commit(topic, pushtest.Files{"mine": "2"}, base)
	r := must(w.ask(&protocol.FetchRequest{Haves: []object.ID{dropped, base}, WaitForDone: true}))
	if got := r.sections["acknowledgments"]; !slices.Equal(got, []string{"ACK " + base.String()}) {
		t.Errorf("the answer was %q", got)
	}
}

func TestNegotiationGoesOnUntilSomethingIsCommon(t *testing.T) {
	w := newWorld(t, 0)
	haves := []object.ID{w.commit(trunk, pushtest.Files{"large": noise(100 << 10)})}
	w.edit(trunk, "README", 0)
	for i := range 16 {
		haves = append(haves, w.author.Commit(pushtest.Files{"local": "1"}, haves[i]))
	}
	if r := must(w.ask(&protocol.FetchRequest{Wants: w.listed(trunk), Haves: haves[1:]})); r.pack != nil {
		t.Error("the whole history was sent after one round of unknown commits")
	}
	if r := must(w.ask(&protocol.FetchRequest{Wants: w.listed(trunk), Haves: haves})); r.pack == nil {
		t.Error("another round was asked for")
	}
}

func TestNextShallowCloneReadsOnlyWhatChanged(t *testing.T) {
	w := newWorld(t, 0)
	w.edit(trunk, "README", "first")
	files := pushtest.Files{}
	for version := range 3 {
		for i := range 300 {
			files[fmt.Sprint("src/", i)] = noise(2000+i) + fmt.Sprint(version)
		}
		w.commit(trunk, files, w.tips[trunk])
	}
	w.reconnect(w.Packs)
	cloneReads := func() int {
		before := w.Packs.Counts().Reads
		w.newClone().fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1})
		return w.Packs.Counts().Reads - before
	}
	first := cloneReads()
	w.edit(trunk, "README", 0)
	if next := cloneReads(); usualLimits && next > first/4 {
		t.Errorf("the first clone made %d reads, and the next %d", first, next)
	}
}

func TestBoundaryBehindItselfCanBeLifted(t *testing.T) {
	w := newWorld(t, 0)
	old := w.edit(trunk, "README", 0)
	side := w.author.Commit(pushtest.Files{"side": "1"}, old)
	w.push(trunk, w.author.Commit(nil, old, side), old)
	c, since := w.newClone(), must(object.ParseCommit(w.author.Object(side).Data)).Time
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), DeepenSince: since})
	if !c.shallow[side] || !c.shallow[w.tips[trunk]] {
		t.Fatalf("the boundary is %v", c.shallow)
	}
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: protocol.InfiniteDepth})
}

func TestLargePlansMakeWayAndGiveBackTheirPermits(t *testing.T) {
	w := newWorld(t, 0)
	files := pushtest.Files{}
	for i := range 33_000 {
		files[fmt.Sprint(i%100, "/", i)] = fmt.Sprint(i)
	}
	w.commit(trunk, files)
	// More requests than there are permits, whether they are served or their client leaves.
	for i := range 8 {
		ctx, leave := context.WithCancel(t.Context())
		request, madeWay := w.request(&protocol.FetchRequest{Wants: w.listed(trunk), Filter: "blob:limit=9"}), 0
		request.Long = func(context.Context) error {
			madeWay++
			if i%2 == 1 {
				leave()
			}
			return nil
		}
		if served, _ := w.fetcher.ServeV2(ctx, io.Discard, request); madeWay != 1 || served.Sent != (i%2 == 0) {
			t.Errorf("request %d made way %d times, and its result was %+v", i, madeWay, served)
		}
		leave()
	}
}

// A fetch with many wants has its permit for kept memory before it waits to be a large planner. If a planner waited
// for such a permit, they would wait for each other.
func TestAFetchThatWaitsForMemoryIsNoLongerAPlanner(t *testing.T) {
	const hugeKeptBytes, credentialPermits = 16 << 20, 2
	w := newWorld(t, 0)
	old := w.edit(trunk, "README", 0)
	tip := w.addFiles(trunk, 100, old)
	fetch.SetLargePlanItems(t, 32)
	for name, args := range map[string]protocol.FetchRequest{
		"offsets":  {Haves: []object.ID{old}, Filter: "blob:limit=1m", ThinPack: true, OfsDelta: true},
		"a walk":   {Haves: []object.ID{old}, Shallows: []object.ID{old}},
		"checkout": {Shallows: slices.Repeat([]object.ID{old}, 32), Depth: 1},
	} {
		args.Wants, args.Done = []object.ID{tip}, true
		caller, waiting := admit.Caller{Credential: name}, make(chan bool, 16)
		// start returns a fetch that has kept some memory.
		start := func(args protocol.FetchRequest, keptBytes int) (serve func() error) {
			ctx, spending := budget.Start(t.Context(), budget.Request{Caller: caller, Limits: budget.Fetch})
			must(0, budget.Keep(ctx, keptBytes))
			spending.BeforeWait = func(context.Context) error {
				waiting <- true
				return nil
			}
			return func() error {
				defer spending.End()
				request := w.request(&args)
				request.Caller = caller
				_, err := w.fetcher.ServeV2(ctx, io.Discard, request)
				waiting <- false
				return err
			}
		}
		var wide []func() error
		var all errgroup.Group
		for range credentialPermits {
			wide = append(wide, start(protocol.FetchRequest{Wants: slices.Repeat(args.Wants, 32), Done: true}, hugeKeptBytes+1))
		}
		for range credentialPermits {
			all.Go(start(args, hugeKeptBytes))
			if waited := <-waiting; !waited {
				t.Fatalf("with %s, a fetch ended without waiting for memory", name)
			}
		}
		for _, serve := range wide {
			all.Go(serve)
		}
		if err := all.Wait(); err != nil {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestFetchPlansAgainWhenItsPacksAreGone(t *testing.T) {
	w := newWorld(t, 0)
	w.edit(trunk, "README", 0)
	w.commit(topic, pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 1))
	w.newClone().fetchRefs(topic) // the gateway now has a copy of trunk's record
	for _, k := range w.compact(trunk) {
		if err := w.Packs.Delete(t.Context(), k.Location); err != nil {
			t.Fatal(err)
		}
	}
	w.newClone().fetchRefs(topic)
}

// stalling calls stall before each read.
type stalling struct {
	packstore.Store
	stall func(packstore.Location)
}

func (s stalling) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	s.stall(at)
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestFetchPlansAgainThoughItHasSentKeepAlives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		had := w.edit(trunk, "README", 0)
		w.commit(topic, pushtest.Files{"mine": "1"}, had)
		w.edit(topic, "mine", 2)
		var stalled atomic.Bool
		first := w.Record(topic).Line.Packs[0].Name
		w.reconnect(stalling{w.Packs, func(at packstore.Location) {
			if at.Name == first && !stalled.Swap(true) {
				time.Sleep(5 * time.Second)
				for _, k := range w.compact(topic) {
					must(0, w.Packs.Delete(t.Context(), k.Location))
				}
			}
		}})
		r, err := w.ask(&protocol.FetchRequest{Wants: w.listed(topic), Done: true})
		if err != nil {
			t.Fatal(err)
		}
		if sent := w.newClone().receive(r.pack, false); len(sent) != 9 || !stalled.Load() {
			t.Errorf("sent %d objects; stalled: %t", len(sent), stalled.Load())
		}
	})
}

// vanishing loses one block of every pack.
type vanishing struct {
	packstore.Store
	block int64
}

func (v vanishing) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if first <= v.block && v.block < first+int64(count) {
		return nil, packstore.ErrGone
	}
	return v.Store.ReadBlocks(ctx, at, first, count)
}

func TestFetchFailsLoudlyOnceItHasBegun(t *testing.T) {
	w := newWorld(t, 0)
	w.commit(trunk, pushtest.Files{"large": noise(3 << 20)})
	w.reconnect(vanishing{w.Packs, 50})
	r, err := w.ask(&protocol.FetchRequest{Wants: w.listed(trunk), Done: true})
	told, ok := errors.AsType[protocol.RemoteError](err)
	if !ok || !strings.Contains(string(told), "tried again") || len(r.pack) == 0 {
		t.Errorf("after %d bytes the client was told: %v", len(r.pack), err)
	}
}

// Its acknowledgments are too long to hold back. Once they have left, Git can be told of a failure only in a band.
func TestALongRoundOfVersion0IsPlannedBeforeItIsAnswered(t *testing.T) {
	fetch.SetHeldBytes(t, 0)
	w := newWorld(t, 0)
	var round bytes.Buffer
	haves, tip := protocol.NewWriter(&round), w.edit(trunk, "README", 0)
	for i := range 700 {
		tip = w.author.Commit(pushtest.Files{"count": fmt.Sprint(i)}, tip)
		haves.IDLine("have", tip)
	}
	haves.Line("done")
	must(0, haves.Send())
	w.push(trunk, tip)
	w.commit(topic, pushtest.Files{"mine": "1"}, tip)
	w.edit(topic, "mine", 2)
	must(0, w.Packs.Delete(t.Context(), w.Record(topic).Line.Packs[0].Location))
	w.reconnect(w.Packs)

	var out bytes.Buffer
	args := &protocol.FetchRequest{Wants: w.listed(trunk, topic), Capabilities: protocol.Capabilities{"multi_ack_detailed", "side-band-64k"}}
	_, failure := w.fetcher.ServeV0(t.Context(), &out, protocol.NewReader(&round), w.request(args), true)
	_, first, err := protocol.NewReader(&out).Line()
	if told, _ := errors.AsType[protocol.RemoteError](err); !strings.Contains(string(told), "tried again") {
		t.Errorf("the fetch ended with %v, and the client was first told %q, %v", failure, first, err)
	}
}

// slow takes a second over every read.
type slow struct{ packstore.Store }

func (s slow) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(time.Second)
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestSlowMirrorIsKeptAliveAndReadsInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branches = 400
		w := newWorld(t, 0)
		base := w.edit(trunk, "README", 0)
		for i := range branches {
			w.commit(fmt.Sprint("refs/heads/b", i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		}
		w.reconnect(slow{w.Packs})
		var out bytes.Buffer
		request := w.request(&protocol.FetchRequest{Wants: w.listed(w.refs("refs/")...), Done: true})
		start, keepAlives := time.Now(), 0
		request.Flush = func() error {
			// Each is five bytes, and the least that http.lowSpeedLimit can ask for is one a second.
			keepAlives++
			if float64(5*keepAlives) <= time.Since(start).Seconds() {
				t.Errorf("only %d keep-alives in %v", keepAlives, time.Since(start))
			}
			return nil
		}
		must(w.fetcher.ServeV2(t.Context(), &out, request))
		if took := time.Since(start); keepAlives < 4 || usualLimits && took > branches/4*time.Second {
			t.Errorf("it took %v, with %d keep-alives", took, keepAlives)
		}
		if sent := w.newClone().receive(must(readReply(&out)).pack, false); len(sent) != 3*(branches+1) {
			t.Errorf("sent %d objects", len(sent))
		}
	})
}

func FuzzRequestsNeverPanic(f *testing.F) {
	f.Add("blob:limit=1k", "HEAD", 2, int64(0), true)
	f.Add("combine:tree:0+blob%3anone", "refs/heads/main", 0, int64(1), false)
	f.Fuzz(func(t *testing.T, filter, ref string, depth int, since int64, relative bool) {
		w := newWorld(t, 0)
		commits := w.longTrunk(3)
		_, _ = w.fetcher.ServeV2(t.Context(), io.Discard, w.request(&protocol.FetchRequest{
			Wants: w.listed(trunk), DeepenNot: strings.Fields(ref), Shallows: commits[2:3], Haves: commits[2:3], Filter: filter,
			Depth: max(depth, 0), DeepenSince: since, DeepenRelative: relative,
		}))
	})
}

func TestPushNegotiationFindsWhatAForcedTrunkStillReaches(t *testing.T) {
	w := newWorld(t, 0)
	kept := w.edit(trunk, "README", 0)
	dropped := w.edit(trunk, "README", 1)
	w.commit(trunk, pushtest.Files{"README": "amended"}, kept)
	r := must(w.ask(&protocol.FetchRequest{Haves: []object.ID{dropped, kept}, WaitForDone: true}))
	if got := r.sections["acknowledgments"]; !slices.Equal(got, []string{"ACK " + kept.String()}) {
		t.Errorf("the answer was %q", got)
	}
}
