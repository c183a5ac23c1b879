package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

// staleClones is how many different commits the clones that pull are at.
const staleClones = 8

// sandboxes holds the clones of agents that check out one folder of trunk. They are stock Git processes,
// because most of what they cost is in the fetches that Git makes lazily, and those depend on the answers.
// Their waits include Git's own work, for which the generator needs cores.
type sandboxes struct {
	path  string
	stale []staleClone // each pull is in a copy of one of these, so that it is as far behind as the last
}

// staleClone is what a sparse start would have made when trunk was at an earlier commit.
type staleClone struct {
	dir, folder string
	commit      object.ID
	// blobs are those that it has checked out.
	blobs map[object.ID]bool
}

// prepareSandboxes makes sparse clones that lack from half to one and a half times Behind commits, as far as trunk has them.
func (r *run) prepareSandboxes(ctx context.Context) (_ *sandboxes, err error) {
	s := new(sandboxes)
	if s.path, err = os.MkdirTemp("", "coppice-bench-"); err != nil || r.Pulls == 0 {
		return s, err
	}
	defer func() {
		if err != nil {
			os.RemoveAll(s.path)
		}
	}()
	depth := fmt.Sprint("--depth=", r.Behind*3/2+1)
	if _, err := git(ctx, s.path, nil, "clone", "--bare", "--filter=tree:0", depth, r.gitURL(r.name), "commits"); err != nil {
		return nil, err
	}
	listed, err := git(ctx, s.path, nil, "-C", "commits", "rev-list", "--first-parent", "HEAD")
	if err != nil {
		return nil, err
	}
	commits := strings.Fields(string(listed))
	s.stale = make([]staleClone, staleClones)
	return s, inParallel(ctx, staleClones, func(i int) (err error) {
		behind := max(1, min(r.Behind/2+i*r.Behind/(staleClones-1), len(commits)-1))
		s.stale[i], err = r.cloneAt(ctx, filepath.Join(s.path, fmt.Sprint("stale-", i)), commits[behind])
		return err
	})
}

func (r *run) cloneAt(ctx context.Context, dir, commit string) (c staleClone, err error) {
	work, err := r.trunk.checkout(r.trunk.newest())
	if err != nil {
		return c, err
	}
	c = staleClone{dir: dir, folder: work.Folder(), blobs: map[object.ID]bool{}}
	if c.commit, err = object.ParseID(commit); err == nil {
		err = os.Mkdir(dir, 0o750)
	}
	if err == nil {
		err = gitSteps(ctx, dir,
			[]string{"init", "--initial-branch=" + trunkName},
			[]string{"remote", "add", "-t", trunkName, "origin", r.gitURL(r.name)},
			[]string{"sparse-checkout", "set", "--sparse-index", c.folder},
			[]string{"fetch", "--depth=1", "--filter=blob:none", "origin", commit + ":refs/remotes/origin/" + trunkName},
			[]string{"checkout", trunkName})
	}
	if err != nil {
		return c, err
	}
	listed, err := git(ctx, dir, nil, "ls-files", "--sparse", "--format=%(objectname)")
	for digits := range strings.FieldsSeq(string(listed)) {
		id, _ := object.ParseID(digits) // One that is missed is only fetched again.
		c.blobs[id] = true
	}
	return c, err
}

// inSandbox times an operation in a new folder under a new user name, and checks that it leaves a current trunk checked out.
func (r *run) inSandbox(ctx context.Context, series string, due time.Time, operation func(ctx context.Context, dir, url string) error) {
	dir, err := os.MkdirTemp(r.sandboxes.path, "sandbox-")
	if err != nil {
		r.record.Failed(series, err)
		return
	}
	defer os.RemoveAll(dir)
	limited, cancel := context.WithDeadline(ctx, due.Add(r.Timeout))
	defer cancel()
	oldest := r.trunk.newest()
	err = operation(limited, dir, r.gitURL(r.name+"-"+filepath.Base(dir)))
	r.record.Ended(series, "", due, err)
	if err != nil {
		return
	}
	head, err := git(ctx, dir, nil, "rev-parse", "HEAD")
	id, unparsed := object.ParseID(string(head))
	if err = errors.Join(err, unparsed); err != nil {
		r.record.Failed(series, err)
	} else if position, known := r.trunk.position(id); known && position < oldest {
		r.record.Failed(series, wrong("trunk went back to %s", id))
	}
}

func (r *run) startSparse(ctx context.Context, dir, url string) error {
	work, err := r.trunk.checkout(r.trunk.newest())
	if err != nil {
		return err
	}
	return gitSteps(ctx, dir,
		[]string{"clone", "--depth=1", "--filter=blob:none", "--sparse", url, "."},
		[]string{"sparse-checkout", "set", "--sparse-index", work.Folder()})
}

func (r *run) pullSparse(ctx context.Context, dir, url string) error {
	if err := copyClone(r.sandboxes.stale[rand.N(staleClones)].dir, dir); err != nil {
		return err
	}
	return gitSteps(ctx, dir, []string{"remote", "set-url", "origin", url}, []string{"pull", "--ff-only"})
}

func gitSteps(ctx context.Context, dir string, steps ...[]string) error {
	for _, args := range steps {
		if _, err := git(ctx, dir, nil, args...); err != nil {
			return err
		}
	}
	return nil
}

// copyClone links a clone's objects and checked-out files, which Git replaces but never alters, and copies the rest.
func copyClone(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, path), filepath.Join(to, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o750)
		case !strings.HasPrefix(path, ".git/") || strings.HasPrefix(path, ".git/objects/"):
			return os.Link(source, target)
		}
		data, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		return os.WriteFile(target, data, 0o600)
	})
}
