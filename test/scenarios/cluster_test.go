package scenarios

import (
	"errors"
	"os"
	"slices"

	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/test/devcluster"
)

func init() {
	commands["coppice"] = coppice
	commands["cluster"] = cluster
	commands["node"] = node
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
func node(ts *testscript.TestScript, _ bool, args []string) {
	action, ok := map[string]func(*devcluster.Node) error{
		"kill": (*devcluster.Node).Kill, "stop": (*devcluster.Node).Stop, "restart": (*devcluster.Node).Restart,
		"wipe": func(n *devcluster.Node) error { return errors.Join(os.RemoveAll(n.Dir), n.Restart()) },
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

func (w *world) own() *devcluster.Cluster {
	if w.repo != devcluster.Repo {
		w.t.Fatal("other scripts share this cluster; use `cluster start` first")
	}
	return w.cluster
}
