package fetch_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/push/pushtest"
)

// cost is what one command of stock Git was sent.
type cost struct{ bytes, objects, lazyFetches int }

func measure(t *testing.T, r *gittest.Repo, args ...string) cost {
	t.Helper()
	packPath, tracePath := filepath.Join(t.TempDir(), "pack"), filepath.Join(t.TempDir(), "trace")
	cmd := r.Command(args...)
	cmd.Env = append(cmd.Env, "GIT_TRACE_PACKFILE="+packPath, "GIT_TRACE="+tracePath)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("git %v: %v: %s", args, err, out)
	}
	packs, trace := must(os.ReadFile(packPath)), must(os.ReadFile(tracePath))
	return cost{len(packs), int(binary.BigEndian.Uint32(packs[8:])), bytes.Count(trace, []byte("negotiationAlgorithm=noop"))}
}

// monorepo pushes many files and then a second version of each, so that all are stored as deltas. It
// returns twins that have cloned them with some flags.
func (w *world) monorepo(flags ...string) (*twins, pushtest.Files) {
	files := pushtest.Files{}
	w.edit(trunk, "README", 0)
	for version := range 2 {
		for i := range 300 {
			files[monorepoPath(i)] = noise(500+i) + fmt.Sprint(version)
		}
		w.commit(trunk, files, w.tips[trunk])
	}
	tw := w.newTwins(w.serveHTTP(), "2")
	tw.server.Run("config", "uploadpack.allowFilter", "true")
	tw.mirror()
	tw.measureFetch(flags...)
	return tw, files
}

func monorepoPath(i int) string { return fmt.Sprintf("src/folder-%d/part-%d/file-%d", i%5, i%3, i) }

// measureFetch fails if a fetch causes a lazy one, or costs over twice the bytes that it does with Git's own server.
func (tw *twins) measureFetch(flags ...string) (ours, theirs cost) {
	tw.t.Helper()
	args := append([]string{"fetch", "--quiet", "--no-auto-maintenance", "origin"}, flags...)
	ours, theirs = measure(tw.t, tw.ours, args...), measure(tw.t, tw.theirs, args...)
	if ours.lazyFetches > 0 || ours.bytes > 2*theirs.bytes+1000 {
		tw.t.Errorf("git %v cost %+v, and with Git's own server %+v", args, ours, theirs)
	}
	tw.ours.Run("fsck", "--connectivity-only")
	return ours, theirs
}

func TestFetchInAPartialCloneCausesNoLazyFetch(t *testing.T) {
	for _, flags := range [][]string{
		{"--filter=blob:none"}, {"--filter=tree:0"}, {"--filter=blob:limit=650"}, {"--filter=blob:none", "--depth=1"},
	} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			tw, files := w.monorepo(flags...)
			for i := range 6 {
				path := monorepoPath(i % 2 * 299)
				w.commit(trunk, pushtest.Files{path: fmt.Sprint(files[path], i)}, w.tips[trunk])
			}
			tw.mirror()
			if ours, theirs := tw.measureFetch(); ours.objects != theirs.objects {
				t.Errorf("sent %d objects, and Git's own server %d", ours.objects, theirs.objects)
			}
		})
	}
}
