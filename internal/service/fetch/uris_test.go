package fetch_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// askForLink clones trunk as a client that takes packfile-uris.
func (w *world) askForLink() (hash, link string, inline []byte) { return w.askForLinkAs(auth.Issue{}) }

func (w *world) askForLinkAs(credential auth.Issue) (hash, link string, inline []byte) {
	return w.askForLinkTo(trunk, credential)
}

func (w *world) askForLinkTo(ref string, credential auth.Issue) (hash, link string, inline []byte) {
	request := w.request(&protocol.FetchRequest{
		Wants: w.listed(ref), Done: true, ThinPack: true, URIProtocols: []string{"https"},
	})
	request.Origin, request.Credential = "https://git.example.com", credential
	var out bytes.Buffer
	must(w.fetcher.ServeV2(w.t.Context(), &out, request))
	r := must(readReply(&out))
	if len(r.sections["packfile-uris"]) != 1 {
		w.t.Fatalf("the sections were %q", r.sections)
	}
	hash, link, _ = strings.Cut(r.sections["packfile-uris"][0], " ")
	return hash, link, r.pack
}

func (w *world) download(link, byteRange string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(w.t.Context(), http.MethodGet, link, nil), httptest.NewRecorder()
	request.Header.Set("Range", byteRange)
	w.fetcher.Download(response, request)
	return response
}

func linkedWorld(t *testing.T) *world {
	w := newWorld(t, 0)
	w.edit(trunk, "README", 0)
	w.commit(trunk, pushtest.Files{"large": noise(3 << 19)}, w.tips[trunk])
	w.edit(trunk, "README", 1)
	w.reconnect(w.Packs)
	return w
}

func TestLinkAndInlinePackEachStandAlone(t *testing.T) {
	w := linkedWorld(t)
	hash, link, inline := w.askForLink()
	w.compact(trunk)
	w.reconnect(w.Packs)
	whole := w.download(link, "").Body.Bytes()
	if !strings.HasSuffix(fmt.Sprintf("%x", whole), hash) || len(inline) > 10<<10 {
		t.Fatalf("the link's pack has another checksum, or %d bytes came inline", len(inline))
	}
	c := w.newClone()
	c.receive(inline, false)
	c.receive(whole, false)
	if missing := c.missing([]object.ID{w.tips[trunk]}); len(missing) > 0 {
		t.Errorf("the two lack %v", missing)
	}
	for _, r := range [][2]int{{0, 3}, {5, 2000}, {1 << 20, len(whole) - 1}, {len(whole) - 7, len(whole) - 2}} {
		got := w.download(link, fmt.Sprintf("bytes=%d-%d", r[0], r[1]))
		if got.Code != http.StatusPartialContent || !bytes.Equal(got.Body.Bytes(), whole[r[0]:r[1]+1]) {
			t.Errorf("the range %v was answered with %d and other bytes", r, got.Code)
		}
	}
}

func TestALinkListsNoExtentsAndFindsThemInTheLineOrAPin(t *testing.T) {
	_, plain, _ := linkedWorld(t).askForLink()
	w := newWorld(t, 0)
	w.edit(trunk, "README", 0)
	w.commit(trunk, pushtest.Files{"large": noise(5 << 19)}, w.tips[trunk])
	w.reconnect(w.Packs)
	hash, link, _ := w.askForLink()
	if len(link) > len(plain)+4 {
		t.Errorf("the link has %d bytes, and one to whole packs %d", len(link), len(plain))
	}
	for _, place := range []string{"line", "pin"} {
		if got := w.download(link, ""); !strings.HasSuffix(fmt.Sprintf("%x", got.Body.Bytes()), hash) {
			t.Errorf("with its packs in a %s, the link was answered with %d", place, got.Code)
		}
		w.compact(trunk)
	}
}

// Several ranges would be read on a goroutine that can outlive the response, and crash the node if the client left.
func TestSeveralRangesOfALinkAreAnsweredWithTheWhole(t *testing.T) {
	w := linkedWorld(t)
	_, link, _ := w.askForLink()
	got := w.download(link, "bytes=0-0,2-2")
	if got.Code != http.StatusOK || !bytes.Equal(got.Body.Bytes(), w.download(link, "").Body.Bytes()) {
		t.Errorf("they were answered with %d, and %d bytes", got.Code, got.Body.Len())
	}
}

func TestLinksAreSharedSignedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linkedWorld(t)
		_, link, _ := w.askForLink()
		time.Sleep(time.Minute)
		if _, again, _ := w.askForLink(); again != link {
			t.Error("the next client got another link, which a CDN would not have cached")
		}
		for i := strings.LastIndexByte(link, '/') + 1; i < len(link)-len("A.pack"); i++ {
			if code := w.download(link[:i]+"A"+link[i+1:], "").Code; code != http.StatusForbidden && link[i] != 'A' {
				t.Fatalf("a link that was changed at %d was answered with %d", i, code)
			}
		}
		time.Sleep(2 * time.Hour)
		if w.download(link, "").Code != http.StatusForbidden {
			t.Error("the link has not expired")
		}
	})
}

