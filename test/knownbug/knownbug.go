// Package knownbug marks a test as expected to fail, because it shows a bug that the README lists.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// plainly is the environment variable that makes a marked test run as if it had no mark. It shows how an open
// bug fails, and is off so that CI passes. Set it to work on one. Nothing was measured; each bug has its journal entry.
const plainly = "COPPICE_SHOW_BUGS"

var (
	// lastCommand is the command at which a script failed, and what it printed.
	lastCommand = regexp.MustCompile(`(?m)^\s*> .*\n(?:\s*(?:[^>\s].*)?\n)*?\s*FAIL: .*`)
	crash       = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)
)

// Expect must come before a test does any work. It runs the test again in a process of its own, and ends it here: as
// skipped if that run failed with a message which matches the reason, and as failed if it passed or failed otherwise.
// The bug's name is that of its entry, journal/bugs/NAME.md.
func Expect(t *testing.T, bug, reason string) {
	t.Helper()
	expect(t, bug, reason, false)
}

// ExpectRace is Expect for a bug that does not show in every run. A run that passes is skipped too.
func ExpectRace(t *testing.T, bug, reason string) {
	t.Helper()
	expect(t, bug, reason, true)
}

func expect(t *testing.T, bug, reason string, isRace bool) {
	t.Helper()
	if os.Getenv(plainly) != "" {
		return
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+only)
	again.Env = append(os.Environ(), plainly+"=1", "COPPICE_FAILURES="+t.TempDir()) // The evidence of an expected failure is not kept.
	out, err := again.CombinedOutput()
	if err == nil && isRace {
		t.Skipf("the known bug %s did not show this time", bug)
	}
	if err := judge(string(out), err, regexp.MustCompile(reason)); err != nil {
		t.Fatalf("the test of the known bug %s %v", bug, err)
	}
	t.Skipf("failed as expected, because of the known bug %s; set %s=1 to see how", bug, plainly)
}

// judge says how a run of a marked test differs from what was expected.
func judge(out string, failure error, reason *regexp.Regexp) error {
	if failure == nil {
		return errors.New("has passed: remove its mark, and its line in the README")
	}
	message := out
	if command := lastCommand.FindString(out); command != "" {
		message = command
	}
	if crash.MatchString(out) || !reason.MatchString(message) {
		return fmt.Errorf("has failed for another reason than %q: %w\n%s", reason, failure, out)
	}
	return nil
}
