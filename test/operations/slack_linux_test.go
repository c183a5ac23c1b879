package operations

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"coppice.dev/coppice/test/devcluster"
)

func TestEveryThreadOfANodeHasTimerSlack(t *testing.T) {
	if own, _ := os.ReadFile("/proc/self/timerslack_ns"); string(own) != "50000\n" {
		t.Skipf("a node would keep the slack of this process, which is %q", own)
	}
	for threads, want := range map[string]string{"4": "1000000\n", "6": "3000000\n"} {
		t.Run(threads, func(t *testing.T) {
			t.Setenv("COPPICE_NO_LEASES", "1") // A lease would set the threads.
			t.Setenv("GOMAXPROCS", threads)
			checkSlack(t, want)
		})
	}
}

func checkSlack(t *testing.T, want string) {
	s := devcluster.Start(t, "--nodes=1", "--drain=0s")
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", s.Nodes[0].PID))
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if errors.Is(err, fs.ErrPermission) {
			t.Skip("only root may see another process's slack")
		}
		if err == nil && string(slack) != want {
			t.Errorf("thread %s has a slack of %q", thread.Name(), slack)
		}
	}
}
