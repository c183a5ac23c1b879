package scenarios

import (
	"bufio"
	"io"
	"os/exec"
	"regexp"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/test/devcluster"
)

func init() { commands["cache"] = startCache }

// cache starts `coppice cache` in front of the first node, with the folder $WORK/cache. It sets $CACHE to its address, and
// $CACHED to $URL through it.
func startCache(ts *testscript.TestScript, _ bool, _ []string) {
	home := worldOf(ts).cluster.Nodes[0].URL
	cmd := exec.Command(ts.Getenv("PROGRAM"), "cache", "--upstream", home, "--dir", ts.Getenv("WORK")+"/cache", "--http", "127.0.0.1:0")
	cmd.Env = []string{devcluster.QuickExit + " halt_on_error=1"}
	stderr, err := cmd.StderrPipe()
	ts.Check(err)
	ts.Check(cmd.Start())
	log := bufio.NewReader(stderr)
	rest := make(chan []byte, 1)
	ts.Defer(func() {
		cmd.Process.Kill()
		ts.Logf("%s", <-rest)
		cmd.Wait()
	})
	for {
		line, err := log.ReadString('\n')
		if match := regexp.MustCompile(`serving http=(\S+)`).FindStringSubmatch(line); match != nil || err != nil {
			go func() {
				text, _ := io.ReadAll(log)
				rest <- text
			}()
			ts.Check(err)
			ts.Setenv("CACHE", match[1])
			ts.Setenv("CACHED", strings.Replace(ts.Getenv("URL"), strings.TrimPrefix(home, "http://"), match[1], 1))
			return
		}
	}
}
