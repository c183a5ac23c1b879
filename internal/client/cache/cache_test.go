package cache_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/test/simulation/network"
)

func TestEachCommandTakesFewLongTrips(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip := s.grow("large", largeBytes)
		if trips, bytes := s.cloneRightly(tip); trips != 4 || bytes > largeBytes*101/100 {
			t.Errorf("a token's first clone, which is cold, took %d trips and %d bytes", trips, bytes)
		}
		for range 20 { // Each ends a connection.
			if trips, bytes := s.cloneRightly(tip); trips != 3 || bytes > largeBytes/500 {
				t.Fatalf("a warm clone took %d trips and %d bytes", trips, bytes)
			}
		}
		time.Sleep(time.Hour)
		var err error
		if trips, _ := s.cost(func() { _, err = s.list(cached, s.token) }); trips != 2 || err != nil {
			t.Errorf("after an idle hour, a listing took %d trips: %v", trips, err)
		}
		trips, _ := s.cost(func() {
			err = s.advertise(cached, s.token, "git-receive-pack")
			_, probed := readAll(s.open(cached, s.token, http.MethodPost, "git-receive-pack", []byte("0000")))
			_, pushed := s.push("small", 20<<10)
			err = errors.Join(err, probed, pushed)
		})
		if trips != 2 || err != nil {
			t.Errorf("a push took %d trips: %v", trips, err)
		}
		if trips, _ := s.cloneRightly(s.Cluster.Record("refs/heads/small").Tip); trips != 3 {
			t.Errorf("its fetch took %d trips", trips)
		}
	})
}

func TestAShallowCloneIsWarmToo(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		files := pushtest.Files{"large": noise(largeBytes)} // The snapshot leaves it out.
		for i := range 300 {
			files[fmt.Sprint("small/", i)] = noise(2000)
		}
		tip := s.Client.Commit(files, s.First)
		s.Cluster.Push(pushtest.Trunk, tip, s.Client.Pack(tip, s.First))
		s.Cluster.Snapshot()
		request := encode((&protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1, Done: true}).Write)
		var cold, warm []byte
		cold, _ = readAll(s.open(cached, s.token, http.MethodPost, "git-upload-pack", request))
		_, carried := s.cost(func() { warm, _ = readAll(s.open(cached, s.token, http.MethodPost, "git-upload-pack", request)) })
		if len(cold) < largeBytes || len(warm) < largeBytes || carried > largeBytes/500 {
			t.Errorf("it got %d bytes and then %d, of which %d crossed the link", len(cold), len(warm), carried)
		}
	})
}

func TestAHerdOfColdClonesMovesOneCopy(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const clones = 24
		tip := s.grow("large", largeBytes)
		direct, _ := s.clone(home, tip)
		want := sha256.Sum256(direct)
		var herd sync.WaitGroup
		_, carried := s.cost(func() {
			for range clones {
				token := s.Token(auth.Read)
				herd.Go(func() {
					got, err := readAll(s.openPack(cached, token, tip))
					if err != nil || sha256.Sum256(got) != want {
						t.Errorf("a clone got %d bytes of %d: %v", len(got), len(direct), err)
					}
				})
			}
			herd.Wait()
		})
		if carried > largeBytes*105/100 {
			t.Errorf("%d clones of %d bytes moved %d", clones, largeBytes, carried)
		}
	})
}

func TestAMissThatFailsForARevokedTokenFailsNoOtherClient(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip, doomed := s.grow("small", smallBytes), s.Token(auth.Read)
		failed := make(chan error)
		go func() {
			_, err := readAll(s.openPack(cached, doomed, tip))
			failed <- err
		}()
		time.AfterFunc(roundTrip*3/2, func() { s.revoke(doomed) }) // Its request for the parts is on its way.
		time.Sleep(roundTrip / 4)
		if got, err := readAll(s.openPack(cached, s.token, tip)); err != nil || len(got) < smallBytes {
			t.Errorf("the client that waited for it got %d bytes: %v", len(got), err)
		}
		<-failed // It may have been served by the other's miss, as the kernels would have served a direct client.
	})
}

