// Package checkload drives a branch that requires checks, as a fleet and its CI would, and checks what comes of it.
// Its CI is the simple kind: stock Git fetches refs/queue/*, and GitHub's client reports on each commit that is new.
package checkload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/go-github/v93/github"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/wait"
)

// Load describes a run against the empty repository "demo", whose trunk requires the check "ci".
type Load struct {
	// Node returns the URL of any node, Token is an administrator's, and Dir is an empty folder.
	Node       func() string
	Token, Dir string
	// So many Changes come at random, on average one in each Gap. A run of CI takes Check.
	Changes    int
	Gap, Check time.Duration
	// Failing is the fraction of changes that break the build, and Flaky that of runs which fail for no reason.
	Failing, Flaky float64
	// Stop, if not nil, ends the sending of changes early.
	Stop context.Context
	// Midway, if not nil, is called once half of the changes have been sent.
	Midway func()
}

// Result is what the queue achieved. Its times are counted in runs of CI.
type Result struct {
	Landed, Dropped, Runs int
	// Rate is the landings in each such time, from the third until the last change was sent.
	Rate, MedianWait, WorstWait float64
	// Ends are the changes as they ended, Passed has CI's verdicts, and Trunk is the last tip.
	Ends   []api.Change
	Passed map[string]bool
	Trunk  string
}

type run struct {
	Load
	mu sync.Mutex
	// passed has the verdict on each commit that CI has seen, and tips are those at which it has seen trunk.
	passed map[string]bool
	tips   map[string]bool
}

type change struct {
	commit object.ID
	file   string
	bad    bool
}

// Run returns an error if ctx ends first, or if the queue breaks a promise.
func (load Load) Run(ctx context.Context) (result Result, _ error) {
	r := &run{Load: load, passed: map[string]bool{}, tips: map[string]bool{}}
	if _, err := r.git(ctx, "", "init", "-q", "--bare"); err != nil {
		return result, err
	}
	all, ctx := errgroup.WithContext(ctx)
	testing, stop := context.WithCancel(ctx)
	var ci sync.WaitGroup
	ci.Go(func() {
		for wait.For(testing, r.Check/50) {
			r.poll(ctx, testing, &ci)
		}
	})
	all.Go(func() error {
		changes, last, err := r.send(ctx, all)
		ends := make([]api.Change, len(changes))
		for i := 0; i < len(ends) && err == nil; i++ {
			ends[i], err = r.await(ctx, changes[i].commit)
		}
		stop()
		ci.Wait()
		if err != nil {
			return err
		}
		result = r.measure(ends, last)
		result.Trunk, err = r.verify(ctx, changes, ends)
		return err
	})
	err := all.Wait()
	return result, err
}

// persist tries one node after another, as a client behind a balancer would.
func (r *run) persist(ctx context.Context, try func(node string) error) error {
	for {
		if err := try(r.Node()); err == nil || !wait.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (r *run) git(ctx context.Context, input string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "git", append([]string{"-c", "gc.auto=0", "-c", "http.extraHeader=Authorization: Bearer " + r.Token}, args...)...)
	var complaint strings.Builder
	cmd.Dir, cmd.Stdin, cmd.Stderr = r.Dir, strings.NewReader(input), &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("git %s: %w: %s", args[0], err, &complaint)
	}
	return string(out), err
}

func (r *run) push(ctx context.Context, commit object.ID, pack []byte) error {
	return r.persist(ctx, func(node string) error {
		repo, err := url.Parse(node + "/demo.git")
		if err != nil {
			return err
		}
		s := remote.Open([]*url.URL{repo}, 0, remote.Caller{User: "agent", Token: r.Token}, time.Now().Add(time.Minute))
		defer s.Close()
		if _, _, err = s.Advertisement(); err == nil {
			_, err = s.Push(pack, protocol.Update{Ref: "refs/for/main", New: commit})
		}
		return err
	})
}

// send lands a first commit, and then pushes the changes, all made on that. It returns when the last was due.
func (r *run) send(ctx context.Context, all *errgroup.Group) (changes []change, due time.Time, err error) {
	clone := pushtest.NewClient()
	first := clone.Commit(pushtest.Files{"README": "hello"})
	for end := (api.Change{}); end.State != checks.Landed && err == nil; {
		err = errors.Join(r.push(ctx, first, clone.Pack(first)), r.report(ctx, first.String(), true))
		if err == nil {
			end, err = r.await(ctx, first)
		}
	}
	var pushing sync.WaitGroup
	defer pushing.Wait()
	for due = time.Now(); len(changes) < r.Changes && err == nil; err = ctx.Err() {
		c := change{file: fmt.Sprintf("src/%d/%d", len(changes)%97, len(changes)), bad: rand.Float64() < r.Failing}
		edit := pushtest.Files{c.file: pushtest.Text(c.file)}
		if c.bad {
			edit["broken/"+c.file] = "x"
		}
		c.commit = clone.Commit(edit, first)
		pack := clone.Pack(c.commit, first)
		changes, due = append(changes, c), due.Add(time.Duration(rand.ExpFloat64()*float64(r.Gap)))
		wait.For(ctx, time.Until(due))
		pushing.Add(1)
		all.Go(func() error {
			defer pushing.Done()
			return r.push(ctx, c.commit, pack)
		})
		if len(changes) == r.Changes/2 && r.Midway != nil {
			r.Midway()
		}
		if r.Stop != nil && r.Stop.Err() != nil {
			break
		}
	}
	return changes, due, err
}

