package fsck

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

const topic = "refs/heads/topic"

// sample has a trunk with a large file, a topic on it, and a tag.
func sample(t *testing.T) *pushtest.Cluster {
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	root := client.Commit(pushtest.Files{"dir/a": pushtest.Text(1), "large": strings.Repeat("x", 2*maxHeldBlobBytes)})
	c.Push(pushtest.Trunk, root, client.Pack(root))
	tip := client.Commit(pushtest.Files{"dir/a": pushtest.Text(2), "dir/b": "new"}, root)
	c.Push(topic, tip, client.Pack(tip, root))
	tag := client.Tag("v1", root)
	c.Push("refs/tags/v1", tag, client.Pack(tag, root))
	return c
}

func run(t *testing.T, c *pushtest.Cluster) Report {
	return New(c.Store, nil, c).Check(t.Context(), c.Repo, func(Report) {})
}

func TestEachLineIsVerifiedOnce(t *testing.T) {
	report := run(t, sample(t))
	if !report.OK || report.Refs != 3 || report.Packs != 3 || report.Objects != 5+5+1 {
		t.Errorf("the report is %+v", report)
	}
}

// tamper rewrites the one pack of a ref, as a faulty worker might. Change returns the bytes to store
// for an entry, or nil to leave it out.
func tamper(
	t *testing.T, c *pushtest.Cluster, ref string, root func(*pack.Root), change func(*pack.Entry, []byte) []byte,
) {
	ctx, l := t.Context(), c.Record(ref).Line
	_, err := c.Store.Rewrite(ctx, refdb.Rewrite{Line: l.Name, Run: l.Packs}, c.Packs, func(w io.Writer) error {
		p, _ := pack.Open(ctx, c.Packs, l.Packs[0].Location)
		all, _ := p.Stretch(ctx, 0, 1)
		r, _ := p.Root(ctx, 1)
		root(&r)
		out := pack.NewWriter(object.SHA1, w, 0, t.TempDir())
		out.StartRoot(r)
		for e := range p.Entries(ctx, all) {
			stored, _ := p.Bytes(ctx, e.Offset, e.End)
			if stored = change(&e, stored); stored != nil {
				out.StartEntry(e)
				out.Write(stored)
			}
		}
		return out.Close()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWrongHistoryFailsThoughItsChecksumsAreRight(t *testing.T) {
	blob := func(size int64, replace []byte) func(*pack.Entry, []byte) []byte {
		return func(e *pack.Entry, stored []byte) []byte {
			if e.Type == object.TypeBlob && e.Size == size {
				return replace
			}
			return stored
		}
	}
	same, whole := func(*pack.Root) {}, func(data string) []byte {
		return packfile.AppendWhole(nil, object.TypeBlob, []byte(data))
	}
	const large = 2 * maxHeldBlobBytes
	for name, damage := range map[string]struct {
		ref      string
		root     func(*pack.Root)
		entry    func(*pack.Entry, []byte) []byte
		failures int
		says     string
	}{
		"MissingBlob":    {topic, same, blob(3, nil), 1, "is missing"},
		"WrongBlob":      {topic, same, blob(3, whole("old")), 1, "hashes to"},
		"WrongLargeBlob": {pushtest.Trunk, same, blob(large, whole(strings.Repeat("y", large))), 3, "hashes to"},
		"MissingBase":    {pushtest.Trunk, same, blob(int64(len(pushtest.Text(1))), nil), 3, "is missing"},
		"TooFewNeeds":    {topic, func(r *pack.Root) { r.Needs = r.Needs[1:] }, blob(-1, nil), 1, "is missing"},
		"WrongParents":   {topic, func(r *pack.Root) { r.Parents = nil }, blob(-1, nil), 1, "its parents"},
	} {
		t.Run(name, func(t *testing.T) {
			c := sample(t)
			// This check has rebuilt a sound copy of each entry, as if another line had one.
			informed := New(c.Store, nil, c).begin(c.Repo)
			if err := informed.verifyRef(t.Context(), c.Record(topic)); err != nil {
				t.Fatal(err)
			}
			tamper(t, c, damage.ref, damage.root, damage.entry)
			report := run(t, c)
			if report.OK || len(report.Failures) != damage.failures ||
				!strings.Contains(report.Failures[0].Message, damage.says) {
				t.Errorf("the report is %+v", report)
			}
			next := New(c.Store, nil, c).begin(c.Repo)
			next.proofs = informed.proofs
			if err := next.verifyRef(t.Context(), c.Record(topic)); err == nil || !strings.Contains(err.Error(), damage.says) {
				t.Errorf("with the proofs of sound copies, it ends in %v", err)
			}
		})
	}
}

func TestACopyOfAnEntryIsNotRebuilt(t *testing.T) {
	c := sample(t)
	first, second := New(c.Store, nil, c).begin(c.Repo), New(c.Store, nil, c).begin(c.Repo)
	second.proofs = first.proofs
	blob, _ := object.SHA1.Hash(object.TypeBlob, []byte("new"))
	for _, k := range []*check{first, second} {
		if err := k.verifyRef(t.Context(), c.Record(topic)); err != nil {
			t.Fatal(err)
		}
		if _, rebuilt := k.objects.NewReader(c.Repo).Cached(blob); rebuilt != (k == first) {
			t.Errorf("that it is the first check is %v, and that it rebuilt a file is %v", k == first, rebuilt)
		}
	}
}

// A shallow fetch trusts two flags of the index, and would leave its client short of an object.
func TestAWrongFlagInTheIndexFails(t *testing.T) {
	text := pushtest.Text(1)
	leftToTrunk := func(e *pack.Entry, stored []byte) []byte {
		if e.Type != object.TypeBlob {
			return stored
		}
		return nil
	}
	onOldFile := func(e *pack.Entry, stored []byte) []byte {
		if e.Type != object.TypeBlob {
			return stored
		}
		base, _ := object.SHA1.Hash(object.TypeBlob, []byte(text))
		e.Depth, e.OnPrevious = 1, true
		return packfile.AppendDelta(nil, base, packfile.Diff([]byte(text), []byte(text+"more")))
	}
	for name, damage := range map[string]struct {
		newFile string
		entry   func(*pack.Entry, []byte) []byte
		says    string
	}{
		"Complete":   {text, leftToTrunk, "is complete"},
		"OnPrevious": {text + "more", onOldFile, "its previous version"},
	} {
		t.Run(name, func(t *testing.T) {
			c, client := pushtest.NewCluster(t), pushtest.NewClient()
			old := client.Commit(pushtest.Files{"a": "now"}, client.Commit(pushtest.Files{"a": text}))
			c.Push(pushtest.Trunk, old, client.Pack(old))
			tip := client.Commit(pushtest.Files{"b": damage.newFile}, old)
			c.Push(topic, tip, client.Pack(tip, old))
			if report := run(t, c); !report.OK {
				t.Fatalf("before the damage, the report is %+v", report)
			}
			tamper(t, c, topic, func(r *pack.Root) { r.Complete = true }, damage.entry)
			if report := run(t, c); len(report.Failures) != 1 || !strings.Contains(report.Failures[0].Message, damage.says) {
				t.Errorf("the report is %+v", report)
			}
		})
	}
}

func TestALostBaseFailsItsBorrowers(t *testing.T) {
	c := sample(t)
	trunk := c.Record(pushtest.Trunk)
	c.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: trunk.Key, Expect: trunk.Version, Delete: true}}})
	if report := run(t, c); len(report.Failures) != 2 {
		t.Errorf("the report is %+v", report)
	}
}

