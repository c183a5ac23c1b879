package monorepo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/report"
)

const (
	// stepTimeout bounds an agent's preparation, and then its case.
	stepTimeout = 30 * time.Minute
	remoteTrunk = "refs/remotes/origin/" + trunkName
)

// agent plays one scenario against one server, under a user name and a token of its own.
type agent struct {
	scenario
	server      *server
	user, token string
	progress    io.Writer

	dir, trace string     // its clones are in dir, and every Git process that it starts is noted in trace
	work       repository // the clone that it prepared
	base       string     // where trunk was then
	failure    error      // of its preparation
}

func newAgent(s *server, scenario scenario, user string, progress io.Writer) *agent {
	dir := filepath.Join(s.dir, user)
	return &agent{scenario: scenario, server: s, user: user, progress: progress, dir: dir, trace: dir + ".trace"}
}

// begin does what the agent does before trunk moves on.
func (a *agent) begin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	a.base = a.server.tip
	a.token, a.failure = a.server.newToken(ctx, "--write")
	if a.failure == nil && a.prepare != nil {
		a.failure = a.prepare(ctx, a)
	}
}

// finish plays the case, and deletes the agent's clones.
func (a *agent) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	defer os.RemoveAll(a.dir)
	err := a.failure
	if err == nil {
		err = a.play(ctx, a)
	}
	if err != nil {
		a.record(a.name+" (preparing)", Cost{}, err)
	}
}

// measure records what some runs of a command cost. The check that follows them is not charged.
func (a *agent) measure(suffix string, runs int, do, check func() error) {
	a.server.tap.take()
	lazyBefore, began := a.lazyFetches(), time.Now()
	err := do()
	wait := time.Since(began)
	cost := a.server.tap.take()
	cost.Runs, cost.WaitSeconds, cost.LazyFetches = runs, wait.Seconds(), a.lazyFetches()-lazyBefore
	if a.server.name == coppiceName {
		_, cost.PeakMemory = a.server.target.Load().Usage()
	}
	if err == nil {
		if err = check(); err != nil {
			err = fmt.Errorf("%w: %w", report.ErrWrong, err)
		}
	}
	a.record(a.name+suffix, cost, err)
}

func (a *agent) record(name string, cost Cost, err error) {
	if err != nil {
		cost.Error, cost.Wrong = err.Error(), errors.Is(err, report.ErrWrong)
	}
	a.server.costs = append(a.server.costs, namedCost{name, cost})
	fmt.Fprintf(a.progress, "%s, %s: %s\n", name, a.server.name, strings.Join(append(cost.cells(), cost.Error), "  "))
}

// lazyFetches counts the times that Git has gone back for objects that a partial clone lacked.
func (a *agent) lazyFetches() (count int) {
	trace, _ := os.ReadFile(a.trace) // there is none before the first command
	for line := range strings.Lines(string(trace)) {
		if strings.Contains(line, "run_command: ") && strings.Contains(line, "fetch.negotiationAlgorithm=noop") {
			count++
		}
	}
	return count
}

func (a *agent) url() string { return a.server.url(a.user, a.token).String() }

// clone makes a clone of trunk. A sparse one checks out the top folder and a project; others, nothing.
func (a *agent) clone(ctx context.Context, kind cloneKind) (repository, error) {
	if err := os.MkdirAll(a.dir, 0o750); err != nil {
		return repository{}, err
	}
	dir, err := os.MkdirTemp(a.dir, "")
	if err != nil {
		return repository{}, err
	}
	clone := repository{dir: dir, env: []string{"GIT_TRACE=" + a.trace}}
	err = clone.run(ctx, slices.Concat([]string{"clone", "--quiet", "--single-branch"}, kind.flags(), []string{a.url(), "."})...)
	if err == nil && kind.sparse {
		err = clone.run(ctx, "sparse-checkout", "set", "--sparse-index", a.server.project)
	}
	return clone, err
}

// pretendToClone makes the requests of a clone and drops the answer, for the sake of what the server remembers.
func (a *agent) pretendToClone(kind cloneKind) error {
	got, err := a.ask(remote.Fetch{Branch: trunkName, Depth: kind.depth, Filter: kind.filter})
	if err == nil && got != a.server.tip {
		err = fmt.Errorf("%w: trunk was shown at %s, not %s", report.ErrWrong, got, a.server.tip)
	}
	return err
}

// ask fetches a branch without Git, and returns its tip.
func (a *agent) ask(f remote.Fetch) (string, error) {
	urls := []*url.URL{a.server.url(a.user, a.token)}
	s := remote.Open(urls, 0, remote.Caller{User: a.user, Token: a.token}, time.Now().Add(stepTimeout))
	defer s.Close()
	got, err := s.Fetch(f)
	return got.Tip.String(), err
}

// check proves that a clone has trunk's tip, and all that its kind should have of the commits since
// base, or of all commits if base is empty. Git has checked each object against its id.
func (a *agent) check(ctx context.Context, clone repository, kind cloneKind, base string) error {
	tip := a.server.tip
	if got, err := clone.output(ctx, nil, "rev-parse", remoteTrunk); err != nil || got != tip {
		return errors.Join(err, fmt.Errorf("trunk is at %s, not %s", got, tip))
	}
	revisions := tip
	if base != "" {
		revisions = base + ".." + tip
	}
	if err := a.checkCommits(ctx, clone, revisions, base == "" && kind.depth > 0); err != nil {
		return err
	}
	args := []string{"rev-list", "--objects", "--quiet", "--missing=print", revisions}
	if kind.filter != "" {
		args = append(args, "--filter="+kind.filter)
	}
	if missing, err := clone.output(ctx, nil, args...); err != nil || missing != "" {
		return errors.Join(err, fmt.Errorf("%d objects are missing: %.41s", strings.Count(missing, "?"), missing))
	}
	if !kind.sparse {
		return nil
	}
	if _, err := os.Stat(filepath.Join(clone.dir, a.server.project)); err != nil {
		return err
	}
	return clone.run(ctx, "diff", "--quiet", tip)
}

// checkCommits allows a shallow fetch more commits than it lacked, since a merge may lead around its boundary.
func (a *agent) checkCommits(ctx context.Context, clone repository, revisions string, onlyTip bool) error {
	got, err := clone.count(ctx, revisions)
	if err != nil {
		return err
	}
	want := 1
	if !onlyTip {
		want, err = a.server.stage.count(ctx, revisions)
	}
	wrongCount := got < want || onlyTip && got > want
	if err == nil && wrongCount {
		err = fmt.Errorf("the clone has %d commits of %s, not %d", got, revisions, want)
	}
	return err
}
