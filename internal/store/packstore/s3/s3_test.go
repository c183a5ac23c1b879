package s3_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/s3"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/test/lyingbucket"
	"coppice.dev/coppice/test/seaweed"
)

const long = 9 << 20

// addressOf has a prefix that no other test uses.
func addressOf(t *testing.T, engine *seaweed.Engine) s3.Address {
	return s3.Address{Bucket: seaweed.Bucket, Prefix: t.Name(), Endpoint: engine.Endpoint}
}

func open(t *testing.T, engine *seaweed.Engine) *s3.Store {
	store, err := s3.Open(t.Context(), addressOf(t, engine))
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func keys(t *testing.T, engine *seaweed.Engine) (keys []string) {
	out, err := engine.Client().ListObjectsV2(t.Context(),
		&sdk.ListObjectsV2Input{Bucket: new(seaweed.Bucket), Prefix: new(t.Name() + "/")})
	if err != nil {
		t.Fatal(err)
	}
	for _, object := range out.Contents {
		keys = append(keys, *object.Key)
	}
	return keys
}

func TestSeaweedFS(t *testing.T) {
	t.Parallel()
	engine := seaweed.Start(t)
	for name, check := range map[string]func(*testing.T, *seaweed.Engine, *s3.Store){
		"Contract":                                    func(t *testing.T, _ *seaweed.Engine, s *s3.Store) { storetest.Run(t, s) },
		"ListingPagesThroughOneSlot":                  listingPagesThroughOneSlot,
		"ACutOffNodeDoesNotSuspectARestore":           aCutOffNodeDoesNotSuspectARestore,
		"ARestoredClusterDeletesNothing":              aRestoredClusterDeletesNothing,
		"ALateRenewalDoesNotHideARestore":             aLateRenewalDoesNotHideARestore,
		"TheMarkerStaysSmallAndShowsARestoreOfAnyAge": theMarkerStaysSmallAndShowsARestoreOfAnyAge,
		"ASlowCopyOfABusyBucketShowsARestore":         aSlowCopyOfABusyBucketShowsARestore,
		"AnUnmarkedUploadLeavesNoOrphan":              anUnmarkedUploadLeavesNoOrphan,
		"AWrongAddressIsNotAnEmptyBucket":             aWrongAddressIsNotAnEmptyBucket,
		"AnObjectsBytesAreEnough":                     anObjectsBytesAreEnough,
		"AnUploadThatIsNotKeptFails":                  anUploadThatIsNotKeptFails,
		"ADatedEngineTakesEveryRequest":               aDatedEngineTakesEveryRequest,
		"ABodyCutShortIsResumed":                      aBodyCutShortIsResumed,
		"ADownloadIsMadeSignedAndPruned":              aDownloadIsMadeSignedAndPruned,
		"ChangedBytesAreNeverReturned":                changedBytesAreNeverReturned,
		"AnAbortedUploadCannotBeCommitted":            anAbortedUploadCannotBeCommitted,
		"AMissingBucketIsNotAMissingPack":             aMissingBucketIsNotAMissingPack,
	} {
		t.Run(name, func(t *testing.T) { check(t, engine, open(t, engine)) })
	}
}

func listingPagesThroughOneSlot(t *testing.T, engine *seaweed.Engine, store *s3.Store) {
	var want []packstore.Location
	for i, size := range []int{1, long, 3, 4, 5} {
		name := packstore.NewName(1, 70, cluster.Epoch(i*7))
		at, err := storetest.TryPut(t.Context(), store, name, make([]byte, size))
		want = append(want, at)
		if err != nil {
			t.Fatal(err)
		}
	}
	other := storetest.Put(t, store, []byte("in another slot"))
	var after packstore.Name
	for page := range slices.Chunk(want, 2) {
		got, err := store.List(t.Context(), 70, after, 2)
		if !reflect.DeepEqual(got, page) {
			t.Fatalf("got %v, %v; want %v", got, err, page)
		}
		after = page[len(page)-1].Name
	}
	if err := store.Delete(t.Context(), append(want, other)...); err != nil || len(keys(t, engine)) > 0 {
		t.Errorf("%v are left: %v", keys(t, engine), err)
	}
}

// rewrite replaces an object with what edit makes of its bytes, and keeps none of its metadata.
func rewrite(t *testing.T, engine *seaweed.Engine, key string, edit func([]byte) []byte) {
	client, bucket := engine.Client(), new(seaweed.Bucket)
	out, err := client.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: bucket, Key: &key})
	if err != nil {
		t.Fatal(err)
	}
	defer out.Body.Close()
	data, _ := io.ReadAll(out.Body)
	put := &sdk.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(edit(data))}
	if _, err := client.PutObject(t.Context(), put); err != nil {
		t.Fatal(err)
	}
}

