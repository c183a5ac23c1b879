package scenarios

import (
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/test/devcluster"
)

func init() {
	commands["coppice"] = coppice
	commands["cluster"] = cluster
	commands["node"] = node
	commands["gone"] = gone
}

func coppice(ts *testscript.TestScript, negated bool, args []string) {
	binary, err := devcluster.Binary()
	ts.Check(err)
	run(ts, negated, binary, args)
}

// cluster start [FLAGS...] moves the script to a cluster of its own, which it may then stop or resume.
func cluster(ts *testscript.TestScript, _ bool, args []string) {
	w := worldOf(ts)
	switch args[0] {
	case "start":
		w.cluster, w.repo = devcluster.Start(w.t, args[1:]...), devcluster.Repo
	case "stop":
		ts.Check(w.own().Stop())
	case "resume":
		ts.Check(w.own().Resume())
	default:
		ts.Fatalf("usage: cluster start|stop|resume")
	}
	w.export(ts.Setenv)
}

// node kill|stop|restart|wipe NAME... acts on nodes of the script's own cluster.
// node clock OFFSET NAME... restarts them with wall clocks that are off by so much.
func node(ts *testscript.TestScript, _ bool, args []string) {
	var offset time.Duration
	if args[0] == "clock" {
		var err error
		offset, err = time.ParseDuration(args[1])
		ts.Check(err)
		args = slices.Delete(args, 1, 2)
	}
	action, ok := map[string]func(*devcluster.Node) error{
		"kill": (*devcluster.Node).Kill, "stop": (*devcluster.Node).Stop, "restart": (*devcluster.Node).Restart,
		"wipe": func(n *devcluster.Node) error { return errors.Join(os.RemoveAll(n.Dir), n.Restart()) },
		"clock": func(n *devcluster.Node) error {
			n.ClockOffset = offset
			return errors.Join(n.Kill(), n.Restart())
		},
	}[args[0]]
	nodes := slices.DeleteFunc(slices.Clone(worldOf(ts).own().Nodes), func(n *devcluster.Node) bool {
		return !slices.Contains(args[1:], n.Name)
	})
	if !ok || len(nodes) != len(args)-1 {
		ts.Fatalf("usage: node kill|stop|restart|wipe NAME...")
	}
	for _, n := range nodes {
		ts.Check(action(n))
	}
	for _, n := range nodes {
		if n.PID != 0 {
			ts.Check(n.AwaitReady())
		}
	}
}

// gone REF waits until the repository no longer has a ref.
func gone(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if ts.Exec("git", "ls-remote", ts.Getenv("URL")+"/~") == nil && !strings.Contains(ts.ReadFile("stdout"), args[0]+"\n") {
			return
		}
	}
	ts.Fatalf("%s is still there", args[0])
}

func (w *world) own() *devcluster.Cluster {
	if w.repo != devcluster.Repo {
		w.t.Fatal("other scripts share this cluster; use `cluster start` first")
	}
	return w.cluster
}
