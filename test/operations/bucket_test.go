package operations

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// slowEngine is as much of S3 as small packs need. It holds back the packs that are sent to the bucket "old", until
// released is closed.
type slowEngine struct {
	uploading, released chan struct{}
	// keeps makes it refuse every deletion, as it would for a key without that right.
	keeps bool

	mu      sync.Mutex
	objects map[string][]byte
}

var keyInRequest = regexp.MustCompile("<Key>(.*?)</Key>")

func (e *slowEngine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/old/") && strings.HasSuffix(r.URL.Path, ".pack") {
		select {
		case e.uploading <- struct{}{}:
		default:
		}
		<-e.released
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	bucket := strings.TrimSuffix(r.URL.Path, "/") + "/"
	switch object, found := e.objects[r.URL.Path]; {
	case r.Method == http.MethodPut:
		e.objects[r.URL.Path] = body
	case r.URL.Query().Has("delete") && e.keeps:
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	case r.URL.Query().Has("delete"):
		for _, key := range keyInRequest.FindAllSubmatch(body, -1) {
			delete(e.objects, bucket+string(key[1]))
		}
		fmt.Fprint(w, "<DeleteResult/>")
	case r.URL.Query().Has("prefix"):
		fmt.Fprint(w, "<Result>")
		for _, path := range slices.Sorted(maps.Keys(e.objects)) {
			key, _ := strings.CutPrefix(path, bucket)
			if strings.HasPrefix(key, r.FormValue("prefix")) && key > r.FormValue("start-after") {
				fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(e.objects[path]))
			}
		}
		fmt.Fprint(w, "</Result>")
	case found:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(object))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

// copyOldToNew copies what the bucket "new" lacks.
func (e *slowEngine) copyOldToNew() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for path, object := range maps.Clone(e.objects) {
		if key, ok := strings.CutPrefix(path, "/old/"); ok && e.objects["/new/"+key] == nil {
			e.objects["/new/"+key] = object
		}
	}
}

// The guide's four steps are followed while a worker is uploading a pack, which may take it many minutes.
func TestAnUploadThatOutlastsAMoveOfTheBucketIsMadeAgain(t *testing.T) {
	engine := &slowEngine{uploading: make(chan struct{}, 1), released: make(chan struct{}), objects: map[string][]byte{}}
	server, release := httptest.NewServer(engine), sync.OnceFunc(func() { close(engine.released) })
	t.Cleanup(server.Close)
	s := &site{Cluster: devcluster.Start(t, "--grace=2s", "--drain=0s", "--bucket=s3://old?endpoint="+server.URL), t: t}
	t.Cleanup(release)
	author := gittest.New(t)
	author.Write("file", []byte("text"))
	author.Commit()
	author.Run("push", s.GitURL(0, "author", devcluster.Repo), "HEAD:refs/heads/main")
	s.await("an upload", func() bool { return len(engine.uploading) > 0 })

	engine.copyOldToNew()
	s.await("the move", func() bool {
		_, err := s.Coppice("settings", "set", "bucket", "s3://new?endpoint="+server.URL)
		return err == nil
	})
	engine.copyOldToNew()
	s.coppice("fsck", devcluster.Repo)

	release()
	s.await("trunk to be in a bucket", func() bool {
		out, err := s.Coppice("explain", devcluster.Repo, "main")
		return err == nil && strings.Contains(out, "bucket")
	})
	s.coppice("fsck", devcluster.Repo)
}

func TestTheOldBucketMayGoAfterAMove(t *testing.T) {
	engine := &slowEngine{released: make(chan struct{}), objects: map[string][]byte{}}
	close(engine.released)
	server := httptest.NewServer(engine)
	t.Cleanup(server.Close)
	s := &site{Cluster: devcluster.Start(t, "--nodes=1", "--grace=2s", "--drain=0s", "--bucket=s3://old?endpoint="+server.URL), t: t}
	url, author := s.GitURL(0, "author", devcluster.Repo), gittest.New(t)
	author.Write("file", []byte("text"))
	author.Commit()
	author.Run("push", url, "HEAD:refs/heads/main")
	s.await("trunk to be in the bucket", func() bool {
		out, err := s.Coppice("explain", devcluster.Repo, "main")
		return err == nil && strings.Contains(out, "bucket")
	})

	engine.copyOldToNew()
	s.await("the move", func() bool {
		_, err := s.Coppice("settings", "set", "bucket", "s3://new?endpoint="+server.URL)
		return err == nil
	})
	engine.copyOldToNew()
	s.cutPower(s.Nodes[0])
	engine.mu.Lock()
	maps.DeleteFunc(engine.objects, func(path string, _ []byte) bool { return strings.HasPrefix(path, "/old/") })
	engine.mu.Unlock()
	s.must(os.RemoveAll(filepath.Join(s.Nodes[0].Dir, "cache")))
	s.restart(s.Nodes[0])
	s.coppice("fsck", devcluster.Repo)
	author.Run("clone", url, t.TempDir())
}

func TestStatusNamesBackgroundWorkThatKeepsFailing(t *testing.T) {
	t.Parallel()
	engine := &slowEngine{keeps: true, objects: map[string][]byte{}}
	server := httptest.NewServer(engine)
	t.Cleanup(server.Close)
	s := &site{Cluster: devcluster.Start(t, "--nodes=1", "--grace=2s", "--drain=0s"), t: t}
	s.coppice("settings", "set", "bucket", "s3://packs?endpoint="+server.URL)
	author := gittest.New(t)
	s.await("status to name the refused deletions", func() bool {
		author.Write("file", []byte(time.Now().String()))
		author.Commit()
		author.Run("push", s.GitURL(0, "author", devcluster.Repo), "HEAD:refs/heads/main")
		time.Sleep(2 * time.Second)
		return regexp.MustCompile(`delete_from_bucket keeps failing on n1(?s:.*)AccessDenied`).MatchString(s.coppice("status"))
	})
	if out := s.coppice("status"); strings.Contains(out, "in order") {
		t.Errorf("status says:\n%s", out)
	}
}
