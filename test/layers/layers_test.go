// Package layers checks the architecture: each folder of internal/ imports only from those before it,
// only one package imports etcd, and no request's goroutine lets a panic end the node.
package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const internal = "coppice.dev/coppice/internal/"

var layers = []string{"support", "git", "cluster", "store", "repo", "service", "maintain", "server", "node", "client"}

func layer(pkg string) int {
	folder, _, _ := strings.Cut(strings.TrimPrefix(pkg, internal), "/")
	return slices.Index(layers, folder)
}

// isEtcdInternal is true of all of etcd, Raft and bbolt, except the protobuf types of etcd's stable API.
func isEtcdInternal(pkg string) bool {
	return strings.HasPrefix(pkg, "go.etcd.io/") && !strings.HasPrefix(pkg, "go.etcd.io/etcd/api/")
}

func TestImportsPointDown(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, internal+"...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	listed := map[int]bool{}
	for row := range strings.Lines(string(out)) {
		pkg, imports, _ := strings.Cut(row, " ")
		listed[layer(pkg)] = true
		if layer(pkg) < 0 {
			t.Errorf("%s is in no layer", pkg)
		}
		for imported := range strings.FieldsSeq(imports) {
			if layer(imported) > layer(pkg) {
				t.Errorf("%s imports %s, which is in a higher layer", pkg, imported)
			}
			if isEtcdInternal(imported) && pkg != internal+"cluster/etcdgroup" {
				t.Errorf("%s imports %s, which only etcdgroup may", pkg, imported)
			}
		}
	}
	for i, name := range layers { // A pattern that matches nothing is no error to go list.
		if !listed[i] {
			t.Errorf("no package of %s was listed", name)
		}
	}
}
