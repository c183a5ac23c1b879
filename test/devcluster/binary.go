package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
)

// Binary returns the path of the coppice binary under test, which is built on first use.
// COPPICE_BINARY names another, such as a release or a build with a planted bug.
func Binary() (string, error) { return binary() }

var binary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("COPPICE_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	dir, race := filepath.Join(root, "bin", "test"), "-race=false"
	if info, ok := debug.ReadBuildInfo(); ok &&
		slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		dir, race = filepath.Join(root, "bin", "test-race"), "-race"
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	// Packages are tested in parallel. The first links the binary, and the rest find it up to date.
	file, err := lock(filepath.Join(dir, "lock"), 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	overlay, err := writeClockOverlay(dir)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "coppice")
	build := exec.Command("go", "build", "-C", root, race, "-overlay", overlay, "-o", path, "./cmd/coppice")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building coppice: %w\n%s", err, out)
	}
	return path, nil
})