func TestFilesOfLFSAreKept(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		for _, size := range []int{100, smallBytes, largeBytes} {
			content := noise(size)
			path := s.upload(content)
			get := func(want string, header ...string) (bytes int) {
				_, bytes = s.cost(func() {
					if got, err := readAll(s.open(cached, s.token, http.MethodGet, path, nil, header...)); err != nil || string(got) != want {
						t.Errorf("of %d bytes, %q gave %d: %v", size, header, len(got), err)
					}
				})
				return bytes
			}
			if cold, warm := get(content), get(content); cold < size || warm > 5<<10 {
				t.Errorf("a file of %d bytes moved %d, and then %d", size, cold, warm)
			}
			if rest := get(content[50:], "Range", "bytes=50-"); rest > 300<<10 {
				t.Errorf("the rest of a file of %d bytes moved %d", size, rest)
			}
		}
		batch := []byte(`{"operation": "upload", "objects": [{"size": 1, "oid": "` + string(bytes.Repeat([]byte("a"), 64)) + `"}]}`)
		answer, err := readAll(s.open(cached, s.token, http.MethodPost, "info/lfs/objects/batch", batch))
		if !bytes.Contains(answer, []byte(`"http://`+cached+`/demo.git/info/lfs/objects/`)) {
			t.Errorf("a batch does not lead back to the cache: %s %v", answer, err)
		}
	})
}

// readSlowly takes the start of a warm answer, lets something happen, and returns how much more comes.
func (s *site) readSlowly(open func() (io.ReadCloser, error), happen func()) (int, error) {
	if _, err := readAll(open()); err != nil {
		s.t.Fatal(err)
	}
	body, err := open()
	if err == nil {
		_, err = io.ReadFull(body, make([]byte, 1<<10))
	}
	if err != nil {
		s.t.Fatal(err)
	}
	time.Sleep(10 * time.Second)
	happen()
	rest, err := readAll(body, nil)
	return len(rest), err
}

// inNetworkBytes is what has left the cache by the time that it has to wait for its client.
const inNetworkBytes = 4500 << 10

func TestARevokedTokenGetsNothingMore(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip, path := s.grow("huge", hugeBytes), s.upload(noise(hugeBytes))
		for what, open := range map[string]func(token string) (io.ReadCloser, error){
			"a clone": func(token string) (io.ReadCloser, error) { return s.openPack(cached, token, tip) },
			"a file":  func(token string) (io.ReadCloser, error) { return s.open(cached, token, http.MethodGet, path, nil) },
		} {
			token := s.Token(auth.Read)
			s.list(cached, token)
			rest, err := s.readSlowly(func() (io.ReadCloser, error) { return open(token) }, func() {
				s.revoke(token)
				time.Sleep(time.Second / 2)
			})
			if err == nil || rest > inNetworkBytes {
				t.Errorf("%s went on for %d bytes: %v", what, rest, err)
			}
			_, reopened := open(token)
			refs, listed := s.list(cached, token)
			time.Sleep(roundTrip)
			advertised := s.advertise(cached, token, "git-upload-pack")
			if !says(reopened, "may have been revoked") || !says(listed, "may have been revoked") || !says(advertised, "401") || len(refs) > 0 {
				t.Errorf("after %s, the token got %v, %v and %v", what, reopened, listed, advertised)
			}
		}
	})
}

func TestAnExpiredTokenIsChallengedAtOnceSoThatGitForgetsIt(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		token := s.Token(auth.Read, func(c *auth.Credential) { c.Expires = time.Now().Add(time.Hour) })
		before := s.advertise(cached, token, "git-upload-pack")
		time.Sleep(time.Hour)
		if after := s.advertise(cached, token, "git-upload-pack"); before != nil || !says(after, "401") {
			t.Errorf("it got %v, and then %v", before, after)
		}
	})
}

