package maintain

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// slowClient is held up once, when its answer has begun.
type slowClient struct {
	*httptest.ResponseRecorder
	holdUp func()
}

func newSlowClient(holdUp func()) slowClient {
	return slowClient{httptest.NewRecorder(), sync.OnceFunc(holdUp)}
}

func (c slowClient) Write(p []byte) (int, error) {
	c.holdUp()
	return c.ResponseRecorder.Write(p)
}

// growLarge pushes a commit that takes many reads to send.
func (w *world) growLarge(ref string, parent object.ID) object.ID {
	file := make([]byte, 3<<19)
	rand.Read(file)
	w.tips[ref] = w.client.Commit(pushtest.Files{"large": string(file)}, parent)
	w.Push(ref, w.tips[ref], w.client.Pack(w.tips[ref], parent))
	return w.tips[ref]
}

// fetch goes through a gateway that has nothing cached.
func (w *world) fetch(ctx context.Context, out io.Writer, args protocol.FetchRequest) error {
	args.Done = true
	_, err := w.fetcher().ServeV2(ctx, out, fetch.Request{Repo: w.Repo, Args: &args, Origin: "http://coppice"})
	return err
}

func (w *world) fetcher() *fetch.Fetcher {
	return fetch.New(w.Gateway(w.Refs, w.Packs).Store, fetch.Config{Secret: "a secret"})
}

func inWorldWithReaders(t *testing.T, test func(t *testing.T, w *world)) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(grace)
		w.startWorker(&process{})
		test(t, w)
	})
}

func TestASlowCloneOutlastsCompactionsAndDeletionsAndKeepsOnlyItsOwnPacks(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		const private, shared, other = "refs/heads/private", "refs/heads/shared", "refs/heads/other"
		w.growLarge(trunk, w.root)
		wants := []object.ID{w.grow(trunk, 2), w.growLarge(private, w.root), w.growLarge(shared, w.root)}
		w.share(shared)
		w.grow(other, 1)
		unread := w.Record(other).Line.Packs[0].Location
		client := newSlowClient(func() {
			w.grow(trunk, 40)
			for _, ref := range []string{private, shared, other} {
				w.remove(ref)
			}
			time.Sleep(2 * grace)
			for _, dropped := range wants[1:] {
				if err := w.fetch(t.Context(), io.Discard, protocol.FetchRequest{Wants: []object.ID{dropped}}); err == nil {
					t.Error("after two grace periods, a new fetch is given dropped history")
				}
			}
			time.Sleep(ages)
			if _, err := w.Packs.ReadBlocks(t.Context(), unread, 0, 1); !errors.Is(err, packstore.ErrGone) {
				t.Errorf("a pack that the clone does not read is kept: %v", err)
			}
		})
		if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: wants}); err != nil {
			t.Error(err)
		}
		time.Sleep(ages)
		w.expectSound()
		w.expectClean()
	})
}

// Pins that stay must be hidden instead, and a slow mirror may keep more of them than one scan takes on.
func TestAllThatASlowMirrorKeepsIsHiddenInTwoGracePeriods(t *testing.T) {
	const branches = 40
	defer func(usual int) { maxFindings = usual }(maxFindings)
	maxFindings = branches / 5
	for _, shared := range []bool{false, true} {
		inWorldWithReaders(t, func(t *testing.T, w *world) {
			wants := []object.ID{w.growLarge(trunk, w.root)}
			for i := range branches {
				wants = append(wants, w.grow(fmt.Sprint("refs/heads/topic-", i), 1))
				if shared {
					w.share(fmt.Sprint("refs/heads/topic-", i))
				}
			}
			client := newSlowClient(func() {
				for i := range branches {
					w.remove(fmt.Sprint("refs/heads/topic-", i))
				}
				time.Sleep(2 * grace)
				for i, dropped := range wants[1:] {
					if err := w.fetch(t.Context(), io.Discard, protocol.FetchRequest{Wants: []object.ID{dropped}}); err == nil {
						t.Errorf("after two grace periods, a new fetch is given topic-%d", i)
					}
				}
			})
			if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: wants}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestASlowDownloadOfALinkOutlastsCompaction(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		var answer bytes.Buffer
		clone := protocol.FetchRequest{Wants: []object.ID{w.growLarge(trunk, w.root)}, URIProtocols: []string{"http"}}
		if err := w.fetch(t.Context(), &answer, clone); err != nil {
			t.Fatal(err)
		}
		link, linked := regexp.MustCompile(`/-/packs/[\w-]+\.pack`).FindString(answer.String()), w.Record(trunk).Line.Packs[1]
		client := newSlowClient(func() {
			for range 8 {
				w.growLarge(trunk, w.tips[trunk])
			}
			time.Sleep(ages)
		})
		w.fetcher().Download(client, httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil))
		if now := w.Record(trunk).Line; now.Packs[now.PackAt(linked.Last)].Name == linked.Name || client.Body.Len() < 3<<19 {
			t.Errorf("the pack was not replaced, or only %d bytes came", client.Body.Len())
		}
	})
}

func TestAReaderThatNeverEndsKeepsNoPackForEver(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/topic"
		client := newSlowClient(func() {
			w.remove(ref)
			time.Sleep(24*grace + ages)
			w.expectClean()
		})
		if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: []object.ID{w.growLarge(ref, w.root)}}); err == nil {
			t.Error("the fetch succeeded")
		}
	})
}