func anObjectsBytesAreEnough(t *testing.T, engine *seaweed.Engine, store *s3.Store) {
	data := storetest.Random(100_000)
	at := storetest.Put(t, store, data)
	rewrite(t, engine, keys(t, engine)[0], bytes.Clone)
	storetest.Expect(t, store, at, data)
}

func openThroughLiar(t *testing.T, engine *seaweed.Engine) (*s3.Store, *lyingbucket.Proxy) {
	liar := lyingbucket.Start(t, engine.Endpoint)
	return open(t, &seaweed.Engine{Endpoint: liar.Endpoint}), liar
}

func anUploadThatIsNotKeptFails(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	store, liar := openThroughLiar(t, engine)
	for _, fault := range []lyingbucket.Fault{lyingbucket.Drop, lyingbucket.Flip} {
		for _, size := range []int{100, long} {
			liar.Set(fault)
			_, err := storetest.TryPut(t.Context(), store, packstore.NewName(1, 7, 1), make([]byte, size))
			if !errors.Is(err, packstore.ErrBucket) || liar.Struck() != 1 {
				t.Errorf("%s, %d bytes: after %d lies, got %v", fault, size, liar.Struck(), err)
			}
		}
	}
}

func aDatedEngineTakesEveryRequest(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	store, liar := openThroughLiar(t, engine)
	liar.Set(lyingbucket.Dated)
	storetest.Run(t, store)
}

func aBodyCutShortIsResumed(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	store, liar := openThroughLiar(t, engine)
	data := storetest.Random(1 << 20)
	at := storetest.Put(t, store, data)
	liar.Set(lyingbucket.Cut)
	storetest.Expect(t, store, at, data)
	if liar.Struck() == 0 {
		t.Error("no body was cut")
	}
}

func aDownloadIsMadeSignedAndPruned(t *testing.T, engine *seaweed.Engine, _ *s3.Store) {
	store := runBucket(t, newCatalog(t, engine))
	downloads := s3.NewDownloads(store)
	awaitProblem(t, store, "")
	markerKeys := len(keys(t, engine))
	dropped := func(_ context.Context, source string) bool { return source == "dropped" }
	go downloads.Run(t.Context(), func(context.Context, string) bool { return false })
	link := func(data []byte, source string) (signed string) {
		rpctest.Eventually(t, "the download is made", func() bool {
			signed = downloads.Link(t.Context(), 1, data, source, 2*time.Hour, func(context.Context) (io.Reader, error) {
				return bytes.NewReader(data), nil
			})
			return signed != ""
		})
		return signed
	}
	data, secret := storetest.Random(long), []byte("history that is about to be dropped")
	signed, ofDropped := link(data, "kept"), link(secret, "dropped")
	if packs, err := store.List(t.Context(), 0, packstore.Name{}, 9); err != nil || len(packs) > 0 {
		t.Errorf("workers would see %v, %v", packs, err)
	}
	s3.Prune(downloads, t.Context(), time.Now().Add(3*time.Hour), dropped)
	forged := strings.Replace(signed, "Expires=7200", "Expires=9999", 1)
	for url, allowed := range map[string]bool{signed: true, forged: false, ofDropped: false} {
		resp, err := http.Get(url)
		if err != nil {
			t.Fatal(err)
		}
		if body, _ := io.ReadAll(resp.Body); bytes.Equal(body, data) != allowed || bytes.Equal(body, secret) {
			t.Errorf("%s gave %s and %d bytes", url, resp.Status, len(body))
		}
	}
	rpctest.Eventually(t, "the download is pruned", func() bool {
		return s3.Prune(downloads, t.Context(), time.Now().Add(48*time.Hour), dropped) == nil && len(keys(t, engine)) == markerKeys
	})
}