func TestAPackThatIsCompactedAwayDuringACheckIsNoFailure(t *testing.T) {
	c := sample(t)
	stale := c.Record(topic)
	if _, err := c.Store.Compact(t.Context(), stale.Line.Name, stale.Line.Packs, c.Packs); err != nil {
		t.Fatal(err)
	}
	c.Packs.Delete(t.Context(), stale.Locations()...)
	if err := New(c.Store, nil, c).begin(c.Repo).verifyRef(t.Context(), stale); err != nil {
		t.Error(err)
	}
}

func TestClashesAreFoundAcrossNamesThatSortBetween(t *testing.T) {
	var names refdb.Clashes
	var got []string
	for _, name := range []string{"x", "x-1", "x.2/a", "x/y", "xy/z"} {
		got = append(got, names.Add(name))
	}
	if strings.Join(got, ",") != ",,,x," {
		t.Errorf("found %q", got)
	}
}

// buggyPacks panics at its first read.
type buggyPacks struct {
	packstore.Store
	met *atomic.Bool
}

func (b buggyPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if !b.met.Swap(true) {
		panic("a bug")
	}
	return b.Store.ReadBlocks(ctx, at, first, count)
}

func TestAPanicFailsTheCheckAndNotTheNode(t *testing.T) {
	c := sample(t)
	if report := run(t, c.Gateway(c.Refs, buggyPacks{c.Packs, new(atomic.Bool)})); report.OK {
		t.Errorf("the report is %+v", report)
	}
}
