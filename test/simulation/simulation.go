// Package simulation runs whole clusters, with etcd, TLS and Pebble, on a simulated clock and a network in memory. The fault
// checker's clients load them, and its judge reads the record. See README.md.
package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/test/faults/judge"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/simulation/bubble"
)

// dirVariable tells the program in which a run takes place where its folder is.
const dirVariable = "COPPICE_SIMULATION_DIR"

// What a run's folder has, beside a log and a disk for each node.
const (
	recordFile   = "record.gz"
	scheduleFile = "schedule.txt"
	summaryFile  = "summary.txt"
)

// Config describes a run. Its zero value is three nodes with the usual settings.
type Config struct {
	// Nodes are spread over as many zones as there are Replicas.
	Nodes, Replicas int
	// Seed is that of Cluster.Random. It cannot decide how goroutines interleave, or what the clients draw.
	Seed uint64
	// TinyLimits has small inputs take the paths that large ones do.
	TinyLimits bool
	// Unlisted has the loaded repository list to each caller only their own branches.
	Unlisted bool
	// Flags are given to every node, after the usual ones.
	Flags []string
	// Rate is that of the clients' actions each second, if it is not the usual one.
	Rate float64
	// LargeShare is the share of commits that write megabytes. Only such packs travel apart from their swaps as a rule.
	LargeShare float64
	// Rules are applied to the record, beside the fault checker's.
	Rules []Rule
	// Edits change Coppice's source for this run, as to put a bug back.
	Edits []bubble.Edit
}

// A Rule returns the violations of some promise in a record.
type Rule func(*record.Record) []*record.Violation

// Run starts a cluster under load, and plays a scenario. It then waits for the cluster to recover, kills every node, and reads
// everything back. If any promise was broken, it fails the test and keeps the run's folder.
//
// The scenario runs in another program, which runs this test again up to this call. So a test calls Run at most once, learns
// nothing from the scenario's variables, and needs Main.
func Run(t *testing.T, config Config, scenario func(*Cluster)) {
	t.Helper()
	result := Play(t, config, scenario)
	if len(result.Violations) > 0 {
		t.Errorf("%d violations; the schedule, the record and the nodes' logs are in %s\n%s", len(result.Violations), result.Dir, result.Summary)
	} else {
		t.Log("\n" + result.Summary)
	}
}

// Result is a run that has been judged.
type Result struct {
	// Dir is removed after the test, unless that fails.
	Dir        string
	Record     *record.Record
	Violations []*record.Violation
	Summary    string
}

// Play is Run, but leaves it to the caller what to make of violations.
func Play(t *testing.T, config Config, scenario func(*Cluster)) Result {
	t.Helper()
	config.Replicas = cmp.Or(config.Replicas, 3)
	config.Nodes = cmp.Or(config.Nodes, config.Replicas)
	if bubble.Inside() {
		runtime.GOMAXPROCS(1) // Runs go side by side instead, which costs less.
		bubble.Run(t, func(t *testing.T) { play(t, os.Getenv(dirVariable), config, scenario) })
	}
	if runtime.GOOS != "linux" {
		t.Skip("the simulation needs Linux")
	}
	program, err := build(config.Edits)
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp(runsDir, "simulation-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(dir)
		}
	})
	cpu, err := runAgain(t, program, dir, config)
	if err != nil {
		t.Fatalf("the simulation has crashed; its schedule and the nodes' logs are in %s\n%v", dir, err)
	}
	result, err := judgeRun(dir, config.Rules, cpu)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// runAgain runs the test in the patched program, and returns the CPU time that it took.
func runAgain(t *testing.T, program, dir string, config Config) (time.Duration, error) {
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), program, "-test.v", "-test.run="+only)
	// A node sizes its queues by its cores, which must not depend on the real machine.
	cmd.Env = append(os.Environ(), dirVariable+"="+dir, "GOMAXPROCS=4", "GORACE=halt_on_error=1")
	if config.TinyLimits {
		cmd.Env = append(cmd.Env, limit.TinyVariable+"=1")
	}
	out, err := cmd.CombinedOutput()
	if err != nil {
		return 0, errors.Join(fmt.Errorf("%w\n%.8000s", err, out), os.WriteFile(filepath.Join(dir, "crash.txt"), out, 0o600))
	}
	return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), nil
}

func judgeRun(dir string, rules []Rule, cpu time.Duration) (Result, error) {
	r, err := record.Load(filepath.Join(dir, recordFile))
	if err != nil {
		return Result{}, err
	}
	violations := judge.Violations(r)
	for _, rule := range rules {
		violations = append(violations, rule(r)...)
	}
	var summary strings.Builder
	judge.Summarize(&summary, r, violations)
	fmt.Fprintf(&summary, "%.1f s of CPU\n", cpu.Seconds())
	result := Result{Dir: dir, Record: r, Violations: violations, Summary: summary.String()}
	return result, os.WriteFile(filepath.Join(dir, summaryFile), []byte(result.Summary), 0o600)
}

// builds has a function for each list of edits, which builds its program once.
var (
	builds    sync.Map
	buildsDir string
)

// runsDir has the runs' folders, unless it is empty. A marked test fails in a process of its own, which must not keep one.
// So Main has each such process use a folder that it will remove.
var runsDir = os.Getenv(runsVariable)

const runsVariable = "COPPICE_SIMULATION_RUNS"

// Main is the TestMain of a package that calls Run.
func Main(m *testing.M) {
	if !bubble.Inside() {
		buildsDir, _ = os.MkdirTemp("", "simulation-programs-") // If that fails, build says so.
		defer os.RemoveAll(buildsDir)
		os.Setenv(runsVariable, buildsDir)
	}
	m.Run()
}

func build(edits []bubble.Edit) (string, error) {
	if buildsDir == "" {
		return "", errors.New("there is no folder for programs; TestMain must call simulation.Main")
	}
	once, _ := builds.LoadOrStore(fmt.Sprint(edits), sync.OnceValues(func() (string, error) {
		dir, err := os.MkdirTemp(buildsDir, "")
		if err != nil {
			return "", err
		}
		return bubble.Build(dir, edits...)
	}))
	return once.(func() (string, error))()
}
