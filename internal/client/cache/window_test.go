package cache_test

import (
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"
)

// narrow makes all connections to home take turns on a link of so many bytes a second.
func (s *site) narrow(rate int) {
	s.isNarrow.Store(true)
	link := make(chan struct{}, 1)
	s.tamper.Store(new(func(_ net.Conn, read []byte) error {
		link <- struct{}{}
		time.Sleep(time.Duration(len(read)) * time.Second / time.Duration(rate))
		<-link
		return nil
	}))
}

// download reads the start of a file, and returns the wait for its first byte and the longest for any other.
func (s *site) download(path, want string) (first, longest time.Duration) {
	last := time.Now()
	body, err := s.open(cached, s.token, http.MethodGet, path, nil)
	if err != nil {
		s.t.Error(err)
		return 0, 0
	}
	defer body.Close()
	var got []byte
	for buf := make([]byte, 64<<10); len(got) < len(want) && err == nil; last = time.Now() {
		var n int
		if n, err = io.ReadAtLeast(body, buf, 1); len(got) == 0 {
			first = time.Since(last)
		} else {
			longest = max(longest, time.Since(last))
		}
		got = append(got, buf[:n]...)
	}
	if len(got) < len(want) || string(got[:len(want)]) != want {
		s.t.Errorf("a download got %d bytes, which are not the file's first %d: %v", len(got), len(want), err)
	}
	return first, longest
}

func TestOnANarrowLinkEveryDownloadKeepsGettingBytes(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		// This is git-lfs's patience. The link carries seven parts in that time, and the files have twelve batches.
		const patience, rate, files, fileBytes = 30 * time.Second, 64 << 10, 4, 8200 << 10
		contents := map[string]string{}
		for range files {
			content := noise(fileBytes)
			contents[s.upload(content)] = content
		}
		s.narrow(rate)
		var clients sync.WaitGroup
		for path, content := range contents {
			clients.Go(func() {
				if first, longest := s.download(path, content[:smallBytes]); first > patience || longest > patience/6 {
					t.Errorf("a download waited %v for its first byte, and %v for another", first, longest)
				}
			})
		}
		clients.Wait()
	})
}

func TestAPartMayTakeMinutesWhileItsBytesCome(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		content := noise(smallBytes / 2)
		path := s.upload(content)
		s.narrow(3 << 10)
		if _, carried := s.cost(func() { s.download(path, content) }); carried > len(content)*5/4 {
			t.Errorf("%d bytes crossed the link for %d", carried, len(content))
		}
	})
}

func TestOnAWideLinkTheWindowOpensInOneTrip(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		content := noise(24 << 20)
		path := s.upload(content)
		if trips, _ := s.cost(func() { s.download(path, content) }); trips > 4 {
			t.Errorf("six batches took %d trips", trips)
		}
	})
}
