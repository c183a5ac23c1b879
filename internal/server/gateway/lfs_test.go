package gateway_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// upload sends a file in pieces, with a pause before each, and returns its path and the start of the answer.
func (s *site) upload(content string, pause time.Duration, pieces ...string) (path, answer string) {
	path = "/demo.git/info/lfs/objects/" + lfs.PointerTo([]byte(content)).OID
	conn := s.dial()
	defer conn.Close()
	go func() {
		fmt.Fprintf(conn, "PUT %s?size=%d HTTP/1.1\r\nHost: coppice\r\nAuthorization: Bearer %s\r\nConnection: close\r\n"+
			"Content-Length: %[2]d\r\n\r\n", path, len(content), s.writer)
		for _, piece := range pieces {
			time.Sleep(pause)
			io.WriteString(conn, piece)
		}
	}()
	text, _ := io.ReadAll(conn)
	return path, string(text)
}

func TestAnLFSUploadMayBeSlowButMayNotStall(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		piece := strings.Repeat("x", 1<<20)
		path, answer := s.upload(piece+piece+piece, 0, piece, piece)
		if status, _ := s.do("", s.writer, path, nil); status != http.StatusNotFound || !strings.Contains(answer, " 408 ") {
			t.Errorf("a stalled upload was told %q, and its file gives %d", answer, status)
		}
		_, answer = s.upload(piece+piece+piece, 25*time.Second, piece, piece, piece)
		if _, got := s.do("", s.writer, path, nil); got != piece+piece+piece || !strings.Contains(answer, " 200 ") {
			t.Errorf("a slow upload was told %q, and its file has %d bytes", answer, len(got))
		}
	})
}

func TestAnLFSDownloadTakesARange(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		noise := make([]byte, 100_000)
		rand.Read(noise)
		content := string(noise)
		path, _ := s.upload(content, 0, content)
		for _, test := range []struct {
			ranges string
			status int
			want   string
		}{
			{"0-0", 206, content[:1]}, {"32767-65536", 206, content[32767:65537]}, {"40000-", 206, content[40000:]},
			{"-10", 206, content[99990:]}, {"-200000", 206, content}, {"99999-200000", 206, content[99999:]},
			{"100000-", 416, ""}, {"-0", 416, ""}, {"0-1,5-6", 200, content}, {"x", 200, content},
		} {
			if status, got := s.do("", s.writer, path, nil, "Range", "bytes="+test.ranges); status != test.status || got != test.want {
				t.Errorf("%s gives %d, with %d bytes", test.ranges, status, len(got))
			}
		}
	})
}

// The stock client tries a failed transfer again for most of a minute, and gives up at once only if the batch refuses it.
func TestOnceADownloadFindsAFileLostABatchRefusesItAndAsksForIt(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const content = "the only copy"
		path, _ := s.upload(content, 0, content)
		batch := func(op lfs.Operation) string {
			request, _ := json.Marshal(lfs.Batch{Operation: op, Objects: []lfs.Object{{Pointer: lfs.PointerTo([]byte(content))}}})
			_, answer := s.do("", s.writer, "/demo.git/info/lfs/objects/batch", bytes.NewReader(request))
			return answer
		}
		file, err := lfsdb.Find(t.Context(), s.ObjectDB, s.Cluster.Repo.ID, lfs.PointerTo([]byte(content)).OID)
		if err != nil {
			t.Fatal(err)
		}
		s.ObjectDB.Packs.Delete(t.Context(), file.Line.Packs[0].Location)

		_, got := s.do("", s.writer, path, nil)
		for _, answer := range []string{got, batch(lfs.Download)} {
			if !strings.Contains(answer, "no copy of this file") {
				t.Errorf("a download is told %s", answer)
			}
		}
		if answer := batch(lfs.Upload); !strings.Contains(answer, `"href"`) {
			t.Errorf("whoever has the file is told %s", answer)
		}
		s.upload(content, 0, content)
		if _, got := s.do("", s.writer, path, nil); got != content {
			t.Errorf("the file was sent again, and gives %s", got)
		}
	})
}

func TestStockLFSOverHTTPS(t *testing.T) {
	g := gatewaytest.New(t, pushtest.NewCluster(t))
	addr, certFile, _ := serveTLS(t, g.Handler(http.NotFoundHandler()).ServeHTTP)
	cert, _ := os.ReadFile(certFile)
	url := fmt.Sprintf("https://alice:%s@%s/demo.git", g.Token(auth.Write), addr)
	for _, version := range []string{"HTTP/1.1", "HTTP/2"} {
		sender, getter := gittest.New(t), gittest.New(t)
		for _, repo := range []*gittest.Repo{sender, getter} {
			repo.Run("config", "http.sslCAInfo", filepath.Join(repo.Dir, "ca.pem"))
			repo.Write("ca.pem", bytes.TrimPrefix(cert, []byte("\ufeff")))
			repo.Run("config", "http.version", version)
			repo.Run("remote", "add", "origin", url)
		}
		content := make([]byte, 5<<20)
		rand.Read(content)
		pointer := sender.Pipe(content, "lfs", "clean")
		sender.Run("lfs", "push", "--object-id", "origin", lfs.PointerTo(content).OID)
		if got := getter.Pipe(pointer, "lfs", "smudge"); !bytes.Equal(got, content) {
			t.Errorf("%s: got %d bytes", version, len(got))
		}
	}
}

func TestAnOverloadIsToldToLFSInTheOnlyWayThatItRetries(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.ShareOpenRequests(0)
		file := "objects/" + lfs.PointerTo(nil).OID
		for _, asked := range [][2]string{{http.MethodPost, "objects/batch"}, {http.MethodGet, file}, {http.MethodPut, file}} {
			request, _ := http.NewRequest(asked[0], "http://coppice/demo.git/info/lfs/"+asked[1], nil)
			request.SetBasicAuth("ann", s.writer)
			response, err := s.client.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != http.StatusTooManyRequests || response.Header.Get("Retry-After") == "" {
				t.Errorf("%v got %s, with %v", asked, response.Status, response.Header)
			}
		}
	})
}
