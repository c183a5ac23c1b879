package cache_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/service/recipe"
)

// editTwice returns a shallow fetch of hugeBytes that are stored as small deltas, and must be sent whole.
func (s *site) editTwice() protocol.FetchRequest {
	files, tips := pushtest.Files{"a": noise(hugeBytes / 2), "b": noise(hugeBytes / 2)}, []object.ID{s.First}
	for i := range 3 {
		for name := range files {
			files[name] += fmt.Sprint(i)
		}
		files["small"] = noise(200 << 10)
		tips = append(tips, s.Client.Commit(files, tips[i]))
		s.Cluster.Push("refs/heads/edited", tips[i+1], s.Client.Pack(tips[i+1], tips[i]))
	}
	return protocol.FetchRequest{Wants: tips[3:], Haves: tips[1:2], Shallows: tips[1:2], Depth: 1, ThinPack: true, Done: true, NoProgress: true}
}

func TestAFetchOfEditedLargeFilesEndsWithItsToken(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		request, token := s.editTwice(), s.Token(auth.Read)
		rest, err := s.readSlowly(func() (io.ReadCloser, error) { return s.openFetch(cached, token, request) }, func() {
			s.revoke(token)
			time.Sleep(time.Second / 2)
		})
		if err == nil || rest > inNetworkBytes {
			t.Errorf("it went on for %d bytes: %v", rest, err)
		}
	})
}

func TestAHerdIsOfferedNoMoreRoomThanTheDiskHasAndIsServedAllTheSame(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const clones, diskBytes, memoryBytes = 4, 8 << 20, 1 << 20
		s.startCache(diskBytes)
		request := s.editTwice()
		var packs []io.ReadCloser
		for range clones {
			pack, err := s.openFetch(cached, s.token, request)
			if err != nil {
				t.Fatal(err)
			}
			packs = append(packs, pack)
		}
		time.Sleep(time.Minute)
		for _, pack := range packs {
			if got, err := readAll(pack, nil); err != nil || len(got) < hugeBytes {
				t.Errorf("a slow client got %d bytes: %v", len(got), err)
			}
		}
		if offered := s.offered.Load(); offered > diskBytes+clones*memoryBytes {
			t.Errorf("home was offered %d bytes", offered)
		}
	})
}

func TestLargeFilesThatAreOnlyNamedNeedNoRoom(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		files := pushtest.Files{"large": noise(largeBytes)} // The snapshot leaves it out.
		for i := range 300 {
			files[fmt.Sprint("small/", i)] = noise(2000)
		}
		tip := s.Client.Commit(files, s.First)
		s.Cluster.Push(pushtest.Trunk, tip, s.Client.Pack(tip, s.First))
		s.Cluster.Snapshot()
		request := encode((&protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1, Done: true}).Write)
		answer, err := s.openAsCache(request)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Second, func() { answer.Close() }) // A long recipe stays open.
		if got, _ := io.ReadAll(answer); len(got) > largeBytes/100 {
			t.Errorf("it was sent %d bytes", len(got))
		}
	})
}

// openAsCache sends a fetch to home, as a cache with little room would.
func (s *site) openAsCache(request []byte) (io.ReadCloser, error) {
	return s.open(home, s.token, http.MethodPost, "git-upload-pack", request, recipe.Header, "", recipe.RoomHeader, "1000000")
}

func TestTheRecipesOfAStalledCacheHoldUpNoDirectClone(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const downloadPermits = 512
		s.user = "ci"
		tip := s.grow("large", largeBytes)
		request := encode((&protocol.FetchRequest{Wants: []object.ID{tip}, Done: true}).Write)
		for range downloadPermits {
			answer, err := s.openAsCache(request)
			if err != nil {
				t.Fatal(err)
			}
			defer answer.Close()
		}
		s.client.Timeout = 10 * time.Second
		if got, err := readAll(s.openPack(home, s.token, tip)); err != nil || len(got) < largeBytes {
			t.Errorf("it got %d bytes: %v", len(got), err)
		}
	})
}
