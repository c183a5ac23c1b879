package refdb_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/timeouts"
)

const topic = "refs/heads/topic"

// move points a ref at a made-up tip on a new line, or deletes it if tip is 0.
func move(c *pushtest.Cluster, ref string, tip byte) error {
	m := refdb.Update{From: c.Record(ref), Tip: object.ID{tip}, Line: line.New(ref)}
	_, err := c.Store.RefDB.Update(context.Background(), m)
	return err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// intercepted hands the first swap of a ref's key to a function, along with the way to send it.
type intercepted struct {
	refstore.Store
	ref  string
	swap func(send func() (refstore.Version, error)) (refstore.Version, error)
}

func (s *intercepted) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	send := func() (refstore.Version, error) { return s.Store.Swap(ctx, txn) }
	if swap := s.swap; swap != nil && txn.Steps[0].Key.Name == s.ref {
		s.swap = nil
		return swap(send)
	}
	return send()
}

func TestALostReplyIsResolvedOrCalledUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		before, tip byte
		sent        bool
		others      []byte
		want        error
	}{
		"applied":                      {1, 2, true, nil, nil},
		"never arrived":                {1, 2, false, nil, nil},
		"applied, then overtaken":      {1, 2, true, []byte{3, 4}, nil},
		"applied, then long overtaken": {1, 2, true, []byte{3, 4, 5, 6, 7, 8, 9, 10, 11}, nil},
		"beaten":                       {1, 2, false, []byte{3}, refdb.ErrMoved},
		"created, then deleted":        {0, 2, true, []byte{0}, nil},
		"deleted, then created":        {1, 0, true, []byte{3}, nil},
		"creation beaten":              {0, 2, false, []byte{3}, refdb.ErrMoved},
	} {
		t.Run(name, func(t *testing.T) {
			c := pushtest.NewCluster(t)
			if test.before != 0 {
				must(t, move(c, topic, test.before))
			}
			final := test.tip
			lossy := &intercepted{c.Refs, topic, func(send func() (refstore.Version, error)) (refstore.Version, error) {
				if test.sent {
					_, _ = send()
				}
				for _, final = range test.others {
					must(t, move(c, topic, final))
				}
				return 0, refstore.ErrUnknown
			}}
			if err := move(c.Gateway(lossy, c.Packs), topic, test.tip); !errors.Is(err, test.want) {
				t.Errorf("got %v, want %v", err, test.want)
			}
			if got := c.Record(topic).Tip; got != (object.ID{final}) {
				t.Errorf("tip is %s, want %02x", got, final)
			}
		})
	}
}

// A fast-forward's swap names only the ref's own key, which a deletion leaves empty.
func TestALostFastForwardIsResolvedThoughItsRefIsDeleted(t *testing.T) {
	for sent, want := range map[bool]error{true: nil, false: refdb.ErrMoved} {
		c := pushtest.NewCluster(t)
		must(t, move(c, topic, 1))
		lossy := &intercepted{c.Refs, topic, func(send func() (refstore.Version, error)) (refstore.Version, error) {
			if sent {
				_, _ = send()
			}
			must(t, move(c, topic, 0))
			return 0, refstore.ErrUnknown
		}}
		from := c.Record(topic)
		forward := refdb.Update{From: from, Tip: object.ID{2}, Line: from.Line}
		if _, err := c.Gateway(lossy, c.Packs).Store.RefDB.Update(t.Context(), forward); !errors.Is(err, want) {
			t.Errorf("with the first send applied = %v, got %v, want %v", sent, err, want)
		}
	}
}

