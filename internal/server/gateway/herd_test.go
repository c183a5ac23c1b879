package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

const bucketTrip = 200 * time.Millisecond

// distantBucket takes long enough over each read that a request gives up the node's permit.
type distantBucket struct{ packstore.Store }

func (b distantBucket) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(bucketTrip)
	return b.Store.ReadBlocks(ctx, at, first, count)
}

// slowLink takes 2 KB a second, and gives up after a silence, as a proxy does.
type slowLink struct {
	net.Conn
	patience time.Duration
}

func (l slowLink) Read(p []byte) (int, error) {
	l.SetReadDeadline(time.Now().Add(l.patience))
	n, err := l.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * time.Millisecond / 2)
	return n, err
}

func TestAHerdOfClonesWaitsItsTurnAndDelaysNoPush(t *testing.T) {
	const clones, fileBytes = 1000, 160 << 10
	for name, c := range map[string]struct {
		framing, body string
		patience      time.Duration
	}{
		"kept alive": {"Content-Length: %[1]d", "%[2]s", 5 * time.Second},
		// These wait before they are read, as over SSH, when there is nothing that they could be sent.
		"streamed": {"Transfer-Encoding: chunked%.0[2]s", "%x\r\n%s\r\n0\r\n\r\n", time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			var near *pushtest.Cluster
			onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
				cache, _ := packstore.NewCache(distantBucket{c.Packs}, packstore.CacheConfig{MemoryBytes: 8 << 20})
				near = c
				return c.Gateway(c.Refs, cache)
			}, func(t *testing.T, s *site) {
				file := make([]byte, fileBytes)
				rand.Read(file)
				tip := s.Client.Commit(pushtest.Files{"large": string(file)}, s.First)
				near.Push(pushtest.Trunk, tip, s.Client.Pack(tip, s.First))
				time.Sleep(time.Minute)
				request := "0012command=fetch\n0001000ddeepen 1\n0032want " + tip.String() + "\n0009done\n0000"

				var cloning sync.WaitGroup
				for range clones {
					conn := s.open(uploadPack, fmt.Sprintf(c.framing, len(request), request))
					cloning.Go(func() {
						defer conn.Close()
						fmt.Fprintf(conn, c.body, len(request), request)
						answer, err := http.ReadResponse(bufio.NewReaderSize(slowLink{conn, c.patience}, 16<<10), nil)
						var got int64
						if err == nil {
							defer answer.Body.Close()
							got, err = io.Copy(io.Discard, answer.Body)
						}
						if err != nil || got < fileBytes {
							t.Errorf("a clone ended after %d bytes: %v", got, err)
						}
					})
				}
				time.Sleep(11 * time.Second)
				streamed := io.MultiReader(bytes.NewReader(s.pushOf("refs/heads/streamed", object.ID{}, "x")))
				began := time.Now()
				if outcome := s.push("", s.writer, streamed); outcome != "ok" || time.Since(began) > time.Second {
					t.Errorf("a streamed push got %q after %v", outcome, time.Since(began))
				}
				s.servesAtOnce("refs/heads/topic")
				cloning.Wait()
			})
		})
	}
}

func TestAColdAdvertisementReadsItsSamplesOfTrunkSideBySide(t *testing.T) {
	var near *pushtest.Cluster
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		cache, _ := packstore.NewCache(distantBucket{c.Packs}, packstore.CacheConfig{MemoryBytes: 8 << 20})
		near = c
		return c.Gateway(c.Refs, cache)
	}, func(t *testing.T, s *site) {
		tip := s.First
		for i := range 40 {
			next := s.Client.Commit(pushtest.Files{"file": fmt.Sprint(i)}, tip)
			near.Push(pushtest.Trunk, next, s.Client.Pack(next, tip))
			tip = next
		}
		time.Sleep(time.Minute)
		began := time.Now()
		_, text := s.do("", s.writer, advertisePush, nil)
		if trips := time.Since(began) / bucketTrip; trips > 1 || !strings.Contains(text, s.First.String()) {
			t.Errorf("after %d trips it was %q", trips, text)
		}
	})
}
