package cache_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// The connections of a busy moment lead to a node that is then paused, and a balancer sends new ones elsewhere.
func TestNoRequestGoesToANodeThatHasLongBeenSilent(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		var old sync.Map
		var paused atomic.Bool
		resume := make(chan struct{})
		defer close(resume)
		s.tamper.Store(new(func(conn net.Conn, _ []byte) error {
			if !paused.Load() {
				old.Store(conn, true)
			} else if _, isOld := old.Load(conn); isOld {
				<-resume
			}
			return nil
		}))
		s.client.Timeout = 5 * time.Second
		listAtOnce := func() {
			var clients sync.WaitGroup
			for range 24 {
				clients.Go(func() {
					if _, err := s.list(cached, s.token); err != nil {
						t.Error(err)
					}
				})
			}
			clients.Wait()
		}
		listAtOnce()
		paused.Store(true)
		time.Sleep(2500 * time.Millisecond)
		listAtOnce()
	})
}

func TestHomeAloneDecidesHowLongGitMayPrepareItsPack(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		tip := s.Client.Commit(pushtest.Files{"file": "new"}, s.First)
		commands := encode((&protocol.PushRequest{
			Updates: []protocol.Update{{Ref: "refs/heads/slow", New: tip}}, Capabilities: protocol.Capabilities{"report-status", "side-band-64k"},
			Shallows: slices.Repeat([]object.ID{s.First}, 5000), // Long commands earn the time.
		}).Write)
		push := func(pause time.Duration) (answer []byte, took time.Duration) {
			body, upload := io.Pipe()
			defer body.Close()
			go upload.Write(commands)
			defer time.AfterFunc(pause, func() {
				upload.Write(s.Client.Pack(tip, s.First))
				upload.Close()
			}).Stop()
			r, _ := http.NewRequest(http.MethodPost, "http://"+cached+"/demo.git/git-receive-pack", body)
			r.SetBasicAuth("me", s.token)
			began := time.Now()
			if response, err := s.client.Do(r); err == nil {
				answer, _ = readAll(response.Body, nil)
			}
			return answer, time.Since(began)
		}
		if answer, took := push(time.Hour); took >= time.Hour {
			t.Errorf("a silent client was kept for %v, and told %q", took, answer)
		}
		if answer, _ := push(3 * time.Minute); !bytes.Contains(answer, []byte("ok refs/heads/slow")) {
			t.Errorf("a slow client was told %q", answer)
		}
	})
}

// They name the object format, and Git heeds a 401 or a 429 only there.
func TestCapabilitiesComeFromHomeEachTime(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		before := s.advertise(cached, s.token, "git-upload-pack")
		s.revoke(s.token)
		if after := s.advertise(cached, s.token, "git-upload-pack"); before != nil || !says(after, "401") {
			t.Errorf("it got %v, and then %v", before, after)
		}
	})
}