// stalledResponse takes a download at the pace of a client that has stalled.
type stalledResponse struct {
	*httptest.ResponseRecorder
	ctx context.Context
}

func (r stalledResponse) Write([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

func TestOneAddressCannotTakeEveryDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linkedWorld(t)
		_, link, _ := w.askForLink()
		for range 200 {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil)
			request.RemoteAddr = "192.0.2.66:1"
			go w.fetcher.Download(stalledResponse{httptest.NewRecorder(), t.Context()}, request)
		}
		synctest.Wait()
		if code := w.download(link, "").Code; code != http.StatusOK {
			t.Errorf("another's download was answered with %d", code)
		}
	})
}

func TestOneCredentialCannotTakeEveryDownloadFromManyAddresses(t *testing.T) {
	stallDownloadsBesideAnothers(t, "", "greedy")
}

func TestTwoCredentialsCannotTakeEveryDownload(t *testing.T) {
	stallDownloadsBesideAnothers(t, "", "one", "two")
}

// The subjects of a trust are one credential.
func TestThoseWhoShareACredentialCannotTakeEveryDownloadFromOtherAddresses(t *testing.T) {
	stallDownloadsBesideAnothers(t, "", "modest")
}

func TestOneReaderCannotTakeEveryDownloadOfACDNsLink(t *testing.T) {
	stallDownloadsBesideAnothers(t, "https://cdn.example.com", "greedy")
}

func stallDownloadsBesideAnothers(t *testing.T, packOrigin string, credentials ...string) {
	synctest.Test(t, func(t *testing.T) {
		w := linkedWorld(t)
		w.fetcher = fetch.New(w.Store, fetch.Config{LinkKey: linkKey, PackOrigin: packOrigin})
		var greedy []string
		for _, credential := range credentials {
			_, link, _ := w.askForLinkAs(auth.Issue{ID: credential})
			greedy = append(greedy, link)
		}
		whole := w.download(greedy[0], "").Body.Bytes()
		for i := range 200 {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, greedy[i%len(greedy)], nil)
			request.RemoteAddr = fmt.Sprintf("198.51.100.%d:1", i)
			go w.fetcher.Download(stalledResponse{httptest.NewRecorder(), t.Context()}, request)
		}
		synctest.Wait()
		_, link, _ := w.askForLinkAs(auth.Issue{ID: "modest"})
		if got := w.download(link, ""); got.Code != http.StatusOK || !bytes.Equal(got.Body.Bytes(), whole) {
			t.Errorf("another's download was answered with %d, and %d of %d bytes", got.Code, got.Body.Len(), len(whole))
		}
		if got := w.download(link, "bytes=40000-99999"); !bytes.Equal(got.Body.Bytes(), whole[40000:100000]) {
			t.Errorf("a range was answered with %d and other bytes", got.Code)
		}
	})
}

func TestStalledDownloadsOfACDNsLinkKeepLittleAndOneConnectionHasFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, streams, mostBytesEach = 10, 100, 128 << 10
		w := linkedWorld(t)
		_, link, _ := w.askForLink()
		var refused atomic.Int64
		stall := func(from string) {
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil), httptest.NewRecorder()
			request.RemoteAddr = from
			request.Header.Set("Range", "bytes=100000-")
			w.fetcher.Download(stalledDownload{stalledResponse{response, t.Context()}, &refused}, request)
		}
		heapBytes := func() int64 {
			synctest.Wait()
			runtime.GC()
			var stats runtime.MemStats
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		for i := range 64 {
			go stall(fmt.Sprintf("198.51.100.%d:1", i))
		}
		before := heapBytes()
		for i := range connections * streams {
			go stall(fmt.Sprint("192.0.2.66:", i%connections))
		}
		grown, open := heapBytes()-before, connections*streams-refused.Load()
		if open != connections*16 || grown > open*mostBytesEach {
			t.Errorf("%d more are open, and keep %d bytes", open, grown)
		}
	})
}

// stalledDownload is a stalledResponse that takes a refusal at once, and counts it.
type stalledDownload struct {
	stalledResponse
	refused *atomic.Int64
}

func (d stalledDownload) Write(p []byte) (int, error) {
	if d.Code != http.StatusServiceUnavailable {
		return d.stalledResponse.Write(p)
	}
	d.refused.Add(1)
	return len(p), nil
}

