package fetch_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/recent"
)

// twins are two stock clients that are given the same commands. One fetches from Coppice, and the
// other from a recent Git's own server.
type twins struct {
	*world
	server, ours, theirs *gittest.Repo
	copied               ids
}

func (w *world) newTwins(url, version string) *twins {
	tw := &twins{world: w, server: gittest.New(w.t), ours: gittest.New(w.t), theirs: gittest.New(w.t), copied: ids{}}
	tw.ours.Run("remote", "add", "origin", url)
	tw.theirs.Run("remote", "add", "origin", "file://"+tw.server.Dir)
	tw.theirs.Run("config", "remote.origin.uploadpack", "env -u GIT_EXEC_PATH '"+recent.Git(w.t)+"' upload-pack")
	for _, setting := range []string{"protocol.version=" + version, "fetch.unpackLimit=1", "fetch.fsckObjects=true"} {
		name, value, _ := strings.Cut(setting, "=")
		tw.ours.Run("config", name, value)
	}
	return tw
}

// mirror gives Git's own server the refs that Coppice has.
func (tw *twins) mirror() {
	var updates bytes.Buffer
	var fresh []object.ID
	for ref := range strings.FieldsSeq(tw.server.Run("for-each-ref", "--format=%(refname)", "refs/heads")) {
		if _, ok := tw.tips[ref]; !ok {
			fmt.Fprintln(&updates, "delete", ref)
		}
	}
	for ref, tip := range tw.tips {
		fmt.Fprintln(&updates, "update", ref, tip)
		for _, id := range tw.author.Reachable(tip) {
			if !tw.copied[id] {
				tw.copied[id], fresh = true, append(fresh, id)
			}
		}
	}
	tw.server.Pipe(tw.author.PackOf(fresh...), "index-pack", "--stdin")
	tw.server.Pipe(updates.Bytes(), "update-ref", "--stdin")
}

func boundaryOf(r *gittest.Repo) []string {
	shallow, _ := os.ReadFile(filepath.Join(r.Dir, ".git", "shallow"))
	return slices.Sorted(strings.FieldsSeq(string(shallow)))
}

// state is a client's branches, its boundary, and all that its branches reach.
func state(r *gittest.Repo) string {
	objects := strings.Fields(r.Run("rev-list", "--objects", "--no-object-names", "--remotes"))
	slices.Sort(objects)
	return fmt.Sprintf("%s\nshallow %v\n%d objects, %x", r.Run("for-each-ref", "refs/remotes"),
		boundaryOf(r), len(objects), sha256.Sum256(fmt.Append(nil, objects)))
}

func (tw *twins) fetch(args ...string) {
	tw.t.Helper()
	args = append([]string{"fetch", "--quiet", "--no-auto-maintenance", "--prune"}, args...)
	_, theirErr := tw.theirs.Try(nil, args...)
	_, err := tw.ours.Try(nil, args...)
	if err != nil && strings.Contains(err.Error(), "protocol version 0 over HTTP cannot") { // rounds_test.go checks when.
		_, err = tw.ours.Try(nil, append([]string{"-c", "protocol.version=2"}, args...)...)
	}
	if err == nil && theirErr != nil && strings.Contains(theirErr.Error(), "error in object: unshallow") {
		// With --shallow-exclude, Git's server can make a boundary of a commit that it does not send.
		tw.ours.Run("fsck", "--full")
		tw.t.Skip("Git's own server unshallowed a commit that its client lacks, so the twins can no longer be compared")
	}
	if (err == nil) != (theirErr == nil) {
		tw.t.Fatalf("with Coppice: %v\nwith Git: %v", err, theirErr)
	}
	if ours, theirs := state(tw.ours), state(tw.theirs); ours != theirs {
		tw.t.Fatalf("after git %v\nwith Coppice: %s\nwith Git: %s", args, ours, theirs)
	}
}

func (tw *twins) fetchAtRandom(shallow bool) {
	tw.t.Helper()
	args := []string{"origin"}
	if tw.rand.IntN(2) == 0 {
		args = append(args, strings.TrimPrefix(pick(tw.world, tw.refs("refs/heads/")), "refs/heads/"))
	}
	if shallow {
		switch tw.rand.IntN(8) {
		case 0, 1, 2:
			args = append(args, fmt.Sprint("--depth=", 1+tw.rand.IntN(4)))
		case 3:
			args = append(args, fmt.Sprint("--deepen=", 1+tw.rand.IntN(3)))
		case 4:
			commit := must(object.ParseCommit(tw.author.Object(tw.someCommit()).Data))
			args = append(args, fmt.Sprint("--shallow-since=@", commit.Time, " +0000"))
		case 5:
			args = append(args, "--shallow-exclude="+pick(tw.world, tw.refs("refs/")))
		}
	}
	tw.fetch(append(args, "--no-tags")...)
}

func TestStockGitEndsUpAsItWouldWithItsOwnServer(t *testing.T) {
	for seed := range max(8, *histories/3) {
		version, stream, shallow := fmt.Sprint(seed%2*2), seed/2%2 == 1, seed/4%2 == 1
		t.Run(fmt.Sprintf("seed=%d,v%s,stream=%t,shallow=%t", seed, version, stream, shallow), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			url := w.serveHTTP()
			if stream {
				url = w.serveStream()
			}
			tw := w.newTwins(url, version)
			for range 12 {
				for range 5 {
					w.step()
				}
				tw.mirror()
				tw.fetchAtRandom(shallow)
			}
			if shallow {
				tw.fetch("origin", "--unshallow")
			}
			tw.ours.Run("fsck", "--full")
			tw.ours.Run("-c", "transfer.fsckObjects=true", "-c", "protocol.version="+version, "clone", "--mirror", url, "mirror")
		})
	}
}
