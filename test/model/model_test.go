// Package model checks protocols over every interleaving of a small case: the fence, the commit of a push and the rows, with Spin,
// and the rejoin of a Raft member, with a search of its own.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var states = regexp.MustCompile(`\d+ states, stored`)

// violated searches all the states of a model, and reports whether one fails its assertion.
func violated(t *testing.T, model string, defines ...string) bool {
	t.Helper()
	source, err := os.ReadFile(model)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, model), source, 0o600); err != nil {
		t.Fatal(err)
	}
	var out []byte
	for _, command := range [][]string{
		append(append([]string{"spin"}, defines...), "-a", model),
		{"cc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"},
		{"./pan", "-E", "-n", "-m100000"}, // -E: a process that never ends has crashed, which is allowed
	} {
		cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
		cmd.Dir = dir
		if out, err = cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v (`make test` installs Spin)\n%s", strings.Join(command, " "), err, out)
		}
	}
	report := string(out)
	if strings.Contains(report, "assertion violated") {
		return true
	}
	if !strings.Contains(report, "errors: 0") || strings.Contains(report, "Search not completed") ||
		strings.Contains(report, "depth too small") {
		t.Fatalf("the search was not complete:\n%s", report)
	}
	t.Log(states.FindString(report))
	return false
}

func TestTheFenceHoldsAndNeedsEachOfItsParts(t *testing.T) {
	check(t, map[string][]string{
		"reclaim.pml": {
			"PACK_WATERMARK", "LINE_WATERMARK", "HIDING", "LEASE_CHECK", "SPARING_LEASED", "BIRTH_CHECK",
			"RUN_CHECK", "SPARING_EXTENTS", "LEASED_EXTENTS", "SPARING_UNREADABLE",
		},
		"shed.pml":  {"TICKET", "REVOKING", "TICKET_FIRST", "CONFIRMING"},
		"cut.pml":   {"LINE_WATERMARK", "HIDING", "LENGTH_CHECK", "VERSION_CHECK", "TRIM_CHECK"},
		"names.pml": {"NAME_WATERMARK", "UNMARKING"},
	})
}

func TestAPushAppliesOnceAndWithItsPack(t *testing.T) {
	check(t, map[string][]string{
		"sideload.pml": {"WAITING", "RESENDING", "CUTTING", "HOLDING", "KEEPING", "COUNTING", "NOTING"},
		"forward.pml":  {"VOIDING", "ORDER", "HISTORY", "TICKET_EPOCH", "GATEWAY_REVISION"},
	})
}

func TestAPackFollowsItsShard(t *testing.T) {
	check(t, map[string][]string{"keepers.pml": {"LISTING_FORMER", "RAISING", "CURRENT_WRITER", "LEASE_CHECK", "COPYING", "SAME_CHECK"}})
}

func TestRowsAreNeverStale(t *testing.T) {
	check(t, map[string][]string{
		"rows.pml": {
			"NOTICE_FIRST", "SECOND_PLACE", "FORMER_OWNERS", "RISING_STAMPS", "WATERMARK", "WAITING", "ONE_READ", "NOTICE_CHECK",
			"HANDING_TO_BOTH", "AGREEMENT", "SPARE_FIRST",
		},
		"rows_wide.pml": {"WIDE_CHECK", "SETTLER_FENCE", "RAISING", "RECOUNT_CHECK", "FOLDING_STAMPS"},
		"rows_layout.pml": {
			"RELYING", "FENCING_WRITERS", "FENCING_READERS", "READING_THE_WATERMARK", "RECOVERY_FENCE", "HEEDING_RECOVERY",
		},
	})
}

// check requires that each model be safe, get somewhere, and be unsafe without any one of its safeguards.
func check(t *testing.T, models map[string][]string) {
	for model, safeguards := range models {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			if violated(t, model) {
				t.Errorf("the protocol is unsafe; to see how: spin -run -E %s; spin -t -p %[1]s", model)
			}
			if !violated(t, model, "-DSHOW_PROGRESS") {
				t.Error("the model is safe only because it never gets anywhere")
			}
		})
		for _, safeguard := range safeguards {
			t.Run(model+"/WITHOUT_"+safeguard, func(t *testing.T) {
				t.Parallel()
				if !violated(t, model, "-DWITHOUT_"+safeguard) {
					t.Error("the model does not notice that the safeguard is gone")
				}
			})
		}
	}
}
