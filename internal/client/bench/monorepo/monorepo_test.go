package monorepo

import (
	"path/filepath"
	"strings"
	"testing"
)

func generate(t *testing.T, shape Shape) history {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history.git")
	if err := Generate(t.Context(), path, shape); err != nil {
		t.Fatal(err)
	}
	h, err := readHistory(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestShapeDecidesTheHistory(t *testing.T) {
	shape := Shape{Seed: 1, Files: 1000, Commits: 40}
	h, again, other := generate(t, shape), generate(t, shape), generate(t, Shape{2, shape.Files, shape.Commits})
	if h.firstParents[0] != again.firstParents[0] || h.firstParents[0] == other.firstParents[0] {
		t.Errorf("seeds 1, 1 and 2 gave %s, %s and %s", h.firstParents[0], again.firstParents[0], other.firstParents[0])
	}
	first, err := h.output(t.Context(), nil, "ls-tree", "-r", "--name-only", h.firstParents[len(h.firstParents)-1])
	files := strings.Fields(first)
	if err != nil || h.commits != shape.Commits || len(files) != shape.Files || strings.Count(first, "/busy-4/") != 40 {
		t.Errorf("there are %d commits, and the first has %d files: %v", h.commits, len(files), err)
	}
	for _, file := range files {
		if depth := strings.Count(file, "/"); depth < minDepth || depth > maxDepth {
			t.Errorf("%s is %d folders deep", file, depth)
		}
	}
}

// Git itself does not notice what is missing from a partial clone.
func TestCheckFindsWhatACloneLacks(t *testing.T) {
	h := generate(t, Shape{Seed: 1, Files: 100, Commits: 40})
	if err := h.run(t.Context(), "config", "uploadpack.allowFilter", "true"); err != nil {
		t.Fatal(err)
	}
	tip := h.firstParents[0]
	for _, c := range []struct {
		got, asked     cloneKind
		tip, complaint string
	}{
		{blobless, blobless, tip, ""},
		{blobless, blobless, h.firstParents[1], "trunk is at"},
		{treeless, blobless, tip, "are missing"},
		{shallowBlobless, shallow, tip, "are missing"},
		{shallow, full, tip, "has 1 commits"},
		{full, shallow, tip, "has 40 commits"},
	} {
		clone := repository{dir: t.TempDir()}
		if err := clone.run(t.Context(), append([]string{"clone", "file://" + h.dir, "."}, c.got.flags()...)...); err != nil {
			t.Fatal(err)
		}
		a := agent{server: &server{stage: h.repository, tip: c.tip}}
		err := a.check(t.Context(), clone, c.asked, "")
		if (err == nil) != (c.complaint == "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
			t.Errorf("a %s clone, checked as a %s one: got %v, want %q", c.got.name, c.asked.name, err, c.complaint)
		}
	}
}