// timedResponse is read at a given pace. Like a stream of HTTP/2, it ends for good once a deadline has passed.
type timedResponse struct {
	*httptest.ResponseRecorder
	bytesPerSecond int
	deadline       time.Time
}

func (r *timedResponse) SetWriteDeadline(deadline time.Time) error {
	if !r.ended() {
		r.deadline = deadline
	}
	return nil
}

func (r *timedResponse) ended() bool { return !r.deadline.IsZero() && time.Now().After(r.deadline) }

func (r *timedResponse) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(r.bytesPerSecond))
	if r.ended() {
		return 0, os.ErrDeadlineExceeded
	}
	return r.ResponseRecorder.Write(p)
}

// delayedPacks takes a given time over each read.
type delayedPacks struct {
	packstore.Store
	delay time.Duration
}

func (d *delayedPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(d.delay)
	return d.Store.ReadBlocks(ctx, at, first, count)
}

func TestADownloadEndsOnlyIfItsClientFallsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		bytesPerSecond int
		storageDelay   time.Duration
		whole          bool
	}{
		"a slow client":    {1 << 10, 0, true},
		"slow storage":     {1 << 20, 3 * time.Minute, true},
		"a stalled client": {100, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := linkedWorld(t)
			packs := &delayedPacks{Store: w.Packs}
			w.reconnect(packs)
			_, link, _ := w.askForLink()
			whole := w.download(link, "").Body.Bytes()
			packs.delay = c.storageDelay
			response := &timedResponse{ResponseRecorder: httptest.NewRecorder(), bytesPerSecond: c.bytesPerSecond}
			w.fetcher.Download(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil))
			if bytes.Equal(response.Body.Bytes(), whole) != c.whole {
				t.Errorf("with %s, %d of %d bytes came", name, response.Body.Len(), len(whole))
			}
		})
	}
}

// firstSources is a Mirror that has the source of each copy, by its hash, which is also its link.
type firstSources map[string]string

func (m firstSources) Link(
	_ context.Context, _ cluster.RepoID, hash []byte, source string, _ time.Duration, _ func(context.Context) (io.Reader, error),
) string {
	link := fmt.Sprintf("https://bucket.example.com/%x", hash)
	if m[link] == "" {
		m[link] = source
	}
	return link
}

func TestAMirrorsCopyDoesNotGoWithAnotherLineThatHasTheSameBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, mirror := newWorld(t, 0), firstSources{}
		w.SetGrace(time.Hour)
		w.fetcher = fetch.New(w.Store, fetch.Config{LinkKey: linkKey, Mirror: mirror})
		tip := w.author.Commit(pushtest.Files{"large": noise(3 << 19)})
		var links, hashes []string
		for _, ref := range []string{"refs/heads/twin", trunk} {
			w.push(ref, tip)
			hash, link, _ := w.askForLinkTo(ref, auth.Issue{})
			links, hashes = append(links, link), append(hashes, hash)
		}
		if hashes[0] != hashes[1] || mirror[links[0]] == mirror[links[1]] {
			t.Errorf("packs with the checksums %q have the links %q", hashes, links)
		}
	})
}

func linkKey() []byte { return []byte("a key") }

// sourceMirror keeps the source of the last download that it was asked for.
type sourceMirror struct{ source string }

func (m *sourceMirror) Link(
	_ context.Context, _ cluster.RepoID, _ []byte, source string, _ time.Duration, _ func(context.Context) (io.Reader, error),
) string {
	m.source = source
	return ""
}

func TestAMirrorKeepsItsCopyOfLiveHistoryThoughTheSourceOpensNothing(t *testing.T) {
	w, mirror := linkedWorld(t), new(sourceMirror)
	w.SetGrace(time.Hour)
	w.fetcher = fetch.New(w.Store, fetch.Config{Mirror: mirror, LinkKey: func() []byte { return []byte("key") }})
	w.askForLink()
	if w.fetcher.Dropped(t.Context(), mirror.source) {
		t.Errorf("the copy of %q is to be deleted", mirror.source)
	}
	if w.download(mirror.source, "").Code == http.StatusOK {
		t.Error("the source serves as a link")
	}
}

func TestALinkNamesTheKeyThatItsHolderRestsOn(t *testing.T) {
	w := linkedWorld(t)
	for _, signer := range []auth.Signer{{}, {Issuer: "https://issuer.invalid", Thumbprint: "key"}} {
		want := auth.Issue{ID: "ci", Created: 1, Signer: signer}
		_, link, _ := w.askForLinkAs(want)
		if got, _, ok := w.fetcher.LinkHolder(strings.TrimPrefix(link, "https://git.example.com")); !ok || got != want {
			t.Errorf("the link's holder is %+v, and not %+v", got, want)
		}
	}
}