func TestALostFastForwardIsResolvedThoughNoRecordListsItsNeighbours(t *testing.T) {
	for sent, want := range map[bool]error{true: nil, false: refdb.ErrMoved} {
		c := pushtest.NewCluster(t)
		forward := func(through *pushtest.Cluster, tip byte) error {
			from := c.Record(topic)
			_, err := through.Store.RefDB.Update(t.Context(), refdb.Update{From: from, Tip: object.ID{tip}, Line: from.Line})
			return err
		}
		must(t, move(c, topic, 1))
		lossy := &intercepted{c.Refs, topic, func(send func() (refstore.Version, error)) (refstore.Version, error) {
			if sent {
				_, _ = send()
			}
			for tip := range byte(20) {
				must(t, forward(c, 3+tip))
			}
			return 0, refstore.ErrUnknown
		}}
		if err := forward(c.Gateway(lossy, c.Packs), 2); !errors.Is(err, want) {
			t.Errorf("with the first send applied = %v, got %v, want %v", sent, err, want)
		}
	}
}

func TestAWatermarkThatRisesAfterALostSwapResolvesItUnlessItCouldHaveComeAndGone(t *testing.T) {
	const nested = "refs/heads/team/topic"
	for watermark, want := range map[refstore.Fence]error{{Names: 2}: nil, {Packs: 2}: refstore.ErrUnknown} {
		c := pushtest.NewCluster(t)
		lossy := &intercepted{c.Refs, nested, func(func() (refstore.Version, error)) (refstore.Version, error) {
			must(t, c.Refs.Raise(t.Context(), watermark))
			return 0, refstore.ErrUnknown
		}}
		if err := move(c.Gateway(lossy, c.Packs), nested, 1); !errors.Is(err, want) {
			t.Errorf("with the watermark at %+v got %v, want %v", watermark, err, want)
		}
	}
}

// cutOff leaves the first swap unanswered, and fails the others once the store has given up on their shard.
type cutOff struct {
	refstore.Store
	since time.Time
}

func (s *cutOff) Swap(context.Context, refstore.Txn) (refstore.Version, error) {
	if s.since.IsZero() {
		s.since = time.Now()
		time.Sleep(timeouts.Commit)
		return 0, refstore.ErrUnknown
	}
	time.Sleep(timeouts.ShardCall - time.Since(s.since))
	return 0, refstore.ErrUnavailable
}

func TestASwapInDoubtGivesUpOnItsShardWhenTheStoreDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := pushtest.NewCluster(t), time.Now()
		err := move(c.Gateway(&cutOff{Store: c.Refs}, c.Packs), topic, 1)
		if took := time.Since(began); !errors.Is(err, refstore.ErrUnknown) || took != timeouts.ShardCall {
			t.Errorf("after %v it ended in %v", took, err)
		}
	})
}

func TestALostCreationIsResolvedOnceAnotherOfItsKeysHasChanged(t *testing.T) {
	for sent, want := range map[bool]error{false: refdb.ErrMoved, true: nil} {
		c := pushtest.NewCluster(t)
		note := refstore.Step{Key: refstore.Key{Kind: refstore.KindOutcome, Repo: c.Repo.ID, Name: topic}, Put: []byte("x")}
		version, err := c.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{note}})
		must(t, err)
		removal := []refstore.Step{{Key: note.Key, Expect: version, Delete: true}}
		lossy := &intercepted{c.Refs, topic, func(send func() (refstore.Version, error)) (refstore.Version, error) {
			if sent {
				_, _ = send()
				must(t, move(c, topic, 0))
			}
			_, _ = c.Refs.Swap(t.Context(), refstore.Txn{Steps: removal})
			must(t, c.Refs.Raise(t.Context(), refstore.Fence{Packs: c.Refs.Advance()}))
			return 0, refstore.ErrUnknown
		}}
		creation := refdb.Update{From: c.Record(topic), Tip: object.ID{2}, Line: line.New(topic), Also: removal}
		if _, err := c.Gateway(lossy, c.Packs).Store.RefDB.Update(t.Context(), creation); !errors.Is(err, want) {
			t.Errorf("sent: %v; got %v, want %v", sent, err, want)
		}
	}
}

