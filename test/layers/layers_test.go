// Package layers checks the architecture: each package imports only from the floors below its own.
package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const internal = "coppice.dev/coppice/internal/"

// floors lists the folders of internal/, lowest first. A folder's subfolders belong to it.
var floors = [][]string{
	{"wire", "message", "wait", "space", "limit", "panics", "stack", "audit"},
	{"admit"},
	{"budget"},
	{"git"},
	{"rpc", "bench", "importer"}, // the last two are clients, and know nothing of the server
	{"cluster"},
	{"quorum", "clock"},
	{"refstore"},
	{"packstore"},
	{"hint"},
	{"auth"},
	{"catalog", "quota"},
	{"line", "checkout"},
	{"pack"},
	{"ledger"},
	{"history", "home"},
	{"view", "reflog"},
	{"fetch", "push"},
	{"activity", "land", "maintain", "fsck", "mend"},
	{"gateway"},
	{"api", "console"},
	{"node"},
	{"dev"},
}

// folder returns the folder of internal/ that holds a package, if one does.
func folder(pkg string) (string, bool) {
	rest, ok := strings.CutPrefix(pkg, internal)
	name, _, _ := strings.Cut(rest, "/")
	return name, ok
}

func floor(folder string) int {
	return slices.IndexFunc(floors, func(names []string) bool { return slices.Contains(names, folder) })
}

func TestImportsPointDown(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, internal+"...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	for row := range strings.Lines(string(out)) {
		fields := strings.Fields(row)
		from, _ := folder(fields[0])
		if floor(from) < 0 {
			t.Errorf("%s is on no floor; add it to the list in test/layers", from)
			continue
		}
		for _, imported := range fields[1:] {
			if to, ok := folder(imported); ok && to != from && floor(to) >= floor(from) {
				t.Errorf("%s imports %s, which is not on a lower floor", fields[0], imported)
			}
		}
	}
}