func TestACacheWithNoRoomForARecipeIsSentThePack(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		request := encode((&protocol.FetchRequest{Wants: []object.ID{s.grow("small", smallBytes)}, Done: true}).Write)
		for room, isRecipe := range map[string]bool{"100": false, "100000": true} {
			answer, err := readAll(s.open(home, s.token, http.MethodPost, "git-upload-pack", request, recipe.Header, "", recipe.RoomHeader, room))
			if err != nil || isRecipe != (len(answer) < smallBytes) {
				t.Errorf("with room for %s bytes it got %d: %v", room, len(answer), err)
			}
		}
	})
}

func TestAStrangerCannotTellWhichRepositoriesItHasServed(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.cloneRightly(s.First)
		another := s.Token(auth.Read, func(c *auth.Credential) { c.Repos[0]++ })
		for token, want := range map[string]string{"nonsense": "401", another: "404"} {
			if err := s.advertise(cached, token, "git-upload-pack"); !says(err, want) {
				t.Errorf("got %v, and not %s", err, want)
			}
		}
		if _, err := s.openPack(cached, another, s.First); !says(err, "remote error: there is no such repository") {
			t.Errorf("Git would show %v", err)
		}
	})
}

func TestASlowCloneEndsOnceItsPacksHaveBeenDeleted(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip := s.grow("huge", hugeBytes)
		open := func() (io.ReadCloser, error) { return s.openPack(cached, s.token, tip) }
		if rest, err := s.readSlowly(open, func() { time.Sleep(time.Minute) }); err != nil || rest < hugeBytes-2<<10 {
			t.Errorf("while they stayed, it got %d bytes: %v", rest, err)
		}
		rest, err := s.readSlowly(open, func() {
			s.Cluster.Packs.Delete(t.Context(), slices.Collect(s.Cluster.Record("refs/heads/huge").Locations()[0].Parts)...)
			time.Sleep(3 * time.Second)
		})
		if !says(err, "pack no longer exists") || rest > inNetworkBytes {
			t.Errorf("it went on for %d bytes: %v", rest, err)
		}
	})
}

func TestABadDiskOnlyMakesItSlower(t *testing.T) {
	each := func(harm func(path string)) func(*site) {
		return func(s *site) {
			paths, _ := s.files()
			for _, path := range paths {
				harm(path)
			}
		}
	}
	for name, c := range map[string]struct {
		harm  func(*site)
		heals bool
	}{
		"rotten": {each(func(path string) {
			data, _ := os.ReadFile(path)
			data[len(data)/2] ^= 1
			os.WriteFile(path, data, 0o600)
		}), true},
		"torn": {each(func(path string) { os.Truncate(path, 10) }), true},
		"swapped": {func(s *site) {
			paths, _ := s.files()
			data, _ := os.ReadFile(paths[0])
			for _, path := range paths[1:] {
				os.WriteFile(path, data, 0o600)
			}
		}, true},
		"empty": {func(s *site) { os.RemoveAll(s.dir) }, true},
		"unwritable": {func(s *site) {
			os.RemoveAll(filepath.Join(s.dir, "parts"))
			os.WriteFile(filepath.Join(s.dir, "parts"), nil, 0o600)
		}, false},
		"small": {func(s *site) { s.startCache(smallBytes / 2) }, false},
		"none":  {func(s *site) { s.startCache(0) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				tip := s.grow("small", smallBytes)
				s.cloneRightly(tip)
				c.harm(s)
				for _, isWarm := range []bool{false, c.heals} {
					trips, bytes := s.cloneRightly(tip)
					if trips > 5 || bytes > smallBytes*102/100 || isWarm != (bytes < smallBytes/100) {
						t.Errorf("a clone took %d trips and %d bytes", trips, bytes)
					}
				}
			})
		})
	}
}

