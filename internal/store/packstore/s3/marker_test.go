package s3_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/s3"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/test/seaweed"
)

// catalog is a cluster's, in memory.
type catalog struct {
	mu    sync.Mutex
	state cluster.State
	// down is the error of every update, while the catalog group is down.
	down error
}

func newCatalog(t *testing.T, engine *seaweed.Engine) *catalog {
	address := "s3://" + seaweed.Bucket + "/" + t.Name() + "?endpoint=" + engine.Endpoint
	return &catalog{state: cluster.State{ID: "ours", Settings: cluster.Settings{Bucket: address}}}
}

func (c *catalog) State() *cluster.State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return new(c.state)
}

func (c *catalog) Changed() <-chan struct{} { return nil }

func (c *catalog) Update(_ context.Context, change func(*cluster.State) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.down != nil {
		return c.down
	}
	return change(&c.state)
}

func (c *catalog) Sync(context.Context) error { return nil }

func (c *catalog) RaiseBucketSerial(ctx context.Context, _ string) (serial uint64, err error) {
	err = c.Update(ctx, func(s *cluster.State) error { s.BucketSerial++; serial = s.BucketSerial; return nil })
	return serial, err
}

func runBucket(t *testing.T, c *catalog) *s3.Bucket {
	bucket := s3.NewBucket(c)
	go bucket.Run(t.Context())
	return bucket
}

// awaitProblem waits for a problem that has some words, or for none.
func awaitProblem(t *testing.T, bucket *s3.Bucket, words string) {
	t.Helper()
	rpctest.Eventually(t, "the bucket's problem is: "+words, func() bool {
		err := bucket.Problem()
		return err == nil && words == "" || err != nil && words != "" && strings.Contains(err.Error(), words)
	})
}

// expectReadOnly fails unless a bucket refuses to write, and to delete a pack.
func expectReadOnly(t *testing.T, bucket *s3.Bucket, at packstore.Location) {
	t.Helper()
	_, writeErr := storetest.TryPut(t.Context(), bucket, packstore.NewName(1, 7, 1), []byte("x"))
	for _, err := range []error{writeErr, bucket.Delete(t.Context(), at), bucket.Renew(t.Context())} {
		if !errors.Is(err, packstore.ErrBucket) {
			t.Errorf("got %v", err)
		}
	}
}

func aRestoredClusterDeletesNothing(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	live := newCatalog(t, engine)
	bucket := runBucket(t, live)
	awaitProblem(t, bucket, "")
	backup := &catalog{state: *live.State()}
	newer := storetest.Put(t, bucket, []byte("newer")) // No timer has renewed the marker since the backup.

	restored := runBucket(t, backup)
	expectReadOnly(t, restored, newer)
	awaitProblem(t, restored, "newer than the nodes' folders")
	expectReadOnly(t, restored, newer)
	storetest.Expect(t, restored, newer, []byte("newer"))
	if err := errors.Join(restored.Adopt(t.Context()), restored.Delete(t.Context(), newer)); err != nil {
		t.Error(err)
	}
	if _, err := restored.ReadBlocks(t.Context(), newer, 0, 1); !packstore.NoCopy(err) {
		t.Errorf("a deleted pack gave %v", err)
	}
}

// pausedCatalog is that of a node which is paused just after each update.
type pausedCatalog struct {
	*catalog
	meanwhile func()
}

func (c pausedCatalog) RaiseBucketSerial(ctx context.Context, address string) (uint64, error) {
	defer c.meanwhile()
	return c.catalog.RaiseBucketSerial(ctx, address)
}

