package s3_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/s3"
)

// openWithKeys opens an address with temporary keys, as a machine's role has.
func openWithKeys(t *testing.T, address string, life time.Duration) *s3.Store {
	config := filepath.Join(t.TempDir(), "config")
	keys := fmt.Sprintf(`{"Version":1,"AccessKeyId":"k","SecretAccessKey":"s","SessionToken":"t","Expiration":%q}`,
		time.Now().Add(life).UTC().Format(time.RFC3339))
	if err := os.WriteFile(config, []byte("[default]\ncredential_process = printenv KEYS\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{"KEYS": keys, "AWS_CONFIG_FILE": config, "AWS_ACCESS_KEY_ID": "", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	a, err := s3.ParseAddress(address)
	if err != nil {
		t.Fatal(err)
	}
	store, err := s3.Open(t.Context(), a)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func openOn(t *testing.T, engine http.HandlerFunc) *s3.Store {
	server := httptest.NewServer(engine)
	t.Cleanup(server.Close)
	return openWithKeys(t, "s3://packs/ours?endpoint="+server.URL, time.Hour)
}

func TestABucketCanBeAddressedByHostName(t *testing.T) {
	for style, want := range map[string]string{"": "engine.example", "&style=path": "engine.example", "&style=host": "packs.engine.example"} {
		link, err := s3.Presign(openWithKeys(t, "s3://packs?endpoint=https://engine.example"+style, time.Hour), t.Context(), packstore.Name{}, time.Minute)
		if at, _ := url.Parse(link); err != nil || at.Host != want {
			t.Errorf("with %q the link is %s, %v", style, link, err)
		}
	}
	if _, err := s3.ParseAddress("s3://packs?style=virtual"); err == nil {
		t.Error("an unknown style was accepted")
	}
}

func TestALinkDoesNotOutlastItsKeys(t *testing.T) {
	link, err := s3.Presign(openWithKeys(t, "s3://packs?endpoint=https://engine.example", time.Hour), t.Context(), packstore.Name{}, 2*time.Hour)
	at, _ := url.Parse(link)
	if seconds, _ := strconv.Atoi(at.Query().Get("X-Amz-Expires")); err != nil || seconds == 0 || seconds > 3600 {
		t.Errorf("keys of an hour signed %s, %v", link, err)
	}
	link, err = s3.Presign(openWithKeys(t, "s3://packs?endpoint=https://engine.example", time.Minute), t.Context(), packstore.Name{}, 2*time.Hour)
	if err == nil {
		t.Errorf("keys of a minute signed %s", link)
	}
}

func TestThrottlingIsWaitedOutAndOtherFailuresAreNot(t *testing.T) {
	for code, c := range map[string]struct {
		status  int
		outlast bool
	}{"SlowDown": {503, true}, "SlowDownWrite": {503, true}, "RateLimited": {429, true}, "InternalError": {500, false}} {
		var attempts atomic.Int32
		store := openOn(t, func(w http.ResponseWriter, _ *http.Request) {
			if attempts.Add(1) <= 4 {
				http.Error(w, "<Error><Code>"+code+"</Code></Error>", c.status)
			}
		})
		if _, err := store.List(t.Context(), 0, packstore.Name{}, 1); (err == nil) != c.outlast {
			t.Errorf("four answers of %s ended in %v", code, err)
		}
	}
}

// MinIO takes the prefix in a listing of uploads for one object's whole name.
func TestStaleUploadsAreFoundOnAnEngineThatListsNoneByPrefix(t *testing.T) {
	name := fmt.Sprintf("/v1/0000/00000000-0000000000000000-%x.pack", packstore.Name{}.Nonce)
	store := openOn(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && r.URL.Path != "/packs/ours"+name {
			t.Errorf("another's upload was aborted: %s", r.URL)
		}
		if r.Method == http.MethodGet && r.URL.Query().Get("prefix") == "" {
			const upload = "<Upload><Key>%s</Key><UploadId>1</UploadId></Upload>"
			fmt.Fprintf(w, "<Result>"+upload+upload+"</Result>", "ours"+name, "theirs"+name)
		}
	})
	if aborted, err := store.AbortStale(t.Context(), func(packstore.Name) bool { return true }); aborted != 1 || err != nil {
		t.Errorf("%d were aborted, %v", aborted, err)
	}
}

func TestAPackIsBlamedOnlyWhileTheBucketServesItsMarker(t *testing.T) {
	breakOff := func(w http.ResponseWriter) { w.Header().Set("Content-Length", "100") }
	refuse := func(w http.ResponseWriter) { w.WriteHeader(http.StatusInternalServerError) }
	serve := func(w http.ResponseWriter) { fmt.Fprint(w, "cluster") }
	for name, c := range map[string]struct {
		pack, marker   func(http.ResponseWriter)
		lost, withheld bool
	}{
		"one breaks off": {breakOff, serve, true, false}, "all break off": {breakOff, breakOff, false, false},
		"one is refused": {refuse, serve, false, true}, "all are refused": {refuse, refuse, false, false},
	} {
		engine := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Query().Has("list-type"):
				fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s0</Key></Contents></ListBucketResult>", r.URL.Query().Get("prefix"))
			case r.Header.Get("Range") == "bytes=0-6":
				c.marker(w)
			default:
				c.pack(w)
			}
		}))
		t.Cleanup(engine.Close)
		address := "s3://packs/ours?endpoint=" + engine.URL
		openWithKeys(t, address, time.Hour)
		settings := &catalog{state: cluster.State{ID: "cluster"}}
		settings.state.Bucket = address
		_, err := s3.NewBucket(settings).ReadBlocks(t.Context(), packstore.Location{Name: packstore.NewName(1, 7, 1), Size: 50}, 0, 1)
		if err == nil || packstore.NoCopy(err) != c.lost || errors.Is(err, packstore.ErrWithheld) != c.withheld {
			t.Errorf("if %s: %v", name, err)
		}
	}
}
