// Package kubernetes checks deploy/kubernetes.yaml, as far as that can be done with no cluster.
package kubernetes

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"coppice.dev/coppice/test/devcluster"
)

func decode(manifest string) (string, error) {
	schema := exec.Command("go", "run", "-buildvcs=false", ".")
	schema.Dir, schema.Stdin = "testdata/schema", strings.NewReader(manifest)
	out, err := schema.Output()
	if exit, is := err.(*exec.ExitError); is { //nolint:errorlint // Output does not wrap it.
		out = exit.Stderr
	}
	return string(out), err
}

func TestTheManifestFitsTheSchemaAndSetsOnlyKeysThatANodeHas(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes.yaml")
	if err != nil {
		t.Fatal(err)
	}
	variables, err := decode(string(manifest))
	if err != nil || variables == "" {
		t.Fatalf("%v: %s", err, variables)
	}
	program, err := devcluster.Binary()
	if err != nil {
		t.Fatal(err)
	}
	help, _ := exec.Command(program, "node", "--help").Output()
	for variable := range strings.FieldsSeq(variables) {
		flag := strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(variable, "COPPICE_")), "_", "-")
		if !strings.Contains(string(help), "  --"+flag+" ") {
			t.Errorf("a node has no key for %s", variable)
		}
	}
	if complaint, _ := decode(strings.Replace(string(manifest), "readinessProbe", "readyProbe", 1)); !strings.Contains(complaint, "readyProbe") {
		t.Errorf("a misspelt field gave %q", complaint)
	}
}

// The controller would stop the next pod though an earlier one is down.
func TestNoChangeOfTheManifestStopsAPod(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes.yaml")
	if err != nil || !strings.Contains(string(manifest), "\n  updateStrategy: { type: OnDelete,") {
		t.Errorf("the pods are not left to their operator: %v", err)
	}
}