func aLateRenewalDoesNotHideARestore(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	live := newCatalog(t, engine)
	renew := func(c s3.Catalog) {
		if err := s3.NewBucket(c).Renew(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	var backup catalog
	renew(pausedCatalog{live, func() {
		backup.state = *live.State()
		renew(live) // as after another node's upload
		if err := s3.NewBucket(&backup).Renew(t.Context()); !errors.Is(err, packstore.ErrBucket) {
			t.Fatalf("even before the late write, a restored cluster gave %v", err)
		}
	}})
	if err := s3.NewBucket(&backup).Renew(t.Context()); !errors.Is(err, packstore.ErrBucket) {
		t.Errorf("the restore was not noticed: %v", err)
	}
}

func theMarkerStaysSmallAndShowsARestoreOfAnyAge(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	live := newCatalog(t, engine)
	bucket := s3.NewBucket(live)
	oldest := &catalog{state: *live.State()}
	const maxObjects = 16
	for range 3 * maxObjects {
		last := &catalog{state: *live.State()}
		if err := bucket.Renew(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, backup := range []*catalog{oldest, last} {
			if err := s3.NewBucket(backup).Renew(t.Context()); !errors.Is(err, packstore.ErrBucket) {
				t.Fatalf("a cluster that was restored to %d gave %v", backup.state.BucketSerial, err)
			}
		}
	}
	if n := len(keys(t, engine)); n < 2 || n > maxObjects {
		t.Errorf("the marker has %d objects", n)
	}
}

// A tool lists a bucket, and then copies those of the objects that are still there.
func aSlowCopyOfABusyBucketShowsARestore(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	live := newCatalog(t, engine)
	renew := func(times int) {
		for range times {
			if err := s3.NewBucket(live).Renew(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	const lag = 20
	renew(1)
	backup := &catalog{state: *live.State()}
	renew(2 * lag)
	listed := keys(t, engine)
	renew(lag)
	for _, key := range keys(t, engine) {
		if slices.Contains(listed, key) {
			continue
		}
		if _, err := engine.Client().DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: new(seaweed.Bucket), Key: &key}); err != nil {
			t.Fatal(err)
		}
	}
	if err := s3.NewBucket(backup).Renew(t.Context()); !strings.Contains(fmt.Sprint(err), "newer than the nodes' folders") {
		t.Errorf("the restore was not noticed: %v", err)
	}
}

// A worker tries again and again, and no orphan is deleted until the catalog group is back.
func anUnmarkedUploadLeavesNoOrphan(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	c := newCatalog(t, engine)
	bucket := runBucket(t, c)
	awaitProblem(t, bucket, "")
	c.mu.Lock()
	c.down = errors.New("no leader")
	c.mu.Unlock()
	name := packstore.NewName(1, 7, 1)
	if _, err := storetest.TryPut(t.Context(), bucket, name, []byte("x")); !errors.Is(err, packstore.ErrBucket) {
		t.Errorf("the upload gave %v", err)
	}
	if left, err := bucket.List(t.Context(), name.Slot, packstore.Name{}, 1); len(left) > 0 || err != nil {
		t.Errorf("the bucket has %v (%v)", left, err)
	}
}

func aWrongAddressIsNotAnEmptyBucket(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	right := newCatalog(t, engine)
	bucket := runBucket(t, right)
	awaitProblem(t, bucket, "")
	at := storetest.Put(t, bucket, []byte("x"))

	wrong := &catalog{state: *right.State()}
	wrong.state.Bucket = strings.Replace(wrong.state.Bucket, "?", "-mistyped?", 1)
	if err := s3.CheckMove(t.Context(), right.State(), wrong.state.Bucket); err == nil {
		t.Error("the bucket may move to where it has not been copied")
	}
	if err := s3.CheckMove(t.Context(), right.State(), right.State().Bucket+"&region=us-east-1"); err != nil {
		t.Errorf("another spelling of its address: %v", err)
	}
	moved := *right.State()
	moved.FormerBucket = cluster.FormerBucket{Address: moved.Bucket, Serial: math.MaxUint64}
	moved.Bucket += "&region=us-east-1"
	if err := s3.CheckMove(t.Context(), &moved, moved.FormerBucket.Address); err == nil {
		t.Error("the bucket may move back to where nothing has been copied since it left")
	}
	moved.FormerBucket.Serial = 0
	if err := s3.CheckMove(t.Context(), &moved, moved.FormerBucket.Address); err != nil {
		t.Errorf("a move back to a fresh copy: %v", err)
	}
	astray := runBucket(t, wrong)
	awaitProblem(t, astray, "marker is not there")
	expectReadOnly(t, astray, at)
	if _, err := astray.ReadBlocks(t.Context(), at, 0, 1); errors.Is(err, packstore.ErrGone) || err == nil {
		t.Errorf("reading in the wrong place gave %v", err)
	}
}

type cutOffCatalog struct{ *catalog }

func (cutOffCatalog) Sync(context.Context) error { return context.DeadlineExceeded }

func aCutOffNodeDoesNotSuspectARestore(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	live := newCatalog(t, engine)
	behind := cutOffCatalog{&catalog{state: *live.State()}}
	if err := s3.NewBucket(live).Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := s3.NewBucket(behind).Renew(t.Context()); !errors.Is(err, packstore.ErrBucket) || strings.Contains(err.Error(), "adopt") {
		t.Errorf("got %v", err)
	}
}
