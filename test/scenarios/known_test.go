package scenarios

import (
	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/test/knownbug"
)

func init() {
	commands["known-bug"] = func(ts *testscript.TestScript, negated bool, args []string) {
		if negated || len(args) != 2 {
			ts.Fatalf("usage: known-bug NAME REASON")
		}
		knownbug.Expect(worldOf(ts).t, args[0], args[1])
	}
}
