package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/store/refstore"
)

var errCrash = errors.New("the power is cut")

// journey notes each thing that a migration does, and fails the first try of one.
type journey struct {
	crashIn string
	did     []string
}

func (j *journey) do(what string) error {
	j.did = append(j.did, what)
	if what == j.crashIn {
		j.crashIn = ""
		return errCrash
	}
	return nil
}

// plan has two steps of each kind for each of the formats 2 to 4.
func (j *journey) plan() (p Plan) {
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		p = append(p,
			Step{Format: 2 + i/2, Name: "folder " + name, Folder: func(string) error { return j.do(name) }},
			Step{Format: 2 + i/2, Name: name, Cluster: func(context.Context, Stores) error { return j.do(strings.ToUpper(name)) }})
	}
	return p
}

func TestAFolderIsClaimedFirstAndItsMigrationResumesAfterACrash(t *testing.T) {
	for crashIn, want := range map[string]string{
		"": "claim c d claim", "claim": "claim claim c d", "c": "claim c claim c d", "d": "claim c d claim c d",
	} {
		dir, j, marks := t.TempDir(), &journey{crashIn: crashIn}, []int{2}
		for range 2 {
			if err := j.plan().Folder(dir, slices.Min(marks), 3, func() error { return j.do("claim") }); err != nil && !errors.Is(err, errCrash) {
				t.Fatal(err)
			}
			marks, _ = Marks(dir)
		}
		if got := strings.Join(j.did, " "); got != want || !slices.Equal(marks, []int{3}) {
			t.Errorf("with a crash in %q, it did %q, and left the marks %v", crashIn, got, marks)
		}
	}
}

func TestAClustersMigrationResumesWithTheStepThatWasCutShort(t *testing.T) {
	for crashIn, want := range map[string]string{"": "C D", "C": "C C D", "D": "C D D"} {
		j := &journey{crashIn: crashIn}
		stores := Stores{Catalog: catalog.NewMemory(cluster.State{Version: cluster.Version{Format: 2}})}
		for range 2 {
			err := j.plan().Cluster(t.Context(), stores, 3)
			if version := stores.Catalog.State().Version; version.Serves() != (err == nil) {
				t.Errorf("after %v, the version is %+v", err, version)
			}
		}
		if got := strings.Join(j.did, " "); got != want {
			t.Errorf("with a crash in %q, it did %q", crashIn, got)
		}
	}
}

// losingReplies applies every swap, and loses the reply to one in a hundred.
type losingReplies struct {
	refstore.Store
	swaps atomic.Int64
}

func (s *losingReplies) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	version, err := s.Store.Swap(ctx, txn)
	if s.swaps.Add(1)%100 == 0 {
		return 0, refstore.ErrUnknown
	}
	return version, err
}

func TestARewriteEditsEveryRecordOnceInFewSwapsAndLosesNoRivalWrite(t *testing.T) {
	const records = 20_000
	refs := refstore.NewMemory()
	stores := Stores{Refs: &losingReplies{Store: refs}, Catalog: catalog.NewMemory(cluster.State{Shards: map[cluster.ShardID]cluster.Shard{1: {ID: 1, Founded: true}}})}
	key := func(i int) refstore.Key {
		return refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: fmt.Sprint("refs/heads/", i)}
	}
	read := func(i int) refstore.Entry { return refs.Read(t.Context(), refstore.Query{Key: key(i)})[0].Entry }
	write := func(i int, value []byte) {
		step := refstore.Step{Key: key(i), Expect: read(i).Version, Put: value, Delete: value == nil}
		if _, err := refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{step}}); err != nil {
			t.Error(err)
		}
	}
	for i := range records {
		write(i, []byte("old"))
	}
	rivals := sync.OnceFunc(func() { write(0, []byte("rival")); write(1, nil) })
	before := refs.Counts().Swaps
	for range 2 {
		if err := stores.RewriteRecords(t.Context(), refstore.KindRef, func(e refstore.Entry) ([]byte, error) {
			rivals()
			if bytes.HasSuffix(e.Value, []byte("+")) {
				return nil, nil
			}
			return append(bytes.Clone(e.Value), '+'), nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	for i := range records {
		if got, want := string(read(i).Value), []string{"rival+", "", "old+"}[min(i, 2)]; got != want {
			t.Fatalf("record %d is %q, not %q", i, got, want)
		}
	}
	if swaps := refs.Counts().Swaps - before; swaps > records/15 {
		t.Errorf("%d records took %d swaps", records, swaps)
	}
}
