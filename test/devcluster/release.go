package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// These are the commits of the releases 0.1 to 0.5.
const (
	Release1 = "bd82da2"
	Release2 = "2f65cbc"
	Release3 = "065f5527"
	Release4 = "48e27d9f"
	Release5 = "c794797d"
)

// ReleaseBinary returns the path of an earlier release. The first call builds it from that commit of this repository.
func ReleaseBinary(commit string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(root, "bin", "release-"+commit)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	file, err := lock(filepath.Join(dir, "lock"), 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	path := filepath.Join(dir, "coppice")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	source, err := os.MkdirTemp("", "coppice-"+commit)
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	archive := filepath.Join(source, "source.tar")
	for _, command := range [][]string{
		{"git", "-C", root, "archive", "-o", archive, commit},
		{"tar", "-xf", archive, "-C", source},
		{"go", "build", "-C", source, "-buildvcs=false", "-o", path + ".new", "./cmd/coppice"},
	} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("building the release %s, which needs a clone with its whole history: %w\n%s", commit, err, out)
		}
	}
	return path, os.Rename(path+".new", path)
}