func TestTheDiskKeepsWhatWasUsedLastWithinItsBound(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const bound = smallBytes * 5 / 2
		s.startCache(bound)
		first, second, third := s.grow("first", smallBytes), s.grow("second", smallBytes), s.grow("third", smallBytes)
		for _, tip := range []object.ID{first, second, first, third} {
			s.cloneRightly(tip)
			if _, bytes := s.files(); bytes > bound {
				t.Fatalf("the disk has %d bytes", bytes)
			}
		}
		s.startCache(bound)
		for i, tip := range []object.ID{first, third, second} {
			if _, bytes := s.cloneRightly(tip); (bytes < smallBytes/100) != (tip != second) {
				t.Errorf("after a restart, clone %d moved %d bytes", i, bytes)
			}
		}
	})
}

func TestAPartThatIsDamagedOnItsWayIsAskedForAgain(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip := s.grow("small", smallBytes)
		var flipped atomic.Bool
		s.tamper.Store(new(func(_ net.Conn, read []byte) error {
			if len(read) > 16<<10 && !flipped.Swap(true) {
				read[8<<10] ^= 1
			}
			return nil
		}))
		if s.cloneRightly(tip); !flipped.Load() {
			t.Error("nothing was damaged")
		}
	})
}

func TestWithHomeAwayItSaysSo(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const words = "this cache cannot reach its home"
		tip := s.grow("huge", hugeBytes)
		open := func() (io.ReadCloser, error) { return s.openPack(cached, s.token, tip) }
		cut := func() (heal func()) {
			return s.net.Cut(func(f network.Flow) bool {
				return f.From == cacheHost && f.To == homeHost || f.From == homeHost && f.To == cacheHost
			})
		}
		s.cloneRightly(tip)
		if _, err := s.readSlowly(open, func() { time.AfterFunc(5*time.Second, cut()); time.Sleep(4 * time.Second) }); err != nil {
			t.Errorf("a short cut ended a clone: %v", err)
		}

		var heal func()
		rest, err := s.readSlowly(open, func() { heal = cut(); time.Sleep(4 * time.Second) })
		if !says(err, words) || rest > inNetworkBytes {
			t.Errorf("cut off, it went on for %d bytes: %v", rest, err)
		}
		began := time.Now()
		if _, err := s.clone(cached, tip); !says(err, words) || time.Since(began) > 15*time.Second {
			t.Errorf("cut off, it said %v after %v", err, time.Since(began))
		}
		heal()
		s.cloneRightly(s.First)

		s.server.Close()
		time.Sleep(time.Second)
		_, cloned := s.clone(cached, tip)
		_, pushed := s.push("new", smallBytes)
		for _, err := range []error{cloned, pushed, s.advertise(cached, s.token, "git-receive-pack")} {
			if !says(err, words) || !says(err, "nothing was changed") {
				t.Errorf("with home down, it said %v", err)
			}
		}
		s.startHome()
		s.cloneRightly(s.First)
	})
}

func TestAPushWhoseAnswerIsLostIsNotSentAgainButAListingIs(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		loseOnce := func(words string) *atomic.Bool {
			var lost atomic.Bool
			s.tamper.Store(new(func(conn net.Conn, read []byte) error {
				if bytes.Contains(read, []byte(words)) && !lost.Swap(true) {
					return errors.Join(io.EOF, conn.Close())
				}
				return nil
			}))
			return &lost
		}
		loseOnce("x-git-receive-pack-result")
		tip, err := s.push("new", 100)
		if !says(err, "outcome unknown") || s.posts.Load() != 1 || s.Cluster.Record("refs/heads/new").Tip != tip {
			t.Errorf("it was sent %d times, and told %v", s.posts.Load(), err)
		}
		lost := loseOnce("x-git-upload-pack-result")
		if refs, err := s.list(cached, s.token); err != nil || len(refs) == 0 || !lost.Load() {
			t.Errorf("the listing has %v: %v", refs, err)
		}
	})
}