func (r *run) fetch(ctx context.Context) error {
	return r.persist(ctx, func(node string) error {
		_, err := r.git(ctx, "", "fetch", "-q", "--prune", "--no-tags", node+"/demo.git", "refs/queue/*:refs/queue/*", "refs/heads/*:refs/heads/*")
		return err
	})
}

// poll starts a run for each candidate that is new. A run tries to report for as long as any change waits, and no longer,
// since a candidate that has been given up may have been reclaimed.
func (r *run) poll(ctx, needed context.Context, runs *sync.WaitGroup) {
	_ = r.fetch(ctx) // It fails only once ctx has ended, and so does all that follows.
	refs, _ := r.git(ctx, "", "for-each-ref", "--format=%(objectname):broken %(objectname) %(refname)")
	found, _ := r.git(ctx, refs, "cat-file", "--batch-check=%(rest)")
	r.mu.Lock()
	defer r.mu.Unlock()
	for ref := range strings.Lines(refs) {
		commit := strings.Fields(ref)[1]
		if _, seen := r.passed[commit]; strings.Contains(ref, "refs/heads/") {
			r.tips[commit] = true
		} else if !seen {
			flakes := rand.Float64() < r.Flaky && len(r.passed) > 0
			passes := strings.Contains(found, commit+":broken missing") && !flakes
			r.passed[commit] = false
			runs.Go(func() {
				wait.For(ctx, r.Check)
				_ = r.report(needed, commit, passes)
			})
		}
	}
}

func (r *run) report(ctx context.Context, commit string, passes bool) error {
	r.mu.Lock()
	r.passed[commit] = passes
	r.mu.Unlock()
	state := map[bool]string{true: "success", false: "failure"}[passes]
	return r.persist(ctx, func(node string) error {
		client, err := github.NewClient(github.WithEnterpriseURLs(node, node), github.WithAuthToken(r.Token))
		if err == nil {
			_, _, err = client.Repositories.CreateStatus(ctx, "coppice", "demo", commit, github.RepoStatus{State: &state, Context: new("ci")})
		}
		return err
	})
}

// await returns how a change that was acknowledged has ended.
func (r *run) await(ctx context.Context, commit object.ID) (end api.Change, _ error) {
	err := r.persist(ctx, func(node string) error {
		err := (&api.Client{URL: node, Token: r.Token}).Do(ctx, http.MethodGet, fmt.Sprintf("/repos/demo/queue/%s?wait=5s", commit), nil, &end)
		if err == nil && end.State == checks.Waiting {
			err = fmt.Errorf("a change is still waiting: %+v", end)
		}
		return err
	})
	return end, err
}

func (r *run) measure(ends []api.Change, last time.Time) Result {
	result, from := Result{Runs: len(r.passed) - 1, Ends: ends, Passed: r.passed}, ends[0].Queued.Add(3*r.Check)
	waits := []float64{0}
	for _, end := range ends {
		if end.State != checks.Landed {
			result.Dropped++
			continue
		}
		result.Landed++
		waits = append(waits, float64(end.Ended.Sub(end.Queued))/float64(r.Check))
		if end.Ended.After(from) && end.Ended.Before(last) {
			result.Rate += float64(r.Check) / float64(last.Sub(from))
		}
	}
	slices.Sort(waits)
	result.MedianWait, result.WorstWait = waits[len(waits)/2], waits[len(waits)-1]
	return result
}

// verify checks that trunk was only ever at commits that passed, and has once each exactly the changes that are said to have landed.
func (r *run) verify(ctx context.Context, changes []change, ends []api.Change) (trunk string, _ error) {
	err := r.fetch(ctx)
	log, logErr := r.git(ctx, "", "log", "--format=", "--name-only", "--no-renames", "main")
	commits, countErr := r.git(ctx, "", "rev-list", "main")
	_, unsound := r.git(ctx, "", "fsck", "--no-dangling")
	if err := errors.Join(err, logErr, countErr, unsound); err != nil {
		return "", err
	}
	times, landed := map[string]int{}, 0
	for file := range strings.FieldsSeq(log) {
		times[file]++
	}
	for i, c := range changes {
		end := ends[i]
		right := times[c.file] == 1 && !c.bad
		if end.State == checks.Landed {
			landed++
		} else {
			passed, tested := r.passed[end.Candidate.Commit.String()]
			right = times[c.file] == 0 && tested && !passed && end.Candidate.Changes == 1
		}
		if !right {
			err = errors.Join(err, fmt.Errorf("the change %+v is on trunk %d times, and ended as %+v", c, times[c.file], end))
		}
	}
	if count := strings.Count(commits, "\n"); count != 1+landed {
		err = errors.Join(err, fmt.Errorf("%d changes have landed as %d commits", landed, count-1))
	}
	trunk = strings.Fields(commits)[0]
	r.tips[trunk] = true
	for tip := range r.tips {
		if !r.passed[tip] {
			err = errors.Join(err, fmt.Errorf("trunk was at %s, which has not passed", tip))
		}
	}
	return trunk, err
}
