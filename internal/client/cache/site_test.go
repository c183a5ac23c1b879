package cache_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/client/cache"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/test/simulation/network"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

const (
	roundTrip = 200 * time.Millisecond
	// Each is a host of a network in memory. Loopback addresses keep any proxy of the environment's out of it.
	home, cached = "127.0.0.1:80", "127.0.0.2:80"

	// largeBytes is too much for a short recipe, and hugeBytes also for what the network holds.
	smallBytes, largeBytes, hugeBytes = 1 << 20, 4200 << 10, 6 << 20
)

var homeHost, cacheHost = netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")

// site is a gateway, and a cache that is a roundTrip away from it. Its clock moves only when everything waits, so times are counts.
type site struct {
	*gatewaytest.Gateway
	t       *testing.T
	net     *network.Network
	client  *http.Client
	token   string
	dir     string
	server  io.Closer
	stop    func()
	carried atomic.Int64
	// user, if set, is the user name of every request.
	user string
	// direct has the pack that home gives for a commit.
	direct map[object.ID][]byte
	// posts counts the pushes that have reached home.
	posts atomic.Int64
	// offered is the sum of the rooms that home has been told of.
	offered atomic.Int64
	// isNarrow has the cache read in small pieces, as they would come.
	isNarrow atomic.Bool
	// tamper, if set, is shown all that the cache reads from home.
	tamper atomic.Pointer[func(net.Conn, []byte) error]
}

func onSite(t *testing.T, test func(t *testing.T, s *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &site{Gateway: gatewaytest.New(t, pushtest.NewCluster(t)), t: t, net: network.New(), dir: t.TempDir(), stop: func() {}}
		s.token, s.direct = s.Token(auth.Write), map[object.ID][]byte{}
		s.client = &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return s.net.Dial(ctx, netip.MustParseAddr("127.0.0.3"), address)
			},
		}}
		defer time.Sleep(time.Hour) // Background work ends.
		s.startHome()
		defer func() { s.server.Close() }()
		s.startCache(1 << 30)
		defer func() { s.stop() }()
		test(t, s)
	})
}

func (s *site) listen(address string) net.Listener {
	listener, err := s.net.Listen(address)
	if err != nil {
		s.t.Fatal(err)
	}
	return listener
}

func (s *site) startHome() {
	handler := s.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server := gateway.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
			s.posts.Add(1)
		}
		if room, err := strconv.ParseInt(r.Header.Get(recipe.RoomHeader), 10, 64); err == nil {
			s.offered.Add(room)
		}
		handler.ServeHTTP(w, r)
	}))
	s.server = server
	go server.Serve(s.listen(home))
}

// startCache stops any cache that runs, starts one on the same folder, and lets it open its connections.
func (s *site) startCache(diskBytes int64) {
	s.stop()
	ctx, cancel := context.WithCancel(s.t.Context())
	c, err := cache.New(ctx, cache.Config{Upstream: "http://" + home, Dir: s.dir, DiskBytes: diskBytes, Dial: s.dialHome})
	if err != nil {
		s.t.Fatal(err)
	}
	var serving sync.WaitGroup
	listener := s.listen(cached)
	serving.Go(func() { c.Serve(ctx, listener, nil) })
	s.stop = func() {
		cancel()
		serving.Wait()
	}
	time.Sleep(time.Second)
}

func (s *site) dialHome(ctx context.Context, _, address string) (net.Conn, error) {
	time.Sleep(roundTrip)
	conn, err := s.net.Dial(ctx, cacheHost, address)
	if err != nil {
		return nil, err
	}
	return &link{Conn: conn, site: s}, nil
}

// link holds up each request for a round trip.
type link struct {
	net.Conn
	site   *site
	asking atomic.Bool
}

func (l *link) Write(p []byte) (int, error) {
	if !l.asking.Swap(true) {
		time.Sleep(roundTrip)
	}
	l.site.carried.Add(int64(len(p)))
	return l.Conn.Write(p)
}

func (l *link) Read(p []byte) (int, error) {
	if l.site.isNarrow.Load() {
		p = p[:min(len(p), 4<<10)]
	}
	n, err := l.Conn.Read(p)
	l.asking.Store(false)
	l.site.carried.Add(int64(n))
	if tamper := l.site.tamper.Load(); tamper != nil && err == nil {
		if err := (*tamper)(l.Conn, p[:n]); err != nil {
			return 0, err
		}
	}
	return n, err
}

// cost returns the round trips that something takes, and the bytes that cross the link meanwhile.
func (s *site) cost(do func()) (trips, bytes int) {
	began, carried := time.Now(), s.carried.Load()
	do()
	return int(time.Since(began) / roundTrip), int(s.carried.Load() - carried)
}

func noise(bytes int) string {
	data := make([]byte, bytes)
	rand.Read(data)
	return string(data)
}

// grow pushes a file that does not compress to a new branch, past any gateway.
func (s *site) grow(branch string, bytes int) object.ID {
	tip := s.Client.Commit(pushtest.Files{"file": noise(bytes)}, s.First)
	s.Cluster.Push("refs/heads/"+branch, tip, s.Client.Pack(tip, s.First))
	return tip
}

