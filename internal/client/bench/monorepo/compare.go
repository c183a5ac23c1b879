// Package monorepo measures what agents cost a server in a huge repository, side by side with stock Git.
//
// An agent has a shallow or partial clone, pulls a trunk that has moved far, and pushes with a token that
// it was given after it cloned. What that costs depends on what the server remembers of the clone, on how
// it stored the commits since, and on what Git then fetches lazily. So the history is replayed into each
// server, and the clients are real Git processes that clone along the way:
//
//	trunk:   first commit ──── 17,000 behind ──── 4,000 ──── 1,000 ──── 10 ──── tip ──── a few more
//	agents:                    clone              clone      clone      clone   fetch, clone, push, land
//
// Clients reach the server through a tap, which counts bytes, objects and the server's CPU.
package monorepo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
)

// stockPort is where stock Git listens, counting from the first port: past those of `coppice dev`.
const stockPort = 900

// singlePushes is how many of the newest commits arrive one to a push. The rest are imported.
const singlePushes = 30

// Config describes a comparison.
type Config struct {
	Source   string   // a bare repository, whose HEAD is trunk
	Binary   string   // the coppice to measure; this program if empty
	Server   []string // its arguments, but for --dir and --port
	Dir      string
	Port     int
	Only     *regexp.Regexp
	Progress io.Writer
}

// history is the trunk that is replayed.
type history struct {
	repository
	branch         string
	firstParents   []string // newest first
	files, commits int
	project        string // a folder that changes often
}

// Compare plays every case against both servers at once. A case that fails does not stop the others, so
// there is a result even when there is an error.
func Compare(ctx context.Context, c Config) (result Result, err error) {
	self, err := os.Executable()
	if err != nil {
		return result, err
	}
	h, err := readHistory(ctx, c.Source)
	if err != nil {
		return result, err
	}
	scenarios := slices.DeleteFunc(allScenarios(h), func(s scenario) bool { return !c.Only.MatchString(s.name) })
	if len(scenarios) == 0 {
		return result, fmt.Errorf("no case matches %q", c.Only)
	}
	dir, err := os.MkdirTemp(c.Dir, "coppice-monorepo-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(dir)
	if dir, err = filepath.Abs(dir); err != nil {
		return result, err
	}
	ours := newServer(coppiceName, dir, c.Port, append([]string{cmp.Or(c.Binary, self)}, c.Server...))
	theirs := newServer(stockName, dir, c.Port+stockPort, []string{self, "bench", "stock"})
	var ourErr, theirErr error
	var replays sync.WaitGroup
	replays.Go(func() { ourErr = replay(ctx, ours, h, scenarios, c.Progress) })
	replays.Go(func() { theirErr = replay(ctx, theirs, h, scenarios, c.Progress) })
	replays.Wait()
	result = Result{Files: h.files, Commits: h.commits, Rows: sideBySide(ours.costs, theirs.costs)}
	return result, errors.Join(ourErr, theirErr, result.failures())
}

func readHistory(ctx context.Context, dir string) (h history, err error) {
	if h.dir, err = filepath.Abs(dir); err != nil {
		return h, err
	}
	if h.branch, err = h.output(ctx, nil, "symbolic-ref", "--short", "HEAD"); err != nil {
		return h, err
	}
	commits, err := h.output(ctx, nil, "rev-list", "--first-parent", "HEAD")
	if err != nil {
		return h, err
	}
	h.firstParents = strings.Fields(commits)
	if len(h.firstParents) <= singlePushes {
		return h, fmt.Errorf("%s must have more than %d commits on trunk", dir, singlePushes)
	}
	files, err := h.output(ctx, nil, "ls-tree", "-r", "--format=%(objecttype)", "HEAD")
	if err != nil {
		return h, err
	}
	h.files = strings.Count(files, "blob")
	if h.commits, err = h.count(ctx, "HEAD"); err != nil {
		return h, err
	}
	h.project, err = h.activeProject(ctx)
	return h, err
}

// activeProject returns the folder that recent commits changed most often, of those with a project's size.
func (h history) activeProject(ctx context.Context) (string, error) {
	const recentCommits, maxFiles = 200, 1000
	paths, err := h.output(ctx, nil, "log", "-z", "--name-only", "--no-renames", "--format=", "-n", strconv.Itoa(recentCommits))
	if err != nil {
		return "", err
	}
	changes := map[string]int{}
	for file := range strings.SplitSeq(paths, "\x00") {
		changes[path.Dir(file)]++
	}
	delete(changes, ".")
	folders := slices.Sorted(maps.Keys(changes))
	slices.SortStableFunc(folders, func(a, b string) int { return changes[b] - changes[a] })
	for _, folder := range folders {
		files, err := h.output(ctx, nil, "ls-tree", "-r", "HEAD", folder+"/")
		if err != nil || files != "" && strings.Count(files, "\n") < maxFiles {
			return folder, err
		}
	}
	return "", errors.New("no recent commit changed a folder that a sparse clone could check out")
}

// distance shrinks a number of commits in proportion, if the history is shorter than the full size.
func (h history) distance(commits int) int {
	return max(2, commits*min(h.commits, FullSize.Commits)/FullSize.Commits)
}

// stepsBehind returns how far down the first parents a client is that lacks at least so many commits.
func (h history) stepsBehind(ctx context.Context, commits int) (steps int, err error) {
	steps = sort.Search(min(commits, len(h.firstParents)-1), func(steps int) bool {
		lacked, failure := h.count(ctx, h.firstParents[steps]+"..HEAD")
		err = cmp.Or(err, failure)
		return lacked >= commits
	})
	return steps, err
}

// replay moves a server's trunk through the history, stopping for agents to clone, and then plays their cases.
func replay(ctx context.Context, s *server, h history, scenarios []scenario, progress io.Writer) (err error) {
	defer s.close()
	if err := s.open(ctx, h); err != nil {
		return fmt.Errorf("starting %s: %w", s.name, err)
	}
	var agents []*agent
	stops := map[int][]*agent{} // by steps behind the tip
	for i, scenario := range scenarios {
		if scenario.coppiceOnly && s.name == stockName {
			continue
		}
		a := newAgent(s, scenario, "agent-"+strconv.Itoa(i), progress)
		steps, err := h.stepsBehind(ctx, scenario.behind)
		if err != nil {
			return err
		}
		agents, stops[steps] = append(agents, a), append(stops[steps], a)
	}
	for steps, commit := range slices.Backward(h.firstParents) {
		if stops[steps] == nil && steps > singlePushes {
			continue
		}
		if err := s.advance(ctx, commit); err != nil {
			return fmt.Errorf("bringing the trunk of %s to %d behind: %w", s.name, steps, err)
		}
		for _, a := range stops[steps] {
			a.begin(ctx)
		}
	}
	s.awaitIdle(ctx)
	for _, a := range agents {
		a.finish(ctx)
	}
	return ctx.Err()
}
