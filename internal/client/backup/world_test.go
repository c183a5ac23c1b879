package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// world is a cluster in memory, seen through one of its repositories.
type world struct {
	*pushtest.Cluster
	t       *testing.T
	catalog *catalog.Catalog
	client  *pushtest.Client
	// before is called ahead of each step, with how many of that name there have been, and may fail it.
	before   func(step string, n int) error
	mu       sync.Mutex
	steps    map[string]int
	warnings []string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(err error) { must(0, err) }

// The compressor makes a channel when it is first used, which must not be within one test's bubble.
var _ = encodePage([]int{0})

// errCut is a failure that is not retried.
var errCut = &api.Error{Status: http.StatusTeapot, Message: "cut off"}

func newWorld(t *testing.T) *world {
	newest := cluster.Version{Format: cluster.NewestFormat}
	w := &world{
		Cluster: pushtest.NewCluster(t), t: t, catalog: catalog.NewMemory(cluster.State{ID: newName(""), Version: newest}),
		client: pushtest.NewClient(), steps: map[string]int{},
	}
	repo := cluster.NewRepo("demo")
	repo.Rules = nil
	w.Repo = must(w.catalog.CreateRepo(t.Context(), repo))
	w.Store = objectdb.NewStore(refdb.New(w.Refs, w.Cache, w.catalog), w.Packs, 1<<20)
	w.Pusher = push.New(w.Store, push.Config{ScratchDir: t.TempDir()})
	w.RunIndexer()
	return w
}

// Open makes the world a Job's Cluster.
func (w *world) Open(ctx context.Context, _, path string, in any) (io.ReadCloser, error) {
	step := strings.TrimPrefix(path, "/backup/")
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps[step]++
	if w.before != nil {
		if err := w.before(step, w.steps[step]-1); err != nil {
			return nil, err
		}
	}
	var answer bytes.Buffer
	err := (&transfer.Service{Store: w.Store, Catalog: w.catalog}).Serve(ctx, step, in.(io.Reader), &answer)
	return io.NopCloser(&answer), err
}

// at has something happen just before the nth step of a name from now, counted from 0. The test fails if that never comes.
func (w *world) at(step string, n int, happen func() error) {
	clear(w.steps)
	happened := false
	w.t.Cleanup(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if !happened {
			w.t.Errorf("step %d of %s never came", n, step)
		}
	})
	w.before = func(name string, count int) error {
		if name == step && count == n {
			happened = true
			return happen()
		}
		return nil
	}
}

func (w *world) job(store Store, repo string) *Job {
	return &Job{Cluster: w, Store: store, Repo: repo, Warn: func(message string) { w.warnings = append(w.warnings, message) }}
}

// backup returns the bytes that it copied.
func (w *world) backup(store Store) int64 {
	w.t.Helper()
	job := w.job(store, w.Repo.Name)
	if _, err := job.Backup(w.t.Context()); err != nil {
		w.t.Fatal(err)
	}
	return job.Copied.Load()
}

// restore returns the latest backup as another repository of the same cluster, which has passed fsck.
func (w *world) restore(store Store) *world {
	w.t.Helper()
	name := fmt.Sprint("copy", w.catalog.State().LastRepo)
	if _, err := w.job(store, name).Restore(w.t.Context(), ""); err != nil {
		w.t.Fatal(err)
	}
	return w.checked(name)
}

func (w *world) checked(name string) *world {
	w.t.Helper()
	other := &world{Cluster: new(*w.Cluster), t: w.t, catalog: w.catalog, client: w.client, steps: map[string]int{}}
	other.Repo = w.catalog.State().Repos.Get(name)
	if report := fsck.New(w.Store, nil, w.catalog).Check(w.t.Context(), other.Repo, func(fsck.Report) {}); !report.OK {
		w.t.Fatalf("fsck of %s: %+v", name, report.Failures)
	}
	return other
}

func (w *world) tips() map[string]refdb.Tip {
	tips := map[string]refdb.Tip{}
	for tip, err := range w.Store.RefDB.List(w.t.Context(), refstore.Range{Repo: w.Repo.ID}) {
		tips[tip.Ref] = must(tip, err)
	}
	return tips
}

func (w *world) wantTips(want map[string]refdb.Tip) {
	w.t.Helper()
	if got := w.tips(); !maps.Equal(got, want) {
		w.t.Fatalf("%s has\n%v, and should have\n%v", w.Repo.Name, got, want)
	}
	for ref := range want {
		w.Check(w.client, ref)
	}
}

func full(branch string) string { return "refs/heads/" + branch }

func (w *world) tip(branch string) object.ID { return w.Record(full(branch)).Tip }

// grow pushes commits to a branch one by one, starting from another branch's tip if that exists.
func (w *world) grow(branch, from string, commits int) {
	var parents []object.ID
	if tip := w.tip(from); !tip.IsZero() {
		parents = append(parents, tip)
	}
	for range commits {
		tip := w.client.Commit(pushtest.Files{"dir/" + strings.ReplaceAll(branch, "/", "-"): pushtest.Text(newName(""))}, parents...)
		w.Push(full(branch), tip, w.client.Pack(tip, parents...))
		parents = []object.ID{tip}
	}
}

func (w *world) remove(branch string) { w.Push(full(branch), object.ID{}, nil) }

func (w *world) share(branch string) {
	must(w.Store.RefDB.Share(w.t.Context(), w.Repo.ID, w.Record(full(branch)).Line.Name))
}

func (w *world) compact(branch string) {
	l := w.Record(full(branch)).Line
	must(w.Store.Compact(w.t.Context(), l.Name, l.Packs, w.Packs))
}

// reclaim does what workers do once a grace period is over, but retires no shared line.
func (w *world) reclaim() {
	ctx := w.t.Context()
	for pin, err := range w.Store.RefDB.Pins(ctx, w.Repo.ID, "") {
		switch check(err); {
		case pin.Kind == refdb.LogTail:
			check(reflog.Archive(ctx, w.Store, w.Repo, []*refdb.Record{pin}))
		case pin.Kind == refdb.ReplacedPacks, pin.Kind == refdb.FormerLine && !pin.Line.Shared():
			check(w.Store.RefDB.Remove(ctx, pin))
			check(w.Packs.Delete(ctx, pin.Locations()...))
		}
	}
}

func (w *world) log(branch string) []reflog.Entry {
	return must(reflog.Read(w.t.Context(), w.Store, w.Repo, full(branch), time.Now().AddDate(100, 0, 0), 1000))
}

// sample has every shape of line, and a log in each of its places.
func sample(t *testing.T) *world {
	w := newWorld(t)
	w.grow("main", "main", 5)
	w.grow("gone", "main", 2)
	w.share("gone")
	w.grow("stacked/on/gone", "gone", 2)
	w.remove("gone")
	w.grow("release", "main", 2)
	w.share("release")
	w.grow("hotfix", "release", 1)
	w.grow("busy", "main", 120)
	w.reclaim()
	w.grow("busy", "busy", 20)
	w.Push(full("pointer"), w.tip("main"), w.client.PackOf())
	tag := w.client.Tag("v1", w.tip("release"))
	w.Push("refs/tags/v1", tag, w.client.PackOf(tag))
	w.grow("main", "main", 2)
	return w
}