// open fails with the text of any answer that is no success.
func (s *site) open(at, token, method, path string, body []byte, header ...string) (io.ReadCloser, error) {
	r, _ := http.NewRequest(method, "http://"+at+"/demo.git/"+path, bytes.NewReader(body))
	r.Header.Set("Git-Protocol", "version=2")
	r.Header.Set("User-Agent", "git/2")
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	if token != "" {
		r.SetBasicAuth(cmp.Or(s.user, rand.Text()), token)
	}
	answer, err := s.client.Do(r)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode >= http.StatusMultipleChoices {
		text, _ := readAll(answer.Body, nil)
		return nil, fmt.Errorf("%d %s", answer.StatusCode, text)
	}
	return answer.Body, nil
}

func readAll(body io.ReadCloser, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func encode(write func(*protocol.Writer)) []byte {
	var message bytes.Buffer
	w := protocol.NewWriter(&message)
	write(w)
	w.Send()
	return message.Bytes()
}

// advertise begins a command as Git does, with a request that has no token.
func (s *site) advertise(at, token, service string) error {
	if _, err := s.open(at, "", http.MethodGet, "info/refs?service="+service, nil); !says(err, "401") {
		return fmt.Errorf("a request with no token got %w", err)
	}
	_, err := readAll(s.open(at, token, http.MethodGet, "info/refs?service="+service, nil))
	return err
}

func (s *site) list(at, token string) ([]protocol.Ref, error) {
	if err := s.advertise(at, token, "git-upload-pack"); err != nil {
		return nil, err
	}
	request := encode(func(w *protocol.Writer) { new(protocol.LsRefsRequest).Write(w, nil) })
	answer, err := readAll(s.open(at, token, http.MethodPost, "git-upload-pack", request))
	if err != nil {
		return nil, err
	}
	return protocol.ReadRefs(protocol.NewReader(bytes.NewReader(answer)))
}

// openPack asks for all that a commit reaches.
func (s *site) openPack(at, token string, want object.ID) (io.ReadCloser, error) {
	return s.openFetch(at, token, protocol.FetchRequest{Wants: []object.ID{want}, Done: true, NoProgress: true})
}

// openFetch returns the pack that answers a request.
func (s *site) openFetch(at, token string, request protocol.FetchRequest) (io.ReadCloser, error) {
	body, err := s.open(at, token, http.MethodPost, "git-upload-pack", encode(request.Write))
	if err != nil {
		return nil, err
	}
	packets := protocol.NewReader(body)
	for line := []byte(nil); string(line) != "packfile"; {
		if _, line, err = packets.Line(); err != nil {
			return nil, errors.Join(err, body.Close())
		}
	}
	return struct {
		io.Reader
		io.Closer
	}{protocol.NewSidebandReader(packets, io.Discard), body}, nil
}

func (s *site) clone(at string, want object.ID) ([]byte, error) {
	if _, err := s.list(at, s.token); err != nil {
		return nil, err
	}
	return readAll(s.openPack(at, s.token, want))
}

// cloneRightly fails unless the cache gives just what home does. It returns the cost.
func (s *site) cloneRightly(want object.ID) (trips, bytes int) {
	s.t.Helper()
	var got []byte
	var err error
	if s.direct[want] == nil {
		if s.direct[want], err = s.clone(home, want); err != nil {
			s.t.Fatal(err)
		}
	}
	direct := s.direct[want]
	trips, bytes = s.cost(func() { got, err = s.clone(cached, want) })
	if err != nil || string(got) != string(direct) {
		s.t.Fatalf("a clone got %d bytes of %d: %v", len(got), len(direct), err)
	}
	return trips, bytes
}

// push creates a branch through the cache.
func (s *site) push(branch string, size int) (object.ID, error) {
	tip := s.Client.Commit(pushtest.Files{"file": noise(size)}, s.First)
	request := protocol.PushRequest{
		Updates:      []protocol.Update{{Ref: "refs/heads/" + branch, New: tip}},
		Capabilities: protocol.Capabilities{"report-status", "side-band-64k"},
	}
	body := append(encode(request.Write), s.Client.Pack(tip, s.First)...)
	answer, err := readAll(s.open(cached, s.token, http.MethodPost, "git-receive-pack", body))
	if err != nil {
		return tip, err
	}
	report, err := protocol.ReadReport(protocol.NewReader(protocol.NewSidebandReader(protocol.NewReader(bytes.NewReader(answer)), io.Discard)))
	if err == nil && report.Results[0].Reason != "" {
		err = errors.New(report.Results[0].Reason)
	}
	return tip, err
}

// upload sends a file of Git LFS through the cache, and returns its path.
func (s *site) upload(content string) string {
	path := "info/lfs/objects/" + lfs.PointerTo([]byte(content)).OID
	if _, err := readAll(s.open(cached, s.token, http.MethodPut, fmt.Sprint(path, "?size=", len(content)), []byte(content))); err != nil {
		s.t.Fatal(err)
	}
	return path
}

func (s *site) revoke(token string) {
	if err := s.Catalog.DeleteCredential(s.t.Context(), auth.NewToken(token, "", auth.Grant{}).ID); err != nil {
		s.t.Fatal(err)
	}
}

// files returns those on the cache's disk, and their size.
func (s *site) files() (paths []string, bytes int64) {
	filepath.WalkDir(s.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			info, _ := entry.Info()
			paths, bytes = append(paths, path), bytes+info.Size()
		}
		return nil
	})
	return paths, bytes
}

func says(err error, words string) bool { return err != nil && strings.Contains(err.Error(), words) }
