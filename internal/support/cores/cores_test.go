package cores

import "testing"

func TestOnlyAProcessWithTheWholeMachineHasSpareThreads(t *testing.T) {
	for _, c := range []struct {
		cores, ofMachine int
		chosen           string
		threads          int
	}{{2, 2, "", 4}, {4, 4, "", 6}, {32, 32, "", 34}, {4, 32, "", 4}, {4, 4, "4", 4}} {
		if threads := threadsFor(c.cores, c.ofMachine, c.chosen); threads != c.threads {
			t.Errorf("%+v has %d threads", c, threads)
		}
	}
}
