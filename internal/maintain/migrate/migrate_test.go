package migrate

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
)

var errCrash = errors.New("the power is cut")

// journey notes each thing that a migration does, and fails the first try of one.
type journey struct {
	crashIn string
	did     []string
}

func (j *journey) do(what string) error {
	j.did = append(j.did, what)
	if what == j.crashIn {
		j.crashIn = ""
		return errCrash
	}
	return nil
}

// plan has two steps of each kind for each of the formats 2 to 4.
func (j *journey) plan() (p Plan) {
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		p = append(p,
			Step{Format: 2 + i/2, Name: "folder " + name, Folder: func(string) error { return j.do(name) }},
			Step{Format: 2 + i/2, Name: name, Cluster: func(context.Context, Stores) error { return j.do(strings.ToUpper(name)) }})
	}
	return p
}

func TestAFolderIsClaimedFirstAndItsMigrationResumesAfterACrash(t *testing.T) {
	for crashIn, want := range map[string]string{
		"": "claim c d claim", "claim": "claim claim c d", "c": "claim c claim c d", "d": "claim c d claim c d",
	} {
		dir, j, marks := t.TempDir(), &journey{crashIn: crashIn}, []int{2}
		for range 2 {
			if err := j.plan().Folder(dir, slices.Min(marks), 3, func() error { return j.do("claim") }); err != nil && !errors.Is(err, errCrash) {
				t.Fatal(err)
			}
			marks, _ = Marks(dir)
		}
		if got := strings.Join(j.did, " "); got != want || !slices.Equal(marks, []int{3}) {
			t.Errorf("with a crash in %q, it did %q, and left the marks %v", crashIn, got, marks)
		}
	}
}

func TestAClustersMigrationResumesWithTheStepThatWasCutShort(t *testing.T) {
	for crashIn, want := range map[string]string{"": "C D", "C": "C C D", "D": "C D D"} {
		j := &journey{crashIn: crashIn}
		stores := Stores{Catalog: catalog.NewMemory(cluster.State{Version: cluster.Version{Format: 2}})}
		for range 2 {
			err := j.plan().Cluster(t.Context(), stores, 3)
			if version := stores.Catalog.State().Version; (version.Format == 3) != (err == nil) {
				t.Errorf("after %v, the version is %+v", err, version)
			}
		}
		if got := strings.Join(j.did, " "); got != want {
			t.Errorf("with a crash in %q, it did %q", crashIn, got)
		}
	}
}