func TestACreationThatWasRefusedCannotLandLate(t *testing.T) {
	c := pushtest.NewCluster(t)
	var late func() (refstore.Version, error)
	lossy := &intercepted{c.Refs, topic, func(send func() (refstore.Version, error)) (refstore.Version, error) {
		late = send
		must(t, move(c, topic, 3))
		return 0, refstore.ErrUnknown
	}}
	if err := move(c.Gateway(lossy, c.Packs), topic, 2); !errors.Is(err, refdb.ErrMoved) {
		t.Fatal(err)
	}
	must(t, move(c, topic, 0))
	if _, err := late(); err == nil || c.Record(topic).Exists() {
		t.Error("the first send arrived after the name was free again, and was applied")
	}
}

func TestOnlyNewKindsNeedANewFormatAndNewerOnesAreRefused(t *testing.T) {
	lease, aborted := (&refdb.Record{Kind: refdb.WriteLease}).Encode(), (&refdb.Record{Kind: refdb.AbortedLine}).Encode()
	if lease[0] != 1 || aborted[0] != 2 {
		t.Errorf("the formats are %d and %d, want 1 and 2", lease[0], aborted[0])
	}
	aborted[0] = 7
	_, err := refdb.Decode(refstore.Entry{Version: 1, Value: aborted})
	if err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a record from the future gave %v", err)
	}
}

func TestMaintenanceDoesNotFailAPush(t *testing.T) {
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	first := git.Commit(pushtest.Files{"a": "1"})
	second := git.Commit(pushtest.Files{"a": "2"}, first)
	name := c.Push(topic, first, git.Pack(first)).Line.Name
	busy := &intercepted{c.Refs, topic, func(send func() (refstore.Version, error)) (refstore.Version, error) {
		_, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, name)
		must(t, err)
		return send()
	}}
	if l := c.Gateway(busy, c.Packs).Push(topic, second, git.Pack(second, first)).Line; !l.Shared() || l.Len() != 2 {
		t.Errorf("line is %+v", l)
	}
	if packs := len(c.Packs.Names()); packs != 2 {
		t.Errorf("%d packs were written", packs)
	}
}

func isClash(err error) bool {
	_, ok := errors.AsType[*refdb.ClashError](err)
	return ok
}

func TestARefAndItsDirectoryExcludeEachOther(t *testing.T) {
	c := pushtest.NewCluster(t)
	must(t, move(c, "refs/heads/x/y/z", 1))
	for _, ref := range []string{"refs/heads/x", "refs/heads/x/y", "refs/heads/x/y/z/w"} {
		if err := move(c, ref, 1); !isClash(err) {
			t.Errorf("creating %s: %v", ref, err)
		}
	}
	must(t, move(c, "refs/heads/x/y/z", 0))
	must(t, move(c.Gateway(c.Refs, c.Packs), "refs/heads/x", 1))
	// This gateway still has the markers cached, and only the watermark tells it otherwise.
	if err := move(c, "refs/heads/x/y/z", 1); !isClash(err) {
		t.Errorf("creating a ref under cached markers: %v", err)
	}
}

// lagging hears of a new epoch only from a watermark that refuses it.
type lagging struct {
	refstore.Store
	known cluster.Epoch
}

func (s *lagging) Epoch() cluster.Epoch { return s.known }

func (s *lagging) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	version, err := s.Store.Swap(ctx, txn)
	if fenced, ok := errors.AsType[*refstore.FencedError](err); ok {
		s.known = fenced.Watermark.Names
	}
	return version, err
}

func TestTakingADirectorysNameIsNotUndoneByItsOwnFence(t *testing.T) {
	c := pushtest.NewCluster(t)
	c = c.Gateway(&lagging{Store: c.Refs}, c.Packs)
	must(t, move(c, "refs/heads/x/a/b", 1))
	must(t, move(c, "refs/heads/x/a/b", 0))
	must(t, move(c, "refs/heads/x/a", 1))
}

