// Package devcluster runs `coppice dev` for a test: real processes on free loopback ports, which the
// test may kill and bring back. It knows only the public interface, and leaves nothing running.
//
// Under `go test -race` the nodes run with the race detector too, and a race fails the test.
package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Repo is the repository that every cluster starts with.
const Repo = "demo"

// Cluster is a running `coppice dev`. Its methods may be called from any goroutine, but only one
// may kill or restart a given node at a time.
type Cluster struct {
	Token string  `json:"token"` // the administrator's
	Nodes []*Node `json:"nodes"`

	// Program is the binary that Resume and Coppice run, or empty for the one under test.
	Program string `json:"-"`

	scratch string // holds the cluster's folder, logs and race reports
	port    int
	cores   []int // nil if it may run on any
	flags   []string
	dev     *process
	waits   *waits
}

// Start runs `coppice dev` with the given extra flags, such as "--nodes=9", until the test ends.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return StartProgram(t, "", flags...)
}

// StartOn is Start for a cluster that needs more cores than its nodes would be given, since many clients use it at once.
func StartOn(t testing.TB, cores int, flags ...string) *Cluster {
	t.Helper()
	leaseCores(t, cores)
	return Start(t, flags...)
}

// StartProgram is Start with another binary than the one under test.
func StartProgram(t testing.TB, program string, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{Program: program, scratch: t.TempDir(), flags: flags}
	if _, err := c.program(); err != nil { // It may have to be built, which needs no lease.
		t.Fatal(err)
	}
	c.cores, c.port = leaseCores(t, coresFor(nodesOf(flags))), ReservePorts(t)
	c.waits = &waits{pids: map[string]int{}}
	go c.waits.record(t.Context())
	began := time.Now()
	t.Cleanup(func() {
		c.reportRaces(t)
		c.testify(t, began)
		c.kill()
	})
	if err := c.Resume(); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *Cluster) program() (string, error) {
	if c.Program != "" {
		return c.Program, nil
	}
	return Binary()
}

// Dir is the folder that holds cluster.json and the nodes' folders.
func (c *Cluster) Dir() string { return filepath.Join(c.scratch, "cluster") }

// Resume starts a stopped cluster again on the same folder, and waits until every node is ready.
func (c *Cluster) Resume() error {
	binary, err := c.program()
	if err != nil {
		return err
	}
	manifest := filepath.Join(c.Dir(), "cluster.json")
	if err := os.RemoveAll(manifest); err != nil {
		return err
	}
	command := []string{binary, "dev", "--dir", c.Dir(), "--port", strconv.Itoa(c.port)}
	if c.dev, err = c.spawn("dev", append(command, c.flags...)); err != nil {
		return err
	}
	var text []byte
	await(func() bool {
		text, err = os.ReadFile(manifest)
		return err == nil || c.dev.exited()
	})
	if err != nil {
		return fmt.Errorf("coppice dev did not come up: %w", err)
	}
	c.Nodes = nil
	if err := json.Unmarshal(text, c); err != nil {
		return fmt.Errorf("reading %s: %w", manifest, err)
	}
	for _, n := range c.Nodes {
		n.cluster = c
		c.waits.follow(n.Name, n.PID)
		err = errors.Join(err, n.AwaitReady())
	}
	return err
}

// Stop ends the cluster as Ctrl-C would, and keeps its data.
func (c *Cluster) Stop() error {
	defer c.kill()
	if err := c.dev.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	if !await(c.dev.exited) {
		return errors.New("coppice dev did not stop on SIGTERM")
	}
	return nil
}

// GitURL is the address of a repository on one node, with the administrator's token.
func (c *Cluster) GitURL(node int, user, repo string) string {
	return strings.Replace(c.Nodes[node].URL, "://", "://"+user+":"+c.Token+"@", 1) + "/" + repo + ".git"
}

// Env is what the command line needs to administer the cluster through its first node.
func (c *Cluster) Env() []string {
	env := []string{QuickExit, "COPPICE_URL=" + c.Nodes[0].URL, "COPPICE_TOKEN=" + c.Token}
	if c.scratch != "" {
		env = append(env, "COPPICE_SECRET_FILE="+filepath.Join(c.Dir(), "secret"))
	}
	return env
}

// Coppice runs an administrative command, and returns what it printed.
func (c *Cluster) Coppice(args ...string) (string, error) {
	binary, err := c.program()
	if err != nil {
		return "", err
	}
	var stderr strings.Builder
	cmd := exec.Command(binary, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), c.Env()...), &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("coppice %s: %w\n%s", strings.Join(args, " "), err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}

func (c *Cluster) kill() {
	for _, n := range c.Nodes {
		_ = n.Kill() // it may be down already
	}
	if c.dev != nil {
		c.dev.killGroup()
	}
}

// reportRaces fails the test if a node has met a data race.
func (c *Cluster) reportRaces(t testing.TB) {
	const shownBytes = 8 << 10
	races, _ := filepath.Glob(filepath.Join(c.scratch, "race.*"))
	for _, path := range races {
		text, _ := os.ReadFile(path)
		t.Errorf("a node met a data race:\n%s", text[:min(len(text), shownBytes)])
	}
}

// Logs returns all that the cluster's processes have logged.
func (c *Cluster) Logs() string {
	var all []byte
	for _, path := range c.logFiles() {
		text, _ := os.ReadFile(path) // A node may have been wiped meanwhile.
		all = append(all, text...)
	}
	return string(all)
}

func (c *Cluster) logFiles() (paths []string) {
	for _, pattern := range []string{"*.log", "cluster/*.log", "cluster/*/*.log"} {
		found, _ := filepath.Glob(filepath.Join(c.scratch, pattern))
		paths = append(paths, found...)
	}
	return paths
}

// SpareAddress returns one of a few addresses that are reserved for the test, and that no node will take.
func (c *Cluster) SpareAddress(i int) string { return fmt.Sprint("127.0.0.1:", c.port+blockPorts-1-i) }

// AddNode starts one more node, as an operator would on a new machine, with any extra flags. It does
// not wait for it.
func (c *Cluster) AddNode(flags ...string) (*Node, error) {
	i := len(c.Nodes)
	name := fmt.Sprint("n", i+1)
	http := fmt.Sprint("127.0.0.1:", c.port+i)
	n := &Node{Name: name, URL: "http://" + http, Dir: filepath.Join(c.Dir(), name), cluster: c}
	// Of a flag that is given twice, the last counts.
	n.Command = append(slices.Clone(c.Nodes[i%min(i, 3)].Command), "--name", name, "--dir", n.Dir,
		"--http", http, "--listen", fmt.Sprint("127.0.0.1:", c.port+blockPorts/2+i), "--ssh=")
	n.Command = append(n.Command, flags...)
	c.Nodes = append(c.Nodes, n)
	return n, n.Restart()
}