func changedBytesAreNeverReturned(t *testing.T, engine *seaweed.Engine, store *s3.Store) {
	const second = packstore.ChecksummedBlockBytes
	for _, size := range []int{100_000, long} {
		for how, edit := range map[string]func([]byte) []byte{
			"flipped":   func(data []byte) []byte { data[second] ^= 1; return data },
			"truncated": func(data []byte) []byte { return data[:second] },
		} {
			at := storetest.Put(t, store, storetest.Random(size))
			rewrite(t, engine, keys(t, engine)[0], edit)
			if _, err := store.ReadBlocks(t.Context(), at, 0, 1); err != nil {
				t.Errorf("the good block of %d bytes, %s: %v", size, how, err)
			}
			for first := range int64(2) {
				if _, err := store.ReadBlocks(t.Context(), at, first, 2); !errors.Is(err, packstore.ErrDamaged) {
					t.Errorf("the bad block of %d bytes, %s: %v", size, how, err)
				}
			}
			store.Delete(t.Context(), at)
		}
	}
}

func anAbortedUploadCannotBeCommitted(t *testing.T, _ *seaweed.Engine, store *s3.Store) {
	stale := store.Create(t.Context(), packstore.NewName(1, 7, 1))
	fresh := store.Create(t.Context(), packstore.NewName(1, 7, 2))
	for _, w := range []packstore.Writer{stale, fresh} {
		w.Write(make([]byte, 2*long))
	}
	if n, err := store.AbortStale(t.Context(), func(name packstore.Name) bool { return name.Epoch < 2 }); n != 1 {
		t.Errorf("aborted %d uploads: %v", n, err)
	}
	if _, err := stale.Commit(); err == nil {
		t.Error("the stale upload was committed")
	}
	if _, err := fresh.Commit(); err != nil {
		t.Error(err)
	}
}

func aMissingBucketIsNotAMissingPack(t *testing.T, engine *seaweed.Engine, store *s3.Store) {
	at := storetest.Put(t, store, []byte("x"))
	wrong, _ := s3.Open(t.Context(), s3.Address{Bucket: "misspelt", Prefix: t.Name(), Endpoint: engine.Endpoint})
	if _, err := wrong.ReadBlocks(t.Context(), at, 0, 1); !errors.Is(err, packstore.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestTiersOverAReplicatedEngineThatFails(t *testing.T) {
	t.Parallel()
	engine := seaweed.StartReplicated(t)
	tiered := packstore.Tiered{
		Nodes:  nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3}).Packs,
		Bucket: open(t, engine),
	}
	t.Run("Contract", func(t *testing.T) { storetest.Run(t, tiered.Bucket) })

	data := storetest.Random(long)
	aged := storetest.Put(t, tiered.Bucket, data)
	readable := func() bool {
		_, err := tiered.ReadBlocks(t.Context(), aged, 0, int(aged.Blocks()))
		return err == nil
	}
	engine.Volumes[0].Kill()
	engine.Masters[0].Kill()
	rpctest.Eventually(t, "the bucket reads without a third of its servers", readable)

	engine.Gateway.Kill()
	storetest.Expect(t, tiered, storetest.Put(t, tiered, data), data)
	_, err := tiered.ReadBlocks(t.Context(), aged, 0, 1)
	if !errors.Is(err, packstore.ErrUnavailable) || !strings.Contains(err.Error(), "bucket "+seaweed.Bucket) {
		t.Errorf("with the bucket down a read gave %v", err)
	}
	if err := engine.Gateway.Restart(); err != nil {
		t.Fatal(err)
	}
	rpctest.Eventually(t, "the bucket is back", readable)
	storetest.Expect(t, tiered, aged, data)
}

func TestParseAddress(t *testing.T) {
	got, err := s3.ParseAddress("s3://b/some/prefix/?endpoint=http://h:1&region=r")
	if got != (s3.Address{Bucket: "b", Prefix: "some/prefix", Endpoint: "http://h:1", Region: "r"}) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, bad := range []string{
		"b", "s3:///p", "s3://key:hunter2@b", "s3://b?endpoint=h:1", "s3://b?secret=hunter2",
		"s3://b?endpoint=http://h:1;region=r",
	} {
		if _, err := s3.ParseAddress(bad); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v", bad, err)
		}
	}
}