func TestOneOfARefAndItsDirectoryWinsARace(t *testing.T) {
	c := pushtest.NewCluster(t)
	other := c.Gateway(c.Refs, c.Packs)
	for round := range 300 {
		parent := fmt.Sprint("refs/heads/x", round)
		if round%2 == 0 { // start from an old marker
			must(t, move(other, parent+"/old", 1))
			must(t, move(other, parent+"/old", 0))
		}
		var rivals sync.WaitGroup
		rivals.Go(func() { _ = move(c, parent, 1) })
		rivals.Go(func() { _ = move(other, parent+"/y", 1) })
		rivals.Wait()
		if a, b := c.Record(parent).Exists(), c.Record(parent+"/y").Exists(); a == b {
			t.Fatalf("round %d: the ref exists: %t; the one below it: %t", round, a, b)
		}
	}
}

func TestCreatingARefUnderCachedMarkersAsksOneShard(t *testing.T) {
	c := pushtest.NewCluster(t)
	must(t, move(c, "refs/heads/agents/7/first", 1))
	before := c.Refs.Counts()
	must(t, move(c, "refs/heads/agents/7/second", 1))
	if now := c.Refs.Counts(); now.Reads-before.Reads != 1 || now.Swaps-before.Swaps != 1 || now.Lists != before.Lists {
		t.Errorf("store calls went from %+v to %+v", before, now)
	}
}

func TestListingsScanNoMarkers(t *testing.T) {
	c := pushtest.NewCluster(t)
	for i := range 20 {
		must(t, move(c, fmt.Sprintf("refs/heads/%d/a/b/c/d", i), 1))
		if i >= 5 {
			must(t, move(c, fmt.Sprintf("refs/heads/%d/a/b/c/d", i), 0))
		}
	}
	before, listed := c.Refs.Counts().Listed, 0
	for _, err := range c.Store.RefDB.List(t.Context(), refstore.Range{Repo: c.Repo.ID, Limit: 6}) {
		must(t, err)
		listed++
	}
	if scanned := c.Refs.Counts().Listed - before; listed != 5 || scanned != 5 {
		t.Errorf("listed %d refs, and scanned %d keys", listed, scanned)
	}
}

// trunkDown fails every read of trunk's slot.
type trunkDown struct{ refstore.Store }

func (s trunkDown) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, q := range queries {
		if q.Key.Slot() == (refstore.Key{Repo: q.Key.Repo, Name: pushtest.Trunk}).Slot() {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func TestANewGatewayBuildsOnTrunkWhileItsShardIsDown(t *testing.T) {
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	first := git.Commit(pushtest.Files{"a": pushtest.Text(1)})
	second := git.Commit(pushtest.Files{"a": pushtest.Text(2)}, first)
	c.Push(pushtest.Trunk, first, git.Pack(first))
	c.Gateway(trunkDown{c.Refs}, c.Packs).Push(topic, second, git.Pack(second, first))
	c.Check(git, topic)
}

func FuzzDecode(f *testing.F) {
	c := pushtest.NewCluster(f)
	if err := move(c, topic, 1); err != nil {
		f.Fatal(err)
	}
	key := c.Record(topic).Key
	f.Add(c.Refs.Read(f.Context(), refstore.Query{Key: key})[0].Value)
	f.Fuzz(func(_ *testing.T, value []byte) {
		_, _ = refdb.Decode(refstore.Entry{Key: key, Version: 1, Value: value})
	})
}

func TestReadsDrawOnTheBudgetByThemselves(t *testing.T) {
	c := pushtest.NewCluster(t)
	must(t, move(c, topic, 1))
	db, repo := c.Store.RefDB, c.Repo.ID
	for name, read := range map[string]func(context.Context) error{
		"a tip": func(ctx context.Context) error { return db.Tips(ctx, repo, []string{topic})[0].Err },
		"a scan": func(ctx context.Context) (last error) {
			for _, err := range db.Scan(ctx, repo) {
				last = err
			}
			return last
		},
	} {
		ctx, spent := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{WorkBytes: 1 << 20}})
		must(t, read(ctx))
		var err error
		for i := 0; i < 1000 && err == nil; i++ {
			err = read(ctx)
		}
		spent.End()
		if !errors.Is(err, budget.ErrSpent) {
			t.Errorf("a thousand reads of %s ended in %v", name, err)
		}
	}
}
